package io.kinetra.viewer.explain;

import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.Records;
import io.kinetra.trace.ReplayedActor;
import io.kinetra.trace.TraceEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replay of all steps of an actor has found of one activation.
 *
 * @param version the application version that it ran, or empty
 */
public record ActivationReplay(String version, List<StepGap> stepGaps) {
  /** The time between the two steps, or the ends of the activation, that enclose missing ones. */
  public record StepGap(Interval interval, String text) {
    Step toStep(int host) {
      return new Step(interval.startNanos(), host, Step.Kind.GAP, text, false);
    }
  }

  /**
   * Returns null unless {@code replayed} covers the activation.
   *
   * @param start its first transition
   * @param steps its steps in order
   */
  static @Nullable ActivationReplay find(
      @Nullable ReplayedActor replayed,
      TraceEvent start,
      Interval lifetime,
      List<TraceEvent> steps) {
    if (replayed == null || !new ActorSelector(replayed.actor()).matches(start)) {
      return null;
    }
    long fencingToken = Records.ActorChange.read(start).fencingToken();
    for (ReplayedActor.Activation activation : replayed.activations()) {
      if (activation.node() == start.getNode() && activation.fencingToken() == fencingToken) {
        return new ActivationReplay(
            activation.version(),
            activation.missingSteps().stream()
                .map(missing -> locateGap(missing, lifetime, steps))
                .toList());
      }
    }
    String text =
        "All steps are missing: the recordings hold no input of this activation in this period. Their ring may have wrapped, or recording.actor_kinds may not name its kind.";
    return new ActivationReplay("", List.of(new StepGap(lifetime, text)));
  }

  private static StepGap locateGap(
      ReplayedActor.MissingSteps missing, Interval lifetime, List<TraceEvent> steps) {
    long startNanos = lifetime.startNanos();
    long endNanos = lifetime.endNanos();
    for (TraceEvent step : steps) {
      if (ActorStep.read(step).index() > missing.lastIndex()) {
        endNanos = step.getTimeNanos();
        break;
      }
      startNanos = step.getTimeNanos() + 1;
    }
    return new StepGap(new Interval(startNanos, endNanos), missing.describe());
  }
}
