package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.transport.Addresses;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.socket.HostPort;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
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
      RestartCommand.class,
      FaultCommands.Kill.class,
      FaultCommands.Freeze.class,
      FaultCommands.Resume.class
    })
public final class ClusterCommand {
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(3);

  @Spec CommandSpec spec;

  @Command(
      name = "status",
      description = "Show the members. The status is 1 if the cluster is not serving.")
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
    return report.isServing() ? ExitStatus.SUCCESS : ExitStatus.VIOLATION;
  }

  @Command(
      name = "init",
      description = "Found a cluster of the waiting nodes. It is safe to repeat.")
  void initializeCluster(@Mixin ClusterTarget target) throws IOException, InterruptedException {
    ClusterClient client = target.createClient();
    ClusterClient.Contact contact = client.findContact();
    if (ClusterClient.isLeased(contact.status())) {
      getOut()
          .println("Cluster " + contact.status().path("cluster_id").asText() + " already exists");
      return;
    }
    client.admin().call(contact.address(), AdminCommands.INITIALIZE, "");
    if (ClusterClient.remembersCluster(contact.status())) {
      waitForLease(client, contact, REJOIN_TIMEOUT, ClusterReport.RECOVERY_ADVICE);
    } else {
      waitForLease(
          client, contact, LEASE_TIMEOUT, "one of its own seeds may remember an earlier cluster");
    }
  }

  @Command(
      name = "recover",
      description = {
        "Continue after a majority of the nodes is gone for good.",
        "Use it only when every member that does not answer is certainly down. If those members still"
            + " run behind a partition, names get two owners."
      })
  void recoverCluster(@Mixin ClusterTarget target) throws IOException, InterruptedException {
    ClusterClient client = target.createClient();
    ClusterClient.Contact contact = client.findContact();
    if (ClusterClient.isLeased(contact.status())) {
      getOut().println("The cluster has a quorum; there is nothing to recover");
      return;
    }
    if (!ClusterClient.remembersCluster(contact.status())) {
      throw new BadInputException(
          "no seed remembers a cluster; found one with `kinetra cluster init`");
    }
    client.admin().call(contact.address(), AdminCommands.RECOVER, "");
    waitForLease(client, contact, LEASE_TIMEOUT, "see its log");
  }

  private void waitForLease(
      ClusterClient client, ClusterClient.Contact contact, Duration timeout, String advice)
      throws IOException, InterruptedException {
    String address = Addresses.format(contact.address());
    spec.commandLine().getErr().println("Waiting for " + address + " to hold a lease");
    JsonNode status = client.waitUntil(contact.address(), ClusterClient::isLeased, timeout);
    if (!ClusterClient.isLeased(status)) {
      throw new IOException(
          address + " holds no lease after " + timeout.toSeconds() + " s; " + advice);
    }
    ClusterReport.collect(client).print(getOut());
  }

  @Command(
      name = "drain",
      description = "Move nodes' actors away and stop them, one after another.")
  void drainNodes(
      @Mixin ClusterTarget target,
      @Parameters(paramLabel = "HOST:PORT", arity = "1..*", description = "The nodes to drain.")
          List<String> nodes)
      throws IOException {
    ClusterClient client = target.createClient();
    for (long address : nodes.stream().map(ClusterCommand::resolveNode).toList()) {
      spec.commandLine().getErr().println("Draining " + Addresses.format(address));
      client.admin().call(address, AdminCommands.DRAIN, "");
      getOut().println(Addresses.format(address) + " has left the cluster");
    }
  }

  static long resolveNode(String text) {
    try {
      List<Long> addresses = HostPort.parse(text).resolveAll();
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
