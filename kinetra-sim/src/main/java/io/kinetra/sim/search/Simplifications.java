package io.kinetra.sim.search;

import static io.kinetra.sim.search.Draws.SECOND;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.ProcessLayout;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import io.kinetra.scenario.WorkloadSpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The passes of {@link Shrinker}. Each lists simpler scenarios, the largest reduction first. */
final class Simplifications {
  static final List<Function<Trial, List<Scenario>>> PASSES =
      List.of(
          trial -> shortenDuration(trial.scenario()),
          trial -> removeFaults(trial.scenario()),
          trial -> removeNodes(trial.scenario()),
          trial -> removeSettings(trial.scenario()),
          trial -> simplifySetup(trial.scenario()),
          trial -> advanceFaults(trial.scenario()),
          trial -> simplifyFaults(trial.scenario()),
          trial -> removeNodesUnderOtherSeeds(trial.scenario()));

  /** Larger clusters lose nodes only in runs, since one candidate for each would take too long. */
  private static final int MAX_RUN_COUNT = 32;

  /** The further seeds that a smaller cluster gets, and the largest cluster that gets them. */
  private static final int OTHER_SEED_COUNT = 3;

  private static final int MAX_RESEEDED_NODE_COUNT = 10;

  private Simplifications() {}

  /** Returns {@code items} less each half, then less each quarter, down to single items. */
  static <T> List<List<T>> listReductions(List<T> items, int maxRunCount) {
    List<List<T>> reductions = new ArrayList<>();
    int length = items.size();
    do {
      length = (length + 1) / 2;
      for (int start = 0; start < items.size(); start += length) {
        List<T> rest = new ArrayList<>(items);
        rest.subList(start, Math.min(items.size(), start + length)).clear();
        reductions.add(rest);
      }
    } while (length > 1 && 2L * items.size() / length <= maxRunCount);
    return reductions;
  }

  private static List<Scenario> shortenDuration(Scenario scenario) {
    long seconds = scenario.durationNanos() / SECOND;
    return LongStream.of(seconds / 2, seconds * 3 / 4, seconds - 4, seconds - 1)
        .filter(shorter -> shorter > 0)
        .mapToObj(shorter -> scenario.withDuration(shorter * SECOND))
        .toList();
  }

  private static List<Scenario> removeFaults(Scenario scenario) {
    return listReductions(scenario.faults(), Integer.MAX_VALUE).stream()
        .map(scenario::withFaults)
        .toList();
  }

  private static List<Scenario> removeNodes(Scenario scenario) {
    ClusterSpec cluster = scenario.cluster();
    List<Integer> nodes = IntStream.range(0, cluster.nodeCount()).boxed().toList();
    return listReductions(nodes, MAX_RUN_COUNT).stream()
        .filter(kept -> !kept.isEmpty())
        .map(
            kept ->
                scenario
                    .withCluster(
                        new ClusterSpec(kept.size(), Math.min(kept.size(), cluster.machineCount()))
                            .withZones(cluster.zoneCount())
                            .withLayout(cluster.layout())
                            .withNonHosts(renumberNonHosts(cluster, kept)))
                    .withFaults(
                        scenario.faults().stream()
                            .map(fault -> FaultSimplifications.renumberNodes(fault, cluster, kept))
                            .toList()))
        .toList();
  }

  /** Another number of nodes changes every random timing, on which the failure may depend. */
  private static List<Scenario> removeNodesUnderOtherSeeds(Scenario scenario) {
    if (scenario.cluster().nodeCount() > MAX_RESEEDED_NODE_COUNT) {
      return List.of();
    }
    return removeNodes(scenario).stream()
        .flatMap(
            smaller ->
                LongStream.rangeClosed(1, OTHER_SEED_COUNT)
                    .mapToObj(offset -> smaller.withSeed(smaller.seed() + offset)))
        .toList();
  }

  /** Makes every node a host if {@code kept} has none. */
  private static Selection renumberNonHosts(ClusterSpec cluster, List<Integer> kept) {
    BitSet nonHosts = cluster.getFixedNodes(cluster.nonHosts());
    List<Integer> indexes =
        IntStream.range(0, kept.size())
            .filter(index -> nonHosts.get(kept.get(index)))
            .boxed()
            .toList();
    return indexes.size() == kept.size() ? ClusterSpec.NO_NODES : new Selection.Nodes(indexes);
  }

