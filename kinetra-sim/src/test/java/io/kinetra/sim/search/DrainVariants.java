package io.kinetra.sim.search;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import java.util.List;

/** Schedules up to release 0.3.0 do not say which kind of drain a leave is, so both kinds run. */
public final class DrainVariants {
  private DrainVariants() {}

  /** Returns {@code scenario}, and a copy with forced drains if it has a commanded one. */
  public static List<Scenario> listVariants(Scenario scenario) {
    List<Fault> faults = scenario.faults().stream().map(DrainVariants::forceDrain).toList();
    return faults.equals(scenario.faults())
        ? List.of(scenario)
        : List.of(scenario, scenario.withFaults(faults));
  }

  private static Fault forceDrain(Fault fault) {
    return fault.effect() instanceof FaultEffect.Leave leave && !leave.isForced()
        ? fault.withEffect(
            new FaultEffect.Leave(leave.nodes(), leave.restartAfterNanos(), /* isForced= */ true))
        : fault;
  }
}
