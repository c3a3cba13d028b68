package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.node.ApplicationOptions;
import io.kinetra.cli.node.KeyCommand;
import io.kinetra.cli.node.Setting;
import io.kinetra.cli.node.Settings;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.config.PrivateFiles;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** Starts node processes on loopback, founds their cluster and leaves them running. */
@Command(name = "up", description = "Start a cluster on this machine, in the background.")
final class UpCommand implements Callable<Integer> {
  private static final int MAX_NODE_COUNT = 200;
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(60);

  private static final String GATEWAY_URL_SUFFIX =
      "://{host}:{port+" + LocalCluster.GATEWAY_PORT_OFFSET + "}";

  @Spec CommandSpec spec;

  @Option(names = "--nodes", paramLabel = "N", description = "Number of nodes (default 3).")
  int nodeCount = 3;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of the consecutive ports, three for each node of one core (default 7400 if free); 0 takes any.")
  @Nullable Integer basePort;

  @Mixin ApplicationOptions applicationOptions;
  @Mixin AcceptStoreOption store;
  @Mixin LocalCluster cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new BadInputException(
          "--nodes " + nodeCount + ": must be between 1 and " + MAX_NODE_COUNT);
    }
    if (!cluster.findProcesses().isEmpty()) {
      throw new BadInputException(
          "a cluster is running in "
              + cluster.getDirectory()
              + "; stop it with `kinetra cluster down`, or choose another --dir");
    }
    List<NodeAddress> addresses =
        selectPorts(readCoreCount()).stream()
            .map(port -> NodeAddress.parse("127.0.0.1:" + port))
            .toList();
    writeFiles(addresses.stream().map(NodeAddress::toString).toList());
    List<StoredState> storedStates =
        cluster.listDataDirectories().stream().map(DataDirectory::readState).toList();
    ClusterClient client =
        new ClusterClient(new AdminClient(KeyCommand.readKeyFile(cluster.getKeyFile())), addresses);
    spec.commandLine()
        .getErr()
        .println("Starting " + nodeCount + " nodes; their logs are in " + cluster.getDirectory());
    String previousStoreUrl = cluster.getStoreUrlFile().readUrl();
    try (JvmLauncher launcher = new JvmLauncher()) {
      List<Process> processes = new ArrayList<>();
      for (int index = 0; index < nodeCount; index++) {
        processes.add(cluster.startNode(launcher, index, /* keepsJars= */ false));
      }
      waitForAll(client, processes, ClusterClient::isReachable);
      foundOrRecover(client, storedStates);
      store.acceptIfConfirmed(client, addresses.get(0), spec.commandLine().getOut());
      waitForAll(
          client,
          processes,
          status -> ClusterClient.isServingNames(status) || AcceptStoreOption.isRefused(status));
      AcceptStoreOption.requireNoRefusal(client, addresses.get(0));
      waitForAll(
          client,
          processes,
          status ->
              ClusterClient.isServingNames(status) && status.path("members").size() == nodeCount);
      launcher.releaseChildren();
    } catch (IOException | BadInputException e) {
      if (storedStates.stream().anyMatch(state -> state.clusterId() != 0)) {
        cluster.getStoreUrlFile().writeUrl(previousStoreUrl);
      }
      throw e;
    }
    ClusterReport.collect(client).print(spec.commandLine().getOut());
    String scheme =
        new Settings()
                .addFile(cluster.getConfigFile())
                .findPath(Setting.GATEWAY_TLS_KEY_FILE)
                .isPresent()
            ? "https://"
            : "http://";
    spec.commandLine()
        .getOut()
        .println(
            "Gateways: "
                + addresses.stream()
                    .map(
                        address ->
                            scheme
                                + address.withPort(
                                    address.port() + LocalCluster.GATEWAY_PORT_OFFSET))
                    .collect(Collectors.joining(" ")));
    return ExitStatus.SUCCESS;
  }

  /**
   * No earlier node runs, so the cluster continues with whichever directories are in use now, above
   * the view numbers in all of them.
   */
  private void foundOrRecover(ClusterClient client, List<StoredState> storedStates)
      throws IOException {
    int highestNumber =
        storedStates.stream().mapToInt(StoredState::highestViewNumber).max().orElse(0);
    long tokenFloor = ViewNumbers.toLowestToken(highestNumber);
    Optional<StoredState> newest =
        storedStates.stream()
            .limit(nodeCount)
            .filter(state -> state.clusterId() != 0)
            .max(
                Comparator.comparingInt(StoredState::recoveryEpoch)
                    .thenComparingInt(StoredState::viewNumber));
    if (newest.isEmpty()) {
      client
          .admin()
          .call(client.seeds().get(0), AdminCommands.INITIALIZE, Long.toString(tokenFloor));
      return;
    }
    List<NodeAddress> earlierAddresses =
        storedStates.stream()
            .flatMap(state -> Stream.concat(state.members().stream(), state.candidates().stream()))
            .map(MemberRecord::address)
            .distinct()
            .toList();
    client
        .admin()
        .call(
            client.seeds().get(storedStates.indexOf(newest.get())),
            AdminCommands.RECOVER,
            AdminCommands.encodeRecovery(tokenFloor, earlierAddresses));
  }

  /** Without {@code --app}, the earlier settings stay, as in {@link #writeFiles}. */
  private int readCoreCount() {
    ParseResult options = spec.commandLine().getParseResult();
    return (options.hasMatchedOption("--app") ? new Settings() : cluster.readSettings())
        .addOptions(options)
        .getConfig()
        .get(NodeConfig.CORES);
  }

  private List<Integer> selectPorts(int coreCount) throws IOException {
    int portCount = FreePorts.getPortCount(coreCount);
    if (basePort != null && basePort == 0) {
      return FreePorts.findNodePorts(nodeCount, coreCount);
    }
    int firstPort = basePort == null ? HostPort.DEFAULT.port() : basePort;
    int lastPort = firstPort + nodeCount * portCount - 1;
    List<Integer> ports =
        IntStream.range(0, nodeCount).mapToObj(index -> firstPort + index * portCount).toList();
    if (firstPort > 0
        && lastPort > 0
        && lastPort <= 0xFFFF
        && ports.stream().allMatch(port -> FreePorts.isNodePortFree(port, coreCount))) {
      return ports;
    }
    if (basePort != null) {
      throw new BadInputException(
          "--base-port "
              + firstPort
              + ": ports "
              + firstPort
              + " to "
              + lastPort
              + " must be free, and between 1 and 65535");
    }
    return FreePorts.findNodePorts(nodeCount, coreCount);
  }

  private void writeFiles(List<String> seeds) throws IOException {
    Settings options = new Settings().addOptions(spec.commandLine().getParseResult());
    Map<String, Object> content = new LinkedHashMap<>(options.toMap());
    if (!spec.commandLine().getParseResult().hasMatchedOption("--app")) {
      Map<String, Object> kept = cluster.readSettings().toMap();
      kept.keySet().removeAll(content.keySet());
      kept.values().removeIf(value -> value.toString().endsWith(GATEWAY_URL_SUFFIX));
      content.putAll(kept);
      if (kept.containsKey(Setting.APP.getKey())) {
        spec.commandLine()
            .getErr()
            .println(
                "Keeping app "
                    + kept.get(Setting.APP.getKey())
                    + " and the other settings in "
                    + cluster.getConfigFile());
      }
    }
    content.put(Setting.SEEDS.getKey(), seeds);
    String scheme = content.containsKey(Setting.GATEWAY_TLS_KEY_FILE.getKey()) ? "https" : "http";
    content.putIfAbsent(Setting.GATEWAY_PUBLIC_URL.getKey(), scheme + GATEWAY_URL_SUFFIX);
    content.put(Setting.KEY_FILE.getKey(), cluster.getKeyFile().toString());
    PrivateFiles.createDirectories(cluster.getDirectory());
    if (!Files.exists(cluster.getKeyFile())) {
      KeyRing.generate().write(cluster.getKeyFile());
    }
    cluster.writeSettings(content);
  }

  private void waitForAll(
      ClusterClient client, List<Process> processes, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    Duration timeout = BASE_TIMEOUT.plusSeconds(nodeCount);
    for (int index = 0; index < nodeCount; index++) {
      JsonNode status =
          client.waitUntil(
              client.seeds().get(index),
              condition.or(unused -> !processes.stream().allMatch(Process::isAlive)),
              timeout);
      checkProcesses(processes);
      if (!condition.test(status)) {
        throw new IOException(
            "node "
                + index
                + " did not join within "
                + timeout.toSeconds()
                + " s"
                + (ClusterClient.getBlocker(status).isEmpty()
                    ? ""
                    : ": " + ClusterClient.getBlocker(status))
                + "; see "
                + cluster.getLogFile(index));
      }
    }
  }

  private void checkProcesses(List<Process> processes) throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      cluster.checkRunning(index, processes.get(index));
    }
  }
}
