package io.kinetra.core.data.link;

import io.kinetra.core.wire.link.Records;

/**
 * Limits the bytes in flight of a link with large messages, so that they form no standing queue on
 * its path. Such a queue delays all other links, and lowers admit shares that cannot shorten it.
 *
 * <p>Shortening the node's own queue costs no throughput. So if a delay outlasts the loss of half
 * of the node's rate, or the smallest window, it has another cause, and the limit is suspended.
 */
final class DelayWindow {
  private static final int MIN_BYTES = 4 * Records.MAX_SEGMENT_LENGTH;
  private static final int UNLIMITED_BYTES = 1 << 20;

  /** Below the delay at which requests are refused. */
  private static final long TOLERATED_NANOS = ShareController.TARGET_NANOS / 2;

  /** Leaves the other links that share a queue the time to reduce their limits too. */
  private static final long MAX_FUTILE_NANOS = 250_000_000;

  /** Far longer than the rounds that a wrong reduction costs. */
  private static final long SUSPENSION_NANOS = 10_000_000_000L;

  private int limitBytes = UNLIMITED_BYTES;
  private long suspensionEndNanos;

  /** The shortest round trip of the present suspension, which becomes the base; otherwise 0. */
  private long suspensionRttNanos;

  private long roundStartAckedBytes;

  /** The highest rate of all links together in a round with a queue. */
  private double peakBytesPerNano;

  private long baseRttNanos;
  private long roundStartNanos;
  private long roundRttNanos = Long.MAX_VALUE;
  private int roundFlightBytes;

  /** Whether the present round's segments were sent before the last reduction. */
  private boolean isRoundStale;

  /** For how long the smallest window has not removed the delay. */
  private long futileNanos;

  private double nanosPerByte;

  DelayWindow(long nowNanos, long baseRttNanos, long totalAckedBytes) {
    suspensionEndNanos = nowNanos;
    roundStartAckedBytes = totalAckedBytes;
    roundStartNanos = nowNanos;
    this.baseRttNanos = baseRttNanos;
  }

  int getLimitBytes() {
    return limitBytes;
  }

  /** Returns how long {@code byteCount} bytes take through the queue, or 0 if none was seen. */
  long estimateTransferNanos(int byteCount) {
    return (long) (byteCount * nanosPerByte);
  }

  /**
   * Adds the round trip of an ack, before which {@code flightBytes} were in flight. {@code
   * totalAckedBytes} counts all links of the node.
   */
  void addSample(long nowNanos, long rttNanos, int flightBytes, long totalAckedBytes) {
    roundRttNanos = Math.min(roundRttNanos, Math.max(0, rttNanos));
    roundFlightBytes = Math.max(roundFlightBytes, flightBytes);
    // Without a limit, the congestion window can double the queue in each round trip.
    long roundNanos =
        limitBytes == UNLIMITED_BYTES ? Math.min(rttNanos, TOLERATED_NANOS / 2) : rttNanos;
    if (nowNanos - roundStartNanos >= roundNanos) {
      if (isRoundStale) {
        isRoundStale = false;
      } else {
        adjustLimit(
            nowNanos,
            (double) (totalAckedBytes - roundStartAckedBytes)
                / (double) Math.max(1, nowNanos - roundStartNanos));
      }
      roundStartAckedBytes = totalAckedBytes;
      roundStartNanos = nowNanos;
      // A pause of either end lengthens one sample, and must not make up a whole round.
      roundRttNanos = Math.max(0, rttNanos);
      roundFlightBytes = 0;
    }
  }

  /** Notes that the peer shares its capacity among its senders, so this node's rate may fall. */
  void forgetPeakRate() {
    peakBytesPerNano = 0;
  }

  private void adjustLimit(long nowNanos, double bytesPerNano) {
    suspensionRttNanos = Math.min(suspensionRttNanos, roundRttNanos);
    if (suspensionRttNanos > 0 && nowNanos >= suspensionEndNanos) {
      baseRttNanos = suspensionRttNanos;
      suspensionRttNanos = 0;
    }
    // The jitter of a long path is of the order of its length.
    long toleratedNanos = Math.max(TOLERATED_NANOS, baseRttNanos);
    long queueNanos = roundRttNanos - baseRttNanos;
    double roundNanosPerByte = (double) roundRttNanos / Math.max(1, roundFlightBytes);
    nanosPerByte =
        queueNanos > toleratedNanos / 2 && roundFlightBytes >= MIN_BYTES
            ? roundNanosPerByte
            : Math.min(nanosPerByte, roundNanosPerByte);
    if (queueNanos <= toleratedNanos) {
      futileNanos = limitBytes > 4 * MIN_BYTES ? 0 : futileNanos;
      baseRttNanos += Math.min(0, queueNanos) / 4;
      int growthBytes = queueNanos < toleratedNanos / 2 ? limitBytes / 2 : limitBytes / 16;
      if (roundFlightBytes >= limitBytes / 4 * 3) {
        limitBytes =
            Math.min(UNLIMITED_BYTES, limitBytes + growthBytes + Records.MAX_SEGMENT_LENGTH);
      }
    } else if (nowNanos >= suspensionEndNanos) {
      reduceLimit(nowNanos, bytesPerNano, toleratedNanos);
    }
  }

  private void reduceLimit(long nowNanos, double bytesPerNano, long toleratedNanos) {
    peakBytesPerNano = Math.max(peakBytesPerNano, bytesPerNano);
    boolean hasLostRate = limitBytes < UNLIMITED_BYTES && bytesPerNano < peakBytesPerNano / 2;
    futileNanos += limitBytes == MIN_BYTES ? roundRttNanos : 0;
    if (hasLostRate || futileNanos >= MAX_FUTILE_NANOS) {
      suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
      limitBytes = UNLIMITED_BYTES;
      suspensionRttNanos = roundRttNanos;
      peakBytesPerNano = 0;
      futileNanos = 0;
    } else {
      double factor = 0.8 * (double) (baseRttNanos + toleratedNanos) / (double) roundRttNanos;
      limitBytes = Math.max(MIN_BYTES, (int) (Math.min(limitBytes, roundFlightBytes) * factor));
      isRoundStale = true;
    }
  }
}
