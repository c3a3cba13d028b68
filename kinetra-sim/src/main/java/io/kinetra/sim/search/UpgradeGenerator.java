package io.kinetra.sim.search;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;

/** Lets wire upgrades start from version 6, the first with replication. */
final class UpgradeGenerator {
  private UpgradeGenerator() {}

  /** Changes half of the generated upgrades, and adds one to some replicated schedules. */
  static Scenario varyUpgrade(Scenario scenario, long faultPeriodNanos, Draws draws) {
    if (scenario.config().getOverrides().containsKey(ControlConfig.MAX_WIRE_VERSION.name())) {
      return scenario;
    }
    if (scenario.faults().stream().anyMatch(fault -> fault.effect() instanceof FaultEffect.Wire)) {
      return draws.drawChance(50) ? startFromVersion6(scenario) : scenario;
    }
    if (!scenario.workload().hasReplicatedKind()
        || scenario.cluster().layout().nodeCount() > 1
        || !draws.drawChance(10)) {
      return scenario;
    }
    long atNanos = draws.drawTimeBefore(faultPeriodNanos);
    return startFromVersion6(
        ScheduleGenerator.addFaults(
            scenario, new FaultFactory(scenario.cluster(), draws).createWireUpgrade(atNanos)));
  }

  private static Scenario startFromVersion6(Scenario scenario) {
    return scenario
        .withConfig(
            scenario
                .config()
                .with(ControlConfig.MAX_WIRE_VERSION, Integer.toString(WireVersions.V6)))
        .withFaults(scenario.faults().stream().map(UpgradeGenerator::raiseRollback).toList());
  }

  private static Fault raiseRollback(Fault fault) {
    return fault.effect() instanceof FaultEffect.Wire wire && wire.version() < WireVersions.V6
        ? fault.withEffect(new FaultEffect.Wire(wire.nodes(), WireVersions.V6, wire.isActivation()))
        : fault;
  }
}
