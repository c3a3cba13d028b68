package io.kinetra.sim.search;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;

/** Adds a forced stop that exits at its timeout, and restarts with its replicated final states. */
final class StopGenerator {
  /** The lowest {@code node.drain_timeout} that a node accepts. */
  private static final int MIN_TIMEOUT_MILLIS = 100;

  private StopGenerator() {}

  static Scenario addStop(Scenario scenario, long faultPeriodNanos, Draws draws) {
    if (!scenario.workload().hasReplicatedKind() || !draws.drawChance(25)) {
      return scenario;
    }
    long atNanos = draws.drawTimeNear(scenario.faults(), faultPeriodNanos);
    long timeoutNanos = draws.drawLogUniform(MIN_TIMEOUT_MILLIS, 10_000) * Draws.MILLISECOND;
    long restartAfterNanos = timeoutNanos + draws.drawLogUniform(100, 10_000) * Draws.MILLISECOND;
    Selection nodes =
        draws.drawChance(60)
            ? Selection.ALL
            : FaultFactory.select(new FaultFactory(scenario.cluster(), draws).drawNodes());
    List<Fault> faults = new ArrayList<>();
    faults.add(
        new Fault(
            atNanos,
            Fault.UNBOUNDED,
            0,
            new FaultEffect.Leave(nodes, restartAfterNanos, /* isForced= */ true, timeoutNanos)));
    if (draws.drawChance(60)) {
      // The outage outlasts the timeout, and sometimes the restart.
      long startNanos = Math.max(0, atNanos - draws.drawMillis(0, 3_000));
      long endNanos =
          atNanos + timeoutNanos + draws.drawLogUniform(100, 15_000) * Draws.MILLISECOND;
      FaultEffect outage =
          draws.drawChance(30)
              ? new FaultEffect.StoreStall()
              : StoreFaultGenerator.createFailure(Selection.ALL, draws);
      faults.add(new Fault(startNanos, endNanos - startNanos, 0, outage));
    }
    return ScheduleGenerator.addFaults(scenario, faults);
  }
}
