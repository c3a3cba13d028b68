package io.kinetra.replay.actor;

import io.kinetra.recording.ProcessHeader;
import io.kinetra.recording.SegmentHeader;
import io.kinetra.recording.actor.ActivationHeader;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.ReplayedActor.MissingSteps;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What the replay of one activation showed, within the selected period. */
public final class ActivationResult {
  /** A step with the times at which its node ran it. */
  public record TimedStep(long localNanos, long wallNanos, ActorStep step) {}

  private final SegmentHeader segment;
  private final ActorName actor;
  private final long fencingToken;
  final List<TimedStep> steps = new ArrayList<>();
  private final List<MissingSteps> missingSteps = new ArrayList<>();
  final Set<String> notes = new LinkedHashSet<>();
  final Set<String> uncomparedReasons = new LinkedHashSet<>();
  long replayedCount;
  long skippedCount;
  boolean hasDifference;
  boolean hasSnapshotStart;
  boolean hasRecordedEnd;

  /** Whether inputs could not run although an earlier input of this activation did. */
  boolean isInterrupted;

  ActivationResult(SegmentHeader segment, ActivationHeader header) {
    this.segment = segment;
    actor = new ActorName(header.kindName(), header.name());
    fencingToken = header.fencingToken();
  }

  public ProcessHeader getProcess() {
    return segment.process();
  }

  /** Returns the application version that it ran, or the empty string if none is recorded. */
  public String getVersion() {
    return segment.applicationVersion();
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

  public List<MissingSteps> getMissingSteps() {
    return missingSteps;
  }

  /** Extends the latest range if this one continues it. */
  void addMissingSteps(long firstIndex, long lastIndex, String cause) {
    int last = missingSteps.size() - 1;
    if (last >= 0
        && missingSteps.get(last).lastIndex() == firstIndex - 1
        && missingSteps.get(last).cause().equals(cause)) {
      missingSteps.set(
          last, new MissingSteps(missingSteps.get(last).firstIndex(), lastIndex, cause));
    } else {
      missingSteps.add(new MissingSteps(firstIndex, lastIndex, cause));
    }
  }

  /** Makes the replay inconclusive, with the sentence {@code reason}. */
  void addUncompared(String reason) {
    uncomparedReasons.add(reason);
    notes.add(reason);
  }

  List<String> listNotes() {
    return Stream.concat(notes.stream(), missingSteps.stream().map(MissingSteps::describe))
        .toList();
  }

  /**
   * Returns whether it could not run or compare what was recorded, for another reason than a
   * difference.
   */
  boolean isIncomplete() {
    return !hasDifference
        && (isInterrupted
            || !uncomparedReasons.isEmpty()
            || (replayedCount == 0 && skippedCount > 0));
  }
}
