package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.log.LogText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Judges restarted nodes by their failed starts and exceptions. An application may have some of
 * both at all times, so the measure is their share on the median member before the restart.
 */
final class HealthWatch {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The members that each move a few actors to a restarted node. */
  private static final int CANARY_SOURCE_COUNT = 3;

  private static final int MIN_START_COUNT = 16;
  private static final String ORIGINS_POINTER = "/failures/exception_origins";
  private static final String VERSION_POINTER = "/profile/application_version";
  private static final String NAMES_POINTER = "/failures/failed_start_names";
  private static final String EARLIER_POINTER = "/failures/earlier_failures";

  /** With any usual failures, a node may have this many times as many, and this many more. */
  private static final int TOLERANCE = 3;

  private enum Signal {
    FAILED_STARTS(
        "failed starts",
        "/failures/failed_start_count",
        "/failures/start_count",
        "/failures/last_failed_start"),
    EXCEPTIONS(
        "exceptions",
        "/failures/exception_count",
        "/data/handled_count",
        "/failures/last_exception");

    final String label;
    final String countPointer;
    final String totalPointer;
    final String examplePointer;

    Signal(String label, String countPointer, String totalPointer, String examplePointer) {
      this.label = label;
      this.countPointer = countPointer;
      this.totalPointer = totalPointer;
      this.examplePointer = examplePointer;
    }

    double computeShare(JsonNode status) {
      return status.at(countPointer).asDouble() / Math.max(1, status.at(totalPointer).asLong());
    }
  }

  private final ClusterClient client;
  private final Map<Signal, Double> usualShares = new EnumMap<>(Signal.class);

  private final Set<JsonNode> usualOrigins = new HashSet<>();

  /**
   * The origins of exceptions and the actors whose starts have failed, under the application
   * version of most members. Another member may run a release that a restart has refused.
   */
  private final Set<JsonNode> usualFailures = new HashSet<>();

  /** {@code statuses} are those of the nodes before the restart. */
  HealthWatch(ClusterClient client, List<JsonNode> statuses) {
    this.client = client;
    for (JsonNode status : statuses) {
      status.at(ORIGINS_POINTER).forEach(usualOrigins::add);
      JsonNode version = status.at(VERSION_POINTER);
      long sameCount =
          statuses.stream().filter(other -> other.at(VERSION_POINTER).equals(version)).count();
      if (!version.asText().isEmpty() && 2 * sameCount > statuses.size()) {
        for (String pointer : List.of(ORIGINS_POINTER, NAMES_POINTER, EARLIER_POINTER)) {
          status.at(pointer).forEach(usualFailures::add);
        }
      }
    }
    usualOrigins.addAll(usualFailures);
    for (Signal signal : Signal.values()) {
      double[] shares =
          statuses.stream()
              .filter(status -> status.at(signal.totalPointer).asLong() > 0)
              .mapToDouble(signal::computeShare)
              .sorted()
              .toArray();
      int medianIndex = (shares.length - 1) / 2;
      // Rare exceptions are usual although most members have had none yet.
      int decidingIndex = signal == Signal.EXCEPTIONS ? shares.length - 1 : medianIndex;
      if (shares.length > 0 && shares[decidingIndex] > 0) {
        usualShares.put(signal, shares[medianIndex]);
      }
    }
  }

  static String describeRefusal(JsonNode status) {
    return status.path("address").asText()
        + " is refused, because "
        + ClusterClient.getBlocker(status);
  }

  /** Returns what is wrong with the release on the node of {@code status}. */
  Optional<String> findProblem(JsonNode status) {
    return findProblem(status, signal -> false);
  }

  /** Like {@link #findProblem}, but a restarted node may have a few actors that failed before. */
  Optional<String> findNewProblem(JsonNode status) {
    return findProblem(status, signal -> repeatsUsualFailures(status, signal));
  }

