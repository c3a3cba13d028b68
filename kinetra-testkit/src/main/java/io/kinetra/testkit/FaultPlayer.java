package io.kinetra.testkit;

import io.kinetra.api.Cancellable;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkFault;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.fabric.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Applies the faults of a scenario to a test's cluster. */
final class FaultPlayer {
  private record Step(long timeNanos, Runnable action) {}

  private FaultPlayer() {}

  /**
   * Runs {@code cluster} for the scenario's duration, then ends the faults that are still active.
   * If disks were lost, it then acts as the operator.
   *
   * @param endsRollbacks whether a node that is left on an older release then gets the newest
   * @return the processes that were told to leave
   */
  static List<SimulatedProcess> playFaults(
      SimulatedCluster cluster, Scenario scenario, boolean endsRollbacks) {
    FaultTimeline timeline = FaultTimeline.resolve(scenario);
    List<Step> steps = new ArrayList<>();
    List<SimulatedProcess> leavers = new ArrayList<>();
    BitSet affectedNodes = new BitSet();
    for (TimelineEvent event : timeline.events()) {
      if (event instanceof TimelineEvent.OnNode step) {
        affectedNodes.set(step.node());
        steps.add(
            new Step(
                step.timeNanos(),
                () -> {
                  if (step instanceof TimelineEvent.Leave && cluster.isRunning(step.node())) {
                    leavers.add(cluster.getProcess(step.node()));
                  }
                  cluster.perform(step);
                }));
      }
    }
    for (NetworkFault networkFault : timeline.networkFaults()) {
      Fault fault = networkFault.getFault();
      List<Cancellable> active = new ArrayList<>();
      steps.add(new Step(fault.atNanos(), () -> active.add(cluster.inject(fault.effect()))));
      steps.add(
          new Step(
              Math.min(fault.getEndNanos(), scenario.durationNanos()),
              () -> active.forEach(Cancellable::cancel)));
    }
    if (endsRollbacks) {
      steps.add(new Step(scenario.durationNanos(), () -> endRollbacks(cluster, timeline)));
    }
    steps.add(
        new Step(
            scenario.durationNanos(),
            () ->
                affectedNodes.stream()
                    .forEach(
                        node ->
                            cluster
                                .resume(node)
                                .setCpuFactor(node, 1)
                                .setClockDrift(node, 0)
                                .restart(node))));
    steps.sort(Comparator.comparingLong(Step::timeNanos));
    long startNanos = cluster.getNowNanos();
    for (Step step : steps) {
      cluster.runFor(Duration.ofNanos(startNanos + step.timeNanos() - cluster.getNowNanos()));
      step.action().run();
    }
    if (scenario.faults().stream().anyMatch(Fault::losesDisk)) {
      cluster.recover();
    }
    return leavers;
  }

  /**
   * The duration can end in the middle of a generated upgrade, and such a node could never join
   * again.
   */
  private static void endRollbacks(SimulatedCluster cluster, FaultTimeline timeline) {
    BitSet olderNodes = new BitSet();
    for (TimelineEvent event : timeline.events()) {
      if (event instanceof TimelineEvent.SetWireVersion step
          && !step.isActivation()
          && step.version() < WireVersions.NEWEST) {
        olderNodes.set(step.node());
      }
    }
    olderNodes.stream()
        .forEach(
            node -> {
              cluster.perform(
                  new TimelineEvent.SetWireVersion(0, node, WireVersions.NEWEST, false));
              if (cluster.isRunning(node)
                  && cluster.getProcess(node).getMaxWireVersion() < WireVersions.NEWEST
                  && !cluster.getProcess(node).getClusterState().isMember()) {
                cluster.crash(node);
              }
            });
  }
}
