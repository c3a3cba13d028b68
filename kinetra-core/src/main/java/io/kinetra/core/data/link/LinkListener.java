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

  /**
   * Shows one of several messages that {@link #onMessage} is about to handle. The listener may only
   * prepare for {@link #prefetchPreviewed}, and must not throw.
   */
  default void previewMessage(WireReader message) {}

  /** Follows the previews of a batch, so that the cache misses of its messages can overlap. */
  default void prefetchPreviewed() {}

  /** Reports that the link to {@code slot} has stalled, then at most once a second while it is. */
  void onStalled(int slot);
}
