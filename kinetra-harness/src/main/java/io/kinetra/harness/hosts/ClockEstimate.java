package io.kinetra.harness.hosts;

/**
 * Estimates the local time of run time 0 from round trips, as NTP does. The estimate is fixed after
 * the first samples, because node processes depend on it; later samples only measure its drift.
 */
final class ClockEstimate {
  static final int SAMPLE_COUNT = 40;

  /** About ten seconds, in which even a busy machine has one short round trip. */
  static final int WINDOW_SAMPLE_COUNT = 100;

  private int sampleCount;
  private int windowSampleCount;
  private long windowErrorNanos = Long.MAX_VALUE;
  private long originNanos;
  private long roundTripNanos = Long.MAX_VALUE;
  private long sourceErrorNanos;
  private long driftNanos;

  /** Adds a round trip during which the other host read {@code runNanos}. */
  void addSample(long sentNanos, long receivedNanos, long runNanos, long errorNanos) {
    long elapsedNanos = receivedNanos - sentNanos;
    long sampleOriginNanos = sentNanos + elapsedNanos / 2 - runNanos;
    sourceErrorNanos = Math.max(sourceErrorNanos, errorNanos);
    if (isFixed()) {
      // Only the part of the difference that this sample's own uncertainty cannot explain counts.
      long differenceNanos = Math.abs(sampleOriginNanos - originNanos);
      driftNanos = Math.max(driftNanos, differenceNanos - elapsedNanos / 2);
      addUpperBound(differenceNanos + elapsedNanos / 2);
    } else {
      sampleCount++;
      if (elapsedNanos < roundTripNanos) {
        roundTripNanos = elapsedNanos;
        originNanos = sampleOriginNanos;
      }
    }
  }

  /** Under load all round trips are long, so the drift that they prove understates the error. */
  private void addUpperBound(long errorNanos) {
    windowErrorNanos = Math.min(windowErrorNanos, errorNanos);
    if (++windowSampleCount == WINDOW_SAMPLE_COUNT) {
      driftNanos = Math.max(driftNanos, windowErrorNanos);
      windowSampleCount = 0;
      windowErrorNanos = Long.MAX_VALUE;
    }
  }

  boolean isFixed() {
    return sampleCount >= SAMPLE_COUNT;
  }

  long getOriginNanos() {
    return originNanos;
  }

  /** Allows half the best round trip for the estimate, and half for the drift measurement. */
  long getErrorNanos() {
    return sourceErrorNanos + roundTripNanos + driftNanos;
  }
}