  private boolean repeatsUsualFailures(JsonNode status, Signal signal) {
    JsonNode failures = status.at(signal == Signal.EXCEPTIONS ? ORIGINS_POINTER : NAMES_POINTER);
    return !failures.isEmpty()
        && failures.valueStream().allMatch(usualFailures::contains)
        && (signal == Signal.EXCEPTIONS ? countIndependentExceptions(status) : failures.size())
            <= TOLERANCE;
  }

  private Optional<String> findProblem(JsonNode status, Predicate<Signal> isTolerated) {
    String address = status.path("address").asText();
    if (ClusterClient.isIncompatible(status)) {
      return Optional.of(describeRefusal(status));
    } else if (!ClusterClient.isReachable(status)) {
      return Optional.of("a restarted node no longer answers: " + status.path("error").asText());
    }
    for (Signal signal : Signal.values()) {
      Double share = usualShares.get(signal);
      long count = status.at(signal.countPointer).asLong();
      if (!isTolerated.test(signal)
          && (signal == Signal.EXCEPTIONS ? countIndependentExceptions(status) : count)
              > (share == null
                  ? 0
                  : TOLERANCE
                      * (share * status.at(signal.totalPointer).asDouble(Double.MAX_VALUE) + 1))) {
        return Optional.of(
            address
                + " is unhealthy: "
                + count
                + " "
                + signal.label
                + ", the last in "
                + status.at(signal.examplePointer).asText());
      }
    }
    return Optional.empty();
  }

  /**
   * One actor can repeat an exception many times, as with a failing reminder, so actors are counted
   * if the previous release threw the same exceptions.
   */
  private long countIndependentExceptions(JsonNode status) {
    long count = status.at(Signal.EXCEPTIONS.countPointer).asLong();
    return status.at(ORIGINS_POINTER).valueStream().allMatch(usualOrigins::contains)
        ? status.at("/failures/exception_subject_count").asLong(count)
        : count;
  }

  /** Throws if one of the nodes at {@code addresses} has a problem. */
  void checkNodes(List<NodeAddress> addresses) throws IOException {
    Optional<String> problem =
        client.queryNodes(addresses).stream()
            .flatMap(status -> findNewProblem(status).stream())
            .findFirst();
    if (problem.isPresent()) {
      throw new IOException(LogText.escapeInvisible(problem.get()));
    }
  }

  /**
   * Gives the ready node at {@code address} a few actors, and checks it for {@code period} after
   * that. Otherwise its first actors would come from the next node's drain.
   */
  void watchNode(NodeAddress address, Duration period, Duration timeout)
      throws IOException, InterruptedException {
    List<NodeAddress> sources =
        new ArrayList<>(
            client.queryNodes(ClusterClient.listMembers(client.queryNode(address, ""))).stream()
                .filter(status -> countActors(status) > 0)
                .sorted(Comparator.comparingInt(status -> -countActors(status)))
                .map(ClusterClient::getAddress)
                .filter(source -> !source.equals(address))
                .limit(CANARY_SOURCE_COUNT)
                .toList());
    long startNanos = System.nanoTime();
    long endNanos = startNanos + period.toNanos();
    boolean hasCanaries = sources.isEmpty();
    while (System.nanoTime() - endNanos < 0) {
      boolean wasWaiting = !hasCanaries && System.nanoTime() - startNanos < timeout.toNanos();
      // An actor may decline to move, so the request is repeated.
      if (!hasCanaries
          || client
                  .queryNode(address, AdminCommands.WITHOUT_MEMBERS)
                  .at(Signal.FAILED_STARTS.totalPointer)
                  .asLong()
              < MIN_START_COUNT) {
        for (NodeAddress source : sources) {
          hasCanaries |= tryMoveCanaries(source, address);
        }
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
      checkNodes(List.of(address));
      endNanos = wasWaiting ? System.nanoTime() + period.toNanos() : endNanos;
    }
  }

  private static int countActors(JsonNode status) {
    return status.at("/data/actor_count").asInt();
  }

  private boolean tryMoveCanaries(NodeAddress source, NodeAddress target) {
    try {
      client.admin().call(source, AdminCommands.MOVE_CANARIES, target.toString());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
