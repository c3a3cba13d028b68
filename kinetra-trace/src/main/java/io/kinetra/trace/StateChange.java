package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import java.util.List;

/**
 * A step in the life of the state of an activation on the event's node.
 *
 * @param version the version of a checkpoint, or the number of messages that a moved state counts
 * @param startNanos when the step began
 */
public record StateChange(Step step, long fencingToken, long version, long startNanos) {
  private static final List<Step> STEPS = List.of(Step.values());

  /** The ordinal is the stored code, so new steps go last. */
  public enum Step {
    /** A restore has returned this version; 0 if there was no checkpoint. */
    RESTORED,
    /** A save of this version has been reported as durable. */
    SAVED,
    /** The activation began with the state that another one had handed over. */
    INHERITED
  }

  public static StateChange read(TraceEvent event) {
    WireReader body = event.openBody();
    return new StateChange(
        body.readChoice(STEPS),
        body.readLong(),
        body.readVarLong(),
        event.getTimeNanos() - body.readSignedVarLong());
  }
}
