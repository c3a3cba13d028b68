package io.kinetra.api;

/**
 * Fails a start that continues after {@link Actor#onStart}, as when a restored state is unreadable.
 * Like an exception from {@code onStart}, it counts as a failed start, and the waiting messages are
 * refused with {@link Refusal#START_FAILED}.
 */
public class StartFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StartFailedException(Throwable cause) {
    super(cause);
  }
}
