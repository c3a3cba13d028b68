package io.kinetra.replay.actor;

import io.kinetra.node.recording.ProcessHeader;
import io.kinetra.node.recording.actor.ActivationHeader;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorStep;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What the replay of one activation showed, within the selected period. */
public final class ActivationResult {
  /** A step with the times at which its node ran it. */
  public record TimedStep(long localNanos, long wallNanos, ActorStep step) {}

  private final ProcessHeader process;
  private final ActorName actor;
  private final long fencingToken;
  final List<TimedStep> steps = new ArrayList<>();
  final Set<String> notes = new LinkedHashSet<>();
  long replayedCount;
  long skippedCount;
  boolean hasDifference;
  boolean hasSnapshotStart;

  /** Whether inputs could not run although an earlier input of this activation did. */
  boolean isInterrupted;

  ActivationResult(ProcessHeader process, ActivationHeader header) {
    this.process = process;
    actor = new ActorName(header.kindName(), header.name());
    fencingToken = header.fencingToken();
  }

  public ProcessHeader getProcess() {
    return process;
  }

  public ActorName getActor() {
    return actor;
  }

  public long getFencingToken() {
    return fencingToken;
  }

  /** Returns every step of a chosen actor; of others, those with an exception or a difference. */
  public List<TimedStep> getSteps() {
    return steps;
  }

  /** Returns whether it could not run what was recorded, for another reason than a difference. */
  boolean isIncomplete() {
    return !hasDifference && (isInterrupted || (replayedCount == 0 && skippedCount > 0));
  }
}
