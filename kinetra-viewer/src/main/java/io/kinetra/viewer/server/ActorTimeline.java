package io.kinetra.viewer.server;

import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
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
import java.util.stream.IntStream;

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
    int first =
        story.history().overlaps().stream()
            .filter(overlap -> overlap.secondIndex() == second)
            .mapToInt(ActorHistory.Overlap::firstIndex)
            .max()
            .orElse(second - 1);
    int position = window.findPosition(timeNanos, ordinal);
    return new ActorComparison(
        first < 0 ? -1 : activations.get(second).lifetime().startNanos(),
        IntStream.of(first, second)
            .filter(index -> index >= 0)
            .mapToObj(index -> buildColumn(index, position))
            .toList());
  }

  private Column buildColumn(int activation, int position) {
    IntArrayList indexes = eventIndexes.get(activation);
    int found = IntArrays.binarySearch(indexes.elements(), 0, indexes.size(), position);
    int pastCount = found >= 0 ? found : -found - 1;
    Deque<ActorStep> steps = new ArrayDeque<>();
    for (int i = pastCount - 1;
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
    Map<String, String> previous = before;
    return new Column(
        activation,
        story.history().activations().get(activation).host(),
        callerIndexes
            .get(activation)
            .intStream()
            .filter(index -> index < position)
            .mapToObj(index -> ActorCaller.read(copyEvent(index)).player())
            .distinct()
            .toList(),
        state,
        state.keySet().stream()
            .filter(
                path -> !previous.isEmpty() && !Objects.equals(state.get(path), previous.get(path)))
            .toList(),
        IntStream.range(
                Math.max(0, pastCount - SIDE_LINE_COUNT),
                Math.min(indexes.size(), pastCount + SIDE_LINE_COUNT / 2))
            .mapToObj(i -> toLine(indexes.getInt(i), i >= pastCount))
            .toList());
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
