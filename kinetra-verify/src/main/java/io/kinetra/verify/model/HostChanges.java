package io.kinetra.verify.model;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The losses and returns of hosts during the load. Those that happen together form one event. */
public final class HostChanges {
  /** How long a node counts as returning, which is about how long its JVM is cold. */
  public static final long RETURN_NANOS = 60 * Limits.SECOND;

  private static final long LOSS_SPREAD_NANOS = Limits.SECOND;
  private static final long RETURN_SPREAD_NANOS = 5 * Limits.SECOND;

  /** Hosts that crashed, or that were evicted after a fault had cut them off or paused them. */
  public static final class Loss {
    public final long timeNanos;
    public int hostCount;

    /** When the first host was paused or cut off, which a loss or delay may have preceded. */
    public long isolationNanos = Limits.NEVER;

    private Loss(long timeNanos) {
      this.timeNanos = timeNanos;
    }
  }

  /** Processes that started, or that were admitted again after an eviction. */
  public static final class Return {
    public final long timeNanos;
    public int nodeCount;

    /** The longest time that a process took to open its sockets. */
    public long startDurationNanos;

    private Return(long timeNanos) {
      this.timeNanos = timeNanos;
    }
  }

  private final Measurement measurement;
  private final GroundTruth truth;
  private final long pauseNanos;
  private final List<Loss> losses = new ArrayList<>();
  private final List<Return> returns = new ArrayList<>();
  private final Long2ObjectOpenHashMap<Loss> lossesByHost = new Long2ObjectOpenHashMap<>();
  private final Long2LongOpenHashMap downTimesByHost = new Long2LongOpenHashMap();
  private final @Nullable Return[] latestReturns;

  /** For each node, when its process started. */
  private final long[] startNanos;

  private final BitSet unadmittedNodes = new BitSet();

  private int[] generations;

  public HostChanges(Measurement measurement, GroundTruth truth, long pauseNanos, int nodeCount) {
    this.pauseNanos = pauseNanos;
    this.measurement = measurement;
    this.truth = truth;
    latestReturns = new Return[nodeCount];
    startNanos = new long[nodeCount];
    generations = new int[nodeCount];
  }

  public void onCrash(long nowNanos, int node, int generation) {
    downTimesByHost.putIfAbsent(ViewHistory.toKey(node, generation), nowNanos);
    addLoss(nowNanos, nowNanos, node, generation);
  }

  public void onRemoval(ViewHistory.Removal removal) {
    int node = removal.node();
    long beforeNanos = removal.timeNanos() - 1;
    Situation situation = truth.getSituation(beforeNanos);
    if (situation.frozen().get(node)
        || (situation.responsive().get(node) && !situation.healthy().get(node))) {
      long impairmentNanos = findFault(node, beforeNanos, earlier -> !earlier.canServe(node));
      long isolationNanos =
          situation.isIsolated(node)
              ? findFault(node, beforeNanos, earlier -> earlier.isIsolated(node))
              : impairmentNanos;
      downTimesByHost.putIfAbsent(
          ViewHistory.toKey(node, removal.generation()),
          situation.isIsolated(node) ? isolationNanos : removal.timeNanos());
      addLoss(
          measurement.hasStarted(impairmentNanos) ? impairmentNanos : isolationNanos,
          isolationNanos,
          node,
          removal.generation());
    }
  }

  public void onStart(long nowNanos, int node) {
    startNanos[node] = nowNanos;
    unadmittedNodes.set(node);
    addReturn(nowNanos, node);
  }

  public void onSocketsOpen(long nowNanos, int node) {
    Return latest = latestReturns[node];
    if (latest != null) {
      latest.startDurationNanos = Math.max(latest.startDurationNanos, nowNanos - startNanos[node]);
    }
  }

  public void onLatestView(long nowNanos, int[] newGenerations) {
    for (int node = 0; node < generations.length; node++) {
      if (newGenerations[node] != 0 && newGenerations[node] != generations[node]) {
        if (!unadmittedNodes.get(node)) {
          addReturn(nowNanos, node);
        }
        unadmittedNodes.clear(node);
      }
    }
    generations = newGenerations;
  }

  /** Returns the loss of the generation with the {@link ViewHistory#toKey} {@code hostKey}. */
  public @Nullable Loss findLoss(long hostKey) {
    return lossesByHost.get(hostKey);
  }

  /**
   * Returns when a lost host crashed, was paused or cut off, or else was evicted. Until then it may
   * have answered despite its fault.
   */
  public long getDownNanos(long hostKey) {
    return downTimesByHost.get(hostKey);
  }

  public boolean hasReturnedSince(int node, long timeNanos) {
    Return latest = latestReturns[node];
    return latest != null && latest.timeNanos > timeNanos;
  }

  public List<Loss> getLosses() {
    return losses;
  }

  public List<Return> getReturns() {
    return returns;
  }

  /**
   * A node counts as frozen only after the longest allowed pause, in which other faults may begin.
   */
  private long findFault(int node, long timeNanos, Predicate<Situation> effect) {
    long startNanos = truth.findStart(timeNanos, effect);
    boolean isPause = truth.getSituation(startNanos).frozen().get(node);
    return truth.findLastDisturbance(isPause ? startNanos - pauseNanos : startNanos);
  }

  private void addLoss(long timeNanos, long isolationNanos, int node, int generation) {
    long hostKey = ViewHistory.toKey(node, generation);
    if (measurement.findSecond(timeNanos) < 0 || lossesByHost.containsKey(hostKey)) {
      return;
    }
    Loss loss =
        losses.stream()
            .filter(other -> Math.abs(timeNanos - other.timeNanos) < LOSS_SPREAD_NANOS)
            .findFirst()
            .orElseGet(() -> new Loss(timeNanos));
    if (loss.hostCount++ == 0) {
      losses.add(loss);
    }
    loss.isolationNanos = Math.min(loss.isolationNanos, Math.max(loss.timeNanos, isolationNanos));
    lossesByHost.put(hostKey, loss);
  }

  private void addReturn(long nowNanos, int node) {
    if (measurement.findSecond(nowNanos) < 0) {
      return;
    }
    if (returns.isEmpty()
        || nowNanos - returns.get(returns.size() - 1).timeNanos >= RETURN_SPREAD_NANOS) {
      returns.add(new Return(nowNanos));
    }
    Return latest = returns.get(returns.size() - 1);
    latest.nodeCount += latest.equals(latestReturns[node]) ? 0 : 1;
    latestReturns[node] = latest;
  }
}
