package io.kinetra.core.data;

/**
 * Tells an overload from a wait by samples of one actor's backlog. A pause, a hold or a burst
 * raises the backlog once, and it then shrinks. An overload raises it again and again. The caller
 * samples only after the actor has run, so a wait of any length lies between two samples.
 */
public final class BacklogTrend {
  /** The messages that one wait has delayed can arrive before and after a sample, and raise two. */
  private static final int OVERLOAD_SAMPLE_COUNT = 3;

  private final long intervalNanos;
  private long sampleNanos;
  private int previousCount;
  private int highestCount;
  private int consecutiveRiseCount;

  /** Finds an overload in bursts, between which the backlog shrinks. */
  private int newHighCount;

  private boolean isOverloaded;

  /** A backlog that grows from {@code startNanos} on is an overload after {@code durationNanos}. */
  public BacklogTrend(long startNanos, long durationNanos) {
    sampleNanos = startNanos;
    intervalNanos = durationNanos / OVERLOAD_SAMPLE_COUNT;
  }

  /** Takes a sample if the actor, which last ran at {@code runNanos}, has run since one was due. */
  public void observe(long runNanos, int messageCount) {
    if (runNanos - sampleNanos < intervalNanos) {
      return;
    }
    sampleNanos = runNanos;
    consecutiveRiseCount = messageCount >= previousCount ? consecutiveRiseCount + 1 : 0;
    newHighCount += messageCount > highestCount ? 1 : 0;
    previousCount = messageCount;
    highestCount = Math.max(highestCount, messageCount);
    isOverloaded |= Math.max(consecutiveRiseCount, newHighCount) >= OVERLOAD_SAMPLE_COUNT;
  }

  /**
   * Stays true, because drops then shrink the backlog. The caller discards a trend with its
   * backlog.
   */
  public boolean isOverloaded() {
    return isOverloaded;
  }
}
