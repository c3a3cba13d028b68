package io.kinetra.scenario;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.data.placement.PlacementConfig;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A cluster, its load and its faults. {@code config} applies to every node. */
public record Scenario(
    String name,
    long seed,
    long durationNanos,
    ClusterSpec cluster,
    NetworkSpec network,
    Config config,
    WorkloadSpec workload,
    List<Fault> faults,
    Set<Expectation> expectations) {

  public Scenario {
    MatchSpec match = workload.match();
    if (match != null && match.placement() == MatchSpec.Mode.NONE) {
      config = config.with(PlacementConfig.IS_ENABLED, "false");
    }
    faults = List.copyOf(faults);
    expectations = Collections.unmodifiableSet(new TreeSet<>(expectations));
  }

  /** Creates a scenario that expects neither an outage nor overload. */
  public Scenario(
      String name,
      long seed,
      long durationNanos,
      ClusterSpec cluster,
      NetworkSpec network,
      Config config,
      WorkloadSpec workload,
      List<Fault> faults) {
    this(
        name,
        seed,
        durationNanos,
        cluster,
        network,
        config,
        workload,
        faults,
        Collections.emptySet());
  }

  /** Returns the configuration of each first start. A wire upgrade begins with the old version. */
  public Config createInitialConfig() {
    boolean isUpgrade =
        !config.getOverrides().containsKey(ControlConfig.MAX_WIRE_VERSION.name())
            && faults.stream().anyMatch(fault -> fault.effect() instanceof FaultEffect.Wire);
    return isUpgrade
        ? config.with(ControlConfig.MAX_WIRE_VERSION, Integer.toString(WireVersions.OLDEST_ACTIVE))
        : config;
  }

  public Scenario withExpectations(Set<Expectation> newExpectations) {
    return new Scenario(
        name, seed, durationNanos, cluster, network, config, workload, faults, newExpectations);
  }

  public Scenario withSeed(long newSeed) {
    return new Scenario(
        name, newSeed, durationNanos, cluster, network, config, workload, faults, expectations);
  }

  public Scenario withDuration(long newDurationNanos) {
    return new Scenario(
        name, seed, newDurationNanos, cluster, network, config, workload, faults, expectations);
  }

  public Scenario withCluster(ClusterSpec newCluster) {
    return new Scenario(
        name, seed, durationNanos, newCluster, network, config, workload, faults, expectations);
  }

  public Scenario withNetwork(NetworkSpec newNetwork) {
    return new Scenario(
        name, seed, durationNanos, cluster, newNetwork, config, workload, faults, expectations);
  }

  public Scenario withConfig(Config newConfig) {
    return new Scenario(
        name, seed, durationNanos, cluster, network, newConfig, workload, faults, expectations);
  }

  public Scenario withWorkload(WorkloadSpec newWorkload) {
    return new Scenario(
        name, seed, durationNanos, cluster, network, config, newWorkload, faults, expectations);
  }

  public Scenario withFaults(List<Fault> newFaults) {
    return new Scenario(
        name, seed, durationNanos, cluster, network, config, workload, newFaults, expectations);
  }
}
