package io.kinetra.core.codec;

/** A well-formed value that this release's types cannot hold, although another release's can. */
public final class UnsupportedValueException extends MalformedMessageException {
  private static final long serialVersionUID = 1;

  public UnsupportedValueException(String message) {
    super(message);
  }
}
