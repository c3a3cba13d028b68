package io.kinetra.viewer.explain;

import io.kinetra.api.StopReason;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.history.TraceIndex;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains each change of a name's owner, with a chain for each activation and one for the callers.
 */
public final class ActorExplainer {
  /** How long after a crash the steps that free the host's names are looked for. */
  private static final long AFTERMATH_NANOS = 20_000_000_000L;

  private final TraceIndex index;
  private final List<TraceEvent> overview;
  private final ActorHistory history;

  private final ActorStory story;

  private ActorExplainer(TraceIndex index, ActorStory story) {
    this.index = index;
    this.story = story;
    history = story.history();
    overview = index.readOverview();
  }

  public static List<Chain> explain(TraceIndex index, ActorStory story) {
    ActorExplainer explainer = new ActorExplainer(index, story);
    return story.events().isEmpty()
        ? List.of()
        : Stream.concat(
                IntStream.range(0, story.history().activations().size())
                    .mapToObj(explainer::explainActivation),
                Stream.of(CallerExplainer.explainCallers(index, story)))
            .toList();
  }

  /** Returns the activation that held the name once {@code activation} no longer ran, if any. */
  private ActorHistory.@Nullable Activation findSuccessor(ActorHistory.Activation activation) {
    return history.activations().stream()
        .filter(
            other ->
                !activation.ending().equals("open")
                    && !other.equals(activation)
                    && other.isSameActor(activation))
        .filter(other -> other.findRunningEndNanos() > activation.findRunningEndNanos())
        .findFirst()
        .orElse(null);
  }

  private Chain explainActivation(int position) {
    ActorHistory.Activation activation = history.activations().get(position);
    ActorHistory.Activation successor = findSuccessor(activation);
    Set<Step> steps = new LinkedHashSet<>();
    activation
        .events()
        .forEach(event -> steps.add(Step.of(event, Step.Kind.ACTOR, EventText.describe(event))));
    story.events().stream()
        .filter(
            event -> event.getType() == EventType.MOVE && story.findActivation(event) == position)
        .forEach(event -> steps.add(Step.of(event, Step.Kind.ACTOR, EventText.describe(event))));
    Interval lifetime = activation.lifetime();
    // The gap that hides an ending belongs to its explanation.
    long endNanos = lifetime.endNanos() + (activation.ending().equals("unknown") ? 1 : 0);
    if (activation.ending().equals("crashed")) {
      steps.add(
          new Step(
              endNanos,
              activation.host(),
              Step.Kind.ACTOR,
              history.name() + " ends with the process of node " + activation.host(),
              true));
      endNanos =
          Math.min(
              endNanos + AFTERMATH_NANOS,
              successor == null
                  ? Long.MAX_VALUE
                  : Math.max(endNanos, successor.lifetime().startNanos()));
    }
    steps.addAll(CallerExplainer.describeActivation(story, position));
    if (successor != null && history.activations().indexOf(successor) > position) {
      TraceEvent start = successor.events().get(0);
      steps.add(Step.of(start, Step.Kind.ACTOR, "the successor: " + EventText.describe(start)));
    }
    for (Chain chain :
        NodeExplainer.explain(
            index,
            overview,
            activation.host(),
            new Interval(lifetime.startNanos() + 1, endNanos))) {
      // A suspicion that was refuted does not affect actors.
      if (chain.has(Step.Kind.VIEW) || chain.has(Step.Kind.LEASE) || chain.has(Step.Kind.GAP)) {
        steps.addAll(chain.steps());
      }
    }
    steps.addAll(explainWaits(activation, successor));
    history.overlaps().stream()
        .filter(overlap -> overlap.firstIndex() == position)
        .map(this::describeOverlap)
        .forEach(steps::add);
    ActivationReplay replay = activation.replay();
    if (replay != null) {
      replay.stepGaps().forEach(gap -> steps.add(gap.toStep(activation.host())));
    }
    return new Chain(formatTitle(position, successor), steps.stream().sorted(Step.ORDER).toList());
  }

