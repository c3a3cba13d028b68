package io.kinetra.core.data;

import io.kinetra.core.data.link.LinkLayer;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * The recent slow round trips of exchanges that run no handler: redirects, flushes and the probes
 * of moves. Unlike a link's acks, they include routers, retransmissions and both loops' queues, as
 * a request and its reply do. See journal/bug-moves-end-requests-as-unknown.md.
 */
public final class SlowRoundTrips {
  private record Sample(long roundTripNanos, long expiryNanos) {}

  /** A faster exchange fits into the fixed shares of a request's timeout. */
  private static final long MIN_ROUND_TRIP_NANOS = 50_000_000;

  private static final long LIFETIME_NANOS = 3_000_000_000L;
  private static final int MAX_SAMPLE_COUNT = 16;

  private final LoopTime time;
  private final LinkLayer links;
  private final Int2ObjectLinkedOpenHashMap<Sample> samplesBySlot =
      new Int2ObjectLinkedOpenHashMap<>(0);

  SlowRoundTrips(LoopTime time, LinkLayer links) {
    this.time = time;
    this.links = links;
  }

  /**
   * Notes that {@code slot} has just answered an exchange from {@code startNanos}. Each faster
   * answer halves the member's value, so that a pause is soon forgotten, but jitter is not.
   */
  public void addSample(int slot, long startNanos) {
    long nowNanos = time.getNowNanos();
    Sample previous = samplesBySlot.isEmpty() ? null : samplesBySlot.remove(slot);
    long roundTripNanos = nowNanos - startNanos;
    if (previous != null && previous.expiryNanos() > nowNanos) {
      roundTripNanos = Math.max(roundTripNanos, previous.roundTripNanos() / 2);
    }
    if (roundTripNanos >= MIN_ROUND_TRIP_NANOS) {
      samplesBySlot.put(slot, new Sample(roundTripNanos, nowNanos + LIFETIME_NANOS));
      if (samplesBySlot.size() > MAX_SAMPLE_COUNT) {
        samplesBySlot.removeFirst();
      }
    }
  }

  /**
   * Returns the expected round trip to {@code slot}, or 0 if nothing shows that it is slow. Other
   * members' values count only if all of this node's links are slow.
   */
  public long estimateNanos(int slot) {
    if (!samplesBySlot.isEmpty()) {
      samplesBySlot.values().removeIf(sample -> sample.expiryNanos() <= time.getNowNanos());
    }
    long commonNanos = links.getCommonRoundTripNanos();
    if (commonNanos < MIN_ROUND_TRIP_NANOS) {
      Sample own = samplesBySlot.get(slot);
      return own == null ? 0 : own.roundTripNanos();
    }
    long estimateNanos = commonNanos * links.countHops(slot);
    for (Sample sample : samplesBySlot.values()) {
      estimateNanos = Math.max(estimateNanos, sample.roundTripNanos());
    }
    return estimateNanos;
  }
}
