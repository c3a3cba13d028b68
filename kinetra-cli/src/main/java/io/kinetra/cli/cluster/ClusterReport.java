package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kinetra.node.log.LogText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * One seed's view of the cluster, with each member's own status.
 *
 * @param nodes the statuses in the order of the view's members
 */
record ClusterReport(JsonNode contact, List<JsonNode> nodes) {
  static final String RECOVERY_ADVICE =
      "it remembers an earlier cluster and waits for it. If all members that do not answer are down for good,"
          + " use `kinetra cluster recover`";

  private static final List<String> HEADINGS =
      List.of("ADDRESS", "STATUS", "INCARNATION", "READY", "ACTORS", "PID", "KEYS", "MACHINE");

  static ClusterReport collect(ClusterClient client) throws IOException {
    JsonNode contact = client.findContact().status();
    return new ClusterReport(contact, client.queryNodes(ClusterClient.listMembers(contact)));
  }

  /** Returns whether a quorum vouches for the reported view. */
  boolean isServing() {
    return ClusterClient.isLeased(contact);
  }

  ObjectNode toJson() {
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("cluster_id", contact.path("cluster_id").asText())
            .put("view_number", ClusterClient.getViewNumber(contact))
            .put("member_count", nodes.size())
            .put("is_serving", isServing())
            .put("reported_by", contact.path("address").asText());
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
    if (nodes.isEmpty()) {
      out.println(
          address
              + " is in no cluster; "
              + (ClusterClient.remembersCluster(contact)
                  ? RECOVERY_ADVICE
                  : "found one with `kinetra cluster init`"));
      return;
    }
    out.println(
        "Cluster "
            + contact.path("cluster_id").asText()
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
  }

  private static List<String> createRow(JsonNode member, JsonNode node) {
    List<String> keys = new ArrayList<>();
    node.path("keys").forEach(key -> keys.add(key.asText()));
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
        String.join(",", keys),
        LogText.escapeInvisible(labels));
  }

  private static void printTable(PrintWriter out, List<List<String>> rows) {
    int[] widths =
        IntStream.range(0, HEADINGS.size())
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
