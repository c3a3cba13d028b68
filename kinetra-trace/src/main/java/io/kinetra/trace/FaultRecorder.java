package io.kinetra.trace;

import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkFault;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.TimelineEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Writes a fault timeline's {@code fault}, {@code condition} and {@code phase} events as run time
 * passes. The driver writes the {@code process} events itself, when it acts.
 */
public final class FaultRecorder {
  /**
   * The id of the conditions that describe a step of one node, above that of every other condition.
   */
  public static final int INSTANT_CONDITION_ID = Integer.MAX_VALUE;

  private record Step(long timeNanos, Runnable action) {}

  private final TraceWriter writer;
  private final long startNanos;
  private final int nodeCount;
  private final List<Step> steps = new ArrayList<>();
  private int nextIndex;

  /** Creates a recorder for a measured interval that begins at run time {@code startNanos}. */
  public FaultRecorder(
      TraceWriter writer, Scenario scenario, FaultTimeline timeline, long startNanos) {
    this.writer = writer;
    this.startNanos = startNanos;
    nodeCount = scenario.cluster().nodeCount();
    addPhase(0, RunPhase.MEASUREMENT_START);
    List<NetworkFault> networkFaults = timeline.networkFaults();
    for (TimelineEvent event : timeline.events()) {
      addEvent(scenario, event, networkFaults.size());
    }
    for (int id = 0; id < networkFaults.size(); id++) {
      Fault fault = networkFaults.get(id).getFault();
      addCondition(fault.atNanos(), id, describe(networkFaults.get(id), nodeCount));
      if (fault.getEndNanos() != Fault.UNBOUNDED) {
        addCondition(fault.getEndNanos(), id, List.of());
      }
    }
    addPhase(scenario.durationNanos(), RunPhase.MEASUREMENT_END);
    steps.sort(Comparator.comparingLong(Step::timeNanos));
  }

  /** Writes every event up to and including run time {@code nowNanos}, each with its exact time. */
  public void recordUntil(long nowNanos) {
    while (nextIndex < steps.size() && steps.get(nextIndex).timeNanos() <= nowNanos - startNanos) {
      steps.get(nextIndex++).action().run();
    }
  }

  /** Records what a node's own events do not tell: a leave, a store failure, a damaged disk. */
  public static void recordStep(TraceWriter writer, long timeNanos, TimelineEvent.OnNode step) {
    Impairment.Kind kind;
    if (step instanceof TimelineEvent.Leave) {
      kind = Impairment.Kind.LEAVE;
    } else if (step instanceof TimelineEvent.SetStoreFailure failure && failure.mode() != null) {
      kind = Impairment.Kind.STORE_FAILURE;
    } else if (step instanceof TimelineEvent.Restart restart
        && restart.disk() != DiskState.INTACT) {
      kind =
          restart.disk() == DiskState.EMPTY
              ? Impairment.Kind.EMPTY_DISK
              : Impairment.Kind.STALE_DISK;
    } else {
      return;
    }
    writer.recordCondition(timeNanos, INSTANT_CONDITION_ID, describeNode(kind, step.node(), 1));
    writer.recordCondition(timeNanos, INSTANT_CONDITION_ID, List.of());
  }

