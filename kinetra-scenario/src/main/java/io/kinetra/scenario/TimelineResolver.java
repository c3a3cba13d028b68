package io.kinetra.scenario;

import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Builds a {@link FaultTimeline}. */
final class TimelineResolver {
  private static final long STREAM_LABEL = 0x6661756C74L;

  private record NodeCondition(FaultEffect effect, BitSet nodes) {}

  private final Scenario scenario;
  private final int nodeCount;
  private final StepQueue steps = new StepQueue();
  private final ProcessSchedule processes;
  private final List<NetworkFault> networkFaults = new ArrayList<>();
  private final Map<Integer, NodeCondition> nodeConditions = new TreeMap<>();

  TimelineResolver(Scenario scenario) {
    this.scenario = scenario;
    this.nodeCount = scenario.cluster().nodeCount();
    this.processes = new ProcessSchedule(nodeCount, steps);
  }

  FaultTimeline resolve() {
    Map<Long, Integer> seedUseCounts = new TreeMap<>();
    for (int i = 0; i < scenario.faults().size(); i++) {
      int index = i;
      Fault fault = scenario.faults().get(index);
      // The stream depends on type and start, not on the index, so that removing one fault leaves
      // the draws of the others alone.
      long seed =
          SeededRandom.deriveSeed(
              scenario.seed(), STREAM_LABEL + fault.effect().getType().hashCode());
      seed = SeededRandom.deriveSeed(seed, fault.atNanos());
      long streamSeed = SeededRandom.deriveSeed(seed, seedUseCounts.merge(seed, 1, Integer::sum));
      if (fault.atNanos() < scenario.durationNanos()) {
        steps.addInjection(fault.atNanos(), index, () -> startFault(index, fault, streamSeed));
      }
    }
    List<TimelineEvent> events = steps.runUntil(scenario.durationNanos());
    return new FaultTimeline(scenario.cluster(), events, List.copyOf(networkFaults));
  }

  private void startFault(int index, Fault fault, long streamSeed) {
    steps.emit(new TimelineEvent.Marker(fault.atNanos(), index, true));
    if (!fault.effect().isCondition()) {
      performAction(index, fault, streamSeed, fault.atNanos());
      return;
    }
    SeededRandom random = new SeededRandom(streamSeed);
    if (fault.effect() instanceof FaultEffect.OnNodes effect) {
      NodeCondition condition =
          new NodeCondition(effect, selectProcesses(effect.nodes(), fault.atNanos(), random));
      nodeConditions.put(index, condition);
      emitNodeCondition(fault.atNanos(), condition);
      steps.addRecovery(
          fault.getEndNanos(),
          () -> {
            nodeConditions.remove(index);
            emitNodeCondition(fault.getEndNanos(), condition);
          });
    } else if (!(fault.effect() instanceof FaultEffect.StoreStall
        || fault.effect() instanceof FaultEffect.StoreRollback
        || fault.effect() instanceof FaultEffect.SlowHandler)) {
      networkFaults.add(resolveNetworkFault(fault, streamSeed, random));
    }
    steps.addEndMarker(fault.getEndNanos(), index);
  }

  private void performAction(int index, Fault fault, long streamSeed, long nowNanos) {
    FaultEffect.OnNodes effect = (FaultEffect.OnNodes) fault.effect();
    SeededRandom random = new SeededRandom(SeededRandom.deriveSeed(streamSeed, nowNanos));
    BitSet nodes = selectProcesses(effect.nodes(), nowNanos, random);
    long recoveryNanos = 0;
    if (effect instanceof FaultEffect.Pause pause) {
      recoveryNanos = pause.lengthNanos();
      nodes.stream()
          .forEach(
              node -> processes.pause(nowNanos, node, pause.lengthNanos(), fault.isExternal()));
    } else if (effect instanceof FaultEffect.Crash crash) {
      recoveryNanos = crash.restartAfterNanos();
      nodes.stream().forEach(node -> processes.crash(nowNanos, node, crash, fault.isExternal()));
    } else if (effect instanceof FaultEffect.Leave leave) {
      recoveryNanos = leave.restartAfterNanos();
      processes.leave(nowNanos, nodes, leave, fault.isExternal());
    } else if (effect instanceof FaultEffect.Recover recover) {
      recoveryNanos = FaultEffect.Recover.LENGTH_NANOS;
      planRecovery(
          nowNanos,
          nodes.stream().map(scenario.cluster()::getFirstNodeOfProcess).distinct().toArray(),
          recover.tokenFloor());
    } else if (effect instanceof FaultEffect.MaxPause change) {
      nodes.stream()
          .forEach(
              node ->
                  steps.emit(new TimelineEvent.SetMaxPause(nowNanos, node, change.valueNanos())));
    } else if (effect instanceof FaultEffect.Wire wire) {
      nodes.stream()
          .forEach(
              node ->
                  steps.emit(
                      new TimelineEvent.SetWireVersion(
                          nowNanos, node, wire.version(), wire.isActivation())));
    } else if (effect instanceof FaultEffect.ClockStep step) {
      nodes.stream()
          .forEach(
              node ->
                  steps.emit(
                      new TimelineEvent.StepWallClock(
                          nowNanos, node, step.stepNanos(), fault.isExternal())));
    }
    long nextNanos = nowNanos + fault.everyNanos();
    if (fault.everyNanos() > 0
        && nextNanos < Math.min(fault.getEndNanos(), scenario.durationNanos())) {
      steps.addInjection(
          nextNanos, index, () -> performAction(index, fault, streamSeed, nextNanos));
    } else {
      steps.addEndMarker(nowNanos + (recoveryNanos == Fault.UNBOUNDED ? 0 : recoveryNanos), index);
    }
  }

