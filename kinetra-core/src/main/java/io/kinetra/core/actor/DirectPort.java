package io.kinetra.core.actor;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The data loop, as code on its own thread sees it: the node's tasks, and kinds without parallel
 * execution. Their {@code tell} returns the router's decision, and they may use each other's
 * contexts and replies, so their outputs cannot always wait for the end of a turn.
 */
public interface DirectPort {
  /**
   * Releases the outputs of the running turn and then {@code output}; returns whether that one was
   * accepted.
   *
   * @param source the activation that made {@code output}, or null for the node
   */
  boolean releaseNow(@Nullable ActivationRecord source, Output output);

  /**
   * Sends a request of the node without copying its {@code payload}, or returns false and leaves it
   * to {@link #releaseNow}.
   */
  default boolean trySendNow(Call<?> request, WireWriter payload) {
    return false;
  }

  /** Returns why {@link #releaseNow} last refused a one-way message whose source was the node. */
  default Refusal getLastNodeRefusal() {
    return Refusal.UNAVAILABLE;
  }

  /** See {@link NodeScope#getNextMessageId}. */
  default long getNextMessageId() {
    return 0;
  }

  /** See {@link NodeScope#mayHaveLostOneWayMessage}. */
  default boolean mayHaveLostOneWayMessage(ActorKey key, long firstId) {
    return false;
  }

  /** Returns whether the node is a leased member that is not draining. */
  boolean isReady();

  long getClusterId();

  /** Returns the wall time, in nanoseconds since 1970, less the monotonic time. */
  long getWallOffsetNanos();
}
