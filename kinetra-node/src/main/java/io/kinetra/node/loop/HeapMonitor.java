package io.kinetra.node.loop;

import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.Turn;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches the long-lived part of the heap. As it fills, the node first finds an actor that leaks,
 * then starts no further actor, then drains, and exits before the collector takes all of its time.
 */
final class HeapMonitor {
  /**
   * From this share of the long-lived space, garbage included, the allocations of actors are
   * counted while it fills quickly. Counting slows every turn, and garbage may stay for hours.
   */
  private static final double TRACKING_SHARE = 0.5;

  /** From this share, a collection finds out how much of it is live. */
  static final double COLLECTION_SHARE = 0.85;

  /** From this share, restores wait for such a collection, because they can outrun the checks. */
  private static final double RESTORE_SHARE = 0.8;

  // Shares of live objects.
  private static final double LOW_SHARE = 0.75;
  private static final double DRAIN_SHARE = 0.9;
  private static final double EXIT_SHARE = 0.97;

  /**
   * Requested collections take at most one part in this many of the time, unless the space fills.
   */
  private static final int COLLECTION_PAUSE_FACTOR = 50;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int PREDICTED_WINDOW_COUNT = 6;

  /** The actors count as more numerous once they have grown by one part in this many. */
  private static final int ACTOR_GROWTH_DIVISOR = 16;

  // Parts of the long-lived space: the least growth that is examined, the least growth in a trial
  // of a LeakExperiment, and the least memory that makes its holder a suspect.
  private static final int GROWTH_DIVISOR = 32;
  private static final int TRIAL_GROWTH_DIVISOR = 64;
  private static final int HELD_DIVISOR = 8;

  // The part of the heap that an actor may allocate between two checks, and the same on a low heap.
  private static final int UNCHECKED_DIVISOR = 12;
  private static final int LOW_UNCHECKED_DIVISOR = 32;

  /**
   * The serial collector leaves dead objects of up to 5% of the space, which is more than a trial's
   * growth, except in one of this many collections ({@code MarkSweepAlwaysCompactCount}).
   */
  private static final int COMPACTION_PERIOD = 4;

  // The length of an experiment's phase. A pause of up to 2 s drops no message.
  private static final long MIN_PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_PHASE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Receives the decisions, on the monitoring thread. */
  interface Listener {
    void onHeapLow(boolean isLow);

    void setPaused(Activation<?, ?> activation, boolean isPaused);

    void onLeak(Activation<?, ?> activation, Throwable evidence);

    /** The node must leave; it has time to drain if {@code canDrain}. */
    void onHeapExhausted(Throwable failure, boolean canDrain);
  }

  private final Listener listener;
  private final IntSupplier actorCount;
  private volatile @Nullable AllocationTracker tracker;
  private volatile boolean isCollectionRequested;
  private final LiveEstimator estimator = new LiveEstimator();

  /**
   * An actor that has allocated this much since a check waits for the next, so none outruns them.
   */
  private volatile long maxUncheckedBytes = Runtime.getRuntime().maxMemory() / UNCHECKED_DIVISOR;

  private final Queue<Activation<?, ?>> throttled = new ConcurrentLinkedQueue<>();
  private @Nullable LeakExperiment experiment;
  private long trackedSinceNanos;

  /** The checks since a collection first found the heap exhausted, or -1. */
  private int exhaustedCheckCount = -1;

  /** Whether the turns of that time have ended. One that fails for lack of memory frees it. */
  private boolean isExhaustionLasting;

  private long trackedSinceBytes;
  private long liveBytes;
  private int measuredActorCount;

  /** What the shares for a drain and an exit refer to. */
  private long capacityBytes;

  private long nextCollectionNanos = System.nanoTime();
  private int lowCollectionCount;
  private long nextWindowNanos = System.nanoTime();

  // The usage at the start of the present window and of the one before.
  private long windowBytes;
  private long previousWindowBytes;

  HeapMonitor(Listener listener, IntSupplier actorCount) {
    this.actorCount = actorCount;
    this.listener = listener;
  }

  void runTurn(ActorExecutor executor, Turn turn, long nowNanos) {
    AllocationTracker current = tracker;
    if (current == null) {
      executor.run(turn, nowNanos);
    } else if (current.runTurn(executor, turn, nowNanos) >= maxUncheckedBytes) {
      pauseUntilChecked(turn.getActivation());
    }
  }

  private void pauseUntilChecked(Activation<?, ?> activation) {
    listener.setPaused(activation, true);
    throttled.add(activation);
  }

  /** Returns the used long-lived space, or 0 if most of the heap is free. */
  long readLongLivedBytes() {
    return isMostlyFree() ? 0 : LongLivedSpace.readUsedBytes();
  }

  /** Needs no management class. */
  private static boolean isMostlyFree() {
    return readHeapBytes() < Runtime.getRuntime().maxMemory() / 4;
  }

