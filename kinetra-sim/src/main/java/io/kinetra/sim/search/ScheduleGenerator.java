package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.SECOND;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Adds random faults to a scenario. */
public final class ScheduleGenerator {
  /** The 30 s that convergence may take, and time to observe the settled cluster. */
  static final long SETTLE_NANOS = 35 * SECOND;

  /** The kinds that move ownership, one of which every schedule draws from. */
  static final List<FaultKind> DISRUPTIVE_KINDS =
      List.of(
          FaultKind.CRASH,
          FaultKind.PAUSE,
          FaultKind.LEAVE,
          FaultKind.ISOLATION,
          FaultKind.PARTIAL_PARTITION,
          FaultKind.ONE_WAY_CUT,
          FaultKind.DELAY);

  /** The default {@code node.drain_timeout}, which only a leave with a timeout enforces. */
  private static final long DRAIN_TIMEOUT_NANOS = 30 * SECOND;

  private static final int MAX_FAULT_COUNT = 12;

  private final Scenario setup;
  private final Draws draws;
  private final FaultFactory factory;
  private final List<Fault> faults = new ArrayList<>();
  private final List<List<Integer>> earlierTargets = new ArrayList<>();

  ScheduleGenerator(Scenario setup, Draws draws) {
    this.setup = setup;
    this.draws = draws;
    this.factory = new FaultFactory(setup.cluster(), draws);
  }

  /** Returns random faults for {@code setup}'s seed, which start within its duration. */
  public static List<Fault> generateFaults(Scenario setup) {
    return new ScheduleGenerator(setup.withFaults(List.of()), new Draws(setup.seed()))
        .generateSchedule()
        .faults();
  }

  /** Returns {@code scenario} with {@code added}, lasting until the cluster must have settled. */
  static Scenario addFaults(Scenario scenario, List<Fault> added) {
    long endNanos = added.stream().mapToLong(ScheduleGenerator::getLastChangeNanos).max().orElse(0);
    long durationNanos = (endNanos / SECOND + 1) * SECOND + SETTLE_NANOS;
    List<Fault> sorted = added.stream().sorted(Comparator.comparingLong(Fault::atNanos)).toList();
    return scenario
        .withFaults(Stream.concat(scenario.faults().stream(), sorted.stream()).toList())
        .withDuration(Math.max(scenario.durationNanos(), durationNanos));
  }

  /**
   * Returns {@code scenario} with every permanent fault ending when it would have, and with an
   * operator who then recovers the cluster if that still waits.
   *
   * @param tokenFloor a value above every fencing token of the run so far
   */
  static Scenario addRepair(Scenario scenario, long tokenFloor) {
    long endNanos = scenario.durationNanos();
    List<Fault> ended = scenario.faults().stream().map(fault -> endFault(fault, endNanos)).toList();
    long lastNanos =
        ended.stream().mapToLong(ScheduleGenerator::getLastChangeNanos).max().orElse(0);
    boolean hasLostDisk = ended.stream().anyMatch(Fault::losesDisk);
    Fault recovery =
        new Fault(
            lastNanos + FaultEffect.Recover.DIAGNOSIS_NANOS,
            Fault.UNBOUNDED,
            0,
            new FaultEffect.Recover(Selection.ALL, tokenFloor));
    Scenario repaired =
        addFaults(
            scenario.withFaults(ended).withDuration(lastNanos + SETTLE_NANOS),
            hasLostDisk ? List.of(recovery) : List.of());
    // A drain that has waited for a quorum ends after the last step, and its exit is a change too.
    boolean hasLeave =
        ended.stream().anyMatch(fault -> fault.effect() instanceof FaultEffect.Leave);
    return repaired.withDuration(repaired.durationNanos() + (hasLeave ? DRAIN_TIMEOUT_NANOS : 0));
  }

  private static Fault endFault(Fault fault, long endNanos) {
    long lengthNanos = Math.max(1, endNanos - fault.atNanos());
    if (fault.effect() instanceof FaultEffect.Crash crash
        && crash.restartAfterNanos() == Fault.UNBOUNDED) {
      return fault.withEffect(crash.withRestart(lengthNanos, crash.disk()));
    } else if (fault.effect() instanceof FaultEffect.Leave leave
        && leave.restartAfterNanos() == Fault.UNBOUNDED) {
      return fault.withEffect(leave.withRestart(lengthNanos));
    }
    boolean isPermanent =
        fault.forNanos() == Fault.UNBOUNDED
            && (fault.effect().isCondition() || fault.everyNanos() > 0);
    return isPermanent
        ? new Fault(fault.atNanos(), lengthNanos, fault.everyNanos(), fault.effect())
        : fault;
  }

