package io.kinetra.sim.search;

import io.kinetra.api.Application;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Scenario;
import io.kinetra.verify.report.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs the schedule of one seed, then reruns it with each of its aimed faults added. If the faults
 * leave the cluster without a quorum, a last run repairs it.
 */
public final class SeedExplorer {

  private static final List<Integer> AIMED_FAULT_COUNTS = List.of(0, 0, 1, 1, 2, 3);

  /** From this size on a run takes minutes, so a seed gets at most one aimed fault. */
  private static final int LARGE_NODE_COUNT = 500;

  private SeedExplorer() {}

  /** Returns the runs of {@code seed} in order; only the last one can have failed. */
  public static List<Trial> exploreSeed(
      SearchSpace space, long seed, Supplier<List<Application>> applications) {
    if (!space.isGenerating()) {
      return List.of(Trial.run(space.base().withSeed(seed), applications.get()));
    }
    Draws draws = new Draws(seed);
    Scenario scenario = generateSchedule(space, seed, draws);
    int aimedCount = draws.drawElement(AIMED_FAULT_COUNTS);
    if (scenario.cluster().nodeCount() >= LARGE_NODE_COUNT) {
      aimedCount = Math.min(1, aimedCount);
    }
    List<Trial> trials = new ArrayList<>();
    long earliestNanos = 0;
    while (true) {
      ViewLog log = new ViewLog();
      Trial trial = Trial.run(scenario, applications.get(), log);
      trials.add(trial);
      if (trial.getVerdict() == Verdict.INCONCLUSIVE && trials.size() > aimedCount) {
        trials.add(
            Trial.run(
                ScheduleGenerator.addRepair(scenario, log.computeTokenFloor()),
                applications.get()));
      }
      if (trial.violation() != null || trials.size() > aimedCount) {
        return trials;
      }
      Fault aimed = new AimedFaultGenerator(scenario, log, draws).generateFault(earliestNanos);
      earliestNanos = aimed.atNanos();
      scenario = ScheduleGenerator.addFaults(scenario, List.of(aimed));
    }
  }

  static Scenario generateSchedule(SearchSpace space, long seed, Draws draws) {
    long faultPeriodNanos = space.base().durationNanos();
    Scenario scenario = generateBaseSchedule(space, seed, draws);
    scenario =
        UpgradeGenerator.varyUpgrade(scenario, faultPeriodNanos, Draws.derive(seed, "upgrade"));
    scenario =
        StoreFaultGenerator.addFailures(scenario, faultPeriodNanos, Draws.derive(seed, "store"));
    scenario = StopGenerator.addStop(scenario, faultPeriodNanos, Draws.derive(seed, "stop"));
    scenario = OutageGenerator.addOutage(scenario, space.base(), Draws.derive(seed, "outage"));
    return CopyLimitGenerator.varyCopySizes(scenario, Draws.derive(seed, "copies"));
  }

  private static Scenario generateBaseSchedule(SearchSpace space, long seed, Draws draws) {
    Scenario scenario =
        new ScheduleGenerator(SetupGenerator.generateSetup(space, seed, draws), draws)
            .generateSchedule();
    // These draws have their own streams, so that they leave the seed's other choices alone.
    long faultPeriodNanos = space.base().durationNanos();
    Draws localDraws = new Draws(seed ^ Long.MIN_VALUE);
    scenario = LocalFaultGenerator.addFaults(scenario, faultPeriodNanos, localDraws);
    if (space.nodeCounts() != null) {
      scenario =
          NonHostGenerator.addNonHosts(scenario, faultPeriodNanos, new Draws(Long.reverse(seed)));
      scenario =
          MaxPauseGenerator.varyMaxPause(
              scenario, faultPeriodNanos, new Draws(Long.reverseBytes(seed)));
      scenario =
          KillGenerator.addKills(scenario, faultPeriodNanos, new Draws(Long.rotateLeft(~seed, 21)));
    }
    if (space.base().workload().isReplicated()
        || space.base().workload().inputs() != null
        || space.base().workload().transfers() != null
        || space.base().workload().accounts() != null) {
      return RelayGenerator.addStalls(scenario, faultPeriodNanos, new Draws(~seed));
    }
    return SetupGenerator.isWorkloadOpen(space.base())
        ? RelayGenerator.addRelaysAndStalls(
            LocalFaultGenerator.addAlarms(scenario, localDraws), faultPeriodNanos, new Draws(~seed))
        : scenario;
  }
}
