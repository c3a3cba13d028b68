package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.AdminCommands;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code kinetra cluster upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Activate the newest wire version, once every member supports it.",
      "Afterwards no node can be rolled back to a build without that version."
    })
final class UpgradeCommand implements Callable<Integer> {
  /** Longer than a node repeats the request. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Spec CommandSpec spec;
  @Mixin ClusterTarget target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterClient client = target.createClient();
    ClusterClient.Contact contact = client.findContact();
    ClusterReport.requireOneCluster(client, contact);
    target.requireConfiguredName(contact.status());
    if (!ClusterClient.isLeased(contact.status())) {
      throw new IOException("the cluster is not serving; see `kinetra cluster status`");
    }
    List<JsonNode> members = client.queryNodes(ClusterClient.listMembers(contact.status()));
    int version = members.stream().mapToInt(UpgradeCommand::getMaxVersion).max().orElse(0);
    if (version > getActiveVersion(contact.status())) {
      List<String> olderMembers =
          members.stream()
              .filter(member -> getMaxVersion(member) < version)
              .map(member -> member.path("address").asText())
              .toList();
      if (!olderMembers.isEmpty()) {
        throw new IOException(
            "members "
                + olderMembers
                + " do not answer or do not support wire version "
                + version
                + "; restart them with the new build first");
      }
      client.admin().call(contact.address(), AdminCommands.UPGRADE, Integer.toString(version));
    }
    JsonNode status =
        client.waitUntil(
            contact.address(), current -> getActiveVersion(current) >= version, TIMEOUT);
    if (getActiveVersion(status) < version) {
      throw new IOException(
          "wire version "
              + version
              + " is not active after "
              + TIMEOUT.toSeconds()
              + " s; see `kinetra cluster status`");
    }
    spec.commandLine().getOut().println("Wire version " + getActiveVersion(status) + " is active");
    return ExitStatus.SUCCESS;
  }

  private static int getActiveVersion(JsonNode status) {
    return status.path("wire_version").asInt();
  }

  private static int getMaxVersion(JsonNode status) {
    return status.at("/profile/max_wire_version").asInt();
  }
}
