package io.kinetra.core.data.link;

/**
 * Whether a link that has sent bursts may put several segments into one jumbo datagram. Segments
 * keep their length, so the first retransmission simply returns to ordinary datagrams.
 */
final class JumboPath {
  /** The segments of a jumbo datagram, and of a burst that is worth a probe. */
  static final int SEGMENT_COUNT = 6;

  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000L;
  private static final int MAX_BACKOFF_SHIFT = 6;

  /** Whether a probe has passed in both directions since the last retransmission. */
  boolean isConfirmed;

  private long nextProbeNanos = Long.MIN_VALUE;
  private int probeCount;

  /** Returns whether a probe is due, and then postpones the next one. */
  boolean tryStartProbe(long nowNanos) {
    if (isConfirmed || nowNanos < nextProbeNanos) {
      return false;
    }
    nextProbeNanos = nowNanos + (PROBE_INTERVAL_NANOS << probeCount);
    probeCount = Math.min(probeCount + 1, MAX_BACKOFF_SHIFT);
    return true;
  }

  void handleConfirmation() {
    isConfirmed = true;
    probeCount = 0;
  }
}
