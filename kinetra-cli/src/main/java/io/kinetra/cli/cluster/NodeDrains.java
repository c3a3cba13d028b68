package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import java.io.IOException;

/** The drain of one node, as {@code cluster drain} and {@code cluster restart} command it. */
final class NodeDrains {
  private static final String FAILURE_FIELD = "drain_failure";

  private NodeDrains() {}

  /** Returns when the node has left the cluster; {@code reservationId} may be empty. */
  static void drainNode(
      ClusterClient client, NodeAddress address, boolean isForced, String reservationId)
      throws IOException {
    client
        .admin()
        .call(address, isForced ? AdminCommands.FORCE_DRAIN : AdminCommands.DRAIN, reservationId);
  }

  /** Returns whether the latest drain of the node with {@code status} has left it running. */
  static boolean hasFailedDrain(JsonNode status) {
    return !status.path(FAILURE_FIELD).asText().isEmpty();
  }
}
