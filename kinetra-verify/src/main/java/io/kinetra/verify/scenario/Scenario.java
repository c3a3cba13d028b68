package io.kinetra.verify.scenario;

import io.kinetra.core.config.Config;
import java.util.List;

/** A cluster, its load and its faults. {@code config} applies to every node. */
public record Scenario(
    String name,
    long seed,
    long durationNanos,
    ClusterSpec cluster,
    NetworkSpec network,
    Config config,
    WorkloadSpec workload,
    List<Fault> faults) {

  public Scenario {
    faults = List.copyOf(faults);
  }

  public Scenario withSeed(long newSeed) {
    return new Scenario(name, newSeed, durationNanos, cluster, network, config, workload, faults);
  }

  public Scenario withDuration(long newDurationNanos) {
    return new Scenario(name, seed, newDurationNanos, cluster, network, config, workload, faults);
  }

  public Scenario withCluster(ClusterSpec newCluster) {
    return new Scenario(name, seed, durationNanos, newCluster, network, config, workload, faults);
  }

  public Scenario withNetwork(NetworkSpec newNetwork) {
    return new Scenario(name, seed, durationNanos, cluster, newNetwork, config, workload, faults);
  }

  public Scenario withConfig(Config newConfig) {
    return new Scenario(name, seed, durationNanos, cluster, network, newConfig, workload, faults);
  }

  public Scenario withWorkload(WorkloadSpec newWorkload) {
    return new Scenario(name, seed, durationNanos, cluster, network, config, newWorkload, faults);
  }

  public Scenario withFaults(List<Fault> newFaults) {
    return new Scenario(name, seed, durationNanos, cluster, network, config, workload, newFaults);
  }
}
