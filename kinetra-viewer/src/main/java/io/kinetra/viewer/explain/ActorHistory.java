package io.kinetra.viewer.explain;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.EventType;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.ReplayedActor;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All activations of one name, in the order of their starts. Those of different kinds are unrelated
 * actors.
 *
 * @param overlaps when two of them ran at once
 */
public record ActorHistory(String name, List<Activation> activations, List<Overlap> overlaps) {
  /**
   * One activation.
   *
   * @param lifetime from its first event to its last, its process's end or the end of the run
   * @param ending {@code stopped}, {@code lost}, {@code crashed} (inferred), {@code unknown} after
   *     a gap in its host's events, or {@code open}
   * @param leases its host's leases during its lifetime
   * @param gaps when its host's events may be missing
   * @param replay null unless the trace is a replay of this actor's steps
   */
  public record Activation(
      String kindName,
      String name,
      int host,
      String fencingToken,
      Interval lifetime,
      String ending,
      List<Interval> running,
      List<Interval> suspended,
      List<Interval> leases,
      List<Interval> gaps,
      @Nullable ActivationReplay replay,
      @JsonIgnore List<TraceEvent> events) {
    boolean isSameActor(Activation other) {
      return kindName.equals(other.kindName) && name.equals(other.name);
    }

    /** Returns when it last ran, which a frozen host reports only much later. */
    long findRunningEndNanos() {
      return running.isEmpty() ? lifetime.endNanos() : running.get(running.size() - 1).endNanos();
    }
  }

  /** An interval in which the activations at two indexes both ran. */
  public record Overlap(int firstIndex, int secondIndex, Interval interval) {}

  /** Returns the index of the activation on {@code host} with the token, or -1. */
  public int findActivation(int host, long fencingToken) {
    String token = Long.toString(fencingToken);
    return IntStream.range(0, activations.size())
        .filter(
            i ->
                activations.get(i).host() == host
                    && activations.get(i).fencingToken().equals(token))
        .findFirst()
        .orElse(-1);
  }

  /** Returns the index of the activation that has answered {@code caller}, or -1. */
  int findActivation(ActorCaller caller) {
    String token = Long.toString(caller.fencingToken());
    return IntStream.range(0, activations.size())
        .filter(
            i ->
                activations.get(i).fencingToken().equals(token)
                    && activations.get(i).kindName().equals(caller.actor().kindName()))
        .max()
        .orElse(-1);
  }

  /** Returns the index of the earlier activation that ran last, which no duplicate is, or -1. */
  public int findPredecessor(int index) {
    return IntStream.range(0, index)
        .boxed()
        .max(Comparator.comparingLong(earlier -> activations.get(earlier).findRunningEndNanos()))
        .orElse(-1);
  }

  /** Reads the activations of {@code name}, which may have the form {@code KIND/NAME}. */
  public static ActorHistory read(TraceIndex index, String name) {
    Map<String, List<TraceEvent>> eventsByActivation = new LinkedHashMap<>();
    Map<String, List<TraceEvent>> stepsByActivation = new LinkedHashMap<>();
    for (TraceEvent event : index.readActor(new ActorSelector(name))) {
      if (event.getType() == EventType.ACTOR) {
        String id =
            Records.formatActivation(
                event.getNode(), Records.ActorChange.read(event).fencingToken());
        eventsByActivation.computeIfAbsent(id, unused -> new ArrayList<>()).add(event);
      } else if (event.getType() == EventType.STEP) {
        String id = Records.formatActivation(event.getNode(), ActorStep.read(event).fencingToken());
        stepsByActivation.computeIfAbsent(id, unused -> new ArrayList<>()).add(event);
      }
    }
    Map<Integer, HostHistory> hosts = new TreeMap<>();
    List<Activation> activations = new ArrayList<>();
    ReplayedActor replayed = index.getTrace().getDirectories().get(0).readReplayedActor();
    for (Map.Entry<String, List<TraceEvent>> entry : eventsByActivation.entrySet()) {
      List<TraceEvent> events = entry.getValue();
      List<TraceEvent> steps = stepsByActivation.getOrDefault(entry.getKey(), List.of());
      HostHistory host =
          hosts.computeIfAbsent(events.get(0).getNode(), node -> HostHistory.read(index, node));
      activations.add(
          buildActivation(
              events,
              host,
              index.getEndNanos(),
              lifetime -> ActivationReplay.find(replayed, events.get(0), lifetime, steps)));
    }
    return new ActorHistory(name, activations, findOverlaps(activations));
  }

  private static Activation buildActivation(
      List<TraceEvent> events,
      HostHistory host,
      long runEndNanos,
      Function<Interval, @Nullable ActivationReplay> replayFinder) {
    TraceEvent first = events.get(0);
    TraceEvent last = events.get(events.size() - 1);
    ActorEvent lastEvent = Records.ActorChange.read(last).event();
    TraceEvent processEnd = host.findProcessEnd(first.getTimeNanos());
    long endNanos = processEnd == null ? runEndNanos : processEnd.getTimeNanos();
    String ending =
        processEnd == null || Records.readProcessEvent(processEnd) == ProcessEvent.STOP
            ? "open"
            : "crashed";
    long observedEndNanos = host.findObservedEnd(new Interval(last.getTimeNanos(), endNanos));
    if (lastEvent == ActorEvent.STOPPED || lastEvent == ActorEvent.LOST) {
      endNanos = last.getTimeNanos();
      ending = Records.formatConstant(lastEvent);
    } else if (observedEndNanos < endNanos) {
      endNanos = observedEndNanos;
      ending = "unknown";
    }
    List<Interval> running = new ArrayList<>();
    List<Interval> suspended = new ArrayList<>();
    for (int i = 0; i < events.size(); i++) {
      long nextNanos = i + 1 < events.size() ? events.get(i + 1).getTimeNanos() : endNanos;
      long timeNanos = events.get(i).getTimeNanos();
      if (Records.ActorChange.read(events.get(i)).event() == ActorEvent.SUSPENDED) {
        suspended.add(new Interval(timeNanos, nextNanos));
      } else {
        // An unrecorded stop may lie in the time that its process did not flush.
        long runningEndNanos =
            i + 1 < events.size()
                ? nextNanos
                : host.findFlushedEnd(new Interval(first.getTimeNanos(), endNanos));
        running.addAll(new Interval(timeNanos, runningEndNanos).intersect(host.leases()));
      }
    }
    Interval lifetime = new Interval(first.getTimeNanos(), endNanos);
    return new Activation(
        Records.ActorChange.read(first).kindName(),
        Records.ActorChange.read(first).name().format(),
        first.getNode(),
        Long.toString(Records.ActorChange.read(first).fencingToken()),
        lifetime,
        ending,
        running,
        suspended,
        lifetime.intersect(host.leases()),
        lifetime.intersect(host.gaps()),
        replayFinder.apply(lifetime),
        events);
  }

  private static List<Overlap> findOverlaps(List<Activation> activations) {
    List<Overlap> overlaps = new ArrayList<>();
    for (int first = 0; first < activations.size(); first++) {
      long endNanos = activations.get(first).lifetime().endNanos();
      for (int second = first + 1;
          second < activations.size() && activations.get(second).lifetime().startNanos() < endNanos;
          second++) {
        if (!activations.get(first).isSameActor(activations.get(second))) {
          continue;
        }
        for (Interval running : activations.get(first).running()) {
          for (Interval common : running.intersect(activations.get(second).running())) {
            overlaps.add(new Overlap(first, second, common));
          }
        }
      }
    }
    return overlaps;
  }
}
