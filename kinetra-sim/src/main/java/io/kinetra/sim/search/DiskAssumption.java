package io.kinetra.sim.search;

import io.kinetra.verify.scenario.DiskState;
import io.kinetra.verify.scenario.Fault;
import io.kinetra.verify.scenario.FaultEffect;
import io.kinetra.verify.scenario.FaultTimeline;
import io.kinetra.verify.scenario.Scenario;
import io.kinetra.verify.scenario.TimelineEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The promises assume that at least one node keeps its disk. Once every process and every disk has
 * lost the cluster's id or its latest view number, no protocol can tell what came before.
 */
final class DiskAssumption {
  private DiskAssumption() {}

  static boolean holdsFor(Scenario scenario) {
    BitSet damaged = new BitSet();
    for (TimelineEvent event : FaultTimeline.resolve(scenario).events()) {
      if (event instanceof TimelineEvent.Restart restart && restart.disk() != DiskState.INTACT) {
        damaged.set(restart.node());
      }
    }
    return damaged.cardinality() < scenario.cluster().nodeCount();
  }

  /** Makes the disks of the last crashes intact until it holds, but keeps the first faults. */
  static Scenario enforce(Scenario scenario, int keptFaultCount) {
    List<Fault> faults = new ArrayList<>(scenario.faults());
    for (int i = faults.size() - 1;
        i >= keptFaultCount && !holdsFor(scenario.withFaults(faults));
        i--) {
      Fault fault = faults.get(i);
      if (fault.effect() instanceof FaultEffect.Crash crash) {
        faults.set(
            i,
            fault.withEffect(
                new FaultEffect.Crash(crash.nodes(), crash.restartAfterNanos(), DiskState.INTACT)));
      }
    }
    return scenario.withFaults(faults);
  }
}
