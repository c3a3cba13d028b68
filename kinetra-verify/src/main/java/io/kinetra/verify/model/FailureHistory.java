package io.kinetra.verify.model;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.trace.Records;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When each node had failed, by a crash, an eviction or a gap in its events, and when the store
 * stalled. The cluster stage writes it, and it is read at the end of the run.
 */
public final class FailureHistory {
  /** The time within which the nodes' data loops install a new view. */
  private static final long VIEW_SPREAD_NANOS = Limits.SECOND;

  /** The end of one generation, until the last node has installed a view without it. */
  public static final class Failure {
    public final int node;

    /** The generation that ended, or 0 for a gap or a process that never joined. */
    public final int generation;

    public long startNanos;
    public long endNanos = Limits.NEVER;
    private int removingViewNumber = Integer.MAX_VALUE;
    private long firstRemovalNanos = Limits.NEVER;
    private long firstRemovingViewId;
    private final Map<Integer, Long> removalNanosByInstaller = new TreeMap<>();
    private boolean hasLeft;
    private boolean hasCrashed;
    private boolean hasFinalStates;

    /** When the node's next process started with the final states. */
    private long returnNanos = Limits.NEVER;

    private Failure(int node, int generation, long startNanos) {
      this.node = node;
      this.generation = generation;
      this.startNanos = startNanos;
    }

    public boolean isGap() {
      return generation == 0 && !hasCrashed && !hasLeft;
    }
  }

  /** A period in which the store did not answer. */
  public record Stall(long startNanos, long endNanos) {}

  /** {@code hiddenNodes} ran, but were frozen or cut off while no quorum could evict them. */
  private record Recovery(long timeNanos, int viewNumber, BitSet hiddenNodes) {}

  private record Pause(int node, long startNanos, long endNanos) {}

  private record FirstInstallation(int viewNumber, long timeNanos, BitSet removedNodes) {}

  private final List<Failure> failures = new ArrayList<>();
  private final Long2ObjectOpenHashMap<Failure> failuresByGeneration =
      new Long2ObjectOpenHashMap<>();
  private final Map<Integer, Failure> openGapsByNode = new TreeMap<>();
  private final Map<Long, FirstInstallation> installationsByViewId = new TreeMap<>();
  private final NavigableMap<Long, Long> admissionNanosByGeneration = new TreeMap<>();
  private final Map<Integer, Long> pauseStartNanosByNode = new TreeMap<>();
  private final Map<Integer, Failure> lastExitsByNode = new TreeMap<>();
  private final BitSet startedNodes = new BitSet();
  private final List<Pause> pauses = new ArrayList<>();
  private final List<Stall> stalls = new ArrayList<>();
  private final List<Long> diskLossRecoveryNanos = new ArrayList<>();
  private final List<Recovery> recoveries = new ArrayList<>();
  private final NavigableMap<Long, BitSet> stalledNodesByStartNanos = new TreeMap<>();
  private int activeStallCount;

  /** The running nodes whose latest view is below wire version 6, and so has no backups. */
  private final BitSet oldWireNodes = new BitSet();

  private long lastUpgradeNanos = Limits.LONG_AGO;

