package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.log.LogText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed's view of the cluster, with each member's own status.
 *
 * @param nodes the statuses in the order of the view's members
 * @param otherClusters the statuses of seeds and members that belong to another cluster, or serve
 *     in a view that shares no member with the contact's
 */
record ClusterReport(
    JsonNode contact, List<JsonNode> nodes, List<JsonNode> otherClusters, List<JsonNode> seeds) {
  private static final List<String> HEADINGS =
      List.of(
          "ADDRESS",
          "STATUS",
          "INCARNATION",
          "READY",
          "ACTORS",
          "PID",
          "KEYS",
          "MACHINE",
          "VERSION",
          "WIRE",
          "ROLES",
          "KINETRA",
          "CORES");

  static ClusterReport collect(ClusterClient client) throws IOException {
    ClusterClient.Contact contact = client.findContact();
    List<JsonNode> nodes = client.queryNodes(ClusterClient.listMembers(contact.status()));
    return new ClusterReport(
        contact.status(), nodes, findOtherClusters(client, contact, nodes), contact.seedStatuses());
  }

  /** Fails if the seeds belong to more than one cluster, so that no command picks one of them. */
  static void requireOneCluster(ClusterClient client, ClusterClient.Contact contact)
      throws IOException {
    List<JsonNode> others = findOtherClusters(client, contact, List.of());
    if (!others.isEmpty()) {
      throw new IOException(describeClusters(contact.status(), others));
    }
  }

  /** Returns one status for each other cluster or side. */
  private static List<JsonNode> findOtherClusters(
      ClusterClient client, ClusterClient.Contact contact, List<JsonNode> members) {
    Set<String> clusterIds = new HashSet<>(Set.of(ClusterClient.getClusterId(contact.status())));
    Set<NodeAddress> knownAddresses = new HashSet<>(ClusterClient.listMembers(contact.status()));
    List<JsonNode> others = new ArrayList<>();
    for (JsonNode status :
        Stream.concat(contact.seedStatuses().stream(), members.stream()).toList()) {
      if (ClusterClient.remembersCluster(status)
          && clusterIds.add(ClusterClient.getClusterId(status))) {
        others.add(status);
      } else if (ClusterClient.isLeased(status)
          && ClusterClient.getClusterId(status).equals(ClusterClient.getClusterId(contact.status()))
          && !knownAddresses.contains(ClusterClient.getAddress(status))) {
        List<NodeAddress> side =
            ClusterClient.listMembers(client.queryNode(ClusterClient.getAddress(status), ""));
        if (!side.isEmpty() && Collections.disjoint(side, knownAddresses)) {
          others.add(status);
        }
        knownAddresses.addAll(side);
      }
    }
    return others;
  }

  private static String describeClusters(JsonNode contact, List<JsonNode> others) {
    return "there are "
        + (others.size() + 1)
        + " clusters: "
        + Stream.concat(Stream.of(contact), others.stream())
            .map(status -> describeCluster(status) + " at " + status.path("address").asText())
            .collect(Collectors.joining(", "));
  }

  private static String describeCluster(JsonNode status) {
    String name = status.path("cluster_name").asText();
    return ClusterClient.getClusterId(status) + (name.isEmpty() ? "" : " (" + name + ")");
  }

  /** Returns whether a quorum vouches for the reported view. */
  boolean isServing() {
    return ClusterClient.isLeased(contact);
  }

  boolean isStoreRefused() {
    return AcceptStoreOption.isRefused(contact)
        || nodes.stream().anyMatch(AcceptStoreOption::isRefused);
  }

  /** Returns the refusal of the store by any member, or else what the contact waits for. */
  private String getBlocker() {
    return ClusterClient.getBlocker(
        Stream.concat(Stream.of(contact), nodes.stream())
            .filter(AcceptStoreOption::isRefused)
            .findFirst()
            .orElse(contact));
  }

  ObjectNode toJson() {
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("cluster_id", contact.path("cluster_id").asText())
            .put("cluster_name", contact.path("cluster_name").asText())
            .put("wire_version", contact.path("wire_version").asInt())
            .put("blocker", getBlocker())
            .put("view_number", ClusterClient.getViewNumber(contact))
            .put("member_count", nodes.size())
            .put("is_serving", isServing())
            .put("reported_by", contact.path("address").asText());
    CopySummary.of(nodes).addTo(report);
    ArrayNode others = report.putArray("other_clusters");
    for (JsonNode status : otherClusters) {
      others.add(
          status
              .<ObjectNode>deepCopy()
              .retain("address", "cluster_id", "cluster_name", "view_number"));
    }
    listWarnings().forEach(report.putArray("warnings")::add);
    ArrayNode refused = report.putArray("refused_seeds");
    listRefusedSeeds()
        .forEach(seed -> refused.add(seed.<ObjectNode>deepCopy().retain("address", "blocker")));
    ArrayNode members = report.putArray("members");
    for (int i = 0; i < nodes.size(); i++) {
      ObjectNode member = contact.path("members").get(i).deepCopy();
      ObjectNode node = nodes.get(i).deepCopy();
      members.add(member.<ObjectNode>set("node", node.without("members")));
    }
    return report;
  }

  void print(PrintWriter out) {
    String address = contact.path("address").asText();
    String blocker = getBlocker();
    if (!otherClusters.isEmpty()) {
      out.println("FAULT: " + describeClusters(contact, otherClusters));
    }
    if (nodes.isEmpty()) {
      String advice =
          ClusterClient.remembersCluster(contact)
              ? "it is rejoining " + describeCluster(contact)
              : "if no node belongs to one, found one with `kinetra cluster init`";
      out.println(address + " is in no cluster; " + (blocker.isEmpty() ? advice : blocker));
      return;
    }
    out.println(
        "Cluster "
            + describeCluster(contact)
            + ", view "
            + ClusterClient.getViewNumber(contact)
            + ", "
            + nodes.size()
            + " members, "
            + (isServing() ? "serving" : "NOT SERVING: no quorum")
            + " (reported by "
            + address
            + ")");
    List<List<String>> rows = new ArrayList<>(List.of(HEADINGS));
    for (int i = 0; i < nodes.size(); i++) {
      rows.add(createRow(contact.path("members").get(i), nodes.get(i)));
    }
    printTable(out, rows);
    printKinds(out);
    CopySummary.of(nodes).describe().ifPresent(out::println);
    out.println("Active wire version: " + contact.path("wire_version").asInt());
    if (contact.has("max_pause_millis")) {
      out.println("cluster.max_pause: " + contact.path("max_pause_millis").asLong() + "ms");
    }
    listWarnings().forEach(warning -> out.println("Warning: " + LogText.escapeInvisible(warning)));
    if (!blocker.isEmpty()) {
      out.println("Waiting: " + blocker);
    }
    for (JsonNode seed : listRefusedSeeds()) {
      out.println(
          "Refused: "
              + seed.path("address").asText()
              + ": "
              + LogText.escapeInvisible(ClusterClient.getBlocker(seed)));
    }
  }

  /** Names a machine or a zone whose loss can leave no quorum. */
  private List<String> listWarnings() {
    JsonNode largest = contact.path("largest_domains");
    List<String> warnings = new ArrayList<>();
    addWarning(
        "the machine of " + largest.path("machine_address").asText(),
        largest.path("machine_member_count").asInt(),
        warnings);
    addWarning(
        "zone " + largest.path("zone").asText(),
        largest.path("zone_member_count").asInt(),
        warnings);
    return warnings;
  }

  private void addWarning(String domain, int memberCount, List<String> warnings) {
    int voterCount = contact.at("/largest_domains/voter_count").asInt();
    if (memberCount > 0 && 2 * memberCount >= voterCount) {
      warnings.add(
          domain
              + " has "
              + memberCount
              + " of "
              + voterCount
              + " members that vote, so its loss can stop the cluster");
    }
  }

  private List<JsonNode> listRefusedSeeds() {
    return seeds.stream().filter(ClusterClient::isIncompatible).toList();
  }

  private void printKinds(PrintWriter out) {
    Map<String, Integer> hostCounts = new TreeMap<>();
    for (JsonNode node : nodes) {
      node.at("/profile/kinds").forEach(kind -> hostCounts.merge(kind.asText(), 1, Integer::sum));
    }
    if (!hostCounts.isEmpty()) {
      out.println(
          hostCounts.entrySet().stream()
              .map(entry -> LogText.escapeInvisible(entry.getKey()) + " (" + entry.getValue() + ")")
              .collect(Collectors.joining(", ", "Kinds (hosts): ", "")));
    }
  }

  private static String joinTexts(JsonNode array) {
    List<String> texts = new ArrayList<>();
    array.forEach(element -> texts.add(element.asText()));
    return String.join(",", texts);
  }

  private static String formatCell(String text) {
    return text.isEmpty() ? "-" : LogText.escapeInvisible(text);
  }

  /** Shows how many of the node's cores are members, if that is not all of them. */
  private static String formatCores(JsonNode member, JsonNode node) {
    int memberCount = member.path("core_count").asInt(1);
    int coreCount = node.path("cores").size();
    return memberCount + (memberCount < coreCount ? "/" + coreCount : "");
  }

  private static List<String> createRow(JsonNode member, JsonNode node) {
    JsonNode profile = node.path("profile");
    String minWireVersion = profile.path("min_wire_version").asText();
    String maxWireVersion = profile.path("max_wire_version").asText();
    String zone = node.path("zone").asText();
    String labels = (zone.isEmpty() ? "" : zone + "/") + node.path("machine").asText();
    String readiness = node.path("is_ready").asBoolean() ? "yes" : "no";
    return List.of(
        member.path("address").asText(),
        member.path("status").asText().toLowerCase(Locale.ROOT)
            + (member.path("is_draining").asBoolean() ? ",draining" : ""),
        member.path("generation").asInt() + "." + member.path("refutation").asInt(),
        ClusterClient.isReachable(node) ? readiness : "unreachable",
        node.path("data").path("actor_count").asText("-"),
        node.path("pid").asText("-"),
        formatCell(joinTexts(node.path("keys"))),
        formatCell(labels),
        formatCell(profile.path("application_version").asText()),
        formatCell(
            minWireVersion + (minWireVersion.equals(maxWireVersion) ? "" : "-" + maxWireVersion)),
        formatCell(joinTexts(profile.path("roles"))),
        formatCell(node.path("release").asText()),
        formatCores(member, node));
  }

  static void printTable(PrintWriter out, List<List<String>> rows) {
    int[] widths =
        IntStream.range(0, rows.get(0).size())
            .map(
                column ->
                    rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow())
            .toArray();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column))
            .append(" ".repeat(widths[column] + 2 - row.get(column).length()));
      }
      out.println(line.toString().stripTrailing());
    }
  }
}
