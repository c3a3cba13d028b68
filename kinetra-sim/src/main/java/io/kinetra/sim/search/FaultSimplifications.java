package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.MILLISECOND;
import static io.kinetra.sim.search.Draws.SECOND;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Simpler versions of one fault: fewer nodes, fewer options, and shorter and rounder times. */
final class FaultSimplifications {
  private static final int MAX_RUN_COUNT = 8;

  private FaultSimplifications() {}

  static List<Fault> listSimplerFaults(Fault fault) {
    List<Fault> simpler = new ArrayList<>();
    if (fault.everyNanos() > 0) {
      simpler.add(new Fault(fault.atNanos(), Fault.UNBOUNDED, 0, fault.effect()));
    }
    listSimplerEffects(fault.effect()).forEach(effect -> simpler.add(fault.withEffect(effect)));
    listSimplerLengths(fault.forNanos())
        .forEach(
            forNanos ->
                simpler.add(
                    new Fault(fault.atNanos(), forNanos, fault.everyNanos(), fault.effect())));
    listRounderTimes(fault.atNanos())
        .forEach(
            atNanos ->
                simpler.add(
                    new Fault(atNanos, fault.forNanos(), fault.everyNanos(), fault.effect())));
    return simpler;
  }

  /** Returns the fault for the cluster that consists of the sorted nodes {@code kept}. */
  static Fault renumberNodes(Fault fault, ClusterSpec cluster, List<Integer> kept) {
    return fault.withEffect(
        mapSelections(
            fault.effect(),
            selection ->
                selection instanceof Selection.All || selection instanceof Selection.Random
                    ? selection
                    : new Selection.Nodes(
                        cluster.getFixedNodes(selection).stream()
                            .map(node -> Collections.binarySearch(kept, node))
                            .filter(index -> index >= 0)
                            .boxed()
                            .toList())));
  }

  private static List<FaultEffect> listSimplerEffects(FaultEffect effect) {
    List<FaultEffect> simpler = new ArrayList<>();
    if (effect instanceof FaultEffect.OnNodes onNodes
        && onNodes.nodes() instanceof Selection.Nodes nodes) {
      Simplifications.listReductions(nodes.indexes(), MAX_RUN_COUNT)
          .forEach(rest -> simpler.add(mapSelections(effect, unused -> new Selection.Nodes(rest))));
    }
    if (effect instanceof FaultEffect.Crash crash) {
      simpler.add(crash.withWitness(false));
      simpler.add(crash.withRestart(Fault.UNBOUNDED, DiskState.INTACT));
      simpler.add(crash.withRestart(crash.restartAfterNanos(), DiskState.INTACT));
      listSimplerLengths(crash.restartAfterNanos())
          .forEach(nanos -> simpler.add(crash.withRestart(nanos, crash.disk())));
    } else if (effect instanceof FaultEffect.Leave leave) {
      simpler.add(leave.withRestart(Fault.UNBOUNDED));
      listSimplerLengths(leave.restartAfterNanos())
          .forEach(nanos -> simpler.add(leave.withRestart(nanos)));
    } else if (effect instanceof FaultEffect.Pause pause) {
      listSimplerLengths(pause.lengthNanos())
          .forEach(nanos -> simpler.add(new FaultEffect.Pause(pause.nodes(), nanos)));
    } else if (effect instanceof FaultEffect.Loss loss) {
      simpler.add(new FaultEffect.Loss(1, 1, 0, loss.from(), loss.to()));
      simpler.add(new FaultEffect.Loss(loss.rate(), 1, 0, loss.from(), loss.to()));
    } else if (effect instanceof FaultEffect.Delay delay) {
      simpler.add(new FaultEffect.Delay(delay.latencyNanos(), 0, delay.from(), delay.to()));
      listSimplerLengths(delay.latencyNanos())
          .forEach(
              nanos ->
                  simpler.add(
                      new FaultEffect.Delay(nanos, delay.jitterNanos(), delay.from(), delay.to())));
    }
    return simpler;
  }

  private static LongStream listSimplerLengths(long nanos) {
    return nanos == Fault.UNBOUNDED
        ? LongStream.empty()
        : LongStream.concat(LongStream.of(nanos / 2 / SECOND * SECOND), listRounderTimes(nanos))
            .filter(length -> length > 0);
  }

  private static LongStream listRounderTimes(long nanos) {
    return LongStream.of(SECOND, 100 * MILLISECOND)
        .map(unit -> (nanos + unit / 2) / unit * unit)
        .filter(rounded -> rounded != nanos);
  }

  private static FaultEffect mapSelections(FaultEffect effect, UnaryOperator<Selection> mapper) {
    if (effect instanceof FaultEffect.Partition partition) {
      return new FaultEffect.Partition(partition.groups().stream().map(mapper).toList());
    } else if (effect instanceof FaultEffect.Directed directed) {
      return directed.withDirection(mapper.apply(directed.from()), mapper.apply(directed.to()));
    }
    return effect instanceof FaultEffect.OnNodes onNodes
        ? onNodes.withNodes(mapper.apply(onNodes.nodes()))
        : effect;
  }
}
