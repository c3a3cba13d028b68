package io.kinetra.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Runs the steps of a timeline's resolution in time order and collects their events. */
final class StepQueue {
  /** At one instant, recoveries come first, so that a new fault finds the recovered node. */
  private enum Phase {
    RECOVERY,
    END_MARKER,
    INJECTION
  }

  private record Step(long timeNanos, Phase phase, long order, Runnable action) {}

  private final PriorityQueue<Step> pending =
      new PriorityQueue<>(
          Comparator.comparingLong(Step::timeNanos)
              .thenComparing(Step::phase)
              .thenComparingLong(Step::order));
  private final List<TimelineEvent> events = new ArrayList<>();
  private long stepCount;

  void addInjection(long timeNanos, int faultIndex, Runnable action) {
    pending.add(new Step(timeNanos, Phase.INJECTION, faultIndex, action));
  }

  void addRecovery(long timeNanos, Runnable action) {
    pending.add(new Step(timeNanos, Phase.RECOVERY, stepCount++, action));
  }

  void addEndMarker(long timeNanos, int faultIndex) {
    pending.add(
        new Step(
            timeNanos,
            Phase.END_MARKER,
            faultIndex,
            () -> emit(new TimelineEvent.Marker(timeNanos, faultIndex, false))));
  }

  void emit(TimelineEvent event) {
    events.add(event);
  }

  /** Runs every step up to and including {@code endNanos} and returns the emitted events. */
  List<TimelineEvent> runUntil(long endNanos) {
    while (!pending.isEmpty() && pending.element().timeNanos() <= endNanos) {
      pending.remove().action().run();
    }
    return List.copyOf(events);
  }
}
