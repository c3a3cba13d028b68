package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.MILLISECOND;
import static io.kinetra.sim.search.Draws.SECOND;

import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.fabric.FabricAddresses;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The faults for a workload of replicated actors. Most random schedules exceed what S11 covers, and
 * then only test that a loss is announced, so these stay at its limit.
 */
final class ReplicationFaults {
  private static final List<FaultKind> FAILURE_KINDS =
      List.of(FaultKind.CRASH, FaultKind.CRASH, FaultKind.PAUSE, FaultKind.ISOLATION);

  /** A second failure that S11 covers follows the detection of the first by 60 s. */
  private static final long FURTHER_FAILURE_NANOS = 70 * SECOND;

  /** The members that take part in a step, and when a node first completed it. */
  private record Step(long timeNanos, List<Integer> nodes) {}

  private final Scenario scenario;
  private final Draws draws;
  private final FaultFactory factory;

  ReplicationFaults(Scenario scenario, Draws draws) {
    this.scenario = scenario;
    this.draws = draws;
    factory = new FaultFactory(scenario.cluster(), draws);
  }

  /** Returns drains, short pauses and loss, and mostly the failure of a node, machine or zone. */
  List<Fault> createSingleFailure() {
    List<Fault> faults = new ArrayList<>();
    long atNanos = draws.drawTimeBefore(scenario.durationNanos());
    if (draws.drawChance(60)) {
      faults.addAll(factory.createDeploy(Math.max(0, atNanos - draws.drawMillis(0, 6_000))));
    }
    for (int count = draws.drawInteger(0, 3); count > 0; count--) {
      faults.add(createDisturbance(Math.max(0, atNanos + draws.drawMillis(-1_500, 6_000))));
    }
    // Without this one, an aimed fault is the single failure.
    if (draws.drawChance(70)) {
      faults.add(createFailure(atNanos, drawNode()));
      if (draws.drawChance(15)) {
        faults.add(createFailure(atNanos + FURTHER_FAILURE_NANOS, drawNode()));
      }
    }
    return faults;
  }

  /** Returns a fault during a pair change or a takeover, or null if the run had none. */
  @Nullable Fault aimFault(ViewLog log, long earliestNanos) {
    List<Step> steps = new ArrayList<>();
    boolean aimsAtTakeover = draws.drawChance(50);
    for (ViewLog.Decision decision : log.listDecisionsAfter(earliestNanos)) {
      View parent = log.findLatest(decision.timeNanos() - 1).view();
      for (int slot : parent.listSlots(any -> true)) {
        if (!MemberRef.of(parent, slot).isIn(decision.view())) {
          addTakeover(log, decision, listNodes(parent, parent.getPair(slot)), steps);
        } else if (!aimsAtTakeover && !parent.getPair(slot).equals(decision.view().getPair(slot))) {
          addPairChange(parent, decision, slot, steps);
        }
      }
    }
    if (steps.isEmpty()) {
      return null;
    }
    Step step = draws.drawElement(steps);
    long hopNanos = scenario.network().latencyNanos() + scenario.network().jitterNanos();
    long offsetNanos =
        draws.drawChance(50)
            ? hopNanos * draws.drawInteger(-40, 60) / 10
            : draws.drawLogUniform(1, 300) * MILLISECOND * (draws.drawChance(50) ? 1 : -1);
    long atNanos = Math.max(earliestNanos, (step.timeNanos() + offsetNanos) / 1_000 * 1_000);
    int node = draws.drawElement(step.nodes());
    return draws.drawChance(20)
        ? factory.createFault(FaultKind.LEAVE, atNanos, List.of(node))
        : createFailure(atNanos, node);
  }

  /** The heirs exchange their copies at the removal, and start the actors after the fence. */
  private static void addTakeover(
      ViewLog log, ViewLog.Decision removal, List<Integer> heirs, List<Step> steps) {
    for (int heir : heirs) {
      steps.add(new Step(removal.timeNanos(), heirs));
      log.findStartBurst(heir, removal.timeNanos())
          .ifPresent(timeNanos -> steps.add(new Step(timeNanos, heirs)));
    }
  }

  private void addPairChange(View parent, ViewLog.Decision decision, int slot, List<Step> steps) {
    // The host counts twice, since only its failure makes heirs of the others.
    List<Integer> nodes = new ArrayList<>(List.of(findNode(parent, slot), findNode(parent, slot)));
    nodes.addAll(listNodes(parent, parent.getPair(slot)));
    nodes.addAll(listNodes(parent, decision.view().getPair(slot)));
    steps.add(new Step(decision.timeNanos(), nodes));
  }

  private List<Integer> listNodes(View view, BackupPair pair) {
    return pair.holders().stream()
        .filter(holder -> holder.isIn(view))
        .map(holder -> findNode(view, holder.slot()))
        .toList();
  }

  private int findNode(View view, int slot) {
    return FabricAddresses.findNode(view.getAddress(slot), scenario.cluster().nodeCount());
  }

  private int drawNode() {
    return draws.drawInteger(0, scenario.cluster().nodeCount() - 1);
  }

  /** Fails {@code node}, or its machine or zone. */
  private Fault createFailure(long atNanos, int node) {
    ClusterSpec cluster = scenario.cluster();
    int level = draws.drawInteger(0, 2);
    List<Integer> nodes =
        IntStream.range(0, cluster.nodeCount())
            .filter(
                other ->
                    level == 2 && cluster.zoneCount() > 0
                        ? cluster.getZoneLabel(other).equals(cluster.getZoneLabel(node))
                        : other == node
                            || (level > 0 && cluster.getMachine(other) == cluster.getMachine(node)))
            .boxed()
            .toList();
    if (2 * nodes.size() >= cluster.nodeCount()
        && nodes.size() < cluster.nodeCount()
        && draws.drawChance(50)) {
      // The quorum may be lost, and returns with the restart.
      FaultEffect crash =
          new FaultEffect.Crash(
              FaultFactory.select(nodes), draws.drawMillis(100, 15_000), DiskState.INTACT);
      return new Fault(atNanos, Fault.UNBOUNDED, 0, crash);
    }
    return factory.createFault(
        draws.drawElement(FAILURE_KINDS),
        atNanos,
        2 * nodes.size() < cluster.nodeCount() ? nodes : List.of(node));
  }

  /** Makes some holder lag, without evicting it. */
  private Fault createDisturbance(long atNanos) {
    Selection node = Selection.ofNodes(drawNode());
    long lengthNanos = draws.drawLogUniform(100, 1_500) * MILLISECOND;
    return switch (draws.drawInteger(0, 2)) {
      case 0 -> new Fault(atNanos, Fault.UNBOUNDED, 0, new FaultEffect.Pause(node, lengthNanos));
      case 1 ->
          new Fault(atNanos, lengthNanos, 0, new FaultEffect.Loss(1, 1, 0, Selection.ALL, node));
      default ->
          new Fault(
              atNanos,
              5 * lengthNanos,
              0,
              new FaultEffect.Loss(0.03, 1, 0, Selection.ALL, Selection.ALL));
    };
  }
}
