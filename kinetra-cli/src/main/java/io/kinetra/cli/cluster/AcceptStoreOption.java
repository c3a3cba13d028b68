package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.model.NodeAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The operator's confirmation that a cluster that starts may use a store that it would refuse. */
final class AcceptStoreOption {
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(3);

  @Option(
      names = "--accept-store",
      description =
          "Use the checkpoint store even if it belongs to another cluster, which then saves nothing"
              + " more, or if it is a copy or a restored backup.")
  boolean isAccepted;

  @Mixin FinalStatesOption finalStates = new FinalStatesOption();

  static boolean isRefused(JsonNode status) {
    return ClusterClient.getBlocker(status).contains(StoreEpochLink.ACCEPT_COMMAND);
  }

  /** Throws if {@code address} keeps refusing its store, which another member may yet take over. */
  static void requireNoRefusal(ClusterClient client, NodeAddress address)
      throws IOException, InterruptedException {
    JsonNode status = client.waitUntil(address, current -> !isRefused(current), REFUSAL_TIMEOUT);
    if (isRefused(status)) {
      throw new IOException(
          ClusterClient.getBlocker(status)
              .replace(StoreEpochLink.ACCEPT_COMMAND, "the option --accept-store"));
    }
  }

  /** With the option, waits until {@code address} is a member, and accepts its store. */
  void acceptIfConfirmed(ClusterClient client, NodeAddress address, PrintWriter output)
      throws IOException, InterruptedException {
    if (!isAccepted) {
      return;
    }
    JsonNode status = client.waitUntil(address, ClusterClient::isLeased, LEASE_TIMEOUT);
    if (!ClusterClient.isLeased(status)) {
      throw new IOException(address + " is not serving: " + ClusterClient.getBlocker(status));
    }
    new StoreAcceptance(client, ClusterClient.listMembers(status))
        .acceptStore(finalStates.policy, output);
  }
}
