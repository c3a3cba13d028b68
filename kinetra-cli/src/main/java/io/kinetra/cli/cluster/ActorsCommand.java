package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.kinetra.api.ActorDirectory;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.NodeDirectory;
import io.kinetra.node.RunningActors;
import io.kinetra.node.log.LogText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code kinetra cluster actors}. */
@Command(
    name = "actors",
    description =
        "List the actors of a kind, or print a stored state. The status is 1 if a member does not answer, or the state does not exist.")
final class ActorsCommand implements Callable<Integer> {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  @Spec CommandSpec spec;
  @Mixin ClusterTarget target;

  @Parameters(paramLabel = "KIND", description = "The actors' kind.")
  String kindName = "";

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names that begin with this.")
  String prefix = "";

  @Option(names = "--after", paramLabel = "NAME", description = "Continue after this name.")
  String afterName = "";

  @Option(names = "--limit", paramLabel = "N", description = "Number of actors (default 1000).")
  int limit = 1_000;

  @Option(names = "--stored", description = "List the names with a checkpoint, running or not.")
  boolean isStored;

  @Option(names = "--state", paramLabel = "NAME", description = "Print this checkpoint as JSON.")
  @Nullable String stateName;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    ActorDirectory.Query query;
    try {
      query = new ActorDirectory.Query(kindName, prefix, afterName, limit);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()));
    }
    ClusterClient client = target.createClient();
    ClusterClient.Contact contact = client.findContact();
    target.requireConfiguredName(contact.status());
    List<NodeAddress> members = ClusterClient.listMembers(contact.status());
    if (members.isEmpty()) {
      throw new IOException("no seed is in a cluster; see `kinetra cluster status`");
    }
    if (stateName != null) {
      return printState(
          callStore(client, members, NodeDirectory.READ_STORED, kindName + "\n" + stateName));
    }
    return printPage(
        isStored
            ? MAPPER.readValue(
                callStore(
                    client, members, NodeDirectory.LIST_STORED, RunningActors.encodeQuery(query)),
                ActorDirectory.Page.class)
            : RunningActors.collect(client.admin(), members, query));
  }

  /** Returns the response of the first member that can read the store. */
  private static String callStore(
      ClusterClient client, List<NodeAddress> members, String command, String argument)
      throws IOException {
    IOException failure = null;
    for (NodeAddress member : members) {
      try {
        return client.admin().call(member, command, argument);
      } catch (IOException e) {
        failure = failure == null ? e : failure;
      }
    }
    throw Objects.requireNonNull(failure);
  }

  private int printState(String json) {
    if (json.equals("null")) {
      printError(kindName + "/" + stateName + " has no stored state");
      return ExitStatus.VIOLATION;
    }
    spec.commandLine().getOut().println(json);
    return ExitStatus.SUCCESS;
  }

  private int printPage(ActorDirectory.Page page) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(MAPPER.writeValueAsString(page));
    } else {
      StringBuilder text = new StringBuilder();
      for (ActorDirectory.Entry entry : page.entries()) {
        text.append(entry.host())
            .append(isStored ? "" : "  ")
            .append(LogText.escapeInvisible(entry.name()))
            .append(System.lineSeparator());
      }
      output.append(text).flush();
      page.failures().forEach(this::printError);
      if (page.hasMore()) {
        printError("more actors follow; pass the last name as --after, or raise --limit");
      }
    }
    return page.failures().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.VIOLATION;
  }

  private void printError(String message) {
    spec.commandLine().getErr().println("kinetra: " + LogText.escapeInvisible(message));
  }
}