  /** Returns the losses of the quorum that suspended the activation or delayed its successor. */
  private List<Step> explainWaits(
      ActorHistory.Activation activation, ActorHistory.@Nullable Activation successor) {
    Interval lifetime = activation.lifetime();
    long endNanos = lifetime.endNanos();
    if (activation.ending().equals("crashed") || activation.ending().equals("lost")) {
      endNanos =
          Math.max(
              endNanos,
              successor == null ? index.getEndNanos() : successor.lifetime().startNanos());
    }
    return new Interval(lifetime.startNanos(), endNanos)
        .subtract(activation.running()).stream()
            .flatMap(wait -> QuorumExplainer.explainOutages(index, overview, wait).stream())
            .filter(step -> step.timeNanos() <= lifetime.endNanos() + AFTERMATH_NANOS)
            .toList();
  }

  private String formatTitle(int position, ActorHistory.@Nullable Activation successor) {
    ActorHistory.Activation activation = history.activations().get(position);
    ActivationReplay replay = activation.replay();
    return "Activation "
        + (position + 1)
        + " of "
        + activation.name()
        + (activation.kindName().equals(WorkloadNames.KIND_NAME)
            ? ""
            : " (kind " + activation.kindName() + ")")
        + ", on node "
        + activation.host()
        + (replay == null || replay.version().isEmpty() ? "" : ", in version " + replay.version())
        + ": "
        + summarize(position, successor)
        + CallerExplainer.listPlayers(story, position);
  }

  private Step describeOverlap(ActorHistory.Overlap overlap) {
    int secondHost = history.activations().get(overlap.secondIndex()).host();
    String cause =
        index.getTrace().getManifest().isExclusive()
            ? "This violates S1."
            : "With ownership.policy=available, each side of a split decides its own views and keeps serving; exclusive prevents this.";
    return new Step(
        overlap.interval().startNanos(),
        secondHost,
        Step.Kind.OVERLAP,
        "nodes "
            + history.activations().get(overlap.firstIndex()).host()
            + " and "
            + secondHost
            + " both run "
            + history.name()
            + " for "
            + EventText.formatSeconds(overlap.interval().computeLengthNanos())
            + ". "
            + cause,
        false);
  }

  private String summarize(int position, ActorHistory.@Nullable Activation successor) {
    ActorHistory.Activation activation = history.activations().get(position);
    String ending =
        switch (activation.ending()) {
          case "crashed" -> "its host crashed";
          case "unknown" -> "later events of its node are missing";
          case "lost" -> "it lost the name";
          case "stopped" -> describeStop(activation);
          default -> "it lasted to the end of its node's run";
        };
    String overlaps =
        history.overlaps().stream()
            .filter(
                overlap -> overlap.firstIndex() == position || overlap.secondIndex() == position)
            .map(overlap -> overlap.firstIndex() + overlap.secondIndex() - position)
            .distinct()
            .map(
                other ->
                    "; it overlapped with activation "
                        + (other + 1)
                        + " on node "
                        + history.activations().get(other).host())
            .collect(Collectors.joining());
    if (successor == null) {
      return ending + overlaps;
    }
    boolean isDuplicate = history.activations().indexOf(successor) < position;
    // A replay can lack the recordings of a process that owned the name in between.
    String nextOwner = Provenance.isReplay(index) ? "next recorded owner" : "next owner";
    return ending
        + (isDuplicate
            ? "; it was a duplicate, and the name stayed with node "
            : "; the " + nextOwner + " was node ")
        + successor.host()
        + overlaps;
  }

  private static String describeStop(ActorHistory.Activation activation) {
    StopReason reason =
        Records.ActorChange.read(activation.events().get(activation.events().size() - 1))
            .stopReason();
    return reason == StopReason.MIGRATED
        ? "it moved"
        : reason == StopReason.FAILED ? "it failed" : "it stopped";
  }
}
