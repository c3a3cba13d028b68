package io.kinetra.cli.trace;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.trace.WallClock;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.verify.report.ReportText;
import io.kinetra.viewer.explain.ActorExplainer;
import io.kinetra.viewer.explain.ActorStory;
import io.kinetra.viewer.explain.Chain;
import io.kinetra.viewer.explain.NodeExplainer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra trace explain}. */
@Command(
    name = "explain",
    description = {
      "Print the causal chain behind each change of an actor's owner or a node's status.",
      "Without an option, it explains the subject of the first violation or overlap."
    })
final class ExplainCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin TraceInput input;

  @Option(names = "--actor", paramLabel = "NAME", description = "The actor, as NAME or KIND/NAME.")
  @Nullable String actorName;

  @Option(names = "--node", paramLabel = "N", description = "The node's index.")
  @Nullable Integer node;

  @Override
  public Integer call() throws IOException {
    if (actorName != null && node != null) {
      throw new BadInputException("--actor and --node exclude each other");
    }
    TraceIndex index = input.openIndex();
    WallClock clock = index.getTrace().getWallClock();
    List<Chain> chains;
    if (actorName != null) {
      chains = explainActor(index, actorName);
    } else {
      chains = node != null ? explainNode(index, node) : explainFirstProblem(index);
    }
    spec.commandLine().getOut().print(Chain.format(chains, clock));
    return ExitStatus.SUCCESS;
  }

  private List<Chain> explainFirstProblem(TraceIndex index) {
    JsonNode violation = index.getReport().path("violations").path(0);
    JsonNode problem =
        violation.isMissingNode() ? index.getReport().path("first_overlaps").path(0) : violation;
    if (problem.isMissingNode()) {
      throw new BadInputException(
          "the run has no violation or overlap; choose a subject with --actor NAME or --node N");
    }
    if (!violation.isMissingNode()) {
      spec.commandLine()
          .getOut()
          .println(
              ReportText.escape(
                      violation.path("invariant").asText()
                          + ": "
                          + violation.path("message").asText())
                  + "\n");
    }
    if (problem.has("name")) {
      return explainActor(index, problem.path("name").asText());
    }
    return problem.path("node").asInt() < 0
        ? List.of()
        : explainNode(index, problem.path("node").asInt());
  }

  private static List<Chain> explainActor(TraceIndex index, String name) {
    ActorStory story = ActorStory.read(index, name);
    TraceInput.requireActor(story.events(), name);
    return ActorExplainer.explain(index, story);
  }

  private static List<Chain> explainNode(TraceIndex index, int nodeIndex) {
    int nodeCount = index.getTrace().getManifest().nodeCount();
    if (nodeIndex < 0 || nodeIndex >= nodeCount) {
      throw new BadInputException("--node=" + nodeIndex + " must be from 0 to " + (nodeCount - 1));
    }
    List<Chain> chains = NodeExplainer.explain(index, nodeIndex);
    return chains.isEmpty()
        ? List.of(
            new Chain(
                "The trace holds no change of the status of node " + nodeIndex + ".", List.of()))
        : chains;
  }
}
