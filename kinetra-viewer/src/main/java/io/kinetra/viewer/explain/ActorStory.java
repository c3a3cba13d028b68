package io.kinetra.viewer.explain;

import io.kinetra.api.Refusal;
import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorMove;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.EventType;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.ActorEvents;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a trace holds about one actor.
 *
 * @param events its transitions, players, steps, exceptions and requests, in time order
 * @param omittedCount the requests that are left out of {@code events} for their number
 * @param requests what became of all calls, in the order of the first of each group
 * @param oneWaySteps how many one-way messages were accepted, dropped and handled
 */
public record ActorStory(
    ActorHistory history,
    List<TraceEvent> events,
    long omittedCount,
    List<RequestGroup> requests,
    List<OneWayGroup> oneWaySteps) {
  /** The answered requests, and the failed ones, are kept only up to this number each. */
  private static final int MAX_REQUEST_COUNT = 200_000;

  /**
   * How a call ended.
   *
   * @param host the node that answered, and {@code fencingToken} its activation, if one did
   */
  public record CallOutcome(
      boolean isOneWay,
      RequestResult result,
      @Nullable Refusal refusal,
      int host,
      long fencingToken) {}

  /** The calls that ended alike, the nodes that made them, and the times of their ends. */
  public record RequestGroup(CallOutcome outcome, BitSet callers, LongSummaryStatistics times) {
    RequestGroup(CallOutcome outcome) {
      this(outcome, new BitSet(), new LongSummaryStatistics());
    }
  }

  /**
   * The one-way messages with one {@code step}, such as {@code handled}, and its nodes and times.
   */
  public record OneWayGroup(String step, BitSet nodes, LongSummaryStatistics times) {
    OneWayGroup(String step) {
      this(step, new BitSet(), new LongSummaryStatistics());
    }
  }

  /** One thread's share of the search. */
  private static final class Tally {
    final Map<CallOutcome, RequestGroup> groups = new LinkedHashMap<>();
    final List<TraceEvent> answered = new ArrayList<>();
    final List<TraceEvent> failed = new ArrayList<>();

    final Map<String, OneWayGroup> oneWayGroups = new TreeMap<>();

    void add(TraceEvent event, AtomicLong[] keptCounts) {
      boolean isFailed =
          event.getType() == EventType.ONE_WAY ? addOneWayStep(event) : addRequest(event);
      if (keptCounts[isFailed ? 1 : 0].incrementAndGet() <= MAX_REQUEST_COUNT) {
        (isFailed ? failed : answered).add(event.copy());
      }
    }

    /** Returns whether the message was dropped. */
    private boolean addOneWayStep(TraceEvent event) {
      OneWayStep.Detail detail = OneWayStep.read(event).detail();
      String step = detail instanceof OneWayStep.Handled ? "handled" : "accepted";
      if (detail instanceof OneWayStep.Dropped dropped) {
        step = "dropped (" + Records.formatConstant(dropped.reason()) + ")";
      }
      OneWayGroup group = oneWayGroups.computeIfAbsent(step, OneWayGroup::new);
      group.nodes().set(event.getNode());
      group.times().accept(event.getTimeNanos());
      return detail instanceof OneWayStep.Dropped;
    }

    /** Returns whether the call failed. */
    private boolean addRequest(TraceEvent event) {
      Records.Request request = Records.Request.read(event);
      RequestGroup group =
          groups.computeIfAbsent(
              new CallOutcome(
                  request.isOneWay(),
                  request.result(),
                  request.refusal(),
                  request.host(),
                  request.fencingToken()),
              RequestGroup::new);
      group.callers().set(event.getNode());
      group.times().accept(event.getTimeNanos());
      return request.result() == RequestResult.REFUSED || request.result() == RequestResult.UNKNOWN;
    }

    void addAll(Tally other) {
      for (RequestGroup part : other.groups.values()) {
        RequestGroup group = groups.computeIfAbsent(part.outcome(), RequestGroup::new);
        group.callers().or(part.callers());
        group.times().combine(part.times());
      }
      for (OneWayGroup part : other.oneWayGroups.values()) {
        OneWayGroup group = oneWayGroups.computeIfAbsent(part.step(), OneWayGroup::new);
        group.nodes().or(part.nodes());
        group.times().combine(part.times());
      }
      answered.addAll(other.answered);
      failed.addAll(other.failed);
    }
  }

  /**
   * Requests are not indexed, so this searches the whole trace for them unless it is a replay's.
   */
  public static ActorStory read(TraceIndex index, String name) {
    ActorSelector selector = new ActorSelector(name);
    ActorHistory history = ActorHistory.read(index, name);
    List<TraceEvent> events = new ArrayList<>(index.readActor(selector));
    ActorEvents filter = new ActorEvents(selector, events);
    AtomicLong[] keptCounts = {new AtomicLong(), new AtomicLong()};
    Tally tally =
        Provenance.isReplay(index)
            ? new Tally()
            : index
                .getTrace()
                .scanActorStreams(Long.MIN_VALUE / 2, Long.MAX_VALUE)
                .fold(
                    filter::isCall,
                    Tally::new,
                    (part, event) -> part.add(event, keptCounts),
                    Tally::addAll);
    long omittedCount = 0;
    for (int i = 0; i < keptCounts.length; i++) {
      if (keptCounts[i].get() > MAX_REQUEST_COUNT) {
        omittedCount += keptCounts[i].get();
      } else {
        events.addAll(i == 0 ? tally.answered : tally.failed);
      }
    }
    events.sort(Comparator.comparingLong(TraceEvent::getTimeNanos));
    List<RequestGroup> requests = new ArrayList<>(tally.groups.values());
    requests.sort(Comparator.comparingLong(group -> group.times().getMin()));
    return new ActorStory(
        history, events, omittedCount, requests, List.copyOf(tally.oneWayGroups.values()));
  }

  /**
   * Returns the index of the activation that {@code event} belongs to or was answered by, or -1.
   */
  public int findActivation(TraceEvent event) {
    return switch (event.getType()) {
      case ACTOR ->
          history.findActivation(event.getNode(), Records.ActorChange.read(event).fencingToken());
      case MOVE -> history.findActivation(event.getNode(), ActorMove.read(event).fencingToken());
      case STEP -> history.findActivation(event.getNode(), ActorStep.read(event).fencingToken());
      case CALLER -> history.findActivation(ActorCaller.read(event));
      case REQUEST ->
          history.findActivation(
              Records.Request.read(event).host(), Records.Request.read(event).fencingToken());
      default -> findLatestActivation(event.getNode(), event.getTimeNanos());
    };
  }

  private int findLatestActivation(int host, long timeNanos) {
    return IntStream.range(0, history.activations().size())
        .filter(
            i ->
                history.activations().get(i).host() == host
                    && history.activations().get(i).lifetime().startNanos() <= timeNanos)
        .max()
        .orElse(-1);
  }
}
