package io.kinetra.node.loop;

/**
 * Estimates what the long-lived space would hold after a collection of a young space of fixed size.
 * That collection can promote more than the rest of the long-lived space, so a leak must be noticed
 * before it. The young objects are expected to survive as those before them did, so a load that
 * only makes garbage causes no full collection.
 */
final class LiveEstimator {
  private double survivalShare;

  /** Whether the JVM has collected by itself since {@link #recordCollection}. */
  private boolean hasCollectorRun;

  private long previousOldBytes;
  private long previousYoungBytes;

  /** The live objects that the last full collection has left in the young space. */
  private long overflowBytes;

  /** Takes the present usage of both spaces, garbage included, and returns the estimate. */
  long estimateBytes(long oldBytes, long youngBytes) {
    hasCollectorRun |= oldBytes != previousOldBytes || youngBytes < previousYoungBytes;
    if (oldBytes < previousOldBytes) {
      survivalShare = 1; // The collector has found the long-lived space full.
      overflowBytes = 0;
    } else if (oldBytes > previousOldBytes || youngBytes < previousYoungBytes) {
      survivalShare = computeShare(oldBytes - previousOldBytes, previousYoungBytes);
      overflowBytes = Math.min(overflowBytes, youngBytes);
    }
    previousOldBytes = oldBytes;
    previousYoungBytes = youngBytes;
    return oldBytes + overflowBytes + (long) (survivalShare * (youngBytes - overflowBytes));
  }

  /**
   * Records a full collection, after which the spaces hold {@code oldBytes} and {@code youngBytes}.
   *
   * @param growthBytes the growth of the live objects since the previous one
   */
  void recordCollection(long oldBytes, long youngBytes, long growthBytes) {
    // After another collection in between, the growth says nothing about the young objects.
    if (!hasCollectorRun) {
      survivalShare = computeShare(growthBytes, previousYoungBytes - overflowBytes);
    }
    hasCollectorRun = false;
    previousOldBytes = oldBytes;
    previousYoungBytes = youngBytes;
    overflowBytes = youngBytes;
  }

  private static double computeShare(long survivedBytes, long allocatedBytes) {
    return Math.max(0, Math.min(1, (double) survivedBytes / Math.max(1, allocatedBytes)));
  }
}
