package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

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

    String getMessage() {
      return response.path(response.has("error") ? "error" : "message").asText();
    }
  }

  /** Returns once no member refuses the store. */
  void acceptStore(PrintWriter output) throws IOException, InterruptedException {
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
        client.admin().call(refusals.get(0).address(), AdminCommands.ACCEPT_STORE, "");
        output.println("Accepted, although " + refusals.get(0).getMessage().split(";", 2)[0]);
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
