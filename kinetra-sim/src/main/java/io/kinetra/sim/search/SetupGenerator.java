package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.SECOND;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.data.link.LinkConfig;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Expectation;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;
import java.util.EnumSet;
import java.util.List;

/** Chooses the cluster, network, configuration and workload that the base scenario leaves open. */
final class SetupGenerator {

  /** A setting whose low values make a rare path common without affecting any promise. */
  private record Limit(String key, int min, int max, String unit) {}

  private static final int MAX_MATCH_ACTOR_COUNT = 400;
  private static final int MAX_HOT_NODE_COUNT = 10;
  private static final List<Limit> LIMITS =
      List.of(
          new Limit("routing.cache_size", 2, 64, ""),
          new Limit("membership.gossip_queue_limit", 2, 32, ""),
          new Limit("registry.transfer_rate", 64, 4_096, "KiB"),
          new Limit("registry.reclaim_window", 1, 30, "s"));

  private static final List<Integer> ZONE_COUNTS = List.of(0, 0, 0, 2, 3, 3);

  private SetupGenerator() {}

  static Scenario generateSetup(SearchSpace space, long seed, Draws draws) {
    // Generated faults may cause both, so each schedule must show its recovery.
    Scenario scenario =
        space.base().withSeed(seed).withExpectations(EnumSet.allOf(Expectation.class));
    SearchSpace.NodeCountRange range = space.nodeCounts();
    if (range != null) {
      scenario =
          scenario.withCluster(
              generateCluster(draws.drawLogUniform(range.min(), range.max()), draws)
                  .withZones(selectZoneCount(seed)));
    }
    if (scenario.network().equals(NetworkSpec.DEFAULT) && draws.drawChance(50)) {
      scenario = scenario.withNetwork(generateNetwork(draws));
    }
    if (!scenario.config().getOverrides().containsKey(ControlConfig.POLICY.name())
        && !scenario.workload().hasReplicatedKind()
        && draws.drawChance(25)) {
      scenario = scenario.withConfig(scenario.config().with(ControlConfig.POLICY, "available"));
    }
    if (isWorkloadOpen(scenario)) {
      scenario = scenario.withWorkload(generateWorkload(scenario.cluster().nodeCount(), draws));
    }
    if (!scenario.config().getOverrides().containsKey(LinkConfig.ROUTER_THRESHOLD.name())
        && draws.drawChance(30)) {
      // A generated workload is too light to reach the default threshold.
      scenario = scenario.withConfig(scenario.config().with(LinkConfig.ROUTER_THRESHOLD, "0"));
    }
    return draws.drawChance(20)
        ? scenario.withConfig(lowerLimits(scenario.config(), draws))
        : scenario;
  }

  static boolean isWorkloadOpen(Scenario base) {
    return base.workload().actorCount() == 0
        && base.workload().relay() == null
        && base.workload().alarm() == null
        && base.workload().inputs() == null
        && base.workload().transfers() == null
        && base.workload().accounts() == null;
  }

  private static Config lowerLimits(Config base, Draws draws) {
    Config config = base;
    for (Limit limit : LIMITS) {
      if (!base.getOverrides().containsKey(limit.key()) && draws.drawChance(50)) {
        config =
            config.with(
                CoreConfigKeys.ALL,
                limit.key(),
                draws.drawLogUniform(limit.min(), limit.max()) + limit.unit());
      }
    }
    return config;
  }

  /** Takes no draw, so that a seed chooses everything else as it did before there were zones. */
  private static int selectZoneCount(long seed) {
    return ZONE_COUNTS.get(Math.floorMod(SeededRandom.mix(seed), ZONE_COUNTS.size()));
  }

  private static ClusterSpec generateCluster(int nodeCount, Draws draws) {
    int nodesPerMachine = draws.drawLogUniform(1, Math.max(1, Math.min(30, nodeCount / 2)));
    return new ClusterSpec(nodeCount, nodeCount / nodesPerMachine);
  }

