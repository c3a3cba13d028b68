package io.kinetra.sim.search;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;

/** Adds failures of the store, for all nodes or for one, near a schedule's other faults. */
final class StoreFaultGenerator {
  private StoreFaultGenerator() {}

  static Scenario addFailures(Scenario scenario, long faultPeriodNanos, Draws draws) {
    List<Fault> failures = new ArrayList<>();
    while (scenario.workload().needsStore() && failures.size() < 3 && draws.drawChance(30)) {
      long atNanos = draws.drawTimeNear(scenario.faults(), faultPeriodNanos);
      Selection nodes =
          draws.drawChance(60)
              ? Selection.ALL
              : Selection.ofNodes(draws.drawInteger(0, scenario.cluster().nodeCount() - 1));
      failures.add(new Fault(atNanos, draws.drawLengthNanos(), 0, createFailure(nodes, draws)));
    }
    return failures.isEmpty() ? scenario : ScheduleGenerator.addFaults(scenario, failures);
  }

  static FaultEffect createFailure(Selection nodes, Draws draws) {
    return new FaultEffect.StoreFailure(
        nodes, draws.drawElement(List.of(FaultEffect.StoreFailure.Mode.values())));
  }
}
