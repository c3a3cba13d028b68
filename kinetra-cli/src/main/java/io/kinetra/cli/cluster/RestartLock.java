package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The permission to drain one node, which concurrent restarts get one at a time. It reserves the
 * node, and then checks that every other member is ready and not reserved.
 */
final class RestartLock {
  /** A random delay of up to this time separates commands that have seen each other. */
  private static final int MAX_RETRY_DELAY_MILLIS = 300;

  private static final String DRAIN_PENDING_FIELD = "is_drain_pending";

  private final ClusterClient client;
  private final NodeAddress address;
  private final String id = UUID.randomUUID().toString();

  /** The peers whose drain this command has seen. Each must return, although no view lists it. */
  private final Set<NodeAddress> restartingPeers = new LinkedHashSet<>();

  private boolean isReserved;

  RestartLock(ClusterClient client, NodeAddress address) {
    this.client = client;
    this.address = address;
  }

  /**
   * Returns the node's status once it may be drained, or throws the obstacle after {@code timeout}.
   */
  JsonNode acquire(Duration timeout) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      JsonNode status = client.queryNode(address, "");
      if (hasNothingToMove(status)) {
        return status;
      }
      Optional<String> obstacle = findObstacle(status);
      if (obstacle.isPresent()) {
        release();
      } else if (status.path("members").size() < 2) {
        release();
        throw createRefusal("it is the only member, so its actors cannot move");
      } else if (isReserved || !status.has(DRAIN_PENDING_FIELD)) { // 0.2.0 has no reservations.
        return status;
      } else {
        isReserved =
            Boolean.parseBoolean(client.admin().call(address, AdminCommands.RESERVE_RESTART, id));
      }
      if (!isReserved) {
        if (System.nanoTime() - startNanos >= timeout.toNanos()) {
          throw createRefusal(obstacle.orElse("another command restarts it"));
        }
        Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_RETRY_DELAY_MILLIS));
      }
    }
  }

  /** Returns when the node has left the cluster, which also ends the reservation. */
  void drainNode() throws IOException {
    client.admin().call(address, AdminCommands.DRAIN, isReserved ? id : "");
  }

  void release() throws IOException {
    if (isReserved) {
      isReserved = false;
      client.admin().call(address, AdminCommands.RELEASE_RESTART, id);
    }
  }

  /** Returns whether the node is no member and has no actors, like one whose release is refused. */
  private static boolean hasNothingToMove(JsonNode status) {
    return ClusterClient.isIncompatible(status)
        || (status.path("members").isEmpty() && status.at("/data/actor_count").asInt(-1) == 0);
  }

  private Optional<String> findObstacle(JsonNode status) {
    if (!ClusterClient.isLeased(status) || (!isReserved && isDrainPending(status))) {
      return Optional.of(describeObstacle(status));
    }
    Set<NodeAddress> peers = new LinkedHashSet<>(ClusterClient.listMembers(status));
    peers.addAll(restartingPeers);
    peers.remove(ClusterClient.getAddress(status));
    List<JsonNode> statuses = client.queryNodes(List.copyOf(peers));
    statuses.stream()
        .filter(RestartLock::isDrainPending)
        .map(ClusterClient::getAddress)
        .forEach(restartingPeers::add);
    return statuses.stream()
        .filter(peer -> !RestartCommand.isReady(peer) || isDrainPending(peer))
        .findFirst()
        .map(RestartLock::describeObstacle);
  }

  private static boolean isDrainPending(JsonNode status) {
    return status.path(DRAIN_PENDING_FIELD).asBoolean();
  }

  private static String describeObstacle(JsonNode status) {
    return status.path("address").asText()
        + (isDrainPending(status) ? " is being drained or restarted" : " is not ready")
        + (status.has("error") ? ": " + status.path("error").asText() : "");
  }

  private IOException createRefusal(String cause) {
    return new IOException("not restarting " + address + ": " + cause);
  }
}