  public void onView(long nowNanos, int installer, Records.ViewChange view, boolean isExclusive) {
    boolean isOldWire = view.rules().wireVersion() < WireVersions.V6;
    lastUpgradeNanos = oldWireNodes.get(installer) && !isOldWire ? nowNanos : lastUpgradeNanos;
    oldWireNodes.set(installer, isOldWire);
    // A node that rejoins lists as removed all that have left since its last view.
    boolean mayBeOtherSide = !isExclusive;
    for (int i = 0; i < view.added().size(); i += 2) {
      mayBeOtherSide &= view.added().getInt(i) != installer;
    }
    // A machine that checks only itself never sees the view that removes all its nodes.
    Failure exit = lastExitsByNode.get(installer);
    if (isExclusive && view.isFirst() && exit != null) {
      exit.endNanos = Math.min(exit.endNanos, nowNanos);
    }
    if (!installationsByViewId.containsKey(view.id())) {
      installationsByViewId.put(
          view.id(), new FirstInstallation(view.number(), nowNanos, findRemovedNodes(view)));
      for (int i = 0; i < view.added().size(); i += 2) {
        admissionNanosByGeneration.putIfAbsent(
            ViewHistory.toKey(view.added().getInt(i), view.added().getInt(i + 1)), nowNanos);
      }
    }
    for (int i = 0; i < view.removed().size(); i += 2) {
      Failure failure =
          getFailure(nowNanos, view.removed().getInt(i), view.removed().getInt(i + 1));
      failure.endNanos = nowNanos;
      failure.removalNanosByInstaller.put(installer, nowNanos);
      if (failure.firstRemovalNanos == Limits.NEVER) {
        failure.firstRemovalNanos = nowNanos;
        failure.firstRemovingViewId = view.id();
        // A cut-off node reports that it has left, while this view evicts it.
        failure.hasLeft = false;
      }
      // A node leaves one side of a split, and the other side has to evict it.
      failure.hasLeft &= !mayBeOtherSide || view.id() == failure.firstRemovingViewId;
      failure.removingViewNumber = Math.min(failure.removingViewNumber, view.number());
    }
  }

  /**
   * Notes that the generation has left gracefully, which is no failure unless another side of a
   * split evicts it.
   */
  public void onLeft(long nowNanos, int node, int generation) {
    Failure failure = getFailure(nowNanos, node, generation);
    failure.hasLeft |= nowNanos <= failure.firstRemovalNanos;
  }

  /** Notes the end of a process whose {@code generation} is 0 if it never joined. */
  public void onExit(long nowNanos, int node, int generation, boolean isCrash) {
    Failure failure =
        generation == 0 ? addFailure(node, 0, nowNanos) : getFailure(nowNanos, node, generation);
    oldWireNodes.clear(node);
    lastExitsByNode.put(node, failure);
    failure.hasCrashed |= isCrash;
    failure.hasLeft |= generation == 0;
    if (generation == 0 || failure.endNanos != Limits.NEVER) {
      failure.endNanos = nowNanos;
    }
  }

  /**
   * Notes that a process writes its final states; its {@code generation} is 0 if it never joined.
   */
  public void onFinalStates(long nowNanos, int node, int generation) {
    if (generation != 0) {
      getFailure(nowNanos, node, generation).hasFinalStates = true;
    }
  }

  /** Notes that the node's next start finds an empty or stale disk, without its final states. */
  public void onLostDisk(int node) {
    Failure exit = lastExitsByNode.get(node);
    if (exit != null) {
      exit.hasFinalStates = false;
      exit.returnNanos = Limits.NEVER;
    }
  }

  /** Notes a start. If a node's first one {@code isDuringLoad}, its earlier events are missing. */
  public void onStart(long nowNanos, int node, boolean isDuringLoad) {
    if (isDuringLoad && !startedNodes.get(node)) {
      onGap(Limits.LONG_AGO, node);
    }
    startedNodes.set(node);
    Failure exit = lastExitsByNode.get(node);
    if (exit != null && exit.hasFinalStates) {
      exit.returnNanos = nowNanos;
    }
    Failure gap = openGapsByNode.remove(node);
    if (gap != null) {
      gap.endNanos = nowNanos;
    }
  }

  /** A failure during a pause dates from the start of that pause. */
  public void setPaused(long nowNanos, int node, boolean isPaused) {
    if (isPaused) {
      pauseStartNanosByNode.putIfAbsent(node, nowNanos);
    } else {
      Long startNanos = pauseStartNanosByNode.remove(node);
      if (startNanos != null) {
        pauses.add(new Pause(node, startNanos, nowNanos));
      }
    }
  }

  public void onGap(long nowNanos, int node) {
    openGapsByNode.computeIfAbsent(node, unused -> addFailure(node, 0, nowNanos));
  }