  /** Settings that the core does not know have no effect in the simulator, and are dropped. */
  private static List<Scenario> removeSettings(Scenario scenario) {
    SortedMap<String, String> overrides = scenario.config().getOverrides();
    List<ConfigKey<?>> keys =
        CoreConfigKeys.ALL.stream().filter(key -> overrides.containsKey(key.name())).toList();
    List<Scenario> candidates = new ArrayList<>();
    for (List<ConfigKey<?>> kept : listReductions(keys, Integer.MAX_VALUE)) {
      Config config = Config.DEFAULT;
      for (ConfigKey<?> key : kept) {
        config = config.with(key, overrides.getOrDefault(key.name(), key.defaultText()));
      }
      candidates.add(scenario.withConfig(config));
    }
    return candidates;
  }

  private static List<Scenario> simplifySetup(Scenario scenario) {
    WorkloadSpec load = scenario.workload();
    Stream<WorkloadSpec.Builder> workloads =
        Stream.of(
            WorkloadSpec.NONE.toBuilder(),
            load.toBuilder().setActorCount(load.actorCount() / 4),
            load.toBuilder().setLifetimeNanos(0),
            load.toBuilder().setRequestRate(Math.floor(load.requestRate() / 4)),
            load.toBuilder().setLookupRate(0),
            load.toBuilder().setZipfExponent(0),
            load.toBuilder().setPayloadBytes(WorkloadSpec.NONE.payloadBytes()).setFanOut(0),
            load.toBuilder().setLocalShare(0),
            load.toBuilder().setDurableShare(0),
            load.toBuilder().setRelay(null),
            load.toBuilder().setAlarm(null),
            load.toBuilder().setInputs(null),
            load.toBuilder().setTransfers(null),
            load.toBuilder().setAccounts(null),
            WorkloadSpec.NONE.toBuilder().setAccounts(load.accounts()),
            WorkloadSpec.NONE.toBuilder().setTransfers(load.transfers()),
            WorkloadSpec.NONE.toBuilder().setInputs(load.inputs()),
            WorkloadSpec.NONE.toBuilder().setRelay(load.relay()),
            WorkloadSpec.NONE.toBuilder().setAlarm(load.alarm()));
    return Stream.concat(
            Stream.of(
                scenario.withNetwork(NetworkSpec.DEFAULT),
                scenario.withCluster(scenario.cluster().withLayout(ProcessLayout.SINGLE)),
                scenario.withCluster(scenario.cluster().withZones(0))),
            workloads.map(workload -> scenario.withWorkload(workload.build())))
        .toList();
  }

  /** Moves all faults earlier by whole seconds. */
  private static List<Scenario> advanceFaults(Scenario scenario) {
    long firstSecond =
        scenario.faults().stream().mapToLong(Fault::atNanos).min().orElse(0) / SECOND;
    return LongStream.of(firstSecond - 1, firstSecond / 2)
        .filter(seconds -> seconds > 0)
        .map(seconds -> seconds * SECOND)
        .mapToObj(
            shiftNanos ->
                scenario
                    .withDuration(scenario.durationNanos() - shiftNanos)
                    .withFaults(
                        scenario.faults().stream()
                            .map(
                                fault ->
                                    new Fault(
                                        fault.atNanos() - shiftNanos,
                                        fault.forNanos(),
                                        fault.everyNanos(),
                                        fault.effect()))
                            .toList()))
        .toList();
  }

  private static List<Scenario> simplifyFaults(Scenario scenario) {
    List<Scenario> candidates = new ArrayList<>();
    for (int index = 0; index < scenario.faults().size(); index++) {
      for (Fault simpler : FaultSimplifications.listSimplerFaults(scenario.faults().get(index))) {
        List<Fault> faults = new ArrayList<>(scenario.faults());
        faults.set(index, simpler);
        candidates.add(scenario.withFaults(faults));
      }
    }
    return candidates;
  }
}
