package io.kinetra.api;

/**
 * The return path of one request. It is valid in its actor's callbacks while the activation runs.
 * On any other thread, such as that of a future's callback, its methods throw {@link
 * IllegalStateException}.
 */
public interface Reply<R> {
  /** Completes the request. Further calls, and calls for a one-way message, have no effect. */
  void send(R value);

  /**
   * Ends the request now as an {@link Outcome.Unknown} failure with {@code cause}. The actor keeps
   * running.
   */
  default void fail(String cause) {
    throw new UnsupportedOperationException("this reply cannot fail; cause=" + cause);
  }

  /** Returns whether a caller waits for the answer, which it does not for a one-way message. */
  default boolean isRequest() {
    return true;
  }

  /**
   * Ends the request as {@link Outcome.Refused}, which promises that it has had no effect. A
   * one-way message becomes a {@link DeadLetter}.
   */
  default void refuse(Refusal reason, String detail) {
    fail(detail);
  }
}
