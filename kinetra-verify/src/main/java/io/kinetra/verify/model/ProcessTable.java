package io.kinetra.verify.model;

import io.kinetra.core.config.Timeouts;
import io.kinetra.trace.ProcessEvent;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** The present state of each node's process, as the cluster stage knows it. */
public final class ProcessTable {

  private final double allowanceFactor;
  private long maxPauseNanos;
  private final BitSet running = new BitSet();
  private final BitSet unobserved = new BitSet();
  private final BitSet departed = new BitSet();
  private final BitSet leaving = new BitSet();
  private final BitSet paused = new BitSet();
  private final BitSet frozen = new BitSet();
  private final int[] generations;
  private final long[] pauseStartNanos;
  private final long[] resumeNanos;
  private final long[] earlierPauseNanos;
  private long nextFreezeNanos = Limits.NEVER;

  private final BitSet assumed;

  /** For each node, its generation in the latest view when its present process started. */
  private final int[] earlierGenerations;

  public ProcessTable(int nodeCount, long maxPauseNanos, BitSet assumed) {
    this.assumed = assumed;
    earlierGenerations = new int[nodeCount];
    this.maxPauseNanos = maxPauseNanos;
    allowanceFactor = (double) maxPauseNanos / Timeouts.DEFAULT_MAX_PAUSE_NANOS;
    generations = new int[nodeCount];
    pauseStartNanos = new long[nodeCount];
    resumeNanos = new long[nodeCount];
    earlierPauseNanos = new long[nodeCount];
  }

  /** Returns false if the event repeats another machine's report or does not apply. */
  public boolean isApplicable(int node, ProcessEvent event) {
    return switch (event) {
      case START -> true;
      case CRASH, STOP -> running.get(node);
      case PAUSE -> running.get(node) && !paused.get(node);
      case RESUME -> paused.get(node);
    };
  }

  /** Applies an event, and returns whether the set of responsive nodes may have changed. */
  public boolean apply(long nowNanos, int node, ProcessEvent event) {
    boolean wasFrozen = frozen.get(node);
    frozen.clear(node);
    paused.set(node, event == ProcessEvent.PAUSE);
    if (event == ProcessEvent.PAUSE) {
      if (hasRunSinceLastPause(nowNanos, node)) {
        earlierPauseNanos[node] = 0;
      }
      pauseStartNanos[node] = nowNanos;
      nextFreezeNanos = Math.min(nextFreezeNanos, getFreezeNanos(node));
      return false;
    }
    if (event == ProcessEvent.RESUME) {
      earlierPauseNanos[node] += nowNanos - pauseStartNanos[node];
      resumeNanos[node] = nowNanos;
      return wasFrozen;
    }
    running.set(node, event == ProcessEvent.START);
    unobserved.clear(node);
    departed.clear(node);
    leaving.clear(node);
    generations[node] = 0;
    earlierPauseNanos[node] = 0;
    return true;
  }

  /**
   * Applies a {@code cluster.max_pause}, for present pauses too. The allowance for real processes
   * shrinks with it, or else it would exceed the eviction timeout's margin.
   */
  void setMaxPause(long nowNanos, long settingNanos) {
    maxPauseNanos = Math.round(allowanceFactor * settingNanos);
    nextFreezeNanos = Math.min(nextFreezeNanos, nowNanos);
  }

  /** Returns a lower bound on the time at which a present pause exceeds the bound. */
  long getNextFreezeNanos() {
    return nextFreezeNanos;
  }

  /** Marks the nodes whose pause has exceeded the bound, and returns whether there are new ones. */
  boolean freeze(long nowNanos) {
    boolean hasChanged = false;
    nextFreezeNanos = Limits.NEVER;
    for (int node = paused.nextSetBit(0); node >= 0; node = paused.nextSetBit(node + 1)) {
      if (getFreezeNanos(node) > nowNanos) {
        nextFreezeNanos = Math.min(nextFreezeNanos, getFreezeNanos(node));
      } else if (!frozen.get(node)) {
        frozen.set(node);
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  public void beginGap(int node) {
    unobserved.set(node);
  }

  /** Sets the generation that the node's process reported as its own. */
  public void setGeneration(int node, int generation) {
    generations[node] = generation;
  }

  public void setEarlierGeneration(int node, int generation) {
    earlierGenerations[node] = generation;
  }

  /** Gives each process without events of its own the generation that a view has admitted. */
  public void assumeGenerations(int[] viewGenerations, IntConsumer onAdmission) {
    assumed.stream()
        .filter(
            node ->
                running.get(node)
                    && viewGenerations[node] != 0
                    && viewGenerations[node] != earlierGenerations[node])
        .filter(node -> generations[node] != viewGenerations[node])
        .forEach(
            node -> {
              generations[node] = viewGenerations[node];
              onAdmission.accept(node);
            });
  }

  public boolean isAssumed(int node) {
    return assumed.get(node);
  }

  public boolean hasAssumedNodes() {
    return !assumed.isEmpty();
  }

  public int getGeneration(int node) {
    return generations[node];
  }

  /** Sets whether the process has reported the end of its own generation and has no new one yet. */
  public void setDeparted(int node, boolean hasDeparted) {
    departed.set(node, hasDeparted);
  }

  public boolean hasDeparted(int node) {
    return departed.get(node);
  }

  /** Sets whether the process has been asked to leave, and its drain has not failed since. */
  public void setLeaving(int node, boolean isLeaving) {
    leaving.set(node, isLeaving);
  }

  public boolean isLeaving(int node) {
    return leaving.get(node);
  }

  /** Returns whether the process has joined, and is not leaving. */
  public boolean isStaying(int node) {
    return generations[node] != 0 && !leaving.get(node);
  }

  public int countRunning() {
    return running.cardinality();
  }

  public boolean isRunning(int node) {
    return running.get(node);
  }

  public boolean isObserved(int node) {
    return !unobserved.get(node);
  }

  BitSet copyFrozen() {
    return (BitSet) frozen.clone();
  }

  /** Two pauses count as one if the process ran less between them than a starved node would. */
  private boolean hasRunSinceLastPause(long nowNanos, int node) {
    long pauseNanos = Math.min(maxPauseNanos, resumeNanos[node] - pauseStartNanos[node]);
    return Network.MAX_CPU_FACTOR * (nowNanos - resumeNanos[node]) >= pauseNanos;
  }

  private long getFreezeNanos(int node) {
    return pauseStartNanos[node] + Math.max(0, maxPauseNanos - earlierPauseNanos[node]) + 1;
  }
}
