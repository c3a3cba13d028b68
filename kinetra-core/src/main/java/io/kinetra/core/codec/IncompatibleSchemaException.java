package io.kinetra.core.codec;

/** Reports a stored value that this release would misread, or would damage by rewriting it. */
public final class IncompatibleSchemaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public IncompatibleSchemaException(String message) {
    super(message);
  }
}
