package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accepts a store that {@code members} refuse, if they all reach the same database. */
record StoreAcceptance(ClusterClient client, List<NodeAddress> members) {
  /** Also bounds the wait for the nodes of a founding to reach their store. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final long POLL_INTERVAL_MILLIS = 200;

  /** A member's response to {@link AdminCommands#CHECK_STORE}. */
  private record Check(NodeAddress address, JsonNode response) {
    boolean hasState(String state) {
      return response.path("state").asText().equals(state);
    }

    boolean supportsPolicy() {
      return response.has(AdminCommands.HAS_FINAL_STATES);
    }

    String getMessage() {
      return response.path(response.has("error") ? "error" : "message").asText();
    }
  }

  /** Returns once no member refuses the store. */
  void acceptStore(@Nullable FinalStatePolicy policy, PrintWriter output)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    boolean hasAccepted = false;
    while (true) {
      List<Check> checks = checkMembers();
      List<Check> refusals = select(checks, "refused");
      List<Check> users = select(checks, "in_use");
      if (!hasAccepted) {
        requireAnswers(checks);
      }
      if (refusals.isEmpty() && !users.isEmpty()) {
        output.println(
            hasAccepted
                ? "The cluster uses this store from now on"
                : "No member refuses the store; there is nothing to accept");
        return;
      }
      if (select(checks, "absent").size() == checks.size()) {
        output.println("No member has a checkpoint store; there is nothing to accept");
        return;
      }
      if (!hasAccepted && !refusals.isEmpty()) {
        requireOneServer(refusals, users);
        requirePolicy(checks, policy);
        sendAcceptance(refusals, policy);
        output.println("Accepted, although " + refusals.get(0).getMessage().split(";", 2)[0]);
        output.println(describeRisk(refusals.get(0)));
        hasAccepted = true;
      } else if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        Check check =
            checks.stream()
                .filter(
                    other ->
                        refusals.isEmpty() ? !other.hasState("absent") : other.hasState("refused"))
                .findFirst()
                .orElseThrow();
        throw new IOException(check.address() + " cannot use the store: " + check.getMessage());
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** Returns what the acceptance can neither prevent nor detect. */
  private static String describeRisk(Check refusal) {
    return refusal.response().path(AdminCommands.IS_TAKEN_OVER).asBoolean()
        ? "Stop the nodes of the store's former user: one that cannot reach the store still answers"
            + " reads, with states that this cluster may replace"
        : "Running actors now save again. The store keeps its own state of each actor that had"
            + " stopped before the outage, or whose host fails before that save";
  }

  private void sendAcceptance(List<Check> refusals, @Nullable FinalStatePolicy policy)
      throws IOException, InterruptedException {
    // From the acceptance on, a successor's restore would fence these writes.
    for (Check refusal : refusals) {
      if (refusal.supportsPolicy()) {
        client.admin().call(refusal.address(), AdminCommands.WRITE_RETAINED_SAVES, "");
      }
    }
    Check target =
        refusals.stream().filter(Check::supportsPolicy).findFirst().orElse(refusals.get(0));
    client
        .admin()
        .call(target.address(), AdminCommands.ACCEPT_STORE, policy == null ? "" : policy.name());
  }

  /** No node can tell a restored backup from a standby that lags, so the operator must. */
  private static void requirePolicy(List<Check> checks, @Nullable FinalStatePolicy policy)
      throws IOException {
    for (Check check : checks) {
      if (policy == null && check.response().path(AdminCommands.HAS_FINAL_STATES).asBoolean()) {
        throw new IOException(
            check.address()
                + " has replicated states that it could not save at its last stop. Run `kinetra"
                + " store accept --final-states=keep` after a failover or a move of the database,"
                + " or `kinetra store accept --final-states=discard` after the restore of a backup");
      }
      if (policy == FinalStatePolicy.DISCARD && !check.supportsPolicy()) {
        throw new IOException(
            check.address()
                + " runs a release that cannot discard its states. Stop it, delete the files"
                + " final_states in its data directory, and start it with this release");
      }
    }
  }

  /** A member that does not answer may still save to another database. */
  private static void requireAnswers(List<Check> checks) throws IOException {
    for (Check check : checks) {
      if (check.response().has("error")) {
        throw new IOException(
            "cannot ask "
                + check.address()
                + " which database it uses: "
                + check.getMessage()
                + ". Run the command where it reaches every member, or stop that member");
      }
    }
  }

  private static void requireOneServer(List<Check> refusals, List<Check> users) throws IOException {
    Check first = refusals.get(0);
    if (!users.isEmpty()) {
      throw new IOException(
          users.get(0).address()
              + " still saves to the cluster's store, while "
              + first.address()
              + " reaches another database. Give all nodes one database, or stop the server that"
              + " must not be used");
    }
    for (Check other : refusals) {
      if (!other.response().path("server").equals(first.response().path("server"))) {
        throw new IOException(
            first.address()
                + " and "
                + other.address()
                + " reach different databases; stop the server that must not be used");
      }
    }
  }

  private List<Check> checkMembers() {
    List<JsonNode> responses = client.queryNodes(members, AdminCommands.CHECK_STORE, "");
    return IntStream.range(0, members.size())
        .mapToObj(index -> new Check(members.get(index), responses.get(index)))
        .toList();
  }

  private static List<Check> select(List<Check> checks, String state) {
    return checks.stream().filter(check -> check.hasState(state)).toList();
  }
}
