package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.MILLISECOND;
import static io.kinetra.sim.search.Draws.SECOND;

import io.kinetra.scenario.AccountSpec;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the faults for accounts: failures and stops within one outage or rollback of the store,
 * and an operator's acceptance of lost states. Other faults excuse most losses, so most of these
 * schedules have no other.
 */
final class OutageGenerator {
  private final Scenario scenario;
  private final Draws draws;
  private final FaultFactory factory;
  private final List<Fault> faults = new ArrayList<>();

  private OutageGenerator(Scenario scenario, Draws draws) {
    this.scenario = scenario;
    this.draws = draws;
    factory = new FaultFactory(scenario.cluster(), draws);
  }

  /** {@code base} is the scenario before any generated fault. */
  static Scenario addOutage(Scenario scenario, Scenario base, Draws draws) {
    AccountSpec accounts = scenario.workload().accounts();
    if (accounts == null) {
      return scenario;
    }
    OutageGenerator generator = new OutageGenerator(scenario, draws);
    long atNanos = 2 * SECOND + draws.drawTimeBefore(base.durationNanos());
    int choice = draws.drawInteger(0, 4);
    if (choice < 2) {
      generator.addRollback(atNanos);
    } else if (choice < 4) {
      generator.addFailuresInOutage(atNanos);
    }
    Scenario result =
        generator.faults.isEmpty() || draws.drawChance(25)
            ? scenario
            : scenario.withFaults(base.faults()).withDuration(base.durationNanos());
    result = ScheduleGenerator.addFaults(result, generator.faults);
    if (draws.drawChance(40) && !result.faults().isEmpty()) {
      long decisionNanos =
          ScheduleGenerator.getLastChangeNanos(draws.drawElement(result.faults()))
              + draws.drawLogUniform(100, 15_000) * MILLISECOND;
      FaultEffect decision = new FaultEffect.AcceptLost(generator.drawNode());
      result = ScheduleGenerator.addFaults(result, List.of(createAction(decisionNanos, decision)));
    }
    AccountSpec varied =
        new AccountSpec(
            accounts.nameCount(), accounts.rate(), accounts.isParallel() || draws.drawChance(40));
    return result.withWorkload(result.workload().toBuilder().setAccounts(varied).build());
  }

  private void addRollback(long atNanos) {
    long lengthNanos = draws.drawMillis(6_000, 20_000);
    long ageNanos = draws.drawLogUniform(100, 10_000) * MILLISECOND;
    faults.add(new Fault(atNanos, lengthNanos, 0, new FaultEffect.StoreRollback(ageNanos)));
    if (draws.drawChance(25)) {
      // The restore of a backup: all nodes are down in the middle of the outage.
      long timeoutNanos = draws.drawLogUniform(100, 1_500) * MILLISECOND;
      faults.add(
          createAction(
              atNanos + draws.drawMillis(0, 1_000),
              new FaultEffect.Leave(
                  Selection.ALL, lengthNanos * 2 / 3, /* isForced= */ true, timeoutNanos)));
      return;
    }
    for (int count = draws.drawInteger(0, 2); count > 0; count--) {
      FaultEffect leave =
          new FaultEffect.Leave(
              drawNode(), draws.drawMillis(1_000, 10_000), draws.drawChance(50), Fault.UNBOUNDED);
      faults.add(createAction(atNanos + draws.drawTimeBefore(lengthNanos + 5 * SECOND), leave));
    }
    if (draws.drawChance(50)) {
      // Only the loss of all memory shows what the actors have saved again.
      FaultEffect crash = new FaultEffect.Crash(Selection.ALL, SECOND, DiskState.INTACT);
      faults.add(createAction(atNanos + lengthNanos + draws.drawMillis(10_000, 15_000), crash));
    }
  }

  /** Most of the failures hit the same nodes, as a crash loop does. */
  private void addFailuresInOutage(long atNanos) {
    long timeNanos = atNanos + draws.drawLogUniform(1, 3_000) * MILLISECOND;
    Selection nodes = drawNodes();
    for (int count = draws.drawInteger(1, 3); count > 0; count--) {
      long downNanos = draws.drawLogUniform(500, 10_000) * MILLISECOND;
      faults.add(createAction(timeNanos, createFailure(nodes, downNanos)));
      timeNanos +=
          draws.drawChance(70) ? downNanos + draws.drawMillis(3_000, 10_000) : downNanos / 2;
      nodes = draws.drawChance(60) ? nodes : drawNodes();
    }
    FaultEffect outage =
        draws.drawChance(30)
            ? new FaultEffect.StoreStall()
            : StoreFaultGenerator.createFailure(Selection.ALL, draws);
    faults.add(new Fault(atNanos, timeNanos - atNanos + draws.drawMillis(0, 10_000), 0, outage));
  }

  private FaultEffect createFailure(Selection nodes, long downNanos) {
    if (draws.drawChance(60)) {
      return new FaultEffect.Crash(nodes, downNanos, DiskState.INTACT);
    }
    long timeoutNanos = Math.max(100 * MILLISECOND, draws.drawTimeBefore(downNanos));
    return new FaultEffect.Leave(nodes, downNanos, /* isForced= */ true, timeoutNanos);
  }

  private Selection drawNodes() {
    return switch (draws.drawInteger(0, 3)) {
      case 0 -> Selection.ALL;
      case 1 -> FaultFactory.select(factory.drawNodes());
      default -> drawNode();
    };
  }

  private Selection drawNode() {
    return Selection.ofNodes(draws.drawInteger(0, scenario.cluster().nodeCount() - 1));
  }

  private static Fault createAction(long atNanos, FaultEffect effect) {
    return new Fault(atNanos, Fault.UNBOUNDED, 0, effect);
  }
}
