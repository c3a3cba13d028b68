package io.kinetra.protocol;

/** The peer has violated the protocol. That is expected input, so it has no stack trace. */
public final class MalformedFrameException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedFrameException(String message) {
    super(message, null, false, false);
  }
}
