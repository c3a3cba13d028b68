package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.StateCommands;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Stops a restart at a node that has lost a durable kind. After a renaming, all of its actors would
 * start blank, and its reminders and undelivered messages would wait for ever.
 */
final class RemovedKindCheck {
  private final ClusterClient client;
  private final List<String> confirmedKinds;
  private final Map<NodeAddress, JsonNode> previousSchemasByAddress = new HashMap<>();

  /** {@code members} run the releases from before the restart. */
  RemovedKindCheck(ClusterClient client, List<NodeAddress> members, List<String> confirmedKinds) {
    this.client = client;
    this.confirmedKinds = confirmedKinds;
    List<JsonNode> responses = client.queryNodes(members, StateCommands.LIST_SCHEMAS, "");
    for (int index = 0; index < members.size(); index++) {
      if (responses.get(index).has("schemas")) {
        previousSchemasByAddress.put(members.get(index), responses.get(index).path("schemas"));
      }
    }
  }

  /** Checks the restarted node at {@code address}. A kind that is no longer durable remains. */
  void checkNode(NodeAddress address) throws IOException {
    JsonNode previous = previousSchemasByAddress.get(address);
    if (previous == null || previous.isEmpty()) {
      return;
    }
    JsonNode schemas = queryNode(address, StateCommands.LIST_SCHEMAS, "").path("schemas");
    JsonNode status = queryNode(address, AdminCommands.STATUS, AdminCommands.WITHOUT_MEMBERS);
    List<String> kinds = status.at("/profile/kinds").valueStream().map(JsonNode::asText).toList();
    if (!ClusterClient.isReachable(status)) {
      throw new IOException(status.path("error").asText());
    }
    for (Map.Entry<String, JsonNode> entry : previous.properties()) {
      String kind = entry.getKey();
      if (!schemas.has(kind) && !kinds.contains(kind) && !confirmedKinds.contains(kind)) {
        throw new IOException(
            address
                + " no longer has durable kind '"
                + kind
                + "', whose stored states, reminders and undelivered messages no other kind takes over; --remove-kind "
                + kind
                + " continues without them");
      }
    }
  }

  /** Returns the durable kinds that a rollback of the {@code restarted} nodes would remove. */
  SortedSet<String> listAddedKinds(List<NodeAddress> restarted) {
    SortedSet<String> kinds = new TreeSet<>();
    List<JsonNode> responses = client.queryNodes(restarted, StateCommands.LIST_SCHEMAS, "");
    for (int index = 0; index < restarted.size(); index++) {
      JsonNode previous = previousSchemasByAddress.get(restarted.get(index));
      for (Map.Entry<String, JsonNode> entry : responses.get(index).path("schemas").properties()) {
        if (previous == null
            ? previousSchemasByAddress.values().stream().noneMatch(old -> old.has(entry.getKey()))
            : !previous.has(entry.getKey())) {
          kinds.add(entry.getKey());
        }
      }
    }
    return kinds;
  }

  private JsonNode queryNode(NodeAddress address, String command, String argument) {
    return client.queryNodes(List.of(address), command, argument).get(0);
  }
}
