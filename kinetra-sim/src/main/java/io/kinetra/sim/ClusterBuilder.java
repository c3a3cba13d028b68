package io.kinetra.sim;

import io.kinetra.api.Application;
import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.View;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link SimulatedCluster}. By default each node has a machine of its own. */
public final class ClusterBuilder {
  private static final int MAX_DEFAULT_MACHINE_COUNT = 40;

  final List<IntFunction<Application>> applications = new ArrayList<>();
  final List<IntFunction<EventSink>> sinks = new ArrayList<>();
  @Nullable Path outputDirectory;
  @Nullable ClusterListener listener;
  int spareNodeCount;
  int storeRowRate;
  long storeLatencyNanos;
  long storeJitterNanos;

  private final long seed;
  private final int nodeCount;
  private int machineCount;
  private int zoneCount;
  private Config config = Config.DEFAULT;
  private NetworkSpec network = NetworkSpec.DEFAULT;

  ClusterBuilder(long seed, int nodeCount) {
    if (nodeCount < 1 || nodeCount > View.MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "nodeCount=" + nodeCount + " must be between 1 and " + View.MAX_SLOT_COUNT);
    }
    this.seed = seed;
    this.nodeCount = nodeCount;
  }

  /** Spreads consecutive nodes over {@code count} machines; the default is at most 40. */
  public ClusterBuilder setMachineCount(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("machine count=" + count + " must be >= 1");
    }
    machineCount = count;
    return this;
  }

  /** Divides the machines, in order, among {@code count} zones; the default is none. */
  public ClusterBuilder setZoneCount(int count) {
    if (count < 0) {
      throw new IllegalArgumentException("zone count=" + count + " must be >= 0");
    }
    zoneCount = count;
    return this;
  }

  /**
   * Adds nodes after the others that run only once {@link SimulatedCluster#restart} starts them.
   */
  public ClusterBuilder setSpareNodeCount(int count) {
    int maxCount = View.MAX_SLOT_COUNT - nodeCount;
    if (count < 0 || count > maxCount) {
      throw new IllegalArgumentException(
          "spare node count=" + count + " must be between 0 and " + maxCount);
    }
    spareNodeCount = count;
    return this;
  }

  public ClusterBuilder setConfig(Config newConfig) {
    config = newConfig;
    return this;
  }

  /** Sets one configuration key, such as {@code ownership.policy}, on every node. */
  public ClusterBuilder setConfig(String key, String value) {
    return setConfig(config.with(CoreConfigKeys.ALL, key, value));
  }

  public ClusterBuilder setNetwork(NetworkSpec newNetwork) {
    network = newNetwork;
    return this;
  }

  /** Limits the rows that the checkpoint store loads and saves in a second; the default is none. */
  public ClusterBuilder setStoreRowRate(int rowsPerSecond) {
    if (rowsPerSecond < 1) {
      throw new IllegalArgumentException("rowsPerSecond=" + rowsPerSecond + " must be >= 1");
    }
    storeRowRate = rowsPerSecond;
    return this;
  }

  /** Delays each batch of calls of the checkpoint store by {@code latency}; the default is 0. */
  public ClusterBuilder setStoreLatency(Duration latency) {
    return setStoreLatency(latency, latency);
  }

  /** Delays each batch by a uniformly random time, as a wait for a connection would. */
  public ClusterBuilder setStoreLatency(Duration minLatency, Duration maxLatency) {
    if (minLatency.isNegative() || maxLatency.compareTo(minLatency) < 0) {
      throw new IllegalArgumentException(
          "minLatency=" + minLatency + " must be between 0 and maxLatency=" + maxLatency);
    }
    storeLatencyNanos = minLatency.toNanos();
    storeJitterNanos = maxLatency.minus(minLatency).toNanos();
    return this;
  }

  /** Runs {@code application} on every node. */
  public ClusterBuilder addApplication(Application application) {
    return addNodeApplication(node -> application);
  }

  /** Runs the result of {@code factory}, which receives the node index at each process start. */
  public ClusterBuilder addNodeApplication(IntFunction<Application> factory) {
    applications.add(factory);
    return this;
  }

  /**
   * Passes the events of each loop to the result of {@code factory}, which receives the node index.
   */
  public ClusterBuilder addEventSink(IntFunction<EventSink> factory) {
    sinks.add(factory);
    return this;
  }

  /** Stores the trace, for {@code kinetra trace export}, {@code explain} and {@code view}. */
  public ClusterBuilder setOutputDirectory(Path directory) {
    outputDirectory = directory;
    return this;
  }

  public ClusterBuilder setListener(ClusterListener newListener) {
    listener = newListener;
    return this;
  }

  /** Starts the nodes, founds the cluster and runs until it has converged. */
  public SimulatedCluster start() {
    SimulatedCluster cluster = new SimulatedCluster(createScenario(), this);
    if (listener != null) {
      listener.onCreated(cluster);
    }
    cluster.form();
    return cluster;
  }

  private Scenario createScenario() {
    int totalCount = nodeCount + spareNodeCount;
    int machines =
        Math.min(totalCount, machineCount > 0 ? machineCount : MAX_DEFAULT_MACHINE_COUNT);
    return new Scenario(
        "test",
        seed,
        1,
        new ClusterSpec(totalCount, machines).withZones(zoneCount),
        network,
        config,
        WorkloadSpec.NONE,
        List.of());
  }
}
