package io.kinetra.core.data.link;

import io.kinetra.core.wire.link.Records;

/**
 * Corrects the input delay of a node that is busy with large messages. Their senders' windows set
 * that delay, however few messages are under way, and a queue that is shorter than one message
 * leaves the node idle between two. So a few such messages are no backlog, and the backlog of many
 * is the time that their missing bytes need. journal/bug-large-requests-leave-node-idle.md has the
 * measurements.
 */
final class ReassemblyBacklog {
  static final int MIN_LARGE_LENGTH = 64 << 10;

  private static final int TOLERATED_MESSAGE_COUNT = 4;

  /** A quarter of the default timeout of a request. */
  private static final long MAX_TOLERATED_NANOS = 500_000_000;

  private static final double SMOOTHING_NANOS = 100_000_000;

  /** The announced bytes of all partly received messages that have yet to arrive. */
  private long missingBytes;

  private boolean isLoad;
  private long lastTurnNanos;
  private long lastDatagramCount;

  // Sums over the recent turns that have left input unread.
  private double busyNanos;
  private double datagramCount;
  private double fragmentCount;

  /** The length of each fragment's message. */
  private double messageLengthSum;

  /** Returns whether large messages were most of the input when the node was last behind. */
  boolean isLoad() {
    return isLoad;
  }

  void addMissingBytes(int delta) {
    missingBytes += delta;
  }

  void addFragment(int length, int messageLength) {
    missingBytes -= length;
    fragmentCount++;
    messageLengthSum += messageLength;
  }

  /**
   * Ends a turn of the data loop, and returns the delay that the admit share must follow.
   *
   * @param totalDatagramCount the datagrams that the node has ever received
   */
  long finishTurn(long nowNanos, boolean isBehind, long totalDatagramCount, long inputDelayNanos) {
    long elapsedNanos = nowNanos - lastTurnNanos;
    double decay = isBehind ? SMOOTHING_NANOS / (SMOOTHING_NANOS + elapsedNanos) : 0;
    busyNanos = (busyNanos + elapsedNanos) * decay;
    datagramCount = (datagramCount + (totalDatagramCount - lastDatagramCount)) * decay;
    fragmentCount *= decay;
    messageLengthSum *= decay;
    lastTurnNanos = nowNanos;
    lastDatagramCount = totalDatagramCount;
    if (isBehind && busyNanos > SMOOTHING_NANOS / 2) {
      isLoad =
          2 * fragmentCount > datagramCount && messageLengthSum > MIN_LARGE_LENGTH * fragmentCount;
    }
    if (fragmentCount < 1) {
      return inputDelayNanos;
    }
    // A jumbo datagram has several fragments.
    double itemCount = Math.max(datagramCount, fragmentCount);
    double fragmentShare = fragmentCount / itemCount;
    double nanosPerByte = busyNanos / itemCount / Records.MAX_SEGMENT_LENGTH;
    double messageLength = messageLengthSum / fragmentCount;
    double toleratedNanos =
        Math.min(TOLERATED_MESSAGE_COUNT * messageLength * nanosPerByte, MAX_TOLERATED_NANOS);
    double drainNanos = (missingBytes - messageLength) * nanosPerByte;
    return (long)
        Math.max(
            Math.max(0, inputDelayNanos - fragmentShare * toleratedNanos),
            fragmentShare * drainNanos - MAX_TOLERATED_NANOS);
  }
}
