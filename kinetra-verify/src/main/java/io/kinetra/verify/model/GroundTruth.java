package io.kinetra.verify.model;

import io.kinetra.trace.Impairment;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * What really happened to the processes and the network, over the whole run so far. The cluster
 * stage advances it; the later stages of a batch only query it, from several threads.
 */
public final class GroundTruth {
  private final RunManifest manifest;
  private final ProcessTable processes;
  private final ViewHistory views;
  private final DiskHistory disks;
  private final Map<Integer, List<Impairment>> conditions = new TreeMap<>();
  private final Instants situationTimes = new Instants();
  private final List<Situation> situations = new ArrayList<>();
  private final Instants disturbanceTimes = new Instants();

  /** The changes that can make names unreachable anew, and the appearances of a quorum. */
  private final Instants onsetTimes = new Instants();

  /** The crashes, pauses and gaps. */
  private final Instants processFaultTimes = new Instants();

  private final Instants stopTimes = new Instants();
  private final Int2IntOpenHashMap slowActorCountsByHost = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap parallelActorCountsByHost = new Int2IntOpenHashMap();
  private final PauseBound pauseBound;
  private Network network;
  private boolean isCongested;
  private boolean isStale;
  private long nowNanos = Limits.LONG_AGO;

  public GroundTruth(
      RunManifest manifest, ProcessTable processes, ViewHistory views, DiskHistory disks) {
    this.disks = disks;
    this.manifest = manifest;
    this.processes = processes;
    this.views = views;
    pauseBound = new PauseBound(manifest.nodeCount());
    network =
        new Network(manifest, List.of(), false, new BitSet(), new BitSet(), pauseBound.getNanos());
    appendSituation();
  }

  /** Completes the history before {@code timeNanos}. */
  public void advance(long timeNanos) {
    if (timeNanos <= nowNanos) {
      return;
    }
    refresh();
    while (processes.getNextFreezeNanos() <= timeNanos) {
      nowNanos = Math.max(nowNanos, processes.getNextFreezeNanos());
      isStale = processes.freeze(nowNanos);
      if (isStale) {
        onsetTimes.add(nowNanos);
      }
      refresh();
    }
    nowNanos = timeNanos;
  }

  /** Notes that the processes or the latest view have changed now. */
  public void invalidate() {
    isStale = true;
  }

  /** Notes the {@code cluster.max_pause} of the node's present view, or 0 if its process ends. */
  public void noteMaxPause(int node, long maxPauseNanos) {
    if (pauseBound.setValue(node, maxPauseNanos)) {
      processes.setMaxPause(nowNanos, pauseBound.getNanos());
      rebuildNetwork();
    }
  }

  /** Notes that a fault has begun, acted or ended now. */
  public void disturb() {
    disturbanceTimes.add(nowNanos);
  }

  /** Notes a transition of a process now. A gap in its events counts as a crash. */
  public void noteProcessEvent(ProcessEvent event) {
    disturb();
    switch (event) {
      case CRASH -> {
        onsetTimes.add(nowNanos);
        processFaultTimes.add(nowNanos);
      }
      case PAUSE, RESUME -> processFaultTimes.add(nowNanos);
      case STOP -> stopTimes.add(nowNanos);
      case START -> {}
    }
  }

  public void setCondition(Records.Condition condition) {
    if (condition.impairments().isEmpty()) {
      conditions.remove(condition.id());
    } else {
      conditions.put(condition.id(), condition.impairments());
    }
    onsetTimes.add(nowNanos);
    rebuildNetwork();
    isCongested &= network.hasBandwidthLimit();
    disturb();
  }

  /** Notes a queue overflow, which under a bandwidth fault is loss that the fault causes. */
  public void noteCongestion() {
    if (network.hasBandwidthLimit() && !isCongested) {
      isCongested = true;
      onsetTimes.add(nowNanos);
      rebuildNetwork();
    }
  }

