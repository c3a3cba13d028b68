package io.kinetra.sim.search;

import static io.kinetra.verify.model.Limits.MILLISECOND;

import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;

/**
 * Varies {@code cluster.max_pause}, changes it near faults, and adds pauses that it must tolerate.
 */
final class MaxPauseGenerator {
  private static final List<Integer> VALUE_MILLIS =
      List.of(250, 300, 300, 400, 500, 1_000, 1_500, 2_000);

  private MaxPauseGenerator() {}

  static Scenario varyMaxPause(Scenario scenario, long faultPeriodNanos, Draws draws) {
    if (scenario.config().getOverrides().containsKey(TimeoutConfig.MAX_PAUSE.name())
        || !draws.drawChance(25)) {
      return scenario;
    }
    int initialMillis = draws.drawElement(VALUE_MILLIS);
    List<Fault> faults = new ArrayList<>();
    addPauses(faults, draws.drawTimeBefore(faultPeriodNanos), initialMillis, draws);
    for (int count = draws.drawInteger(0, 3); count > 0; count--) {
      // A fault just after a change meets the leases of the earlier value.
      long atNanos =
          scenario.faults().isEmpty() || draws.drawChance(30)
              ? draws.drawTimeBefore(faultPeriodNanos)
              : Math.max(
                  0, draws.drawElement(scenario.faults()).atNanos() + draws.drawMillis(-600, 300));
      int millis = draws.drawElement(VALUE_MILLIS);
      faults.add(
          new Fault(
              atNanos,
              Fault.UNBOUNDED,
              0,
              new FaultEffect.MaxPause(new Selection.Random(1), millis * MILLISECOND)));
      addPauses(faults, atNanos + draws.drawMillis(0, 3_000), millis, draws);
    }
    // The earlier faults are added again, since they may now need longer to settle.
    faults.addAll(0, scenario.faults());
    return ScheduleGenerator.addFaults(
        scenario
            .withConfig(scenario.config().with(TimeoutConfig.MAX_PAUSE, initialMillis + "ms"))
            .withFaults(List.of()),
        faults);
  }

  private static void addPauses(List<Fault> faults, long atNanos, int lengthMillis, Draws draws) {
    if (draws.drawChance(50)) {
      long lengthNanos = lengthMillis * MILLISECOND;
      faults.add(
          new Fault(
              atNanos,
              4 * lengthNanos,
              lengthNanos * 3 / 2,
              new FaultEffect.Pause(new Selection.Random(1), lengthNanos)));
    }
  }
}
