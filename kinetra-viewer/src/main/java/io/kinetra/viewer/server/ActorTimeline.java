package io.kinetra.viewer.server;

import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.viewer.explain.ActivationReplay;
import io.kinetra.viewer.explain.ActorExplainer;
import io.kinetra.viewer.explain.ActorHistory;
import io.kinetra.viewer.explain.ActorStory;
import io.kinetra.viewer.explain.Chain;
import io.kinetra.viewer.explain.EventText;
import io.kinetra.viewer.server.ActorComparison.Column;
import io.kinetra.viewer.server.ActorComparison.Line;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A story whose events are sorted by activation, so that a step costs no pass over all of them. */
final class ActorTimeline {
  private static final int SIDE_LINE_COUNT = 2;

  final ActorStory story;
  private final EventWindow window;
  private final List<IntArrayList> eventIndexes = new ArrayList<>();
  private final List<IntArrayList> callerIndexes = new ArrayList<>();

  ActorTimeline(ActorStory story, long endNanos) {
    this.story = story;
    window = new EventWindow(story.events(), 0, endNanos + 1);
    for (int i = 0; i < story.history().activations().size(); i++) {
      eventIndexes.add(new IntArrayList());
      callerIndexes.add(new IntArrayList());
    }
    for (int i = 0; i < story.events().size(); i++) {
      int activation = story.findActivation(story.events().get(i));
      if (activation >= 0) {
        eventIndexes.get(activation).add(i);
        if (story.events().get(i).getType() == EventType.CALLER) {
          callerIndexes.get(activation).add(i);
        }
      }
    }
  }

  EventWindow getWindow() {
    return window;
  }

  synchronized List<Chain> explain(TraceIndex index) {
    return ActorExplainer.explain(index, story);
  }

  ActorComparison compare(long timeNanos, int ordinal) {
    List<ActorHistory.Activation> activations = story.history().activations();
    int startedCount =
        (int)
            activations.stream()
                .filter(activation -> activation.lifetime().startNanos() <= timeNanos)
                .count();
    int second = Math.min(activations.size(), Math.max(2, startedCount)) - 1;
    OptionalInt overlapping =
        story.history().overlaps().stream()
            .filter(overlap -> overlap.secondIndex() == second)
            .mapToInt(ActorHistory.Overlap::firstIndex)
            .max();
    int[] shown =
        IntStream.of(overlapping.orElse(story.history().findPredecessor(second)), second)
            .filter(index -> index >= 0)
            .toArray();
    int position = window.findPosition(timeNanos, ordinal);
    Iterator<Map<String, String>> states =
        ElementKeys.renameElements(
                IntStream.of(shown)
                    .boxed()
                    .flatMap(index -> restoreStates(index, position))
                    .toList())
            .iterator();
    List<Column> columns = new ArrayList<>();
    for (int index : shown) {
      columns.add(buildColumn(index, timeNanos, position, states.next(), states.next()));
    }
    return overlapping.isEmpty()
        ? new ActorComparison(-1, 0, columns)
        : new ActorComparison(
            activations.get(second).lifetime().startNanos(), findStartOrdinal(second), columns);
  }

  private int findStartOrdinal(int activation) {
    for (int index : eventIndexes.get(activation)) {
      if (story.events().get(index).getType() == EventType.ACTOR) {
        return window.findOrdinal(index);
      }
    }
    return 0;
  }

  private int countPastEvents(int activation, int position) {
    IntArrayList indexes = eventIndexes.get(activation);
    int found = IntArrays.binarySearch(indexes.elements(), 0, indexes.size(), position);
    return found >= 0 ? found : -found - 1;
  }

  /** Returns the activation's state before and after its latest step. */
  private Stream<Map<String, String>> restoreStates(int activation, int position) {
    IntArrayList indexes = eventIndexes.get(activation);
    Deque<ActorStep> steps = new ArrayDeque<>();
    for (int i = countPastEvents(activation, position) - 1;
        i >= 0 && (steps.isEmpty() || !steps.element().isWholeState());
        i--) {
      if (story.events().get(indexes.getInt(i)).getType() == EventType.STEP) {
        steps.push(ActorStep.read(copyEvent(indexes.getInt(i))));
      }
    }
    Map<String, String> state = new LinkedHashMap<>();
    Map<String, String> before = new LinkedHashMap<>();
    for (Iterator<ActorStep> next = steps.iterator(); next.hasNext(); ) {
      ActorStep step = next.next();
      before = next.hasNext() ? before : new LinkedHashMap<>(state);
      step.applyTo(state);
    }
    return Stream.of(before, state);
  }

  private Column buildColumn(
      int activation,
      long timeNanos,
      int position,
      Map<String, String> previous,
      Map<String, String> state) {
    IntArrayList indexes = eventIndexes.get(activation);
    int pastCount = countPastEvents(activation, position);
    ActorHistory.Activation facts = story.history().activations().get(activation);
    return new Column(
        activation,
        facts.host(),
        callerIndexes
            .get(activation)
            .intStream()
            .filter(index -> index < position)
            .mapToObj(index -> ActorCaller.read(copyEvent(index)).player())
            .distinct()
            .sorted()
            .toList(),
        state,
        state.keySet().stream()
            .filter(
                path -> !previous.isEmpty() && !Objects.equals(state.get(path), previous.get(path)))
            .toList(),
        explainState(facts, timeNanos, !state.isEmpty()),
        IntStream.range(
                Math.max(0, pastCount - SIDE_LINE_COUNT),
                Math.min(indexes.size(), pastCount + SIDE_LINE_COUNT / 2))
            .mapToObj(i -> toLine(indexes.getInt(i), i >= pastCount))
            .toList());
  }

  private static String explainState(
      ActorHistory.Activation activation, long timeNanos, boolean hasState) {
    ActivationReplay replay = activation.replay();
    if (replay == null) {
      return (hasState ? "As of its last exception or difference." : "Not re-executed.")
          + " replay --actor NAME --app JAR shows every step of a recorded kind.";
    }
    long latestNanos = Math.min(timeNanos, activation.lifetime().endNanos() - 1);
    return replay.stepGaps().stream()
        .filter(
            gap ->
                gap.interval().startNanos() <= latestNanos
                    && latestNanos < gap.interval().endNanos())
        .map(ActivationReplay.StepGap::text)
        .collect(Collectors.joining(" "));
  }

  private Line toLine(int index, boolean isFuture) {
    TraceEvent event = copyEvent(index);
    return new Line(
        event.getTimeNanos(),
        window.findOrdinal(index),
        Records.formatConstant(event.getType()),
        EventText.describe(event),
        isFuture);
  }

  /** Decoding moves an event's reader, and other requests share these events. */
  private TraceEvent copyEvent(int index) {
    return story.events().get(index).copy();
  }
}
