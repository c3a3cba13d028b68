package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.MILLISECOND;
import static io.kinetra.sim.search.Draws.SECOND;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Draws the parameters of one fault, given its kind, start and targets. */
final class FaultFactory {
  private static final int PERMANENT_PERCENT = 5;

  /** Within the lease's assumed drift, even if five drifts on one node add up. */
  private static final int MAX_DRIFT_PPM = 1_000;

  /**
   * The workload's requests make longer datagrams than this, and probes and leases shorter ones.
   */
  private static final int MIN_REQUEST_BYTES = 120;

  private final ClusterSpec cluster;
  private final Draws draws;

  FaultFactory(ClusterSpec cluster, Draws draws) {
    this.cluster = cluster;
    this.draws = draws;
  }

  Fault createFault(FaultKind kind, long atNanos, List<Integer> targets) {
    long lengthNanos =
        draws.drawChance(PERMANENT_PERCENT) ? Fault.UNBOUNDED : draws.drawLengthNanos();
    FaultEffect effect = createEffect(kind, targets, lengthNanos);
    return new Fault(atNanos, effect.isCondition() ? lengthNanos : Fault.UNBOUNDED, 0, effect);
  }

  /** Returns a repeated crash, pause or leave, as in a rolling restart or a crash loop. */
  Fault createRepeatedAction(FaultKind kind, long atNanos, Selection nodes) {
    long lengthNanos = draws.drawLogUniform(50, 6_000) * MILLISECOND;
    return new Fault(
        atNanos,
        draws.drawMillis(5_000, 25_000),
        draws.drawLogUniform(300, 8_000) * MILLISECOND,
        createAction(kind, nodes, lengthNanos));
  }

  /** Returns a rolling restart under heavy loss or reordering, in which every hand-over is slow. */
  List<Fault> createStorm(long atNanos) {
    long lengthNanos = draws.drawMillis(5_000, 15_000);
    FaultEffect condition =
        draws.drawChance(70)
            ? new FaultEffect.Loss(
                draws.drawInteger(20, 60) / 100.0, 1, 0, Selection.ALL, Selection.ALL)
            : new FaultEffect.Delay(
                0, draws.drawLogUniform(50, 1_000) * MILLISECOND, Selection.ALL, Selection.ALL);
    FaultEffect action =
        createAction(
            draws.drawChance(65) ? FaultKind.LEAVE : FaultKind.CRASH,
            new Selection.Random(1),
            draws.drawLogUniform(100, 2_000) * MILLISECOND);
    return List.of(
        new Fault(atNanos, lengthNanos, 0, condition),
        new Fault(atNanos, lengthNanos, draws.drawMillis(500, 2_000), action));
  }

  /**
   * Returns a deploy of the newest wire version on some nodes, its rollback, its deploy on all, and
   * its activation.
   */
  List<Fault> createWireUpgrade(long atNanos) {
    List<Fault> faults = new ArrayList<>();
    Selection canaries = select(drawNodes());
    long timeNanos = atNanos;
    for (int version : new int[] {WireVersions.NEWEST, WireVersions.OLDEST_ACTIVE}) {
      faults.add(
          new Fault(timeNanos, Fault.UNBOUNDED, 0, new FaultEffect.Wire(canaries, version, false)));
      faults.add(createRestart(timeNanos, canaries, /* isForced= */ true));
      timeNanos += draws.drawMillis(1_000, 5_000);
    }
    faults.add(
        new Fault(
            timeNanos,
            Fault.UNBOUNDED,
            0,
            new FaultEffect.Wire(Selection.ALL, WireVersions.NEWEST, false)));
    // The command is repeated from the start, and must take effect only after the last restart.
    faults.add(
        new Fault(
            timeNanos,
            12 * SECOND,
            SECOND,
            new FaultEffect.Wire(new Selection.Random(1), WireVersions.NEWEST, true)));
    List<Integer> order = draws.drawPermutation(cluster.nodeCount());
    int batchSize = (order.size() + 3) / 4;
    for (int first = 0; first < order.size(); first += batchSize) {
      faults.add(
          createRestart(
              timeNanos,
              select(order.subList(first, Math.min(order.size(), first + batchSize))),
              /* isForced= */ true));
      timeNanos += draws.drawMillis(1_000, 2_500);
    }
    return faults;
  }

