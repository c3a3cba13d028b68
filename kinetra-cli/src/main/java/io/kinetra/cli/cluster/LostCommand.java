package io.kinetra.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.LossCommands;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists the replicated actors whose states are lost, and accepts or ends them. */
@Command(
    name = "lost",
    description = "List the replicated actors whose state is lost, or decide on them.")
final class LostCommand implements Callable<Integer> {
  /** Half of the connections that a node's admin endpoint accepts. */
  private static final int THREAD_COUNT = 16;

  /** With {@link #THREAD_COUNT}, it stays below a node's limit on pending effects. */
  private static final int MAX_BATCH_SIZE = 128;

  private static final int MAX_BATCH_LENGTH = 32 << 10;

  /** A host that is full decides nothing, so the next ones are asked. Each can take 5 s. */
  private static final int MAX_HOST_COUNT = 3;

  private record Actor(String kind, String name) {
    String encodeName() {
      return URLEncoder.encode(name, UTF_8);
    }

    @Override
    public String toString() {
      return kind + "/" + name;
    }
  }

  @Spec CommandSpec spec;
  @Mixin ClusterTarget target;

  @Option(names = "--accept", description = "Continue from the newest state that is left.")
  boolean isAccepted;

  @Option(names = "--end", description = "Delete the state, saved changes included.")
  boolean isEnded;

  @Option(
      names = "--all",
      description = "Decide on every lost actor. --end spares those that accept the loss.")
  boolean isAll;

  @Parameters(paramLabel = "KIND/NAME", description = "The actors to decide on.")
  List<String> names = List.of();

  private final Map<String, List<NodeAddress>> hostsByKind = new TreeMap<>();
  private boolean isComplete = true;

  @Override
  public Integer call() throws IOException {
    boolean isDeciding = isAccepted || isEnded;
    if ((isAccepted && isEnded)
        || (isAll && !names.isEmpty())
        || isDeciding != (isAll || !names.isEmpty())) {
      throw new ParameterException(
          spec.commandLine(), "give one of --accept and --end, with either --all or actors");
    }
    ClusterClient client = target.createClient();
    findHosts(client);
    List<Actor> actors = names.isEmpty() ? listLostActors(client) : parseActors();
    PrintWriter output = spec.commandLine().getOut();
    if (isDeciding) {
      var unused =
          ClusterClient.callInParallel(
              splitIntoBatches(actors), THREAD_COUNT, batch -> decide(client, batch, 0));
    } else {
      actors.forEach(output::println);
    }
    return isComplete ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
  }

  private void findHosts(ClusterClient client) throws IOException {
    ClusterClient.Contact contact = client.findContact();
    target.requireConfiguredName(contact.status());
    List<NodeAddress> members = ClusterClient.listMembers(contact.status());
    List<JsonNode> responses = client.queryNodes(members, LossCommands.LIST_KINDS, "");
    for (int index = 0; index < members.size(); index++) {
      for (JsonNode kind : responses.get(index).path("kinds")) {
        hostsByKind
            .computeIfAbsent(kind.asText(), unused -> new ArrayList<>())
            .add(members.get(index));
      }
    }
    if (hostsByKind.isEmpty()) {
      throw new IOException("no member that answers hosts a replicated kind");
    }
  }

  private List<Actor> parseActors() throws IOException {
    List<Actor> actors = new ArrayList<>();
    for (String name : names) {
      String kind =
          hostsByKind.keySet().stream()
              .filter(candidate -> name.startsWith(candidate + "/"))
              .findFirst()
              .orElseThrow(
                  () -> new IOException(name + " has none of the kinds " + hostsByKind.keySet()));
      actors.add(new Actor(kind, name.substring(kind.length() + 1)));
    }
    return actors;
  }

  private List<Actor> listLostActors(ClusterClient client) throws IOException {
    List<Actor> actors = new ArrayList<>();
    int unreachableCount = 0;
    for (String kind : hostsByKind.keySet()) {
      String lastName = "";
      do {
        JsonNode page = query(client, kind, 0, LossCommands.LIST_LOST, kind + "\n" + lastName);
        if (page.has("error")) {
          throw new IOException("kind '" + kind + "': " + page.path("error").asText());
        }
        page.path("names").forEach(name -> actors.add(new Actor(kind, name.asText())));
        unreachableCount += page.path("unreachable_count").asInt();
        lastName = page.path("last_name").asText();
      } while (!lastName.isEmpty());
    }
    if (unreachableCount > 0) {
      reportFailure(unreachableCount + " more actors are failing over or do not answer; ask again");
    }
    return actors;
  }

  /** A batch has one kind, and fits a request. */
  private static List<List<Actor>> splitIntoBatches(List<Actor> actors) {
    List<List<Actor>> batches = new ArrayList<>();
    List<Actor> batch = List.of();
    int length = 0;
    for (Actor actor : actors) {
      if (batch.isEmpty()
          || batch.size() == MAX_BATCH_SIZE
          || length > MAX_BATCH_LENGTH
          || !batch.get(0).kind().equals(actor.kind())) {
        batch = new ArrayList<>();
        batches.add(batch);
        length = 0;
      }
      batch.add(actor);
      length += actor.encodeName().length();
    }
    return batches;
  }

  /** Prints the result for each actor of {@code batch}, and returns the last response. */
  private JsonNode decide(ClusterClient client, List<Actor> batch, int hostIndex) {
    String kind = batch.get(0).kind();
    String endAction = isAll ? LossCommands.END_REFUSED : LossCommands.END;
    String action = isAccepted ? LossCommands.ACCEPT : endAction;
    String encodedNames = batch.stream().map(Actor::encodeName).collect(Collectors.joining("\n"));
    JsonNode response =
        query(
            client,
            kind,
            hostIndex,
            LossCommands.DECIDE_LOSS,
            String.join("\n", action, kind, encodedNames));
    boolean hasNextHost = hostIndex + 1 < Math.min(MAX_HOST_COUNT, getHosts(kind).size());
    List<Actor> undecidedActors = new ArrayList<>();
    for (int index = 0; index < batch.size(); index++) {
      JsonNode result =
          response.has("error") ? response.path("error") : response.path("results").path(index);
      if (hasNextHost && result.asText().equals(DecisionResult.TAKEN.name())) {
        undecidedActors.add(batch.get(index));
      } else {
        printResult(batch.get(index), result.asText());
      }
    }
    return undecidedActors.isEmpty() ? response : decide(client, undecidedActors, hostIndex + 1);
  }

  private synchronized void printResult(Actor actor, String result) {
    if (result.equals(DecisionResult.APPLIED.name())) {
      spec.commandLine().getOut().println(actor + (isAccepted ? ": accepted" : ": ended"));
    } else if (result.equals(DecisionResult.NOT_LOST.name())) {
      reportFailure(actor + ": unchanged, because it is not lost");
    } else if (result.equals(DecisionResult.TAKEN.name())) {
      reportFailure(actor + ": unchanged, because it runs, fails over or cannot start now");
    } else {
      reportFailure(actor + ": " + result);
    }
  }

  private void reportFailure(String message) {
    isComplete = false;
    spec.commandLine().getErr().println(message);
  }

  private JsonNode query(
      ClusterClient client, String kind, int hostIndex, String command, String argument) {
    return client.queryNodes(List.of(getHosts(kind).get(hostIndex)), command, argument).get(0);
  }

  private List<NodeAddress> getHosts(String kind) {
    return Objects.requireNonNull(hostsByKind.get(kind));
  }
}