  private static NetworkSpec generateNetwork(Draws draws) {
    NetworkSpec defaults = NetworkSpec.DEFAULT;
    return new NetworkSpec(
        draws.drawLogUniform(50, 10_000) * 1_000L,
        draws.drawLogUniform(10, 10_000) * 1_000L,
        draws.drawElement(List.of(0.0, 0.0, 0.01, 0.03)),
        defaults.bitsPerSecond(),
        defaults.queueBytes(),
        draws.drawElement(List.of(defaults.mtuBytes(), defaults.mtuBytes(), 1_280)),
        defaults.datagramRate(),
        List.of());
  }

  /** Returns each node's share of a rate, in steps of 0.25. */
  static double computeNodeRate(int clusterRate, int nodeCount) {
    return Math.max(1, 4 * clusterRate / nodeCount) / 4.0;
  }

  /** Few names under many callers make races over one name likely; many names load the registry. */
  private static WorkloadSpec generateWorkload(int nodeCount, Draws draws) {
    // Messages can be reordered only if a sender has several in flight to one name.
    boolean isHot = nodeCount <= MAX_HOT_NODE_COUNT && draws.drawChance(20);
    int clusterRate = isHot ? draws.drawLogUniform(150, 400) : draws.drawLogUniform(15, 150);
    int payloadBytes =
        draws.drawChance(isHot ? 60 : 90)
            ? 100
            : draws.drawLogUniform(1_000, isHot ? 3_000 : 20_000);
    WorkloadSpec workload =
        WorkloadSpec.NONE.toBuilder()
            .setActorCount(draws.drawLogUniform(nodeCount, (isHot ? 3 : 100) * nodeCount))
            .setLifetimeNanos(draws.drawChance(50) ? 0 : draws.drawLogUniform(5, 300) * SECOND)
            .setRequestRate(computeNodeRate(clusterRate, nodeCount))
            .setLookupRate(
                computeNodeRate(clusterRate / (isHot ? 10 : draws.drawInteger(1, 4)), nodeCount))
            .setZipfExponent(draws.drawElement(List.of(0.0, 0.8, 1.2)))
            .setPayloadBytes(payloadBytes)
            .setFanOut(draws.drawChance(80) ? 0 : draws.drawInteger(1, 2))
            .setLocalShare(draws.drawElement(List.of(0.0, 0.3, 1.0)))
            .setDurableShare(draws.drawElement(List.of(0.0, 0.0, 0.2, 1.0)))
            .build();
    return draws.drawChance(30) ? addMatches(workload, draws) : workload;
  }

  /**
   * Matches make actors move without a drain. Short lives keep that going throughout the faults.
   */
  private static WorkloadSpec addMatches(WorkloadSpec workload, Draws draws) {
    int size = Math.min(draws.drawInteger(1, 8), workload.actorCount() - 1);
    if (size < 1) {
      return workload;
    }
    int actorCount = Math.min(workload.actorCount(), MAX_MATCH_ACTOR_COUNT);
    MatchSpec.Mode anchored =
        draws.drawKindAnchor() ? MatchSpec.Mode.EXPLICIT : MatchSpec.Mode.PLACE_NEAR;
    MatchSpec.Mode mode = draws.drawElement(List.of(anchored, MatchSpec.Mode.AUTOMATIC));
    return workload.toBuilder()
        .setActorCount(actorCount)
        .setLifetimeNanos(draws.drawLogUniform(4, 40) * SECOND)
        .setPayloadBytes(WorkloadSpec.NONE.payloadBytes())
        .setMatch(
            new MatchSpec(
                size,
                actorCount < 100 ? draws.drawInteger(2, 30) : 2,
                mode,
                0,
                false,
                MatchSpec.DEFAULT_STATE_BYTES,
                /* growthBytes= */ 0))
        .build();
  }
}