  /** An upgrade forces its drains, because its activation does not wait for a node that stays. */
  private Fault createRestart(long atNanos, Selection nodes, boolean isForced) {
    return new Fault(
        atNanos,
        Fault.UNBOUNDED,
        0,
        new FaultEffect.Leave(nodes, draws.drawMillis(100, 900), isForced));
  }

  /**
   * Returns graceful stops with restarts and nothing else: of one node at a time, or of several.
   */
  List<Fault> createDeploy(long atNanos) {
    int batchSize = draws.drawLogUniform(1, Math.max(1, cluster.nodeCount() / 2));
    return List.of(createRepeatedAction(FaultKind.LEAVE, atNanos, new Selection.Random(batchSize)));
  }

  /**
   * Returns a slow drain at time 0, when no route is cached, to nodes that the others' requests do
   * not reach. Actors then move to where earlier requests, which later ones have overtaken, arrive.
   */
  List<Fault> createDrainToStalledNodes() {
    List<Integer> order = draws.drawPermutation(cluster.nodeCount());
    int leaverCount = order.size() / 4;
    Selection leavers = select(order.subList(0, leaverCount));
    List<Integer> others = order.subList(leaverCount, order.size());
    Selection stalled = select(others.subList(0, others.size() / 2));
    long lengthNanos = draws.drawMillis(1_500, 3_000);
    FaultEffect loss = new FaultEffect.Loss(1, 1, MIN_REQUEST_BYTES, select(others), stalled);
    FaultEffect delay =
        new FaultEffect.Delay(draws.drawMillis(100, 190), 0, leavers, Selection.ALL);
    return List.of(
        new Fault(0, lengthNanos, 0, loss),
        new Fault(0, lengthNanos, 0, delay),
        createRestart(0, leavers, draws.drawForcedDrain()));
  }

  /** Returns a split that outlasts the detection bound, with a crash on its small side. */
  List<Fault> createSplitWithCrash(long atNanos) {
    int nodeCount = cluster.nodeCount();
    List<Integer> side =
        draws
            .drawPermutation(nodeCount)
            .subList(0, draws.drawLogUniform(2, Math.max(2, nodeCount / 2)));
    return List.of(
        new Fault(
            atNanos,
            draws.drawMillis(20_000, 30_000),
            0,
            createPartition(side, /* isIsolation= */ true)),
        new Fault(
            atNanos + draws.drawLogUniform(1, 4_000) * MILLISECOND,
            Fault.UNBOUNDED,
            0,
            createAction(
                FaultKind.CRASH, select(side.subList(0, 1)), draws.drawMillis(17_000, 25_000))));
  }

  /**
   * Returns one node, a few, a machine's or a zone's, just under or exactly half, a majority or
   * all.
   */
  List<Integer> drawNodes() {
    int nodeCount = cluster.nodeCount();
    if (draws.drawChance(12)) {
      int machine = draws.drawInteger(0, cluster.machineCount() - 1);
      Selection selection =
          cluster.zoneCount() > 0 && machine % 2 == 0
              ? cluster.selectZones(List.of(cluster.getZone(machine)))
              : new Selection.Machines(List.of(machine));
      return cluster.getFixedNodes(selection).stream().boxed().toList();
    }
    int count =
        switch (draws.drawInteger(0, 15)) {
          case 0, 1, 2 -> draws.drawLogUniform(1, nodeCount);
          case 3, 4 -> (nodeCount - 1) / 2;
          case 5, 6 -> nodeCount / 2;
          case 7 -> draws.drawInteger(nodeCount / 2 + 1, nodeCount);
          default -> 1;
        };
    return draws.drawPermutation(nodeCount).subList(0, Math.max(1, count));
  }

