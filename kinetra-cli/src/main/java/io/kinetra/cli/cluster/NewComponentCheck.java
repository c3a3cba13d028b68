package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.StateCommands;
import io.kinetra.node.log.LogText;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Stops a restart whose release could not replace a stored state. An actor that is not running
 * reaches no canary, so the store is searched, but only for a kind whose type has lost a nested
 * component.
 */
final class NewComponentCheck {
  /** A kind's component that the release of {@code address} lacks. */
  private record Search(NodeAddress address, String path) {}

  private final ClusterClient client;
  private final RemovedKindCheck kindCheck;
  private final Map<String, Set<String>> previousSchemasByKind = new HashMap<>();
  private final Map<String, Search> searchesByKind = new TreeMap<>();

  /** {@code members} run the releases from before the restart. */
  NewComponentCheck(ClusterClient client, List<NodeAddress> members, RemovedKindCheck kindCheck) {
    this.kindCheck = kindCheck;
    this.client = client;
    for (JsonNode response : client.queryNodes(members, StateCommands.LIST_SCHEMAS, "")) {
      response
          .path("schemas")
          .forEachEntry(
              (kind, schema) ->
                  previousSchemasByKind
                      .computeIfAbsent(kind, unused -> new LinkedHashSet<>())
                      .add(schema.asText()));
    }
  }

  /** Lets every release discard what it cannot keep of the present members' states. */
  static void recordDiscard(ClusterClient client) throws IOException {
    try {
      client.admin().call(client.findContact().address(), StateCommands.DISCARD_NEW_COMPONENTS, "");
    } catch (IOException e) {
      throw new IOException("--discard-new-components has failed: " + e.getMessage(), e);
    }
  }

  /** Searches the kinds of the restarted node at {@code address} that were not searched before. */
  void checkNode(NodeAddress address) throws IOException {
    kindCheck.checkNode(address);
    if (previousSchemasByKind.isEmpty()) {
      return;
    }
    JsonNode response = client.queryNodes(List.of(address), StateCommands.LIST_SCHEMAS, "").get(0);
    for (Map.Entry<String, JsonNode> entry : response.path("schemas").properties()) {
      String kind = entry.getKey();
      Optional<Search> search =
          findMissingPath(kind, entry.getValue().asText()).map(path -> new Search(address, path));
      if (search.isPresent() && searchesByKind.putIfAbsent(kind, search.get()) == null) {
        searchStates(kind, search.get());
      }
    }
  }

  /** Repeats the searches, because the previous release has saved states meanwhile. */
  void repeatSearches() throws IOException {
    for (Map.Entry<String, Search> entry : searchesByKind.entrySet()) {
      searchStates(entry.getKey(), entry.getValue());
    }
  }

  private Optional<String> findMissingPath(String kind, String schema) {
    return previousSchemasByKind.getOrDefault(kind, Set.of()).stream()
        .filter(previous -> !previous.equals(schema))
        .map(previous -> new SchemaComparison(decodeSchema(previous), decodeSchema(schema)))
        .flatMap(comparison -> comparison.getUnknownNestedPaths().stream())
        .findFirst();
  }

  private static Schema decodeSchema(String digits) {
    return Schema.fromBytes(HexFormat.of().parseHex(digits));
  }

  private void searchStates(String kind, Search search) throws IOException {
    String name = "";
    do {
      JsonNode page =
          client
              .queryNodes(List.of(search.address()), StateCommands.SCAN_STATES, kind + "\n" + name)
              .get(0);
      if (page.has("error")) {
        throw new IOException(
            search.address()
                + " lacks "
                + search.path()
                + " of kind '"
                + kind
                + "', which stored states may have set: "
                + page.path("error").asText()
                + "; --discard-new-components continues without a search");
      }
      name = page.path("last_name").asText();
      if (!page.path("conflict").asText().isEmpty()) {
        throw new IOException(
            LogText.escapeInvisible(
                search.address()
                    + " cannot replace the stored state of "
                    + kind
                    + "/"
                    + name
                    + ": "
                    + page.path("conflict").asText()));
      }
    } while (!name.isEmpty());
  }
}
