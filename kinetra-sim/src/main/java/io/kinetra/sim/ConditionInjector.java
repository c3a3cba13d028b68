package io.kinetra.sim;

import io.kinetra.api.Cancellable;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkFault;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.Impairment;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Starts and ends conditions at a test's request, and tells the checkers of them. */
final class ConditionInjector {
  private final Scenario scenario;
  private final Simulation simulation;
  private final NavigableMap<Integer, NetworkFault> networkFaults = new TreeMap<>();
  private int nextId;

  ConditionInjector(Scenario scenario, Simulation simulation) {
    this.scenario = scenario;
    this.simulation = simulation;
    // The lower ids belong to the slow and drift conditions of the nodes.
    nextId = 2 * scenario.cluster().nodeCount();
  }

  Cancellable startNetworkFault(FaultEffect effect) {
    if (effect instanceof FaultEffect.OnNodes) {
      throw new IllegalArgumentException(
          "fault type=" + effect.getType() + " is no network condition");
    }
    int id = nextId++;
    Fault fault = new Fault(simulation.getNowNanos(), Fault.UNBOUNDED, 0, effect);
    NetworkFault resolved =
        NetworkFault.resolve(
            fault, scenario.cluster(), SeededRandom.deriveSeed(scenario.seed(), id));
    networkFaults.put(id, resolved);
    updateNetwork(id, FaultRecorder.describe(resolved, scenario.cluster().nodeCount()));
    return () -> endNetworkFault(id);
  }

  void endNetworkFaults() {
    List.copyOf(networkFaults.keySet()).forEach(this::endNetworkFault);
  }

  /** Records the condition that {@code step} starts or ends, if any. */
  void recordNodeCondition(TimelineEvent.OnNode step) {
    if (step instanceof TimelineEvent.SetCpuFactor slow) {
      recordNodeCondition(slow.node(), Impairment.Kind.SLOW, slow.factor(), slow.factor() != 1);
    } else if (step instanceof TimelineEvent.SetClockDrift drift) {
      recordNodeCondition(
          drift.node(), Impairment.Kind.DRIFT, drift.driftPpm(), drift.driftPpm() != 0);
    } else {
      FaultRecorder.recordStep(
          simulation.getSession().getGlobalWriter(), simulation.getNowNanos(), step);
    }
  }

  private void recordNodeCondition(
      int node, Impairment.Kind kind, double magnitude, boolean isActive) {
    BitSet nodes = new BitSet();
    nodes.set(node);
    record(
        2 * node + (kind == Impairment.Kind.SLOW ? 0 : 1),
        isActive ? List.of(Impairment.of(kind, nodes, new BitSet(), magnitude)) : List.of());
  }

  private void endNetworkFault(int id) {
    if (networkFaults.remove(id) != null) {
      updateNetwork(id, List.of());
    }
  }

  private void updateNetwork(int id, List<Impairment> impairments) {
    record(id, impairments);
    simulation
        .getFabric()
        .setNetworkFaults(
            new FaultTimeline(scenario.cluster(), List.of(), List.copyOf(networkFaults.values())),
            0);
  }

  private void record(int id, List<Impairment> impairments) {
    simulation
        .getSession()
        .getGlobalWriter()
        .recordCondition(simulation.getNowNanos(), id, impairments);
  }
}
