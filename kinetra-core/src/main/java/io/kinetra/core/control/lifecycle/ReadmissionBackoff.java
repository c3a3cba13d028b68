package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;

/**
 * Delays the admission of an address that keeps failing. Without it, each restart replaces the
 * previous process before that is evicted, so the address's shards never move to a working member
 * and no view settles. The delay doubles with each further failure, up to a limit that leaves time
 * to converge within 30 s. It is soft state of a member that has led.
 */
final class ReadmissionBackoff {
  /** The removals of one address, each within {@code expiryNanos} of the previous one. */
  private static final class Removals {
    /** The time for which the removed generations were silent members, at most a timeout each. */
    long silenceNanos;

    long lastRemovalNanos = Durations.DISTANT_PAST;
    int joinId;
    long firstRequestNanos = Durations.DISTANT_PAST;
  }

  /** In the order of the last removal. */
  private final Object2ObjectLinkedOpenHashMap<NodeAddress, Removals> removalsByAddress =
      new Object2ObjectLinkedOpenHashMap<>();

  private final long evictionTimeoutNanos;

  /** Longer than an eviction takes, so the address is out of the view for part of each cycle. */
  private final long minDelayNanos;

  private final long maxDelayNanos;

  private final long expiryNanos;

  ReadmissionBackoff(ControlConfig config) {
    evictionTimeoutNanos = config.evictionTimeoutNanos();
    minDelayNanos = 2 * evictionTimeoutNanos;
    maxDelayNanos = 3 * minDelayNanos;
    expiryNanos = 2 * maxDelayNanos;
  }

  /** Records the removal of the member at {@code address}, last heard at {@code heardNanos}. */
  void recordRemoval(long nowNanos, NodeAddress address, long heardNanos) {
    removeExpired(nowNanos);
    Removals removals = removalsByAddress.getOrDefault(address, new Removals());
    long silenceNanos = nowNanos - Math.max(heardNanos, removals.lastRemovalNanos);
    removals.silenceNanos += Math.min(evictionTimeoutNanos, silenceNanos);
    removals.lastRemovalNanos = nowNanos;
    removals.firstRequestNanos = Durations.DISTANT_PAST;
    removalsByAddress.putAndMoveToLast(address, removals);
  }

  /** Records {@code request}, and returns whether its process must stay up longer before a join. */
  boolean delaysRequest(long nowNanos, JoinRequest request) {
    removeExpired(nowNanos);
    Removals removals = removalsByAddress.get(request.address());
    if (removals == null || removals.silenceNanos <= evictionTimeoutNanos * 3 / 2) {
      return false;
    }
    if (removals.joinId != request.joinId()
        || removals.firstRequestNanos == Durations.DISTANT_PAST) {
      removals.joinId = request.joinId();
      removals.firstRequestNanos = nowNanos;
    }
    long extraCount = Math.min(2, Math.max(0, removals.silenceNanos / evictionTimeoutNanos - 2));
    return nowNanos - removals.firstRequestNanos
        < Math.min(maxDelayNanos, minDelayNanos << extraCount);
  }

  private void removeExpired(long nowNanos) {
    while (!removalsByAddress.isEmpty()
        && nowNanos - removalsByAddress.values().iterator().next().lastRemovalNanos > expiryNanos) {
      removalsByAddress.removeFirst();
    }
  }
}