  private FaultEffect createEffect(FaultKind kind, List<Integer> targets, long lengthNanos) {
    Selection nodes = select(targets);
    return switch (kind) {
      case CRASH, PAUSE, LEAVE -> createAction(kind, nodes, lengthNanos);
      case ISOLATION, PARTIAL_PARTITION -> createPartition(targets, kind == FaultKind.ISOLATION);
      case BANDWIDTH -> new FaultEffect.Bandwidth(draws.drawLogUniform(200, 50_000) * 1_000L);
      case SLOW -> new FaultEffect.Slow(nodes, draws.drawLogUniform(2, 5_000));
      case READ_ONLY_DISK -> new FaultEffect.ReadOnlyDisk(nodes);
      case SLOW_HANDLER ->
          new FaultEffect.SlowHandler(
              draws.drawMillis(20, 1_000), draws.drawInteger(1, 10) / 10.0, draws.drawChance(30));
      case CLOCK ->
          draws.drawChance(50)
              ? new FaultEffect.ClockStep(nodes, draws.drawInteger(-7_200, 7_200) * SECOND)
              : new FaultEffect.ClockDrift(nodes, draws.drawInteger(-MAX_DRIFT_PPM, MAX_DRIFT_PPM));
      case ONE_WAY_CUT, DELAY, LOSS, MTU_BLACK_HOLE, DUPLICATE, CORRUPT, BLOCKED_PORT ->
          createDirected(kind, nodes);
    };
  }

  private FaultEffect createAction(FaultKind kind, Selection nodes, long lengthNanos) {
    return switch (kind) {
      case CRASH ->
          new FaultEffect.Crash(nodes, lengthNanos, draws.drawElement(List.of(DiskState.values())));
      case LEAVE -> new FaultEffect.Leave(nodes, lengthNanos, draws.drawForcedDrain());
      default ->
          new FaultEffect.Pause(
              nodes,
              lengthNanos == Fault.UNBOUNDED ? draws.drawMillis(30_000, 70_000) : lengthNanos);
    };
  }

  private FaultEffect createDirected(FaultKind kind, Selection nodes) {
    boolean isCut =
        kind == FaultKind.ONE_WAY_CUT
            || kind == FaultKind.MTU_BLACK_HOLE
            || kind == FaultKind.BLOCKED_PORT;
    Selection near = isCut || draws.drawChance(60) ? nodes : Selection.ALL;
    Selection far = draws.drawChance(65) ? Selection.ALL : select(drawNodes());
    boolean isOutbound = draws.drawChance(50);
    Selection from = isOutbound ? near : far;
    Selection to = isOutbound ? far : near;
    double rate =
        (draws.drawChance(50) ? draws.drawInteger(1, 5) : draws.drawInteger(6, 80)) / 100.0;
    return switch (kind) {
      case ONE_WAY_CUT -> new FaultEffect.Loss(1, 1, 0, from, to);
      case MTU_BLACK_HOLE -> new FaultEffect.Loss(1, 1, draws.drawLogUniform(80, 1_400), from, to);
      case DELAY ->
          new FaultEffect.Delay(
              draws.drawChance(50)
                  ? draws.drawLogUniform(1, 2_000) * MILLISECOND
                  : draws.drawMillis(0, 10_000),
              draws.drawLogUniform(1, 5_000) * MILLISECOND,
              from,
              to);
      case BLOCKED_PORT ->
          new FaultEffect.BlockedPort(
              draws.drawElement(List.of(Channel.DATA, Channel.DATA, Channel.CONTROL)), from, to);
      case DUPLICATE -> new FaultEffect.Duplicate(rate, from, to);
      case CORRUPT -> new FaultEffect.Corrupt(rate, from, to);
      default ->
          new FaultEffect.Loss(
              rate, draws.drawChance(70) ? 1 : draws.drawLogUniform(2, 20), 0, from, to);
    };
  }

  private FaultEffect createPartition(List<Integer> targets, boolean isIsolation) {
    List<Integer> others = new ArrayList<>(draws.drawPermutation(cluster.nodeCount()));
    others.removeAll(new TreeSet<>(targets));
    if (others.isEmpty()) {
      return new FaultEffect.Loss(1, 1, 0, Selection.ALL, Selection.ALL);
    }
    int count = isIsolation ? others.size() : draws.drawInteger(1, others.size());
    List<Selection> groups =
        new ArrayList<>(List.of(select(targets), select(others.subList(0, count))));
    if (count < others.size() && draws.drawChance(40)) {
      groups.add(select(others.subList(count, others.size())));
    }
    return new FaultEffect.Partition(List.copyOf(groups));
  }

  static Selection select(List<Integer> nodes) {
    return new Selection.Nodes(nodes.stream().distinct().sorted().toList());
  }
}