  /** Returns the usage of the whole heap, garbage included. */
  static long readHeapBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Returns the long-lived space's usage, with what a young space of fixed size may add to it. */
  private long estimateUsedBytes(long oldBytes, long maxBytes) {
    if (maxBytes >= Runtime.getRuntime().maxMemory()) {
      return oldBytes;
    }
    long youngBytes = Math.max(0, readHeapBytes() - oldBytes);
    long estimatedBytes = estimator.estimateBytes(oldBytes, youngBytes);
    boolean hasMoreActors =
        actorCount.getAsInt() > measuredActorCount + measuredActorCount / ACTOR_GROWTH_DIVISOR;
    return hasMoreActors ? oldBytes + youngBytes : estimatedBytes;
  }

  /**
   * Makes the next check collect, unless the space has room for restores; any thread may call it.
   */
  boolean tryRequestCollection() {
    if (isMostlyFree()) {
      return false;
    }
    boolean isNeeded =
        LongLivedSpace.readUsedBytes() >= RESTORE_SHARE * LongLivedSpace.readMaxBytes();
    if (isNeeded) {
      isCollectionRequested = true;
    }
    return isNeeded;
  }

  /**
   * Runs on one thread, several times a second.
   *
   * @param turnCheckCount the checks, this one included, that have seen the oldest running turn
   */
  void checkHeap(int turnCheckCount) {
    if (exhaustedCheckCount >= 0) {
      exhaustedCheckCount++;
      isExhaustionLasting = exhaustedCheckCount > Math.max(1, turnCheckCount);
    }
    measureIfNeeded();
    AllocationTracker current = tracker;
    if (current != null) {
      current.markCheck();
    }
    for (Activation<?, ?> actor = throttled.poll(); actor != null; actor = throttled.poll()) {
      listener.setPaused(actor, false);
    }
  }

  private void measureIfNeeded() {
    if (!isCollectionRequested && tracker == null && isMostlyFree()) {
      return;
    }
    long maxBytes = LongLivedSpace.readMaxBytes();
    long oldBytes = LongLivedSpace.readUsedBytes();
    long usedBytes = estimateUsedBytes(oldBytes, maxBytes);
    if (isCollectionRequested
        || isExhaustionLasting
        || (experiment != null && experiment.isMeasurementDue(System.nanoTime()))) {
      isCollectionRequested = false;
      collect(maxBytes);
      return;
    }
    boolean isFillingSoon = predictUsedBytes(usedBytes) >= COLLECTION_SHARE * maxBytes;
    if ((usedBytes < TRACKING_SHARE * maxBytes || !isFillingSoon)
        && lowCollectionCount == 0
        && experiment == null) {
      tracker = null;
      return;
    }
    long freeBytes = Math.max(maxBytes, capacityBytes) - liveBytes;
    boolean isGrowing = usedBytes > liveBytes + freeBytes / 3;
    if (tracker == null) {
      restartTracking(oldBytes, readHeapBytes() - oldBytes);
    }
    if ((usedBytes >= COLLECTION_SHARE * maxBytes && isGrowing)
        || (lowCollectionCount > 0 && System.nanoTime() - nextCollectionNanos >= 0)) {
      collect(maxBytes);
    }
  }

  /** Returns the usage that the growth of the last one or two windows would reach in a few more. */
  private long predictUsedBytes(long usedBytes) {
    if (System.nanoTime() - nextWindowNanos >= 0) {
      nextWindowNanos = System.nanoTime() + WINDOW_NANOS;
      previousWindowBytes = windowBytes;
      windowBytes = usedBytes;
    }
    return usedBytes + PREDICTED_WINDOW_COUNT * Math.max(0, usedBytes - previousWindowBytes);
  }