  private void planRecovery(long nowNanos, int[] nodes, long tokenFloor) {
    for (int i = 0; i < nodes.length; i++) {
      long timeNanos = nowNanos + FaultEffect.Recover.LENGTH_NANOS / nodes.length * i;
      TimelineEvent step = new TimelineEvent.Recover(timeNanos, nodes[i], tokenFloor, i == 0);
      steps.addRecovery(timeNanos, () -> steps.emit(step));
    }
  }

  /** Emits the combined value of all active conditions of the same type as {@code changed}. */
  private void emitNodeCondition(long nowNanos, NodeCondition changed) {
    changed.nodes().stream()
        .forEach(node -> steps.emit(combineConditions(nowNanos, node, changed.effect())));
  }

  private TimelineEvent combineConditions(long nowNanos, int node, FaultEffect changed) {
    if (changed instanceof FaultEffect.StoreFailure) {
      return new TimelineEvent.SetStoreFailure(
          nowNanos,
          node,
          nodeConditions.values().stream()
              .filter(active -> active.nodes().get(node))
              .map(NodeCondition::effect)
              .filter(FaultEffect.StoreFailure.class::isInstance)
              .map(effect -> ((FaultEffect.StoreFailure) effect).mode())
              .max(Comparator.naturalOrder())
              .orElse(null));
    }
    double factor = 1;
    int driftPpm = 0;
    boolean isReadOnly = false;
    for (NodeCondition active : nodeConditions.values()) {
      if (active.nodes().get(node)) {
        factor *= active.effect() instanceof FaultEffect.Slow slow ? slow.factor() : 1;
        driftPpm += active.effect() instanceof FaultEffect.ClockDrift drift ? drift.driftPpm() : 0;
        isReadOnly |= active.effect() instanceof FaultEffect.ReadOnlyDisk;
      }
    }
    if (changed instanceof FaultEffect.ReadOnlyDisk) {
      return new TimelineEvent.SetDiskReadOnly(nowNanos, node, isReadOnly);
    }
    return changed instanceof FaultEffect.Slow
        ? new TimelineEvent.SetCpuFactor(nowNanos, node, factor)
        : new TimelineEvent.SetClockDrift(nowNanos, node, driftPpm);
  }

  private NetworkFault resolveNetworkFault(Fault fault, long streamSeed, SeededRandom random) {
    if (fault.effect() instanceof FaultEffect.Partition partition) {
      return resolvePartition(fault, partition.groups(), random);
    }
    Selection from = Selection.ALL;
    Selection to = Selection.ALL;
    if (fault.effect() instanceof FaultEffect.Directed directed) {
      from = directed.from();
      to = directed.to();
    }
    return new NetworkFault(
        fault,
        streamSeed,
        select(from, fault.atNanos(), random, new BitSet()),
        select(to, fault.atNanos(), random, new BitSet()),
        new int[0]);
  }

  /** Random groups draw last, among the nodes that no other group holds. */
  private NetworkFault resolvePartition(Fault fault, List<Selection> groups, SeededRandom random) {
    int[] groupByNode = new int[nodeCount];
    Arrays.fill(groupByNode, NetworkFault.NO_GROUP);
    BitSet grouped = new BitSet();
    IntStream.range(0, groups.size())
        .boxed()
        .sorted(Comparator.comparing(group -> groups.get(group) instanceof Selection.Random))
        .forEach(
            group -> {
              BitSet nodes = select(groups.get(group), fault.atNanos(), random, grouped);
              nodes.stream().forEach(node -> groupByNode[node] = group);
              grouped.or(nodes);
            });
    return new NetworkFault(fault, 0, grouped, grouped, groupByNode);
  }

  /** A fault of a process, its disk or its clock affects all of its nodes. */
  private BitSet selectProcesses(Selection selection, long nowNanos, SeededRandom random) {
    BitSet nodes = new BitSet();
    select(selection, nowNanos, random, new BitSet()).stream()
        .flatMap(scenario.cluster()::listProcessNodes)
        .forEach(nodes::set);
    return nodes;
  }

  private BitSet select(Selection selection, long nowNanos, SeededRandom random, BitSet excluded) {
    if (!(selection instanceof Selection.Random draw)) {
      return scenario.cluster().getFixedNodes(selection);
    }
    // A shuffle of all nodes: making one node ineligible changes only the draws that had chosen it.
    BitSet nodes = new BitSet();
    int[] order = IntStream.range(0, nodeCount).toArray();
    int remainingCount = draw.count();
    for (int i = 0; i < nodeCount && remainingCount > 0; i++) {
      int swapIndex = i + random.nextInt(nodeCount - i);
      int node = order[swapIndex];
      order[swapIndex] = order[i];
      if (!excluded.get(node) && processes.isEligible(nowNanos, node)) {
        nodes.set(node);
        remainingCount--;
      }
    }
    return nodes;
  }
}
