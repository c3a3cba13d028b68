package io.kinetra.core.data.link;

/**
 * The round trip that this node's links have in common. Only the faster of two consecutive samples
 * from different links can raise it, so one slow or paused peer does not.
 */
final class CommonRoundTrip {
  private static final int SMOOTHING_DIVISOR = 4;

  private int lastSlot = -1;
  private int lastSampleTicks;
  private int smoothedTicks;

  void addSample(int slot, int sampleTicks) {
    int limitTicks = slot == lastSlot ? smoothedTicks : lastSampleTicks;
    int ticks = Math.max(0, Math.min(sampleTicks, limitTicks));
    smoothedTicks += (ticks - smoothedTicks) / SMOOTHING_DIVISOR;
    lastSlot = slot;
    lastSampleTicks = sampleTicks;
  }

  int getTicks() {
    return smoothedTicks;
  }
}
