package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.AdminCommands;
import io.kinetra.node.log.LogText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra cluster top}. */
@Command(
    name = "top",
    description =
        "Show the actors with the most handler time in the last few seconds. The status is 1 if a member does not answer.")
final class TopCommand implements Callable<Integer> {
  private static final int MAX_COUNT = 1_000;

  @Spec CommandSpec spec;

  @Option(names = "--count", paramLabel = "N", description = "Number of actors (default 20).")
  int count = 20;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Mixin ClusterTarget target;

  @Override
  public Integer call() throws IOException {
    if (count < 1 || count > MAX_COUNT) {
      throw new BadInputException("--count " + count + ": must be between 1 and " + MAX_COUNT);
    }
    ClusterClient client = target.createClient();
    List<NodeAddress> members = client.findMembers();
    if (members.isEmpty()) {
      throw new IOException("no seed is in a cluster; see `kinetra cluster status`");
    }
    List<JsonNode> answers = client.queryNodes(members, AdminCommands.TOP, Integer.toString(count));
    List<JsonNode> actors = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      for (JsonNode actor : answers.get(index).path("actors")) {
        actors.add(((ObjectNode) actor).put("host", members.get(index).toString()));
      }
    }
    List<JsonNode> hottest =
        actors.stream()
            .sorted(Comparator.comparingDouble(actor -> -actor.path("core_share").asDouble()))
            .limit(count)
            .toList();
    List<JsonNode> failures =
        answers.stream().filter(answer -> !ClusterClient.isReachable(answer)).toList();
    if (isJson) {
      ObjectNode report = JsonNodeFactory.instance.objectNode();
      report.putArray("actors").addAll(hottest);
      report.putArray("unreachable").addAll(failures);
      spec.commandLine().getOut().println(report);
    } else {
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("CORE%", "MESSAGES/S", "QUEUED", "HOST", "ACTOR"));
      hottest.forEach(actor -> rows.add(createRow(actor)));
      ClusterReport.printTable(spec.commandLine().getOut(), rows);
      failures.forEach(
          failure ->
              spec.commandLine().getErr().println("kinetra: " + failure.path("error").asText()));
    }
    return failures.isEmpty() ? ExitStatus.SUCCESS : ExitStatus.VIOLATION;
  }

  private static List<String> createRow(JsonNode actor) {
    return List.of(
        String.format(Locale.ROOT, "%.1f", 100 * actor.path("core_share").asDouble()),
        String.format(Locale.ROOT, "%.0f", actor.path("messages_per_second").asDouble()),
        actor.path("queued_count").asText(),
        actor.path("host").asText(),
        LogText.escapeInvisible(actor.path("kind").asText() + "/" + actor.path("name").asText()));
  }
}
