package io.kinetra.core.codec;

/**
 * Reports bytes that do not follow the expected format. It is expected input, so it has no stack.
 */
public class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedMessageException(String message) {
    super(message, null, false, false);
  }
}
