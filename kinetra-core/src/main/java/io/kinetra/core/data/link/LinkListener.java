package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;

/** Receives the output of a {@link LinkLayer}. */
public interface LinkListener {
  /**
   * Handles one message, once and in its sender's order. It may call {@link LinkLayer#send} and
   * must not throw.
   *
   * @param senderRefutation the refutation number in the datagram that made the message deliverable
   * @param message the message's bytes, valid only during the call
   */
  void onMessage(int slot, int senderRefutation, WireReader message);

  /** Reports that the link to {@code slot} has stalled, then at most once a second while it is. */
  void onStalled(int slot);

  /** Reports that {@code slot} has acknowledged new data or a probe on the direct path. */
  default void onRoundTrip(int slot) {}
}
