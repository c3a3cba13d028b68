package io.kinetra.harness;

import io.kinetra.config.BadInputException;
import io.kinetra.config.PrivateFiles;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.harness.child.InjectedFaults;
import io.kinetra.harness.child.RunFiles;
import io.kinetra.harness.hosts.HostList;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that a scenario can run on sockets, and chooses its addresses and files. */
final class RunPlanner {
  private static final int LOOPBACK_IPV4 = 0x7F00_0001;

  /** A node process needs about this much memory, so more of them would only start to swap. */
  private static final long MIN_PROCESS_BYTES = 100L << 20;

  private RunPlanner() {}

  /** Throws {@link BadInputException} for any fault that could only be skipped. */
  static void validate(Scenario scenario, FaultTimeline timeline, SocketSettings settings) {
    for (int index = 0; index < scenario.faults().size(); index++) {
      Fault fault = scenario.faults().get(index);
      FaultEffect effect = fault.effect();
      if (fault.isExternal()
          && (effect instanceof FaultEffect.Leave
              || effect instanceof FaultEffect.Slow
              || effect instanceof FaultEffect.ClockDrift)) {
        throw new BadInputException(
            "faults["
                + index
                + "]: on sockets, type "
                + effect.getType()
                + " cannot be external; accepted: crash, pause, a clock's wall_step and network faults");
      }
    }
    if (scenario.config().get(NodeConfig.CORES) > 1) {
      throw new BadInputException("config.node.cores: a scenario sets it as cluster.node_cores");
    }
    HostList hosts = settings.hosts();
    if (hosts != null
        && hosts.getHostCount() > 1
        && InjectedFaults.hasBandwidthLimit(InjectedFaults.select(scenario, timeline))) {
      throw new BadInputException(
          "bandwidth cannot be injected across several --hosts, because the hosts share no queue;"
              + " remove network.bandwidth, and limit it outside Kinetra with a bandwidth fault that has external: true");
    }
    if (hosts != null && hosts.getHostCount() > 1 && settings.keyFile() == null) {
      throw new BadInputException("--hosts needs --key-file, with the same key on every host");
    }
    int hostCount = hosts == null ? 0 : hosts.getHostCount();
    if (hostCount > 1
        && scenario.workload().hasDurableSessions()
        && System.getenv(JdbcCheckpointStore.URL_VARIABLE) == null) {
      throw new BadInputException(
          "workload.durable_share or match.replicated with several --hosts needs a shared store; set "
              + JdbcCheckpointStore.URL_VARIABLE);
    }
    if (settings.gatherHost() < SocketSettings.NO_GATHERING || settings.gatherHost() >= hostCount) {
      throw new BadInputException(
          "--gather-to " + settings.gatherHost() + " must be an index into --hosts");
    }
    requireMemory(scenario.cluster().nodeCount() / Math.max(1, hostCount));
  }

  private static void requireMemory(int processCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
            .getTotalMemorySize();
    if (processCount > memoryBytes / MIN_PROCESS_BYTES) {
      throw new BadInputException(
          "cluster.nodes: "
              + processCount
              + " processes on this machine exceed the limit of "
              + memoryBytes / MIN_PROCESS_BYTES
              + " for its memory; add --hosts, or use --transport sim");
    }
  }

  /** Returns the nodes' addresses, which increase with the index on each host. */
  static List<NodeAddress> assignAddresses(ClusterSpec cluster, @Nullable HostList hosts)
      throws IOException {
    if (hosts != null) {
      return hosts.assignAddresses(cluster);
    }
    int[] firstNodes =
        IntStream.range(0, cluster.nodeCount())
            .map(cluster::getFirstNodeOfProcess)
            .distinct()
            .toArray();
    List<Integer> ports =
        FreePorts.findNodePorts(firstNodes.length, cluster.layout().nodeCount()).stream()
            .sorted()
            .toList();
    List<NodeAddress> addresses = new ArrayList<>();
    for (int index = 0; index < firstNodes.length; index++) {
      NodeAddress address = NodeAddress.ofIpv4(LOOPBACK_IPV4, ports.get(index));
      cluster
          .listProcessNodes(firstNodes[index])
          .forEach(node -> addresses.add(cluster.getCore(node).getMemberAddress(address)));
    }
    return addresses;
  }

  /** Chooses the paths, and generates a key unless one is given. */
  static RunFiles chooseFiles(SocketSettings settings) throws IOException {
    Path output = settings.outputDirectory().toAbsolutePath();
    RunFiles files =
        new RunFiles(
            output,
            Objects.requireNonNullElse(settings.dataRoot(), output).toAbsolutePath(),
            Objects.requireNonNullElse(settings.keyFile(), output.resolve("cluster.key"))
                .toAbsolutePath());
    Files.createDirectories(output);
    if (settings.keyFile() == null) {
      KeyRing.generate().write(files.keyFile());
    }
    return files;
  }

  /** Removes the files of an earlier run. */
  static void resetFiles(RunFiles files) throws IOException {
    for (String name : List.of(RunFiles.LOGS, RunFiles.HOSTS, RunFiles.RECORDINGS)) {
      resetDirectory(files.outputDirectory().resolve(name));
    }
    resetDirectory(files.dataRoot().resolve(RunFiles.RECORDINGS));
    resetDirectory(files.dataRoot().resolve(RunFiles.NODES));
    PrivateFiles.createDirectories(
        files.dataRoot().resolve(RunFiles.NODES).resolve(RunFiles.SHARED));
    Files.deleteIfExists(files.getBandwidthFile());
  }

  /** Sets aside the trace that this host wrote before it was restarted; its other files stay. */
  static void keepEarlierTrace(RunFiles files) throws IOException {
    Path output = files.outputDirectory();
    PrivateFiles.createDirectories(output.resolve(RunFiles.LOGS));
    PrivateFiles.createDirectories(output.resolve(RunFiles.HOSTS));
    if (Files.exists(output.resolve(RunFiles.MANIFEST))) {
      Path earlier = Files.createTempDirectory(output.resolve(RunFiles.HOSTS), "earlier-");
      for (String name : List.of(RunFiles.MANIFEST, RunFiles.TRACE)) {
        Files.move(output.resolve(name), earlier.resolve(name));
      }
    }
  }

  /** Empties a directory of an earlier run, and refuses one that holds anything else. */
  private static void resetDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      try (Stream<Path> entries = Files.list(directory)) {
        if (!entries.allMatch(
            entry ->
                entry
                    .getFileName()
                    .toString()
                    .matches("node-\\d{4,}(\\.log|\\.stale)?|shared|(host|earlier)-\\d+"))) {
          throw new BadInputException(
              directory + " holds files that no run wrote; choose another directory");
        }
      }
      FileTrees.delete(directory);
    }
    PrivateFiles.createDirectories(directory);
  }
}