  private void collect(long maxBytes) {
    AllocationTracker allocations = tracker;
    if (experiment != null) {
      // What a candidate still allocates from here on may show only in the next measurement.
      Optional.ofNullable(experiment.findRunningCandidate()).ifPresent(this::pauseUntilChecked);
      tracker = new AllocationTracker(0);
    }
    measureLiveObjects(maxBytes);
    double share = (double) liveBytes / capacityBytes;
    listener.onHeapLow(lowCollectionCount > 0);
    maxUncheckedBytes =
        Runtime.getRuntime().maxMemory()
            / (lowCollectionCount > 0 ? LOW_UNCHECKED_DIVISOR : UNCHECKED_DIVISOR);
    String summary =
        "live objects take "
            + (liveBytes >> 20)
            + " of the "
            + (capacityBytes >> 20)
            + " MiB that the heap has for them";
    long growthBytes = liveBytes - trackedSinceBytes;
    boolean wasExperimenting = experiment != null;
    Activation<?, ?> suspect = findSuspect(allocations, growthBytes, maxBytes);
    if (suspect != null) {
      String cause =
          wasExperimenting
              ? " makes the heap grow, which it does not while that actor is paused"
              : " has allocated most of the last " + (growthBytes >> 20) + " MiB";
      listener.onLeak(
          suspect, new IllegalStateException("actor " + suspect + cause + ", and " + summary));
    }
    // An experiment ends by itself if the heap grows without its candidates.
    boolean isExhausted =
        suspect == null && experiment == null && lowCollectionCount > 1 && share >= DRAIN_SHARE;
    if (isExhausted && isExhaustionLasting) {
      listener.onHeapExhausted(new IllegalStateException(summary), share < EXIT_SHARE);
    }
    exhaustedCheckCount =
        isExhausted && !isExhaustionLasting ? Math.max(0, exhaustedCheckCount) : -1;
    isExhaustionLasting = false;
    if (wasExperimenting && experiment != null) {
      trackedSinceBytes = liveBytes;
    } else if (suspect != null
        || lowCollectionCount <= 1
        || wasExperimenting
        || experiment != null) {
      // Before the first measurement, the growth includes garbage and untracked allocations.
      restartTracking(liveBytes, 0);
    }
  }

  private void measureLiveObjects(long maxBytes) {
    long startNanos = System.nanoTime();
    System.gc();
    long endNanos = System.nanoTime();
    nextCollectionNanos =
        endNanos
            + Math.max(
                TimeUnit.SECONDS.toNanos(1), COLLECTION_PAUSE_FACTOR * (endNanos - startNanos));
    // A full collection leaves live objects that did not fit in the young space.
    long previousLiveBytes = liveBytes;
    liveBytes = LongLivedSpace.readCollectedHeapBytes();
    if (experiment != null && maxBytes < Runtime.getRuntime().maxMemory()) {
      for (int count = 1; count < COMPACTION_PERIOD; count++) {
        LockSupport.parkNanos((endNanos - startNanos) / 2); // The pauses must not add up to one.
        System.gc();
        liveBytes = Math.min(liveBytes, LongLivedSpace.readCollectedHeapBytes());
      }
    }
    long oldBytes = LongLivedSpace.readUsedBytes();
    estimator.recordCollection(
        oldBytes, Math.max(0, liveBytes - oldBytes), liveBytes - previousLiveBytes);
    measuredActorCount = actorCount.getAsInt();
    lowCollectionCount = liveBytes >= LOW_SHARE * maxBytes ? lowCollectionCount + 1 : 0;
    if (lowCollectionCount <= 1) {
      // One promotion can pass every limit. The young space then holds the excess, and the node
      // leaves only if refusing does not end the growth.
      capacityBytes =
          Math.max(
              maxBytes,
              Math.min((long) (liveBytes / COLLECTION_SHARE), Runtime.getRuntime().maxMemory()));
    }
  }

  /** Returns the actor that is proven to cause the growth, or null. It may start an experiment. */
  private @Nullable Activation<?, ?> findSuspect(
      @Nullable AllocationTracker allocations, long growthBytes, long maxBytes) {
    if (allocations == null) {
      return null;
    }
    if (experiment != null) {
      Activation<?, ?> cause =
          experiment.handleMeasurement(
              System.nanoTime(), growthBytes, allocations::getAllocatedBytes);
      experiment = experiment.hasEnded() ? null : experiment;
      return cause;
    }
    if (lowCollectionCount == 0 || growthBytes < maxBytes / GROWTH_DIVISOR) {
      return null;
    }
    Activation<?, ?> suspect = allocations.findSuspect(growthBytes, maxBytes / HELD_DIVISOR);
    if (suspect == null && lowCollectionCount > 1) {
      startExperiment(allocations.listCandidates(growthBytes), growthBytes, maxBytes);
    }
    return suspect;
  }

  /** Starts an experiment if the growth is fast enough to show in its longest phases. */
  private void startExperiment(List<Activation<?, ?>> candidates, long growthBytes, long maxBytes) {
    long nowNanos = System.nanoTime();
    long minGrowthBytes = maxBytes / TRIAL_GROWTH_DIVISOR;
    long growthNanos =
        (long) ((double) (nowNanos - trackedSinceNanos) * minGrowthBytes / growthBytes);
    // A trial also handles the inputs that have waited during the phase before it.
    if (!candidates.isEmpty() && growthNanos <= 2 * MAX_PHASE_NANOS) {
      long phaseNanos = Math.max(MIN_PHASE_NANOS, Math.min(MAX_PHASE_NANOS, 2 * growthNanos));
      experiment =
          new LeakExperiment(nowNanos, candidates, minGrowthBytes, phaseNanos, listener::setPaused);
    }
  }

  private void restartTracking(long usedBytes, long youngBytes) {
    tracker = new AllocationTracker(youngBytes);
    trackedSinceBytes = usedBytes;
    trackedSinceNanos = System.nanoTime();
  }
}
