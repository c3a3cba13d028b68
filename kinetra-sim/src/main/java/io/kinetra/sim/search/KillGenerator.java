package io.kinetra.sim.search;

import static io.kinetra.verify.model.Limits.MILLISECOND;

import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;

/** Adds witnessed crashes near a schedule's other faults, whose own crashes stay silent. */
final class KillGenerator {
  private KillGenerator() {}

  static Scenario addKills(Scenario scenario, long faultPeriodNanos, Draws draws) {
    if (!draws.drawChance(30)) {
      return scenario;
    }
    FaultFactory factory = new FaultFactory(scenario.cluster(), draws);
    List<Fault> faults = new ArrayList<>(scenario.faults());
    for (int count = draws.drawInteger(1, 3); count > 0; count--) {
      long atNanos = drawStartNanos(faults, faultPeriodNanos, draws);
      Selection nodes =
          draws.drawChance(25) ? Selection.ofNodes(0) : FaultFactory.select(factory.drawNodes());
      if (draws.drawChance(40)) {
        faults.add(createDelay(atNanos, nodes, draws));
      }
      FaultEffect kill =
          new FaultEffect.Crash(
              nodes,
              draws.drawLogUniform(1, 10_000) * MILLISECOND,
              draws.drawChance(80) ? DiskState.INTACT : DiskState.EMPTY,
              /* isWitnessed= */ true);
      faults.add(new Fault(atNanos, Fault.UNBOUNDED, 0, kill));
    }
    return ScheduleGenerator.addFaults(scenario.withFaults(List.of()), faults);
  }

  private static long drawStartNanos(List<Fault> faults, long faultPeriodNanos, Draws draws) {
    if (faults.isEmpty() || draws.drawChance(35)) {
      return draws.drawTimeBefore(faultPeriodNanos);
    }
    long offsetNanos = draws.drawLogUniform(1, 4_000) * MILLISECOND;
    return Math.max(
        0,
        draws.drawElement(faults).atNanos() + (draws.drawChance(30) ? -offsetNanos : offsetNanos));
  }

  /** Returns a fault by which one member reads the victims' last output after their removal. */
  private static Fault createDelay(long killNanos, Selection victims, Draws draws) {
    long atNanos = Math.max(0, killNanos - draws.drawMillis(0, 200));
    long lengthNanos = draws.drawMillis(250, 1_500);
    Selection member = new Selection.Random(1);
    return draws.drawChance(50)
        ? new Fault(atNanos, Fault.UNBOUNDED, 0, new FaultEffect.Pause(member, lengthNanos))
        : new Fault(
            atNanos,
            lengthNanos,
            0,
            new FaultEffect.Delay(
                lengthNanos / 2, 0, draws.drawChance(30) ? victims : Selection.ALL, member));
  }
}
