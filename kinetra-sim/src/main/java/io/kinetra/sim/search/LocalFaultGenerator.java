package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.MILLISECOND;

import io.kinetra.scenario.AlarmSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;
import java.util.ArrayList;
import java.util.List;

/** Adds what fails within a running node: a handler, one of its ports, or its disk. */
final class LocalFaultGenerator {
  private LocalFaultGenerator() {}

  static Scenario addAlarms(Scenario scenario, Draws draws) {
    WorkloadSpec.Builder workload = scenario.workload().toBuilder();
    if (draws.drawChance(25)) {
      workload.setAlarm(
          new AlarmSpec(
              draws.drawLogUniform(1, 12),
              SetupGenerator.computeNodeRate(
                  draws.drawLogUniform(10, 150), scenario.cluster().nodeCount()),
              draws.drawElement(List.of(0.0, 0.02, 0.2)),
              draws.drawLogUniform(5, 20_000) * MILLISECOND,
              draws.drawChance(50)));
    }
    return scenario.withWorkload(workload.build());
  }

  static Scenario addFaults(Scenario scenario, long faultPeriodNanos, Draws draws) {
    FaultFactory factory = new FaultFactory(scenario.cluster(), draws);
    List<Fault> faults = new ArrayList<>();
    for (FaultKind kind : FaultKind.listLocalKinds()) {
      if (draws.drawChance(12)) {
        Fault fault =
            factory.createFault(kind, draws.drawTimeBefore(faultPeriodNanos), factory.drawNodes());
        // Most outlast the 15 s of S7. A disk can block a recovery, which shows only after P5's 30
        // s.
        int maxMillis = kind == FaultKind.READ_ONLY_DISK ? 60_000 : 30_000;
        faults.add(
            draws.drawChance(30)
                ? fault
                : new Fault(
                    fault.atNanos(), draws.drawMillis(16_000, maxMillis), 0, fault.effect()));
      }
    }
    return faults.isEmpty() ? scenario : ScheduleGenerator.addFaults(scenario, faults);
  }
}
