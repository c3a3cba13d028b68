package io.kinetra.core.data.routing;

import io.kinetra.core.wire.Envelope;
import java.util.ArrayDeque;

/**
 * Bounds the age of this node's messages from below, by their first ids. A message keeps that id
 * through redirects, so it needs no timestamp of its own.
 */
final class MessageAges {
  /** Outlasts a failover, and a move whose target has failed. */
  private static final long MAX_AGE_NANOS = 20_000_000_000L;

  private static final long SAMPLE_INTERVAL_NANOS = 250_000_000;

  /** Every message with a lower id than {@code nextId} was submitted by {@code timeNanos}. */
  private record Sample(long timeNanos, long nextId) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);
  private long firstUnexpiredId;

  /** Must run regularly while messages wait, and before {@link #isExpired}. */
  void advanceTo(long nowNanos, long nextId) {
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nowNanos, nextId));
    }
    while (nowNanos - samples.element().timeNanos() >= MAX_AGE_NANOS) {
      firstUnexpiredId = samples.remove().nextId();
    }
  }

  boolean isExpired(Envelope message) {
    return message.firstId() < firstUnexpiredId;
  }
}
