package io.kinetra.viewer.explain;

import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorException;
import io.kinetra.trace.EventType;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Says who called an actor, which activation answered whom, and what became of the other calls. */
final class CallerExplainer {
  private static final int MAX_LISTED_COUNT = 60;

  private CallerExplainer() {}

  /** Returns the players, the answered requests and the exceptions of one activation. */
  static List<Step> describeActivation(ActorStory story, int activation) {
    List<Step> steps = new ArrayList<>();
    for (TraceEvent event : story.events()) {
      boolean isCaller = event.getType() == EventType.CALLER;
      if ((isCaller || event.getType() == EventType.EXCEPTION)
          && story.findActivation(event) == activation) {
        steps.add(
            isCaller
                ? Step.of(event, Step.Kind.CALLER, EventText.describe(event))
                : Step.of(event, Step.Kind.EXCEPTION, ActorException.read(event).stackTrace()));
      }
    }
    steps = limitSteps(steps);
    BitSet callers = new BitSet();
    LongSummaryStatistics times = new LongSummaryStatistics();
    for (ActorStory.RequestGroup group : story.requests()) {
      if (group.activation() == activation) {
        callers.set(group.caller());
        times.combine(group.times());
      }
    }
    if (!callers.isEmpty()) {
      steps.add(
          new Step(
              times.getMin(),
              story.history().activations().get(activation).host(),
              Step.Kind.CALLER,
              "it answers "
                  + EventText.formatCount(times.getCount(), "request")
                  + " of "
                  + EventText.describeNodes(callers)
                  + ", until "
                  + EventText.formatSeconds(times.getMax()),
              false));
    }
    return steps;
  }

  /** Returns the players of one activation as the end of a heading, or the empty string. */
  static String listPlayers(ActorStory story, int activation) {
    List<String> players =
        story.events().stream()
            .filter(
                event ->
                    event.getType() == EventType.CALLER
                        && story.findActivation(event) == activation)
            .map(event -> ActorCaller.read(event).player())
            .distinct()
            .toList();
    return players.isEmpty()
        ? ""
        : "; players: "
            + (players.size() > MAX_LISTED_COUNT ? players.size() : String.join(", ", players));
  }

  /** Returns the outcomes of each node's requests, and the players of unrecorded activations. */
  static Chain explainCallers(TraceIndex index, ActorStory story) {
    List<Step> steps = new ArrayList<>();
    long requestCount = 0;
    for (ActorStory.RequestGroup group : story.requests()) {
      requestCount += group.times().getCount();
      steps.add(
          new Step(
              group.times().getMin(),
              group.caller(),
              Step.Kind.CALLER,
              describeGroup(story, group),
              false));
    }
    steps.addAll(
        describeActivation(new ActorStory(story.history(), story.events(), 0, List.of()), -1));
    steps.sort(Step.ORDER);
    String summary =
        Provenance.isReplay(index)
            ? "single requests and their outcomes are not recorded, only each gateway player's first answer from each activation"
            : EventText.formatCount(requestCount, "traced request");
    return new Chain("Callers of " + story.history().name() + ": " + summary, limitSteps(steps));
  }

  private static String describeGroup(ActorStory story, ActorStory.RequestGroup group) {
    String outcome =
        group.activation() < 0
            ? group.outcome()
            : "answered by activation "
                + (group.activation() + 1)
                + " on node "
                + story.history().activations().get(group.activation()).host();
    return "node "
        + group.caller()
        + ": "
        + EventText.formatCount(group.times().getCount(), "request")
        + " "
        + outcome
        + ", until "
        + EventText.formatSeconds(group.times().getMax());
  }

  private static List<Step> limitSteps(List<Step> steps) {
    if (steps.size() <= MAX_LISTED_COUNT) {
      return steps;
    }
    List<Step> listed = new ArrayList<>(steps.subList(0, MAX_LISTED_COUNT));
    String text =
        (steps.size() - MAX_LISTED_COUNT)
            + " more lines are left out; 'trace export --actor' has every event";
    listed.add(
        new Step(steps.get(MAX_LISTED_COUNT).timeNanos(), -1, Step.Kind.CALLER, text, false));
    return listed;
  }
}
