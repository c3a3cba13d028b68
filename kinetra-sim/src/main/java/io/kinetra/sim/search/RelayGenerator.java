package io.kinetra.sim.search;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.RelaySpec;
import io.kinetra.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;

/** Adds relays to a generated workload, and stalls of the store if the workload uses one. */
final class RelayGenerator {
  private RelayGenerator() {}

  static Scenario addRelaysAndStalls(Scenario scenario, long faultPeriodNanos, Draws draws) {
    Scenario result = scenario;
    if (draws.drawChance(40)) {
      result =
          result.withWorkload(
              result.workload().toBuilder()
                  .setRelay(generateRelay(scenario.cluster().nodeCount(), draws))
                  .build());
    }
    return addStalls(result, faultPeriodNanos, draws);
  }

  static Scenario addStalls(Scenario scenario, long faultPeriodNanos, Draws draws) {
    List<Fault> stalls = new ArrayList<>();
    while (scenario.workload().needsStore() && stalls.size() < 3 && draws.drawChance(60)) {
      long atNanos = draws.drawTimeBefore(faultPeriodNanos);
      stalls.add(new Fault(atNanos, draws.drawLengthNanos(), 0, new FaultEffect.StoreStall()));
    }
    return ScheduleGenerator.addFaults(scenario, stalls);
  }

  private static RelaySpec generateRelay(int nodeCount, Draws draws) {
    return new RelaySpec(
        draws.drawLogUniform(2, 40),
        SetupGenerator.computeNodeRate(draws.drawLogUniform(30, 300), nodeCount),
        draws.drawElement(List.of(0.0, 0.0, 0.002, 0.05, 0.5)),
        draws.drawChance(50) ? 0 : draws.drawLogUniform(5, 5_000) * Draws.MILLISECOND,
        draws.drawChance(50));
  }
}