  /** Returns the argument of {@link TraceWriter#recordCondition} for a network fault. */
  public static List<Impairment> describe(NetworkFault fault, int nodeCount) {
    BitSet sources = select(nodeCount, fault::hasSource);
    BitSet targets = select(nodeCount, fault::hasDestination);
    FaultEffect effect = fault.getFault().effect();
    if (effect instanceof FaultEffect.Loss loss) {
      return List.of(
          new Impairment(
              Impairment.Kind.LOSS,
              sources,
              targets,
              loss.rate(),
              loss.meanBurstLength(),
              loss.minSizeBytes()));
    } else if (effect instanceof FaultEffect.Corrupt corrupt) {
      return List.of(Impairment.of(Impairment.Kind.LOSS, sources, targets, corrupt.rate()));
    } else if (effect instanceof FaultEffect.BlockedPort blocked) {
      return List.of(
          Impairment.of(
              Impairment.Kind.BLOCKED_PORT,
              sources,
              targets,
              blocked.port() == Channel.DATA ? 1 : 0));
    } else if (effect instanceof FaultEffect.Delay delay) {
      double delayNanos = (double) (delay.latencyNanos() + delay.jitterNanos());
      return List.of(Impairment.of(Impairment.Kind.DELAY, sources, targets, delayNanos));
    } else if (effect instanceof FaultEffect.Duplicate duplicate) {
      return List.of(Impairment.of(Impairment.Kind.DUPLICATE, sources, targets, duplicate.rate()));
    } else if (effect instanceof FaultEffect.Bandwidth bandwidth) {
      BitSet all = select(nodeCount, node -> true);
      return List.of(
          Impairment.of(Impairment.Kind.BANDWIDTH, all, all, (double) bandwidth.bitsPerSecond()));
    }
    List<Impairment> cuts = new ArrayList<>();
    for (int i = 0; i < ((FaultEffect.Partition) effect).groups().size(); i++) {
      int group = i;
      BitSet members = select(nodeCount, node -> fault.getGroup(node) == group);
      BitSet later = select(nodeCount, node -> fault.getGroup(node) > group);
      if (!later.isEmpty()) {
        cuts.add(Impairment.of(Impairment.Kind.CUT, members, later, 1));
      }
    }
    return cuts;
  }

  private void addEvent(Scenario scenario, TimelineEvent event, int firstNodeConditionId) {
    long timeNanos = event.timeNanos();
    if (event instanceof TimelineEvent.Marker marker) {
      int index = marker.faultIndex();
      String type = scenario.faults().get(index).effect().getType();
      steps.add(
          new Step(
              timeNanos,
              () -> writer.recordFault(startNanos + timeNanos, index, marker.isStart(), type)));
      if (scenario.faults().get(index).effect() instanceof FaultEffect.SlowHandler slow) {
        Impairment impairment =
            Impairment.of(
                slow.isParallel()
                    ? Impairment.Kind.SLOW_PARALLEL_HANDLER
                    : Impairment.Kind.SLOW_HANDLER,
                select(nodeCount, node -> true),
                new BitSet(),
                (double) slow.handlerNanos());
        addCondition(
            timeNanos,
            firstNodeConditionId + 3 * nodeCount + index,
            marker.isStart() ? List.of(impairment) : List.of());
      }
    } else if (event instanceof TimelineEvent.SetCpuFactor slow) {
      addCondition(
          timeNanos,
          firstNodeConditionId + slow.node(),
          slow.factor() == 1
              ? List.of()
              : describeNode(Impairment.Kind.SLOW, slow.node(), slow.factor()));
    } else if (event instanceof TimelineEvent.SetClockDrift drift) {
      addCondition(
          timeNanos,
          firstNodeConditionId + nodeCount + drift.node(),
          drift.driftPpm() == 0
              ? List.of()
              : describeNode(Impairment.Kind.DRIFT, drift.node(), drift.driftPpm()));
    } else if (event instanceof TimelineEvent.SetDiskReadOnly disk) {
      addCondition(
          timeNanos,
          firstNodeConditionId + 2 * nodeCount + disk.node(),
          disk.isReadOnly()
              ? describeNode(Impairment.Kind.READ_ONLY_DISK, disk.node(), 1)
              : List.of());
    } else if (event instanceof TimelineEvent.OnNode step) {
      steps.add(new Step(timeNanos, () -> recordStep(writer, startNanos + timeNanos, step)));
    }
  }

  private void addPhase(long timeNanos, RunPhase phase) {
    steps.add(new Step(timeNanos, () -> writer.recordPhase(startNanos + timeNanos, phase)));
  }

  private void addCondition(long timeNanos, int id, List<Impairment> impairments) {
    steps.add(
        new Step(timeNanos, () -> writer.recordCondition(startNanos + timeNanos, id, impairments)));
  }

  private static List<Impairment> describeNode(Impairment.Kind kind, int node, double magnitude) {
    return List.of(Impairment.of(kind, select(node + 1, i -> i == node), new BitSet(), magnitude));
  }

  private static BitSet select(int nodeCount, IntPredicate predicate) {
    BitSet nodes = new BitSet();
    IntStream.range(0, nodeCount).filter(predicate).forEach(nodes::set);
    return nodes;
  }
}
