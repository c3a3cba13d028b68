package io.kinetra.sim.search;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Scenario;
import java.util.List;

/** Takes the role {@code host} from some nodes, and often makes all of those fail together. */
final class NonHostGenerator {
  private static final List<FaultKind> KINDS =
      List.of(FaultKind.CRASH, FaultKind.CRASH, FaultKind.PAUSE, FaultKind.ISOLATION);

  private NonHostGenerator() {}

  static Scenario addNonHosts(Scenario scenario, long faultPeriodNanos, Draws draws) {
    int nodeCount = scenario.cluster().nodeCount();
    if (nodeCount < 2 || !draws.drawChance(25)) {
      return scenario;
    }
    List<Integer> nodes =
        draws.drawPermutation(nodeCount).stream()
            .limit(draws.drawInteger(1, nodeCount - 1))
            .sorted()
            .toList();
    Scenario result =
        scenario.withCluster(scenario.cluster().withNonHosts(FaultFactory.select(nodes)));
    if (draws.drawChance(40)) {
      return result;
    }
    Fault fault =
        new FaultFactory(result.cluster(), draws)
            .createFault(draws.drawElement(KINDS), draws.drawTimeBefore(faultPeriodNanos), nodes);
    return ScheduleGenerator.addFaults(result, List.of(fault));
  }
}
