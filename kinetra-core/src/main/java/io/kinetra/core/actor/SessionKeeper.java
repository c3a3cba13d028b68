package io.kinetra.core.actor;

import io.kinetra.core.codec.StreamStamp;

/**
 * An actor that stores its {@link InputSessions} with its state, and so decides when an input is
 * confirmed.
 */
public interface SessionKeeper<M, R> {
  /** Runs or refuses {@code input}, in place of {@code onMessage}. */
  void onNumberedInput(NumberedInput<M, R> input);

  /**
   * Returns false if a message with {@code stamp} must be refused; see {@link
   * InputSessions#tryAdvanceEpoch}.
   */
  boolean tryAdvanceEpoch(StreamStamp stamp);
}
