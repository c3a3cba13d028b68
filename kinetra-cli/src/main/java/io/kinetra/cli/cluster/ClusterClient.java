package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.admin.OtherReleaseException;
import io.kinetra.node.support.DaemonThreads;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Queries the nodes of one cluster. A status is a {@code NodeStatus} in JSON, so that the command
 * tolerates the added fields of another version; an unreachable node's has only {@code address} and
 * {@code error}.
 */
public record ClusterClient(AdminClient admin, List<NodeAddress> seeds) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MAX_CONNECTION_COUNT = 64;
  private static final long POLL_INTERVAL_MILLIS = 100;

  static NodeAddress getAddress(JsonNode status) {
    return NodeAddress.parse(status.path("address").asText());
  }

  static boolean isReachable(JsonNode status) {
    return !status.has("error");
  }

  static boolean isLeased(JsonNode status) {
    return status.path("is_leased").asBoolean();
  }

  /** Returns whether the node is ready, and no name waits for an earlier member's lease to end. */
  static boolean isServingNames(JsonNode status) {
    return status.path("is_ready").asBoolean()
        && status.path("fence_remaining_millis").asLong() == 0;
  }

  static String getBlocker(JsonNode status) {
    return status.path("blocker").asText();
  }

  /** Returns whether the members refuse the node for its types. */
  static boolean isIncompatible(JsonNode status) {
    return status.path("is_incompatible").asBoolean();
  }

  static String getClusterId(JsonNode status) {
    return status.path("cluster_id").asText();
  }

  static boolean remembersCluster(JsonNode status) {
    return status.path("remembers_cluster").asBoolean();
  }

  static int getViewNumber(JsonNode status) {
    return status.path("view_number").asInt();
  }

  /**
   * One seed's status, and the address that reached it, which may not be the advertised one.
   *
   * @param seedStatuses the statuses of all seeds, without their member lists
   */
  record Contact(NodeAddress address, JsonNode status, List<JsonNode> seedStatuses) {}

  JsonNode queryNode(NodeAddress address, String argument) {
    return queryNode(address, AdminCommands.STATUS, argument);
  }

  private JsonNode queryNode(NodeAddress address, String command, String argument) {
    try {
      return MAPPER.readTree(admin.call(address, command, argument));
    } catch (IOException e) {
      return JsonNodeFactory.instance
          .objectNode()
          .put("address", address.toString())
          .put("error", e.getMessage())
          .put("has_timed_out", e.getCause() instanceof SocketTimeoutException)
          .put("is_connection_refused", e.getCause() instanceof ConnectException)
          .put("is_other_release", e instanceof OtherReleaseException);
    }
  }

  /** Queries {@code addresses} in parallel, without their member lists. */
  List<JsonNode> queryNodes(List<NodeAddress> addresses) {
    return queryNodes(addresses, AdminCommands.STATUS, AdminCommands.WITHOUT_MEMBERS);
  }

  List<JsonNode> queryNodes(List<NodeAddress> addresses, String command, String argument) {
    return callInParallel(
        addresses, MAX_CONNECTION_COUNT, address -> queryNode(address, command, argument));
  }

  /** Returns the result of {@code call} for each of {@code addresses}, in their order. */
  public static <A, T> List<T> callInParallel(
      List<A> addresses, int threadCount, Function<A, T> call) {
    ExecutorService executor =
        Executors.newFixedThreadPool(threadCount, DaemonThreads.createFactory("query"));
    List<CompletableFuture<T>> results =
        addresses.stream()
            .map(address -> CompletableFuture.supplyAsync(() -> call.apply(address), executor))
            .toList();
    executor.shutdown();
    return results.stream().map(CompletableFuture::join).toList();
  }

  /**
   * Returns the best-informed seed with its member list: a leased one, else the one with the
   * highest view. Among equals it is the lowest address, so that concurrent operators choose the
   * same node.
   */
  Contact findContact() throws IOException {
    List<JsonNode> statuses = queryNodes(seeds);
    for (JsonNode status : statuses) {
      // Such a node may serve, so no command may treat it as down.
      if (status.path("is_other_release").asBoolean()) {
        throw new IOException(
            status.path("error").asText()
                + "; use that release's command, or stop all nodes and start them with this one");
      }
    }
    List<Contact> contacts = new ArrayList<>();
    for (int i = 0; i < seeds.size(); i++) {
      contacts.add(new Contact(seeds.get(i), statuses.get(i), statuses));
    }
    Contact best =
        contacts.stream()
            .max(
                Comparator.comparing((Contact contact) -> isReachable(contact.status()))
                    .thenComparing(contact -> isLeased(contact.status()))
                    .thenComparing(contact -> getViewNumber(contact.status()))
                    .thenComparing(contact -> contact.status().path("highest_view_number").asInt())
                    .thenComparing(contact -> remembersCluster(contact.status()))
                    .thenComparing(contact -> contact.address(), Comparator.reverseOrder()))
            .orElseThrow();
    JsonNode status = isReachable(best.status()) ? queryNode(best.address(), "") : best.status();
    if (!isReachable(status)) {
      throw new IOException(
          "none of " + seeds.size() + " seeds answers; " + status.path("error").asText());
    }
    return new Contact(best.address(), status, statuses);
  }

  /** Returns the addresses in the latest view that a seed knows. */
  public List<NodeAddress> findMembers() throws IOException {
    return listMembers(findContact().status());
  }

  static List<NodeAddress> listMembers(JsonNode status) {
    List<NodeAddress> addresses = new ArrayList<>();
    status.path("members").forEach(member -> addresses.add(getAddress(member)));
    return addresses;
  }

  /**
   * Returns the address of the process whose core has {@code address}, as the host of an actor may
   * be. An address that no member covers is returned unchanged.
   */
  static NodeAddress findProcess(JsonNode status, NodeAddress address) {
    for (JsonNode member : status.path("members")) {
      NodeAddress first = getAddress(member);
      int offset = address.port() - first.port();
      if (first.hasSameHost(address)
          && offset >= 0
          && offset < member.path("core_count").asInt() * Core.PORT_COUNT) {
        return first;
      }
    }
    return address;
  }

  /**
   * Polls one node until {@code condition} holds or the timeout passes; returns its last status.
   */
  JsonNode waitUntil(NodeAddress address, Predicate<JsonNode> condition, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    JsonNode status = queryNode(address, "");
    while (!condition.test(status) && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      status = queryNode(address, "");
    }
    return status;
  }
}
