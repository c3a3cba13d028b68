package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.MILLISECOND;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.Ranking;
import io.kinetra.core.model.View;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.fabric.FabricAddresses;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Aims a fault at a role and a moment that an earlier run of the same schedule revealed. The run is
 * deterministic, so with the fault added it is the same up to that moment.
 */
final class AimedFaultGenerator {
  private static final long MICROSECOND = 1_000;
  private static final int MAX_RELAY_COUNT = 3;
  private static final int MAX_NAME_RANK = 3;
  private static final int MOVE_PERCENT = 25;
  private static final int REPLICATION_PERCENT = 60;

  private final Scenario scenario;
  private final ViewLog log;
  private final Draws draws;

  AimedFaultGenerator(Scenario scenario, ViewLog log, Draws draws) {
    this.scenario = scenario;
    this.log = log;
    this.draws = draws;
  }

  /** Returns a fault that starts at or after {@code earliestNanos}. */
  Fault generateFault(long earliestNanos) {
    Fault replicationFault =
        scenario.workload().hasReplicatedKind() && draws.drawChance(REPLICATION_PERCENT)
            ? new ReplicationFaults(scenario, draws).aimFault(log, earliestNanos)
            : null;
    if (replicationFault != null) {
      return replicationFault;
    }
    List<ViewLog.Move> moves = log.listMovesAfter(earliestNanos);
    if (!moves.isEmpty() && draws.drawChance(MOVE_PERCENT)) {
      return aimAtMove(draws.drawElement(moves));
    }
    List<ViewLog.Decision> decisions = log.listDecisionsAfter(earliestNanos);
    ViewLog.Decision decision;
    long atNanos;
    if (decisions.isEmpty()) {
      atNanos = earliestNanos + draws.drawMillis(0, 10_000);
      decision = log.findLatest(atNanos);
    } else {
      decision = draws.drawElement(decisions);
      atNanos =
          Math.max(
              earliestNanos,
              (decision.timeNanos() + drawOffsetNanos()) / MICROSECOND * MICROSECOND);
    }
    FaultKind kind = draws.drawElement(ScheduleGenerator.DISRUPTIVE_KINDS);
    return new FaultFactory(scenario.cluster(), draws)
        .createFault(kind, atNanos, drawTargets(decision, atNanos));
  }

  /** Hits one end of {@code move}. Half the faults let the target start but not confirm. */
  private Fault aimAtMove(ViewLog.Move move) {
    long offsetNanos = move.pauseNanos() * draws.drawInteger(0, 100) / 100;
    long atNanos = (move.endNanos() - offsetNanos) / MICROSECOND * MICROSECOND;
    if (draws.drawChance(50)) {
      FaultEffect cut =
          new FaultEffect.Loss(1, 1, 0, Selection.ofNodes(move.target()), Selection.ALL);
      return new Fault(atNanos, draws.drawLengthNanos(), 0, cut);
    }
    return new FaultFactory(scenario.cluster(), draws)
        .createFault(
            draws.drawElement(ScheduleGenerator.DISRUPTIVE_KINDS),
            atNanos,
            List.of(draws.drawChance(50) ? move.source() : move.target()));
  }

  /** Returns an offset into the vote, the view's spread, the registry's rebuild or the fence. */
  private long drawOffsetNanos() {
    int hopMicros =
        (int)
            Math.min(
                1_000_000,
                (scenario.network().latencyNanos() + scenario.network().jitterNanos())
                    / MICROSECOND);
    return switch (draws.drawInteger(0, 5)) {
      case 0, 1 -> -draws.drawInteger(0, 5 * hopMicros) * MICROSECOND;
      case 2 -> draws.drawInteger(0, 4 * hopMicros) * MICROSECOND;
      case 3 -> draws.drawLogUniform(1, 500) * MILLISECOND;
      case 4 -> draws.drawMillis(500, 5_000);
      default -> -draws.drawLogUniform(1, 4_000) * MILLISECOND;
    };
  }

  private List<Integer> drawTargets(ViewLog.Decision decision, long atNanos) {
    View view = decision.view();
    int[] slots =
        switch (draws.drawInteger(0, 5)) {
          case 0, 1 -> new int[0];
          case 2 -> drawRelaySlots(view);
          case 3 ->
              IntStream.range(0, view.getSlotCount())
                  .filter(slot -> view.getGeneration(slot) == view.getNumber())
                  .toArray();
          default -> drawShardSlots(view, atNanos);
        };
    return slots.length == 0
        ? List.of(decision.node())
        : Arrays.stream(slots)
            .mapToObj(
                slot ->
                    FabricAddresses.findNode(view.getAddress(slot), scenario.cluster().nodeCount()))
            .toList();
  }

  private int[] drawRelaySlots(View view) {
    int[] ranked = Ranking.rankSlots(view);
    return Arrays.copyOf(ranked, draws.drawInteger(1, Math.min(MAX_RELAY_COUNT, ranked.length)));
  }

  /** Returns the primary of a popular name, and sometimes its backup too. */
  private int[] drawShardSlots(View view, long atNanos) {
    int rank = draws.drawInteger(0, Math.min(MAX_NAME_RANK, scenario.workload().actorCount() - 1));
    int shard =
        ShardTable.getShard(
            ActorKey.of(WorkloadNames.KIND_NAME, Workload.getPopularName(scenario, rank, atNanos)));
    ShardTable table = ShardTable.EMPTY.advanceTo(view);
    return IntStream.of(
            table.getPrimary(shard), draws.drawChance(30) ? table.findBackup(shard) : -1)
        .filter(slot -> slot >= 0)
        .distinct()
        .toArray();
  }
}
