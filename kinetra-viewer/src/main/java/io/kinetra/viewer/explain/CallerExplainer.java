package io.kinetra.viewer.explain;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorException;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.EventType;
import io.kinetra.trace.NameSample;
import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Says who called an actor, which activation answered whom, and what became of the other calls. */
final class CallerExplainer {
  private static final int MAX_LISTED_COUNT = 60;

  private CallerExplainer() {}

  /** Returns the players, the answered requests and the exceptions of one activation. */
  static List<Step> describeActivation(ActorStory story, int activation) {
    List<Step> steps = describeRecordedEvents(story, activation);
    for (ActorStory.RequestGroup group : story.requests()) {
      if (findActivation(story, group) == activation) {
        steps.add(
            new Step(
                group.times().getMin(),
                group.outcome().host(),
                Step.Kind.CALLER,
                "it answers " + describeCount(group) + describeCallers(group),
                false));
      }
    }
    return steps;
  }

  /** Limits players and exceptions separately, so that many players hide no exception. */
  private static List<Step> describeRecordedEvents(ActorStory story, int activation) {
    List<Step> players = new ArrayList<>();
    List<Step> exceptions = new ArrayList<>();
    for (TraceEvent event : story.events()) {
      if (event.getType() == EventType.CALLER && story.findActivation(event) == activation) {
        players.add(Step.of(event, Step.Kind.CALLER, EventText.describe(event)));
      } else if (event.getType() == EventType.EXCEPTION
          && story.findActivation(event) == activation) {
        exceptions.add(
            Step.of(event, Step.Kind.EXCEPTION, ActorException.read(event).stackTrace()));
      }
    }
    List<Step> steps = new ArrayList<>(limitSteps(players));
    steps.addAll(limitSteps(exceptions));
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

  /** Returns one line for each outcome of the calls, and the players of unrecorded activations. */
  static Chain explainCallers(TraceIndex index, ActorStory story) {
    List<Step> steps = describeRecordedEvents(story, -1);
    for (ActorStory.RequestGroup group : story.requests()) {
      steps.add(
          new Step(
              group.times().getMin(),
              group.callers().cardinality() == 1 ? group.callers().nextSetBit(0) : -1,
              Step.Kind.CALLER,
              describeCount(group) + " " + describeOutcome(story, group) + describeCallers(group),
              false));
    }
    for (ActorStory.OneWayGroup group : story.oneWaySteps()) {
      String text =
          describeCount(group.times().getCount(), true)
              + " "
              + group.step()
              + ", on "
              + EventText.describeNodes(group.nodes())
              + ", until "
              + EventText.formatSeconds(group.times().getMax());
      steps.add(new Step(group.times().getMin(), -1, Step.Kind.CALLER, text, false));
    }
    steps.sort(Step.ORDER);
    String summary =
        Provenance.isReplay(index)
            ? "single requests and their outcomes are not recorded, only each gateway player's first answer from each activation"
            : summarizeCalls(index, story);
    return new Chain("Callers of " + story.history().name() + ": " + summary, steps);
  }

  /** Gives no total of 0 for calls that the run did not trace. */
  private static String summarizeCalls(TraceIndex index, ActorStory story) {
    StringJoiner oneWaySteps = new StringJoiner(", ", "; one-way messages: ", "").setEmptyValue("");
    story
        .oneWaySteps()
        .forEach(group -> oneWaySteps.add(group.times().getCount() + " " + group.step()));
    long nameId = new ActorSelector(story.history().name()).findWorkloadId();
    NameSample sample = new NameSample(index.getTrace().getManifest().checks().tracedShare());
    boolean isTraced =
        nameId != WorkloadNames.NO_ID
            && sample.contains(ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(nameId)));
    if (story.requests().isEmpty() && !isTraced) {
      return "its requests are not traced, only those to the session names in workload.traced_share"
          + oneWaySteps;
    }
    if (story.requests().stream()
        .anyMatch(group -> group.outcome().result() == RequestResult.SENT)) {
      oneWaySteps.setEmptyValue("; their deliveries and drops are not traced");
    }
    return describeTotals(story, false)
        + " and "
        + describeTotals(story, true)
        + oneWaySteps
        + "; the messages that the actors of a match send each other are not traced";
  }

  /** Returns text such as {@code 9 requests (7 ok, 2 refused)}. */
  private static String describeTotals(ActorStory story, boolean isOneWay) {
    Map<RequestResult, Long> counts = new EnumMap<>(RequestResult.class);
    story.requests().stream()
        .filter(group -> group.outcome().isOneWay() == isOneWay)
        .forEach(
            group -> counts.merge(group.outcome().result(), group.times().getCount(), Long::sum));
    StringJoiner results = new StringJoiner(", ", " (", ")").setEmptyValue("");
    counts.forEach((result, count) -> results.add(count + " " + Records.formatConstant(result)));
    return describeCount(counts.values().stream().mapToLong(Long::longValue).sum(), isOneWay)
        + results;
  }

  private static String describeCount(ActorStory.RequestGroup group) {
    return describeCount(group.times().getCount(), group.outcome().isOneWay());
  }

  private static String describeCount(long count, boolean isOneWay) {
    return EventText.formatCount(count, isOneWay ? "one-way message" : "request");
  }

  private static String describeOutcome(ActorStory story, ActorStory.RequestGroup group) {
    ActorStory.CallOutcome outcome = group.outcome();
    int activation = findActivation(story, group);
    if (activation >= 0) {
      return "answered by activation " + (activation + 1) + " on node " + outcome.host();
    }
    return Records.formatConstant(outcome.result())
        + (outcome.refusal() == null ? "" : " (" + Records.formatConstant(outcome.refusal()) + ")");
  }

  private static String describeCallers(ActorStory.RequestGroup group) {
    return ", from "
        + EventText.describeNodes(group.callers())
        + ", until "
        + EventText.formatSeconds(group.times().getMax());
  }

  private static int findActivation(ActorStory story, ActorStory.RequestGroup group) {
    return story.history().findActivation(group.outcome().host(), group.outcome().fencingToken());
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