  public void onStoreStall(long nowNanos, boolean isStart) {
    activeStallCount = Math.max(0, activeStallCount + (isStart ? 1 : -1));
    if (isStart && activeStallCount == 1) {
      stalls.add(new Stall(nowNanos, Limits.NEVER));
    } else if (activeStallCount == 0 && !stalls.isEmpty()) {
      stalls.add(new Stall(stalls.remove(stalls.size() - 1).startNanos(), nowNanos));
    }
  }

  /** Notes that the nodes from {@code firstNode} to before {@code endNode} lose the store. */
  public void onStoreFailure(long nowNanos, int firstNode, int endNode) {
    stalledNodesByStartNanos
        .computeIfAbsent(nowNanos, unused -> new BitSet())
        .set(firstNode, endNode);
  }

  /** Returns the nodes that lacked the store at some time during {@code stall}. */
  public BitSet findStalledNodes(Stall stall) {
    BitSet nodes = new BitSet();
    stalledNodesByStartNanos
        .subMap(stall.startNanos(), true, stall.endNanos(), true)
        .values()
        .forEach(nodes::or);
    return nodes;
  }

  /** Returns the nodes of all stalls that overlap the two times. */
  public BitSet findStalledNodes(long startNanos, long endNanos) {
    BitSet nodes = new BitSet();
    stalls.stream()
        .filter(stall -> stall.startNanos() <= endNanos && stall.endNanos() >= startNanos)
        .forEach(stall -> nodes.or(findStalledNodes(stall)));
    return nodes;
  }

  /** Notes the first installation of the view with which a recovery ends {@code generations}. */
  public void onRecovery(long nowNanos, int viewNumber, BitSet hiddenNodes, int[] generations) {
    hiddenNodes.stream()
        .filter(node -> generations[node] != 0)
        .mapToObj(node -> getFailure(nowNanos, node, generations[node]))
        .forEach(failure -> failure.endNanos = Math.min(failure.endNanos, nowNanos));
    recoveries.add(new Recovery(nowNanos, viewNumber, hiddenNodes));
  }

  public boolean hasRecovery(long startNanos, long endNanos) {
    return recoveries.stream()
        .anyMatch(
            recovery -> recovery.timeNanos() >= startNanos && recovery.timeNanos() <= endNanos);
  }

  /**
   * Returns whether only a recovery ended the generation: it did not crash, or had returned with
   * its final states, no earlier view evicted it, and it was not hidden from that recovery.
   */
  public boolean isEndedByRecovery(Failure failure) {
    return failure.generation != 0
        && recoveries.stream()
            .filter(recovery -> recovery.viewNumber() > failure.generation)
            .findFirst()
            .filter(recovery -> !failure.hasCrashed || failure.returnNanos <= recovery.timeNanos())
            .filter(recovery -> recovery.timeNanos() <= failure.firstRemovalNanos)
            .filter(recovery -> failure.node < 0 || !recovery.hiddenNodes().get(failure.node))
            .isPresent();
  }

  /** Notes that an operator recovers a cluster which lost disks have left without a quorum. */
  public void onRecoveryWithoutDisks(long nowNanos) {
    diskLossRecoveryNanos.add(nowNanos);
  }

  public List<Long> listRecoveriesWithoutDisks() {
    return diskLossRecoveryNanos;
  }

  public List<Failure> listFailures() {
    return failures.stream().filter(failure -> failure.hasCrashed || !failure.hasLeft).toList();
  }

  /** Returns the nodes that were paused at some time between the two, however briefly. */
  public BitSet findPausedNodes(long startNanos, long endNanos) {
    BitSet nodes = new BitSet();
    pauses.stream()
        .filter(pause -> pause.startNanos() <= endNanos && pause.endNanos() >= startNanos)
        .forEach(pause -> nodes.set(pause.node()));
    pauseStartNanosByNode.forEach(
        (node, pauseNanos) -> nodes.set(node, nodes.get(node) || pauseNanos <= endNanos));
    return nodes;
  }

