package io.kinetra.scenario;

/** A first-in, first-out queue in front of a link of limited bandwidth, which drops at its tail. */
public final class BandwidthQueue {
  /** The result of {@link #enqueue} when the queue is full. */
  public static final long DROPPED = Long.MIN_VALUE;

  private static final double BIT_NANOS_PER_BYTE = 8e9;

  private final long capacityBytes;
  private long idleAtNanos = Long.MIN_VALUE;
  private long previousBitsPerSecond;

  public BandwidthQueue(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the time at which the queue is empty unless another datagram arrives. */
  public long getIdleAtNanos() {
    return idleAtNanos;
  }

  /** Returns the time at which the datagram has been transmitted, or {@link #DROPPED}. */
  public long enqueue(long nowNanos, int sizeBytes, long bitsPerSecond) {
    if (bitsPerSecond != previousBitsPerSecond && idleAtNanos > nowNanos) {
      // The backlog drains at the new rate; otherwise a bandwidth fault would outlast its end.
      idleAtNanos =
          nowNanos
              + (long) ((double) (idleAtNanos - nowNanos) * previousBitsPerSecond / bitsPerSecond);
    }
    previousBitsPerSecond = bitsPerSecond;
    long departureNanos =
        computeDepartureNanos(nowNanos, idleAtNanos, sizeBytes, bitsPerSecond, capacityBytes);
    idleAtNanos = Math.max(idleAtNanos, departureNanos);
    return departureNanos;
  }

  /** Like {@link #enqueue}, for a queue whose last datagram departs at {@code idleAtNanos}. */
  public static long computeDepartureNanos(
      long nowNanos, long idleAtNanos, int sizeBytes, long bitsPerSecond, long capacityBytes) {
    double nanosPerByte = BIT_NANOS_PER_BYTE / bitsPerSecond;
    long startNanos = Math.max(nowNanos, idleAtNanos);
    if (startNanos - nowNanos > Math.max(0, capacityBytes - sizeBytes) * nanosPerByte) {
      return DROPPED;
    }
    return startNanos + (long) (sizeBytes * nanosPerByte);
  }
}
