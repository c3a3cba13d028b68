package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.node.NodeCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.socket.HostPort;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code cluster} commands. Those without a {@link ClusterTarget} need the local cluster. */
@Command(
    name = "cluster",
    description = "Start a local cluster, or operate any cluster.",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      RecoverCommand.class,
      RestartCommand.class,
      UpgradeCommand.class,
      MaxPauseCommand.class,
      TopCommand.class,
      ActorsCommand.class,
      LostCommand.class,
      FaultCommands.Kill.class,
      FaultCommands.Freeze.class,
      FaultCommands.Resume.class
    })
public final class ClusterCommand {
  static final Duration LEASE_TIMEOUT = Duration.ofSeconds(60);

  /** Longer than a starting seed stays silent, and than an automatic recovery takes. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(15);

  private static final long POLL_INTERVAL_MILLIS = 200;

  @Spec CommandSpec spec;

  @Command(
      name = "status",
      description =
          "Show the members. The status is 1 if the cluster is not serving or refuses its store, or if there are two.")
  int showStatus(
      @Mixin ClusterTarget target,
      @Option(names = "--json", description = "Print one JSON object.") boolean isJson)
      throws IOException {
    ClusterReport report = ClusterReport.collect(target.createClient());
    if (isJson) {
      getOut().println(report.toJson());
    } else {
      report.print(getOut());
    }
    return report.isServing() && !report.isStoreRefused() && report.otherClusters().isEmpty()
        ? ExitStatus.SUCCESS
        : ExitStatus.VIOLATION;
  }

  @Command(
      name = "init",
      description = "Found a cluster of the waiting nodes. It is safe to repeat.")
  void initializeCluster(
      @Mixin ClusterTarget target, @Mixin TokenFloorOption floor, @Mixin AcceptStoreOption store)
      throws IOException, InterruptedException {
    ClusterClient client = target.createClient();
    ClusterClient.Contact contact = waitForSeeds(client);
    ClusterReport.requireOneCluster(client, contact);
    if (ClusterClient.isLeased(contact.status())
        && ClusterClient.getViewNumber(contact.status()) > floor.getViewNumber()) {
      getOut()
          .println("Cluster " + ClusterClient.getClusterId(contact.status()) + " already exists");
      store.acceptIfConfirmed(client, contact.address(), getOut());
      return;
    }
    client.admin().call(contact.address(), AdminCommands.INITIALIZE, floor.toArgument());
    store.acceptIfConfirmed(client, contact.address(), getOut());
    waitUntilServing(spec, client, contact.address(), floor.getViewNumber(), BLOCKED_TIMEOUT);
  }

  /** Returns a contact that knows a cluster, or else one once every seed has answered. */
  private static ClusterClient.Contact waitForSeeds(ClusterClient client)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      ClusterClient.Contact contact = client.findContact();
      List<String> silentSeeds =
          contact.seedStatuses().stream()
              .filter(status -> !ClusterClient.isReachable(status))
              .map(status -> status.path("address").asText())
              .toList();
      if (silentSeeds.isEmpty() || ClusterClient.remembersCluster(contact.status())) {
        return contact;
      }
      if (System.nanoTime() - startNanos > BLOCKED_TIMEOUT.toNanos()) {
        throw new IOException(
            "seeds "
                + silentSeeds
                + " do not answer, so a cluster may exist; start them, or remove them from the seeds");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /**
   * Waits until {@code address} serves above {@code floorViewNumber}, or has a blocker after {@code
   * blockedTimeout}.
   */
  static void waitUntilServing(
      CommandSpec spec,
      ClusterClient client,
      NodeAddress address,
      int floorViewNumber,
      Duration blockedTimeout)
      throws IOException, InterruptedException {
    spec.commandLine().getErr().println("Waiting for " + address + " to hold a lease");
    Predicate<JsonNode> isServing =
        status ->
            ClusterClient.isServingNames(status)
                && ClusterClient.getViewNumber(status) > floorViewNumber;
    JsonNode status = client.waitUntil(address, isServing, blockedTimeout);
    if (!isServing.test(status) && ClusterClient.getBlocker(status).isEmpty()) {
      status = client.waitUntil(address, isServing, LEASE_TIMEOUT.minus(blockedTimeout));
    }
    if (!isServing.test(status)) {
      String blocker = ClusterClient.getBlocker(status);
      throw new IOException(
          address + " is not serving: " + (blocker.isEmpty() ? "see its log" : blocker));
    }
    ClusterReport.collect(client).print(spec.commandLine().getOut());
  }

  @Command(
      name = "drain",
      description = "Move nodes' actors away and stop them, one after another.")
  void drainNodes(
      @Mixin ClusterTarget target,
      @Option(
              names = "--force",
              description =
                  "End the actors that cannot move. Without it, they and their node keep running.")
          boolean isForced,
      @Parameters(paramLabel = "HOST:PORT", arity = "1..*", description = "The nodes to drain.")
          List<String> nodes)
      throws IOException {
    ClusterClient client = target.createClient();
    for (NodeAddress named : nodes.stream().map(ClusterCommand::resolveNode).toList()) {
      NodeAddress address =
          ClusterClient.isReachable(client.queryNode(named, AdminCommands.WITHOUT_MEMBERS))
              ? named
              : ClusterClient.findProcess(client.findContact().status(), named);
      spec.commandLine().getErr().println("Draining " + address.toString());
      // An interrupted restart may have prepared the node to return.
      client.queryNodes(List.of(address), NodeCommand.CANCEL_RESTART, "");
      NodeDrains.drainNode(client, address, isForced, "");
      getOut().println(address + " has left the cluster");
    }
  }

  static NodeAddress resolveNode(String text) {
    try {
      List<NodeAddress> addresses = HostPort.parse(text).resolveAll();
      if (addresses.size() > 1) {
        throw new BadInputException(
            text + " names " + addresses.size() + " nodes; give one address");
      }
      return addresses.get(0);
    } catch (IllegalArgumentException | IOException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }

  private PrintWriter getOut() {
    return spec.commandLine().getOut();
  }
}
