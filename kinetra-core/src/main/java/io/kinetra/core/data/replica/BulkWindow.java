package io.kinetra.core.data.replica;

/**
 * Limits the whole states that one {@link CopyStream} has in flight, so that they fill the path but
 * lengthen its round trip only by a fifth. It takes one sample in each round trip: the delay of the
 * ack for the piece that filled the window.
 *
 * <p>A busy holder delays acks just as a queue does. So the <i>base</i> delay is measured again and
 * again, by a round with two thirds of the window, which empties only this node's own queue.
 */
final class BulkWindow {
  private static final long MIN_WINDOW_BYTES = 32 << 10;

  /** It bounds the turn that sends a window of tiny records. */
  private static final int MAX_PIECE_COUNT = 4_096;

  /** The periods follow the clock, so that all streams of a host empty a shared queue together. */
  private static final long PROBE_PERIOD_NANOS = 250_000_000;

  /** A request may cross the queue twice, as a copy and as a reply. */
  private static final int QUEUE_DIVISOR = 5;

  /** On a short path, the batching of both loops varies the delay by this much. */
  private static final long MIN_QUEUE_NANOS = 1_000_000;

  /** Half of the delay at which requests are refused. */
  private static final long MAX_QUEUE_NANOS = 25_000_000;

  /** From this round trip on, a period has at most ten samples. */
  private static final long LONG_PATH_NANOS = 25_000_000;

  /** One late ack, as after a pause, must not close the window. */
  private static final double MIN_FACTOR = 0.8;

  private static final double MAX_FACTOR = 2;

  private long windowBytes = MIN_WINDOW_BYTES;

  /** It rises to {@link #getRoundBytes} with the acks, because a jump would send a burst. */
  private long limitBytes = MIN_WINDOW_BYTES;

  private long linkWindowBytes;
  private long linkRoundTripNanos;
  private long baseNanos;
  private long probeNanos;

  /** Until then every sample may lower the base, because the first one meets cold code. */
  private boolean hasShrunk;

  private long probedPeriod;
  private boolean isProbing = true;
  private long inFlightBytes;
  private int inFlightCount;

  /** The number of acks up to the next sample, or 0 until the window is filled. */
  private int sampleDistance;

  boolean hasCapacity() {
    return inFlightCount < MAX_PIECE_COUNT && inFlightBytes < Math.min(limitBytes, getRoundBytes());
  }

  private long getRoundBytes() {
    return isProbing ? windowBytes / 3 * 2 : windowBytes;
  }

  void addPiece(int length) {
    boolean hadCapacity = hasCapacity();
    inFlightBytes += length;
    inFlightCount++;
    if (sampleDistance == 0 && hadCapacity && !hasCapacity() && limitBytes >= getRoundBytes()) {
      sampleDistance = inFlightCount;
    }
  }

  void setLinkState(long newWindowBytes, long roundTripNanos) {
    linkWindowBytes = newWindowBytes;
    linkRoundTripNanos = roundTripNanos;
  }

  /** Handles the ack for the oldest piece; the window may then grow to {@code maxWindowBytes}. */
  void handleAck(int length, long sentNanos, long nowNanos, long maxWindowBytes) {
    inFlightBytes -= length;
    inFlightCount--;
    limitBytes = Math.min(getRoundBytes(), limitBytes + length / 2);
    if (sampleDistance == 0 || --sampleDistance > 0) {
      return;
    }
    long delayNanos = Math.max(1, nowNanos - sentNanos);
    if (isProbing) {
      // A single late ack, as after a garbage collection, raises nothing.
      long sampleNanos = baseNanos == 0 ? delayNanos : Math.min(delayNanos, probeNanos);
      boolean isNewPath = baseNanos == 0 || sampleNanos > 2 * baseNanos + LONG_PATH_NANOS;
      baseNanos = isNewPath ? sampleNanos : (baseNanos + sampleNanos) / 2;
      probeNanos = delayNanos;
      probedPeriod = computePeriod(nowNanos);
      isProbing = false;
    } else {
      baseNanos = hasShrunk ? baseNanos : Math.min(baseNanos, delayNanos);
      long queueNanos =
          Math.max(MIN_QUEUE_NANOS, Math.min(MAX_QUEUE_NANOS, baseNanos / QUEUE_DIVISOR));
      double factor =
          Math.max(
              MIN_FACTOR, Math.min(MAX_FACTOR, (double) (baseNanos + queueNanos) / delayNanos));
      long nextBytes = Math.max((long) (windowBytes * factor), computeLinkFillingBytes(queueNanos));
      windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(maxWindowBytes, nextBytes));
      hasShrunk |= factor < 1;
      isProbing = computePeriod(nowNanos) != probedPeriod;
    }
  }

  /**
   * On a long path, a piece that waits for the link's window or a retransmission is a whole round
   * trip late. So while the link itself measures no queue, this window keeps that of the link full,
   * which grows only then.
   */
  private long computeLinkFillingBytes(long queueNanos) {
    return baseNanos >= LONG_PATH_NANOS && linkRoundTripNanos < baseNanos + queueNanos / 2
        ? Math.min((long) (windowBytes * MAX_FACTOR), linkWindowBytes + linkWindowBytes / 4)
        : 0;
  }

  /** Returns the start of the present period, whose length doubles with the round trip. */
  private long computePeriod(long nowNanos) {
    long periodNanos =
        PROBE_PERIOD_NANOS * Long.highestOneBit(Math.max(1, baseNanos / LONG_PATH_NANOS));
    return nowNanos - Math.floorMod(nowNanos, periodNanos);
  }
}