  /** Returns when any side first removed the generation with the {@link ViewHistory#toKey}. */
  public long findFirstRemovalNanos(long hostKey) {
    Failure failure = failuresByGeneration.get(hostKey);
    return failure == null ? Limits.NEVER : failure.firstRemovalNanos;
  }

  /** Returns whether a running node has had a view below wire version 6 since {@code timeNanos}. */
  public boolean hasOldWireVersionSince(long timeNanos) {
    return !oldWireNodes.isEmpty() || lastUpgradeNanos >= timeNanos;
  }

  public List<Stall> getStalls() {
    return stalls;
  }

  /**
   * Returns whether the failed node may have had other shards, between the two times, than in the
   * view with {@code viewNumber}.
   */
  public boolean mayHaveOtherShards(
      Failure failure, int viewNumber, long startNanos, long endNanos) {
    return failure.removingViewNumber <= viewNumber
        || listOtherViews(viewNumber, startNanos, endNanos)
            .anyMatch(view -> view.viewNumber() < failure.removingViewNumber);
  }

  /** Like the other overload, for any generation of {@code node}. A non-member has no shard. */
  public boolean mayHaveOtherShards(int node, int viewNumber, long startNanos, long endNanos) {
    return listOtherViews(viewNumber, startNanos, endNanos)
        .anyMatch(view -> !view.removedNodes().get(node));
  }

  /**
   * Returns the views besides {@code viewNumber} by which a node may have routed between the times.
   */
  private Stream<FirstInstallation> listOtherViews(int viewNumber, long startNanos, long endNanos) {
    return installationsByViewId.values().stream()
        .filter(view -> view.timeNanos() <= endNanos)
        .filter(
            view ->
                view.viewNumber() > viewNumber
                    || view.timeNanos() > startNanos - VIEW_SPREAD_NANOS);
  }

  /**
   * Returns whether a route to the failed node that {@code sender} set at {@code routeNanos} may
   * lead to the failed generation: a view had admitted it, and none had long removed it or admitted
   * a later one. No route leads to a process that never joined, and a gap hides only the
   * generations before its end.
   */
  public boolean mayBeRouteTarget(
      Failure failure, int sender, long routeNanos, long clockErrorNanos) {
    long earliestNanos = routeNanos - clockErrorNanos;
    if (failure.generation == 0) {
      return !failure.hasCrashed && earliestNanos <= failure.endNanos;
    }
    long key = ViewHistory.toKey(failure.node, failure.generation);
    long removalNanos = failure.removalNanosByInstaller.getOrDefault(sender, failure.endNanos);
    return earliestNanos - VIEW_SPREAD_NANOS <= removalNanos
        && admissionNanosByGeneration.getOrDefault(key, Limits.NEVER)
            <= routeNanos + clockErrorNanos
        && admissionNanosByGeneration
            .subMap(key + 1, ViewHistory.toKey(failure.node + 1, 0))
            .values()
            .stream()
            .allMatch(admissionNanos -> admissionNanos > earliestNanos);
  }

  /** Returns the nodes that {@code view} removes without admitting another generation. */
  private static BitSet findRemovedNodes(Records.ViewChange view) {
    BitSet nodes = new BitSet();
    IntStream.range(0, view.removed().size() / 2)
        .map(i -> view.removed().getInt(2 * i))
        .filter(node -> node >= 0)
        .forEach(nodes::set);
    IntStream.range(0, view.added().size() / 2)
        .map(i -> view.added().getInt(2 * i))
        .filter(node -> node >= 0)
        .forEach(nodes::clear);
    return nodes;
  }

  private Failure getFailure(long nowNanos, int node, int generation) {
    return failuresByGeneration.computeIfAbsent(
        ViewHistory.toKey(node, generation), unused -> addFailure(node, generation, nowNanos));
  }

  private Failure addFailure(int node, int generation, long startNanos) {
    Failure failure =
        new Failure(node, generation, pauseStartNanosByNode.getOrDefault(node, startNanos));
    failures.add(failure);
    return failure;
  }
}
