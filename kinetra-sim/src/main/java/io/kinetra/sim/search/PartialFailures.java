package io.kinetra.sim.search;

import static io.kinetra.sim.search.FaultFactory.select;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;

/**
 * Draws a failure that leaves a minority neither working nor plainly dead, and that lasts long
 * enough for S7 to judge it.
 */
final class PartialFailures {
  private static final int MAX_CHAIN_LENGTH = 5;

  private enum Shape {
    /** The minority reaches only a few of the other nodes. */
    FEW_PEERS,
    /** Each group reaches only its neighbours in a chain that hangs from the majority. */
    CHAIN,
    ONE_WAY_CUT,
    HEAVY_LOSS,
    LONG_DELAY,
    CPU_STARVATION
  }

  private final Draws draws;
  private final List<Integer> minority;
  private final List<Integer> majority;

  PartialFailures(ClusterSpec cluster, Draws draws) {
    this.draws = draws;
    List<Integer> nodes = draws.drawPermutation(cluster.nodeCount());
    int minorityCount = draws.drawLogUniform(1, (nodes.size() - 1) / 2);
    minority = nodes.subList(0, minorityCount);
    majority = nodes.subList(minorityCount, nodes.size());
  }

  List<Fault> create(long atNanos) {
    long lengthNanos = draws.drawMillis(25_000, 50_000);
    return createEffects(draws.drawElement(List.of(Shape.values()))).stream()
        .map(effect -> new Fault(atNanos, lengthNanos, 0, effect))
        .toList();
  }

  private List<FaultEffect> createEffects(Shape shape) {
    Selection near = select(minority);
    Selection far = draws.drawChance(60) ? Selection.ALL : select(drawUnreachedNodes());
    boolean isOutbound = draws.drawChance(50);
    Selection from = isOutbound ? near : far;
    Selection to = isOutbound ? far : near;
    return switch (shape) {
      case FEW_PEERS -> List.of(cut(minority, drawUnreachedNodes()));
      case CHAIN -> createChain();
      case ONE_WAY_CUT -> List.of(new FaultEffect.Loss(1, 1, 0, from, to));
      case HEAVY_LOSS ->
          List.of(new FaultEffect.Loss(draws.drawInteger(30, 95) / 100.0, 1, 0, from, to));
      case LONG_DELAY ->
          List.of(
              new FaultEffect.Delay(
                  draws.drawMillis(500, 4_000), draws.drawMillis(0, 1_000), from, to));
      case CPU_STARVATION ->
          List.of(new FaultEffect.Slow(near, draws.drawLogUniform(500, 100_000)));
    };
  }

  private List<FaultEffect> createChain() {
    int length = Math.min(minority.size(), draws.drawInteger(1, MAX_CHAIN_LENGTH));
    List<Integer> unreached = new ArrayList<>(drawUnreachedNodes());
    List<Integer> previous = majority.subList(unreached.size(), majority.size());
    List<FaultEffect> cuts = new ArrayList<>();
    for (int i = 0; i < length; i++) {
      List<Integer> group =
          minority.subList(i * minority.size() / length, (i + 1) * minority.size() / length);
      cuts.add(cut(group, unreached));
      unreached.addAll(previous);
      previous = group;
    }
    return cuts;
  }

  /** Returns the first nodes of the majority, but never all. */
  private List<Integer> drawUnreachedNodes() {
    return majority.subList(0, majority.size() - draws.drawLogUniform(1, majority.size() - 1));
  }

  private static FaultEffect cut(List<Integer> left, List<Integer> right) {
    return new FaultEffect.Partition(List.of(select(left), select(right)));
  }
}
