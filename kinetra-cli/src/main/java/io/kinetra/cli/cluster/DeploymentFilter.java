package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.model.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the nodes with one {@code cluster_name}. They may be on several sides of a split, or
 * remember different clusters.
 */
record DeploymentFilter(ClusterClient client, Consumer<String> warnings) {
  private static final String NAME_FIELD = "cluster_name";

  /**
   * Returns the seeds and the members; without {@code configuredName}, the seeds must agree on a
   * name.
   */
  List<NodeAddress> findNodes(@Nullable String configuredName) throws IOException {
    List<JsonNode> statuses = client.queryNodes(client.seeds());
    String name = configuredName != null ? configuredName : findCommonName(statuses);
    List<NodeAddress> seeds = selectNodes(client.seeds(), statuses, name);
    if (seeds.isEmpty()) {
      throw new IOException("no seed has cluster_name='" + name + "'");
    }
    Map<String, List<NodeAddress>> seedsById =
        groupAddresses(
            statuses.stream()
                .filter(
                    status ->
                        ClusterClient.remembersCluster(status)
                            && status.path(NAME_FIELD).asText().equals(name)),
            "cluster_id");
    if (seedsById.size() > 1) {
      warnings.accept("warning: the seeds belong to several clusters: " + seedsById);
    }
    List<NodeAddress> members = findMembersOfEachView(seeds);
    members.removeAll(client.seeds());
    return Stream.concat(
            seeds.stream(), selectNodes(members, client.queryNodes(members), name).stream())
        .distinct()
        .toList();
  }

  /** Each side of a split has its own view, which lists no member of the others. */
  private List<NodeAddress> findMembersOfEachView(List<NodeAddress> seeds) throws IOException {
    Set<NodeAddress> members =
        new LinkedHashSet<>(new ClusterClient(client.admin(), seeds).findMembers());
    for (JsonNode status : client.queryNodes(seeds)) {
      if (ClusterClient.isReachable(status)
          && !members.contains(ClusterClient.getAddress(status))) {
        members.addAll(
            ClusterClient.listMembers(client.queryNode(ClusterClient.getAddress(status), "")));
      }
    }
    return new ArrayList<>(members);
  }

  private static String findCommonName(List<JsonNode> statuses) throws IOException {
    Map<String, List<NodeAddress>> seedsByName =
        groupAddresses(statuses.stream().filter(ClusterClient::isReachable), NAME_FIELD);
    if (seedsByName.size() > 1) {
      throw new IOException(
          "the seeds have different values of cluster_name: "
              + seedsByName
              + "; name only the seeds of one, or use --config with its cluster_name");
    }
    return seedsByName.keySet().stream().findFirst().orElse("");
  }

  private static Map<String, List<NodeAddress>> groupAddresses(
      Stream<JsonNode> statuses, String field) {
    return statuses.collect(
        Collectors.groupingBy(
            status -> status.path(field).asText(),
            TreeMap::new,
            Collectors.mapping(ClusterClient::getAddress, Collectors.toList())));
  }

  private List<NodeAddress> selectNodes(
      List<NodeAddress> addresses, List<JsonNode> statuses, String name) {
    List<NodeAddress> selected = new ArrayList<>();
    for (int i = 0; i < addresses.size(); i++) {
      String actualName = statuses.get(i).path(NAME_FIELD).asText();
      if (!ClusterClient.isReachable(statuses.get(i)) || actualName.equals(name)) {
        selected.add(addresses.get(i));
      } else {
        warnings.accept(
            "skipped: "
                + addresses.get(i)
                + " has cluster_name='"
                + actualName
                + "', not '"
                + name
                + "'");
      }
    }
    return selected;
  }
}