  /** Notes that the actor of a {@code slow_handler} fault has started or ended on {@code host}. */
  public void noteSlowActor(int host, boolean isStart, boolean isSerial) {
    Int2IntOpenHashMap counts = isSerial ? slowActorCountsByHost : parallelActorCountsByHost;
    counts.addTo(host, isStart ? 1 : -1);
    counts.remove(host, 0);
    rebuildNetwork();
  }

  /** Notes that the process of {@code host} has ended, and its actors with it. */
  public void clearSlowActors(int host) {
    if (slowActorCountsByHost.remove(host) + parallelActorCountsByHost.remove(host) != 0) {
      rebuildNetwork();
    }
  }

  public boolean hasLostDisks() {
    return disks.hasLostDisks();
  }

  public boolean hasOnlyUnknownDisks() {
    return disks.hasOnlyUnknownDisks();
  }

  public boolean needsOperator() {
    return disks.needsOperator();
  }

  public Situation getSituation(long timeNanos) {
    return situations.get(situationTimes.findIndex(timeNanos));
  }

  /** Returns whether {@code test} holds from {@code startNanos} to {@code endNanos} inclusive. */
  public boolean holdsThroughout(long startNanos, long endNanos, Predicate<Situation> test) {
    for (int i = situationTimes.findIndex(endNanos); test.test(situations.get(i)); i--) {
      if (i == 0 || situationTimes.get(i) <= startNanos) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns since when {@code test} has held at {@code timeNanos}; it is called in reverse order.
   */
  long findStart(long timeNanos, Predicate<Situation> test) {
    int index = situationTimes.findIndex(timeNanos);
    while (index > 0 && test.test(situations.get(index - 1))) {
      index--;
    }
    return situationTimes.get(index);
  }

  /**
   * Returns whether {@code node} was a host of one and the same quorum between the two times: at
   * least half of the smallest view's voters stayed in it.
   */
  public boolean isInLastingQuorum(int node, long startNanos, long endNanos) {
    BitSet members = (BitSet) getSituation(endNanos).quorumVoters().clone();
    IntSummaryStatistics voterCounts = new IntSummaryStatistics();
    return holdsThroughout(
            startNanos,
            endNanos,
            situation -> {
              members.and(situation.quorum());
              voterCounts.accept(situation.voterCount());
              return situation.hosts().get(node);
            })
        && 2 * members.cardinality() >= voterCounts.getMin();
  }

  /** Passes on the situations from {@code startNanos} to {@code endNanos}, the latest first. */
  public void forEachSituation(long startNanos, long endNanos, Consumer<Situation> consumer) {
    boolean unused =
        holdsThroughout(
            startNanos,
            endNanos,
            situation -> {
              consumer.accept(situation);
              return true;
            });
  }

  /**
   * Returns the nodes that had not reached {@code peer} for longer than {@code cluster.max_pause},
   * at {@code endNanos} or at a time without a quorum since {@code startNanos}.
   */
  public BitSet findLongCutNodes(int peer, long startNanos, long endNanos) {
    BitSet nodes = new BitSet();
    int lastIndex = situationTimes.findIndex(endNanos);
    for (int index = situationTimes.findIndex(startNanos); index <= lastIndex; index++) {
      Situation situation = situations.get(index);
      long lastNanos = index == lastIndex ? endNanos : situationTimes.get(index + 1) - 1;
      if (index == lastIndex || situation.quorum().isEmpty()) {
        situation.responsive().stream()
            .filter(
                node ->
                    holdsThroughout(
                        lastNanos - pauseBound.getNanos(),
                        lastNanos,
                        earlier -> !earlier.network().canReach(node, peer)))
            .forEach(nodes::set);
      }
    }
    return nodes;
  }

  /** Returns the time of the last disturbance up to {@code timeNanos}. */
  public long findLastDisturbance(long timeNanos) {
    return disturbanceTimes.findLast(timeNanos);
  }

  /** Returns the last time up to {@code timeNanos} at which a new outage can have begun. */
  public long findLastOnset(long timeNanos) {
    return onsetTimes.findLast(timeNanos);
  }

  /** Returns whether a process crashed, paused or resumed between the two times. */
  public boolean hasProcessFault(long startNanos, long endNanos) {
    return processFaultTimes.findLast(endNanos) >= startNanos;
  }

  /** Returns whether a process stopped gracefully between the two times. */
  public boolean hasStop(long startNanos, long endNanos) {
    return stopTimes.findLast(endNanos) >= startNanos;
  }

  /**
   * Returns whether nothing but graceful stops and starts affected the cluster between the times.
   */
  public boolean isOnlyPlanned(long startNanos, long endNanos) {
    return !hasProcessFault(startNanos, endNanos) && isConnected(startNanos, endNanos);
  }

  /** Returns whether all running nodes served, with a reliable network, between the times. */
  public boolean isConnected(long startNanos, long endNanos) {
    return holdsThroughout(
        startNanos,
        endNanos,
        situation ->
            situation.isCoreComplete()
                && situation.isCoreReliable()
                && !situation.quorum().isEmpty());
  }

  /**
   * Returns whether some node was a host of the quorum from {@code startNanos} to {@code endNanos}.
   */
  public boolean hasLastingMember(long startNanos, long endNanos) {
    BitSet members = (BitSet) getSituation(endNanos).hosts().clone();
    return holdsThroughout(
        startNanos,
        endNanos,
        situation -> {
          members.and(situation.hosts());
          return !members.isEmpty();
        });
  }

  /** Returns whether the faults had stopped for the P5 bound at {@code timeNanos}. */
  public boolean isSettled(long timeNanos) {
    return timeNanos - findLastDisturbance(timeNanos) >= Limits.CONVERGENCE_NANOS;
  }

  /** Returns whether a view had removed the generation by {@code timeNanos}, or may have unseen. */
  public boolean isRemoved(int node, int generation, long timeNanos) {
    return views.getRemovalNanos(node, generation) <= timeNanos
        || (processes.hasAssumedNodes()
            && !holdsThroughout(
                timeNanos - Limits.CONVERGENCE_NANOS,
                timeNanos,
                situation -> situation.quorum().get(node)));
  }

  /** Returns the mean of {@code figure} between the two times, or 0 if they are equal. */
  public double computeMean(long startNanos, long endNanos, ToDoubleFunction<Situation> figure) {
    double sum = 0;
    for (int i = 0; i < situations.size(); i++) {
      long from = Math.max(startNanos, situationTimes.get(i));
      long to =
          i + 1 < situations.size() ? Math.min(endNanos, situationTimes.get(i + 1)) : endNanos;
      sum += Math.max(0, to - from) * figure.applyAsDouble(situations.get(i));
    }
    return endNanos > startNanos ? sum / (endNanos - startNanos) : 0;
  }

  private void rebuildNetwork() {
    BitSet slowActorHosts = new BitSet();
    slowActorCountsByHost.keySet().intStream().forEach(slowActorHosts::set);
    BitSet parallelActorHosts = new BitSet();
    parallelActorCountsByHost.keySet().intStream().forEach(parallelActorHosts::set);
    network =
        new Network(
            manifest,
            conditions.values().stream().flatMap(List::stream).toList(),
            isCongested,
            slowActorHosts,
            parallelActorHosts,
            pauseBound.getNanos());
    isStale = true;
  }

  private void refresh() {
    if (isStale) {
      isStale = false;
      appendSituation();
    }
  }

  private void appendSituation() {
    Situation situation =
        new SituationBuilder(
                network, processes, views, manifest.isExclusive(), disks.needsOperator())
            .build(!conditions.isEmpty());
    Situation last = situations.isEmpty() ? null : situations.get(situations.size() - 1);
    if (last == null) {
      situations.add(situation);
    } else if (!situation.equals(last)) {
      if (last.quorum().isEmpty()) {
        onsetTimes.add(nowNanos);
      }
      if (situationTimes.add(nowNanos)) {
        situations.add(situation);
      } else {
        situations.set(situations.size() - 1, situation);
      }
    }
  }
}
