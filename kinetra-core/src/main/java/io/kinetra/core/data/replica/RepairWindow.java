package io.kinetra.core.data.replica;

/**
 * Limits the repairs that one {@link CopyStream} has in flight. The limit follows the round trip
 * and the size of the repair, so that it takes {@link #REPAIR_NANOS} unless the link is slower.
 */
final class RepairWindow {
  /** A draining holder waits for the repair, so it is a third of the default drain timeout. */
  private static final long REPAIR_NANOS = 10_000_000_000L;

  /** A request waits behind at most this many bytes of a small repair, and one piece. */
  private static final long MIN_WINDOW_BYTES = 32 << 10;

  /** It bounds the turn that sends a window of tiny records. */
  private static final int MAX_PIECE_COUNT = 4_096;

  /** About the length of a record's message without its state. */
  private static final int HEADER_BYTES = 40;

  private final long maxWindowBytes;
  private long repairBytes;
  private long roundTripNanos;
  private long inFlightBytes;
  private int inFlightCount;

  RepairWindow(long maxWindowBytes) {
    this.maxWindowBytes = maxWindowBytes;
  }

  /** Counts a queued record; {@code isFirst} if no other is queued, which begins a new repair. */
  void addRecord(ReplicaRecord record, boolean isFirst) {
    repairBytes = (isFirst ? 0 : repairBytes) + HEADER_BYTES + record.state().length;
  }

  boolean hasCapacity() {
    long pacedBytes = (long) ((double) repairBytes * roundTripNanos / REPAIR_NANOS);
    return inFlightCount < MAX_PIECE_COUNT
        && inFlightBytes < Math.min(maxWindowBytes, Math.max(MIN_WINDOW_BYTES, pacedBytes));
  }

  void addPiece(int length) {
    inFlightBytes += length;
    inFlightCount++;
  }

  void handleAck(int length, long delayNanos) {
    inFlightBytes -= length;
    inFlightCount--;
    roundTripNanos = delayNanos;
  }
}
