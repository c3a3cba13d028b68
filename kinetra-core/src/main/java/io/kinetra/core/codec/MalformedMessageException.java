package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * Reports bytes that do not follow the expected format. It is expected input, so it has no stack.
 */
public class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedMessageException(String message) {
    this(message, null);
  }

  public MalformedMessageException(String message, @Nullable Throwable cause) {
    super(message, cause, false, false);
  }
}
