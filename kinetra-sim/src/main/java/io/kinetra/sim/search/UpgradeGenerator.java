package io.kinetra.sim.search;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;

/** Adds a wire upgrade to some replicated schedules that have none. */
final class UpgradeGenerator {
  private UpgradeGenerator() {}

  static Scenario varyUpgrade(Scenario scenario, long faultPeriodNanos, Draws draws) {
    if (scenario.config().getOverrides().containsKey(ControlConfig.MAX_WIRE_VERSION.name())
        || scenario.faults().stream().anyMatch(fault -> fault.effect() instanceof FaultEffect.Wire)
        || !scenario.workload().hasReplicatedKind()
        || scenario.cluster().layout().nodeCount() > 1
        || !draws.drawChance(10)) {
      return scenario;
    }
    long atNanos = draws.drawTimeBefore(faultPeriodNanos);
    return ScheduleGenerator.addFaults(
        scenario, new FaultFactory(scenario.cluster(), draws).createWireUpgrade(atNanos));
  }
}