  /** Returns an upper bound on the time of the fault's last step; a permanent part has none. */
  static long getLastChangeNanos(Fault fault) {
    long recoveryNanos = 0;
    if (fault.effect() instanceof FaultEffect.Pause pause) {
      recoveryNanos = pause.lengthNanos();
    } else if (fault.effect() instanceof FaultEffect.Crash crash) {
      recoveryNanos = crash.restartAfterNanos();
    } else if (fault.effect() instanceof FaultEffect.Leave leave) {
      recoveryNanos =
          LongStream.of(leave.restartAfterNanos(), leave.timeoutNanos())
              .filter(nanos -> nanos != Fault.UNBOUNDED)
              .max()
              .orElse(0);
    } else if (fault.effect() instanceof FaultEffect.Recover) {
      recoveryNanos = FaultEffect.Recover.LENGTH_NANOS;
    }
    return (fault.forNanos() == Fault.UNBOUNDED ? fault.atNanos() : fault.getEndNanos())
        + (recoveryNanos == Fault.UNBOUNDED ? 0 : recoveryNanos);
  }

  /**
   * Each schedule draws from its own subset of the kinds, so that rare ones meet (swarm testing).
   */
  Scenario generateSchedule() {
    if (setup.workload().hasReplicatedKind() && draws.drawChance(50)) {
      return addFaults(setup, new ReplicationFaults(setup, draws).createSingleFailure());
    }
    // S6 applies only while no other fault interferes.
    if (draws.drawChance(8)) {
      return addFaults(setup, factory.createDeploy(drawStartNanos()));
    }
    boolean hasPartialFailure = setup.cluster().nodeCount() >= 3 && draws.drawChance(25);
    if (hasPartialFailure) {
      faults.addAll(new PartialFailures(setup.cluster(), draws).create(drawStartNanos()));
    }
    List<FaultKind> kinds = new ArrayList<>(List.of(draws.drawElement(DISRUPTIVE_KINDS)));
    for (FaultKind kind : FaultKind.values()) {
      if (!FaultKind.listLocalKinds().contains(kind)
          && draws.drawChance(DISRUPTIVE_KINDS.contains(kind) ? 45 : 20)) {
        kinds.add(kind);
      }
    }
    if (draws.drawChance(20)) {
      faults.addAll(factory.createStorm(drawStartNanos()));
    }
    if (setup.cluster().nodeCount() >= 3 && draws.drawChance(12)) {
      faults.addAll(factory.createSplitWithCrash(drawStartNanos()));
    }
    for (int count =
            hasPartialFailure ? draws.drawInteger(0, 3) : draws.drawLogUniform(2, MAX_FAULT_COUNT);
        count > 0;
        count--) {
      faults.add(generateFault(draws.drawElement(kinds)));
    }
    if (draws.drawChance(8) && setup.cluster().layout().nodeCount() == 1) {
      faults.addAll(factory.createWireUpgrade(drawStartNanos()));
    }
    List.copyOf(faults).forEach(this::addColdStart);
    boolean hasHotNames = setup.workload().requestRate() > setup.workload().actorCount();
    if (hasHotNames && setup.cluster().nodeCount() >= 4 && draws.drawChance(40)) {
      faults.addAll(factory.createDrainToStalledNodes());
    }
    return addFaults(setup, faults);
  }

  /** Sometimes slows the nodes that {@code fault} restarts, as their JVMs would be at first. */
  private void addColdStart(Fault fault) {
    Selection nodes;
    if (fault.effect() instanceof FaultEffect.Crash crash) {
      nodes = crash.nodes();
    } else if (fault.effect() instanceof FaultEffect.Leave leave) {
      nodes = leave.nodes();
    } else {
      return;
    }
    long restartNanos = getLastChangeNanos(fault);
    if (fault.everyNanos() == 0 && restartNanos > fault.atNanos() && draws.drawChance(20)) {
      FaultEffect slow = new FaultEffect.Slow(nodes, draws.drawLogUniform(10, 300));
      faults.add(new Fault(restartNanos, draws.drawMillis(5_000, 30_000), 0, slow));
    }
  }

  private Fault generateFault(FaultKind kind) {
    long atNanos = drawStartNanos();
    List<Integer> targets =
        !earlierTargets.isEmpty() && draws.drawChance(35)
            ? draws.drawElement(earlierTargets)
            : factory.drawNodes();
    earlierTargets.add(targets);
    boolean isAction =
        kind == FaultKind.CRASH || kind == FaultKind.PAUSE || kind == FaultKind.LEAVE;
    if (isAction && draws.drawChance(15)) {
      return factory.createRepeatedAction(
          kind,
          atNanos,
          draws.drawChance(70) ? new Selection.Random(1) : FaultFactory.select(targets));
    }
    return factory.createFault(kind, atNanos, targets);
  }

  /** Most faults begin near the start or end of an earlier one, while the cluster reacts to it. */
  private long drawStartNanos() {
    if (!faults.isEmpty() && draws.drawChance(65)) {
      Fault earlier = draws.drawElement(faults);
      long anchorNanos = draws.drawChance(50) ? earlier.atNanos() : getLastChangeNanos(earlier);
      long atNanos =
          anchorNanos
              + (draws.drawChance(50)
                  ? draws.drawMillis(-1_000, 1_000)
                  : draws.drawMillis(0, 8_000));
      if (atNanos >= 0 && atNanos < setup.durationNanos()) {
        return atNanos;
      }
    }
    return draws.drawTimeBefore(setup.durationNanos());
  }
}
