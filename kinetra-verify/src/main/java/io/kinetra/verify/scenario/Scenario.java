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

  public Scenario withFaults(List<Fault> newFaults) {
    return new Scenario(name, seed, durationNanos, cluster, network, config, workload, newFaults);
  }
}
