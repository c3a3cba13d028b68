package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.node.ApplicationOptions;
import io.kinetra.cli.node.NodeCommand;
import io.kinetra.cli.node.Setting;
import io.kinetra.cli.node.Settings;
import io.kinetra.cli.support.Durations;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * A rolling restart. It drains a node only while all others are ready, and goes on only when that
 * node is back and healthy, so a bad release costs one node.
 */
@Command(
    name = "restart",
    sortOptions = false,
    description = {
      "Drain and restart nodes, one after another and zone by zone.",
      "It starts the nodes of `cluster up` itself, also those that are down. Any other node exits with"
          + " status 75, and its supervisor must start it."
    })
final class RestartCommand implements Callable<Integer> {
  private static final int LATER_WATCH_DIVISOR = 5;

  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "NODE",
      description = "HOST:PORT, or an index in the local cluster. The default is every node.")
  List<String> nodes = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for a node to be ready (default 2m).")
  String timeoutText = "2m";

  @Option(
      names = "--watch",
      paramLabel = "DURATION",
      description =
          "How long to watch the first node for failed starts and exceptions (default 5s); later ones get a fifth. 0s ignores such failures.")
  String watchText = "5s";

  @Option(
      names = "--keep-going",
      description = "Continue with the other nodes after a failed drain. The status is still 3.")
  boolean keepsGoing;

  @Option(
      names = "--discard-new-components",
      description =
          "Let the installed release discard the components of states that it does not know and cannot keep.")
  boolean discardsNewComponents;

  @Option(
      names = "--remove-kind",
      paramLabel = "KIND",
      description =
          "Accept a release without this durable kind, whose stored states then stay unused.")
  List<String> removedKinds = new ArrayList<>();

  @Option(
      names = "--force",
      description =
          "End the actors that cannot move. Without it, they and their node keep running.")
  boolean isForced;

  @Mixin ApplicationOptions applicationOptions;
  @Mixin ClusterTarget target;

  private Duration timeout = Duration.ZERO;
  private Duration watchPeriod = Duration.ZERO;
  private boolean hasDrainFailed;
  private @Nullable RemovedKindCheck kindCheck;

  /** The nodes that have been given the new release. */
  private final List<NodeAddress> restarted = new ArrayList<>();

  /** The nodes that a failed drain has left running. */
  private final List<NodeAddress> skipped = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    timeout = Durations.parseOption("--timeout", timeoutText);
    watchPeriod = Durations.parseOffsetOption("--watch", watchText);
    ClusterClient client = target.createClient();
    LocalCluster cluster = target.localCluster;
    if (cluster.readAddresses().stream()
        .map(ClusterCommand::resolveNode)
        .toList()
        .equals(client.seeds())) {
      Map<String, Object> previous = cluster.readSettings().toMap();
      try {
        restartLocalNodes(client, cluster, previous);
      } catch (BadInputException e) {
        if (!restarted.isEmpty()) {
          throw addLocalRollback(new IOException(e.getMessage(), e), cluster, previous);
        }
        // No node can start with the new settings, so the next restart must not use them.
        cluster.writeSettings(previous);
        throw e;
      } catch (IOException e) {
        if (!restarted.isEmpty()) {
          throw addLocalRollback(e, cluster, previous);
        }
        cluster.writeSettings(previous);
        throw e;
      }
    } else if (Stream.of("--app", "--set")
        .anyMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
      throw new BadInputException("--app and --set apply only to the cluster of `cluster up`");
    } else {
      restartSupervisedNodes(client);
    }
    return hasDrainFailed ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
  }

  private IOException addLocalRollback(
      IOException failure, LocalCluster cluster, Map<String, Object> previous) throws IOException {
    Object jars = previous.get(Setting.APP.getKey());
    boolean isRebuilt =
        jars != null && jars.equals(cluster.readSettings().toMap().get(Setting.APP.getKey()));
    cluster.writeSettings(previous);
    return addRollback(
        failure,
        "The previous --app and settings are in effect again. To roll back, "
            + (isRebuilt ? "put the previous build back at " + jars + " and " : "")
            + "run `kinetra cluster restart --dir "
            + cluster.getDirectory());
  }

  private IOException addRollback(IOException failure, String advice) {
    Stream<String> addedKinds =
        kindCheck == null ? Stream.empty() : kindCheck.listAddedKinds(restarted).stream();
    return new IOException(
        failure.getMessage()
            + "\nThe restart has stopped after "
            + restarted.size()
            + (restarted.size() == 1 ? " node. " : " nodes. ")
            + advice
            + addedKinds.map(kind -> " --remove-kind " + kind).collect(Collectors.joining())
            + restarted.stream()
                .map(NodeAddress::toString)
                .collect(Collectors.joining(" ", " ", "`")),
        failure);
  }

  private void restartSupervisedNodes(ClusterClient client)
      throws IOException, InterruptedException {
    JsonNode contact = client.findContact().status();
    target.requireConfiguredName(contact);
    List<NodeAddress> members = ClusterClient.listMembers(contact);
    HealthWatch watch = new HealthWatch(client, client.queryNodes(members));
    NewComponentCheck check = createComponentCheck(client, members);
    recordDiscard(client);
    List<NodeAddress> addresses =
        nodes.isEmpty()
            ? listRemainingNodes(client)
            : nodes.stream()
                .map(node -> ClusterClient.findProcess(contact, ClusterCommand.resolveNode(node)))
                .distinct()
                .toList();
    try {
      while (!addresses.isEmpty()) {
        for (NodeAddress address : sortNodes(client, watch, addresses)) {
          try (RestartLock lock = new RestartLock(client, address)) {
            if (tryRestartSupervisedNode(client, lock, address)) {
              watchNode(watch, check, address);
            }
          }
        }
        // A node that was evicted at the start may have returned with the previous release.
        addresses = nodes.isEmpty() ? listRemainingNodes(client) : List.of();
      }
      check.repeatSearches();
    } catch (IOException e) {
      throw restarted.isEmpty()
          ? e
          : addRollback(
              e,
              "To roll back, install the previous release there and run, with the same options, `kinetra cluster restart");
    }
    if (nodes.isEmpty()) {
      checkSilentSeeds(client);
    }
  }

  /** Lists the members, and the seeds that run outside the view, that have not been restarted. */
  private List<NodeAddress> listRemainingNodes(ClusterClient client) throws IOException {
    ClusterClient.Contact contact = client.findContact();
    ClusterReport.requireOneCluster(client, contact);
    return Stream.concat(
            contact.seedStatuses().stream()
                .filter(
                    status -> ClusterClient.isReachable(status) && !ClusterClient.isLeased(status))
                .map(ClusterClient::getAddress),
            ClusterClient.listMembers(contact.status()).stream())
        .distinct()
        .filter(address -> !restarted.contains(address) && !skipped.contains(address))
        .toList();
  }

  /**
   * A seed that refuses connections has no process, but after any other failure it may be paused or
   * cut off.
   */
  private static void checkSilentSeeds(ClusterClient client) throws IOException {
    List<NodeAddress> silentSeeds =
        client.queryNodes(client.seeds()).stream()
            .filter(
                status ->
                    !ClusterClient.isReachable(status)
                        && !status.path("is_connection_refused").asBoolean())
            .map(ClusterClient::getAddress)
            .toList();
    if (!silentSeeds.isEmpty()) {
      throw new IOException(
          "all members have restarted, but seeds "
              + silentSeeds
              + " do not answer and may return with the previous release; restart them, or remove them from the seeds");
    }
  }

  /**
   * Orders the nodes zone by zone. Unhealthy ones go first, because a rollback must not drain a
   * healthy node's actors onto a node that cannot run them.
   */
  private static List<NodeAddress> sortNodes(
      ClusterClient client, HealthWatch watch, List<NodeAddress> addresses) {
    List<JsonNode> statuses = client.queryNodes(addresses);
    Predicate<JsonNode> isHealthy =
        status ->
            watch.findProblem(status).isEmpty()
                && !RestartLock.hasServiceProblem(status)
                && !NodeDrains.hasFailedDrain(status);
    return IntStream.range(0, addresses.size())
        .boxed()
        .sorted(
            Comparator.comparing(
                statuses::get,
                Comparator.comparing(isHealthy::test)
                    .thenComparing(status -> status.path("zone").asText())))
        .map(addresses::get)
        .toList();
  }

  private NewComponentCheck createComponentCheck(ClusterClient client, List<NodeAddress> members) {
    kindCheck = new RemovedKindCheck(client, members, removedKinds);
    return new NewComponentCheck(client, discardsNewComponents ? List.of() : members, kindCheck);
  }

  private void recordDiscard(ClusterClient client) throws IOException {
    if (discardsNewComponents) {
      NewComponentCheck.recordDiscard(client);
    }
  }

  private void watchNode(HealthWatch watch, NewComponentCheck check, NodeAddress address)
      throws IOException, InterruptedException {
    check.checkNode(address);
    if (!watchPeriod.isZero()) {
      watch.watchNode(
          address,
          address.equals(restarted.get(0))
              ? watchPeriod
              : watchPeriod.dividedBy(LATER_WATCH_DIVISOR),
          timeout);
      watch.checkNodes(restarted);
    }
    checkDrains();
  }

  /**
   * Applies {@code --app} and {@code --set}; the seeds and the key file only select the cluster.
   */
  private Map<String, Object> applyOptions(Settings settings) {
    Map<String, Object> previous = settings.toMap();
    Map<String, Object> content = settings.addOptions(spec.commandLine().getParseResult()).toMap();
    for (Setting setting : List.of(Setting.SEEDS, Setting.KEY_FILE)) {
      content.compute(setting.getKey(), (key, value) -> previous.get(key));
    }
    return content;
  }

  private void restartLocalNodes(
      ClusterClient client, LocalCluster cluster, Map<String, Object> previous)
      throws IOException, InterruptedException {
    List<Integer> stoppedIndexes = new ArrayList<>();
    List<Integer> runningIndexes = new ArrayList<>();
    for (int index :
        (nodes.isEmpty() ? cluster.readAddresses() : nodes)
            .stream().map(cluster::findIndex).distinct().toList()) {
      (cluster.findProcess(index).isPresent() ? runningIndexes : stoppedIndexes).add(index);
    }
    cluster.writeSettings(applyOptions(cluster.readSettings()));
    cluster.checkPortRanges();
    for (Path jar : cluster.readSettings().getPaths(Setting.APP)) {
      if (!Files.exists(jar)) {
        throw new BadInputException("app " + jar + ": no such file");
      }
    }
    HealthWatch watch = new HealthWatch(client, client.queryNodes(client.seeds()));
    NewComponentCheck check = createComponentCheck(client, client.seeds());
    // Together, because one of them may not make a quorum.
    startNodes(client, cluster, stoppedIndexes);
    recordDiscard(client);
    for (int index : stoppedIndexes) {
      watchNode(watch, check, client.seeds().get(index));
    }
    for (NodeAddress address :
        sortNodes(client, watch, runningIndexes.stream().map(client.seeds()::get).toList())) {
      int index = client.seeds().indexOf(address);
      try (RestartLock lock = new RestartLock(client, address)) {
        lock.acquire(timeout, !keepsGoing && !isForced);
        ProcessHandle process =
            cluster
                .findProcess(index)
                .orElseThrow(() -> new IOException("node " + index + " has exited"));
        if (!tryDrainNode(client, lock, address)) {
          continue;
        }
        cluster.waitForExit(index, process);
        checkAfterDrain(client, watch, cluster, index, previous);
        startNodes(client, cluster, List.of(index));
        watchNode(watch, check, address);
      }
    }
    check.repeatSearches();
  }

  /**
   * Actors that cannot move first reach the new release in a drain. If they fail, the drained node
   * keeps its release.
   */
  private void checkAfterDrain(
      ClusterClient client,
      HealthWatch watch,
      LocalCluster cluster,
      int index,
      Map<String, Object> previous)
      throws IOException, InterruptedException {
    if (watchPeriod.isZero() || restarted.size() != 1) {
      return;
    }
    Thread.sleep(watchPeriod.dividedBy(LATER_WATCH_DIVISOR).toMillis());
    try {
      watch.checkNodes(restarted);
    } catch (IOException e) {
      cluster.writeSettings(previous);
      try (JvmLauncher launcher = new JvmLauncher()) {
        cluster.startNode(launcher, index, /* keepsJars= */ true);
        launcher.releaseChildren();
      }
      client.waitUntil(client.seeds().get(index), RestartCommand::isReady, timeout);
      throw e;
    }
  }

  private void startNodes(ClusterClient client, LocalCluster cluster, List<Integer> indexes)
      throws IOException, InterruptedException {
    Map<Integer, Process> processesByIndex = new TreeMap<>();
    try (JvmLauncher launcher = new JvmLauncher()) {
      for (int index : indexes) {
        processesByIndex.put(index, cluster.startNode(launcher, index, /* keepsJars= */ false));
        restarted.add(client.seeds().get(index));
      }
      launcher.releaseChildren();
    }
    for (Map.Entry<Integer, Process> node : processesByIndex.entrySet()) {
      Process process = node.getValue();
      JsonNode status =
          client.waitUntil(
              client.seeds().get(node.getKey()),
              current ->
                  isReady(current) || ClusterClient.isIncompatible(current) || !process.isAlive(),
              timeout);
      cluster.checkRunning(node.getKey(), process);
      reportReturn(status, isReady(status), "see " + cluster.getLogFile(node.getKey()));
    }
  }

  private boolean tryRestartSupervisedNode(
      ClusterClient client, RestartLock lock, NodeAddress address)
      throws IOException, InterruptedException {
    int generation = lock.acquire(timeout, !keepsGoing && !isForced).path("generation").asInt();
    client.admin().call(address, NodeCommand.PREPARE_RESTART, "");
    if (!tryDrainNode(client, lock, address)) {
      return false;
    }
    restarted.add(address);
    Predicate<JsonNode> isBack =
        status -> isReady(status) && status.path("generation").asInt() != generation;
    JsonNode status = client.waitUntil(address, isBack.or(ClusterClient::isIncompatible), timeout);
    reportReturn(
        status, isBack.test(status), "its supervisor must restart it after exit status 75");
    return true;
  }

  static boolean isReady(JsonNode status) {
    return status.path("is_ready").asBoolean();
  }

  /** Returns false if the node keeps running, because an actor cannot move. */
  private boolean tryDrainNode(ClusterClient client, RestartLock lock, NodeAddress address)
      throws IOException {
    spec.commandLine().getErr().println("Draining " + address.toString());
    try {
      lock.drainNode(isForced);
    } catch (IOException e) {
      hasDrainFailed = true;
      spec.commandLine().getErr().println("kinetra: " + e.getMessage());
      if (NodeDrains.hasFailedDrain(client.queryNode(address, AdminCommands.WITHOUT_MEMBERS))) {
        client.queryNodes(List.of(address), NodeCommand.CANCEL_RESTART, "");
        skipped.add(address);
        if (!keepsGoing) {
          throw new IOException(
              "stopped, because "
                  + address
                  + " keeps running; --force ends the actors that cannot move, and --keep-going skips their nodes");
        }
        return false;
      }
    }
    return true;
  }

  private void checkDrains() throws IOException {
    if (hasDrainFailed && !keepsGoing) {
      throw new IOException(
          "stopped after a failed drain; --keep-going restarts the other nodes all the same");
    }
  }

  private void reportReturn(JsonNode status, boolean isBack, String advice) throws IOException {
    String address = status.path("address").asText();
    if (ClusterClient.isIncompatible(status)) {
      throw new IOException(HealthWatch.describeRefusal(status));
    } else if (!isBack) {
      throw new IOException(
          address
              + " is not ready after --timeout "
              + timeoutText
              + "; "
              + (ClusterClient.getBlocker(status).isEmpty()
                  ? advice
                  : ClusterClient.getBlocker(status)));
    }
    spec.commandLine().getOut().println(address + " has restarted and is ready");
  }
}
