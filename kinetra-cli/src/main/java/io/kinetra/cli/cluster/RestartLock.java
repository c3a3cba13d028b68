package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.support.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The permission to restart one node, which concurrent commands get one at a time. It reserves the
 * node, and then checks that every other member is ready and not reserved. Because the node's
 * reservation ends with its process, it also reserves one peer until it is closed.
 */
final class RestartLock implements AutoCloseable {
  /** A random delay of up to this time separates commands that have seen each other. */
  private static final int MAX_RETRY_DELAY_MILLIS = 300;

  private static final String DRAIN_PENDING_FIELD = "is_drain_pending";

  private final ClusterClient client;
  private final NodeAddress address;
  private final String id = UUID.randomUUID().toString();
  private final ScheduledExecutorService renewer =
      Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("restart-lock"));
  private boolean isReserved;
  private @Nullable NodeAddress reservedPeer;

  RestartLock(ClusterClient client, NodeAddress address) {
    this.client = client;
    this.address = address;
  }

  /**
   * Returns the node's status once it may be drained, or throws the obstacle after {@code timeout}.
   *
   * @param needsOtherHost whether to refuse a node with actors if no peer runs any of its kinds
   */
  JsonNode acquire(Duration timeout, boolean needsOtherHost)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      JsonNode status = client.queryNode(address, "");
      boolean hasNothingToMove = hasNothingToMove(status);
      List<NodeAddress> members =
          hasNothingToMove ? client.findMembers() : ClusterClient.listMembers(status);
      List<JsonNode> peers =
          client.queryNodes(
              members.stream()
                  .filter(member -> !member.equals(ClusterClient.getAddress(status)))
                  .toList());
      Optional<JsonNode> obstacle = findObstacle(status, peers);
      if (obstacle.isPresent()) {
        releaseNode();
      } else if (hasNothingToMove) {
        if (hasNothingToMove(client.queryNode(address, ""))) {
          return status;
        }
      } else if (!isReserved && status.has(DRAIN_PENDING_FIELD)) { // 0.2.0 has no reservations.
        isReserved = tryReserve(address);
        if (isReserved) {
          continue;
        }
      } else {
        checkHosts(status, peers, needsOtherHost);
        if (tryReservePeer(peers)) {
          return status;
        }
      }
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw createRefusal(
            obstacle.map(RestartLock::describeObstacle).orElse("it cannot be reserved"));
      }
      Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_RETRY_DELAY_MILLIS));
    }
  }

  /** Returns when the node has left the cluster. */
  void drainNode(boolean isForced) throws IOException {
    NodeDrains.drainNode(client, address, isForced, isReserved ? id : "");
  }

  @Override
  public void close() {
    DaemonThreads.shutDown(renewer, 1);
    releaseNode();
    if (reservedPeer != null) {
      release(reservedPeer);
    }
  }

  private void releaseNode() {
    if (isReserved) {
      isReserved = false;
      release(address);
    }
  }

  /** A failure is ignored, because the reservation then expires. */
  private void release(NodeAddress node) {
    client.queryNodes(List.of(node), AdminCommands.RELEASE_RESTART, id);
  }

  private boolean tryReserve(NodeAddress node) {
    return client.queryNodes(List.of(node), AdminCommands.RESERVE_RESTART, id).get(0).asBoolean();
  }

  private boolean tryReservePeer(List<JsonNode> peers) {
    Optional<NodeAddress> peer =
        peers.stream()
            .filter(status -> status.has(DRAIN_PENDING_FIELD))
            .map(ClusterClient::getAddress)
            .findFirst();
    if (peer.isPresent() && tryReserve(peer.get())) {
      reservedPeer = peer.get();
      long periodNanos = AdminCommands.RESERVATION_TIMEOUT.toNanos() / 3;
      var unused =
          renewer.scheduleAtFixedRate(
              () -> tryReserve(peer.get()), periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    }
    return peer.isEmpty() || reservedPeer != null;
  }

  private void checkHosts(JsonNode status, List<JsonNode> peers, boolean needsOtherHost)
      throws IOException {
    if (peers.isEmpty()) {
      throw createRefusal("it is the only member, so its actors cannot move");
    }
    if (needsOtherHost
        && countActors(status) > 0
        && peers.stream()
            .allMatch(peer -> Collections.disjoint(listKinds(peer), listKinds(status)))) {
      throw createRefusal(
          "no other member runs its kinds, so its actors cannot move; --force restarts it all the same");
    }
  }

  private static List<JsonNode> listKinds(JsonNode status) {
    return status.at("/profile/kinds").valueStream().toList();
  }

  private static int countActors(JsonNode status) {
    return status.at("/data/actor_count").asInt(-1);
  }

  /** Returns whether the node is no member and has no actors, like one whose release is refused. */
  private static boolean hasNothingToMove(JsonNode status) {
    return ClusterClient.isIncompatible(status)
        || (status.path("members").isEmpty() && countActors(status) == 0);
  }

  /** Returns the status of a node that the restart must wait for. */
  private Optional<JsonNode> findObstacle(JsonNode status, List<JsonNode> peers) {
    boolean movesActors = !hasNothingToMove(status);
    if ((movesActors && !ClusterClient.isLeased(status))
        || (!isReserved && isDrainPending(status))) {
      return Optional.of(status);
    }
    return peers.stream()
        .filter(peer -> isDrainPending(peer) || (movesActors && !canReceiveActors(peer, status)))
        .findFirst();
  }

  /**
   * Nodes whose services fail, as after a change of the database's password, would otherwise block
   * each other's repair.
   */
  private static boolean canReceiveActors(JsonNode peer, JsonNode source) {
    return RestartCommand.isReady(peer) || (hasServiceProblem(peer) && hasServiceProblem(source));
  }

  static boolean hasServiceProblem(JsonNode status) {
    return ClusterClient.isLeased(status)
        && !RestartCommand.isReady(status)
        && !ClusterClient.getBlocker(status).isEmpty();
  }

  private static boolean isDrainPending(JsonNode status) {
    return status.path(DRAIN_PENDING_FIELD).asBoolean();
  }

  private static String describeObstacle(JsonNode status) {
    return status.path("address").asText()
        + (isDrainPending(status) ? " drains, or is reserved by another restart" : " is not ready")
        + (status.has("error") ? ": " + status.path("error").asText() : "")
        + (hasServiceProblem(status) ? ": " + ClusterClient.getBlocker(status) : "");
  }

  private IOException createRefusal(String cause) {
    return new IOException("not restarting " + address + ": " + cause);
  }
}
