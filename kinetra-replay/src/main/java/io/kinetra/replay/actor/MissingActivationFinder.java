package io.kinetra.replay.actor;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.transport.Channel;
import io.kinetra.recording.ActorSegment;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EventDecoder;
import io.kinetra.recording.RecordedEventSink;
import io.kinetra.recording.RecordingConfig;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessSurvey;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.Segment;
import io.kinetra.replay.source.Warnings;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.WallClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the starts and ends of activations that a process's data ring holds and its actor ring
 * lacks.
 */
final class MissingActivationFinder implements RecordedEventSink {
  private record ActivationId(ActorName actor, long fencingToken) {}

  private record MissingEvent(long timeNanos, ActorName actor, @Nullable StopReason stopReason) {
    boolean isFailure() {
      return stopReason == StopReason.FAILED;
    }
  }

  private final RecordedProcess process;
  private final @Nullable ActorSelector selector;
  private final Interval period;
  private final Set<String> recordedKindNames;
  private final Map<ActivationId, ActivationResult> resultsById = new HashMap<>();
  private final List<MissingEvent> missingEvents = new ArrayList<>();

  MissingActivationFinder(
      RecordedProcess process,
      @Nullable ActorSelector selector,
      Interval period,
      List<ActivationResult> results) {
    this.process = process;
    this.selector = selector;
    this.period = period;
    recordedKindNames =
        RecordingConfig.listActorKinds(
            process.readConfig(List.of(RecordingConfig.ACTOR_KINDS, RecordingConfig.DATA_INPUTS)));
    results.forEach(
        result ->
            resultsById.put(new ActivationId(result.getActor(), result.getFencingToken()), result));
  }

  /** Returns whether any is missing, and warns of the first failure or else the first one. */
  boolean reportMissingEvents(List<ActorSegment> actorSegments, Warnings warnings) {
    if (recordedKindNames.isEmpty()) {
      return false;
    }
    long lastNanos = readEvents(selectDataSegments(actorSegments), warnings);
    if (selector == null) {
      // The rings are flushed and copied separately, so those of a busy node never end alike.
      missingEvents.removeIf(
          event ->
              !event.isFailure()
                  && lastNanos - event.timeNanos() < ProcessSurvey.MAX_UNFLUSHED_NANOS);
    }
    if (missingEvents.isEmpty()) {
      return false;
    }
    MissingEvent shown =
        missingEvents.stream()
            .filter(MissingEvent::isFailure)
            .findFirst()
            .orElse(missingEvents.get(0));
    warnings.add(
        "the recorded actors of "
            + process.getAddress()
            + " lack "
            + missingEvents.size()
            + " of the starts and ends in its data ring, such as the "
            + (shown.isFailure() ? "failure" : shown.stopReason() == null ? "start" : "end")
            + " of "
            + shown.actor()
            + " at "
            + WallClock.toInstant(shown.timeNanos() + process.computeWallOffsetNanos()));
    return true;
  }

  /** Between the first and the last actor segment, their own headers reveal a gap. */
  private List<Segment> selectDataSegments(List<ActorSegment> actorSegments) {
    List<Segment> segments = process.getSegments(Channel.DATA);
    List<Segment> selected = new ArrayList<>();
    for (int i = 0; i < segments.size(); i++) {
      long startNanos = segments.get(i).header().startNanos();
      long endNanos =
          i + 1 < segments.size() ? segments.get(i + 1).header().startNanos() : Long.MAX_VALUE;
      boolean isEnclosed =
          !actorSegments.isEmpty()
              && actorSegments.get(0).header().startNanos() <= startNanos
              && endNanos <= actorSegments.get(actorSegments.size() - 1).header().startNanos();
      if (!isEnclosed && period.overlaps(startNanos, endNanos)) {
        selected.add(segments.get(i));
      }
    }
    return selected;
  }

  /** Returns the time of the last entry. */
  private long readEvents(List<Segment> segments, Warnings warnings) {
    EventDecoder decoder = new EventDecoder(this);
    long lastNanos = 0;
    try (EntryStream entries =
        new EntryStream(
            new RecordedProcess(process.index(), segments, Long.MIN_VALUE, Long.MAX_VALUE),
            Channel.DATA,
            warnings)) {
      for (Entry entry = entries.peek(); entry != null; entries.advance(), entry = entries.peek()) {
        lastNanos = entry.getTimeNanos();
        try {
          decoder.decode(entry, /* isAfterGap= */ false);
        } catch (MalformedMessageException e) {
          entries.reportMalformedEntry(e);
        }
      }
    }
    return lastNanos;
  }

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    if ((event != ActorEvent.STARTED && stopReason == null)
        || !period.overlaps(nowNanos, nowNanos + 1)
        || !isSelected(kindName, key.getName())) {
      return;
    }
    ActorName actor = new ActorName(kindName, key.getName());
    ActivationResult result = resultsById.get(new ActivationId(actor, fencingToken));
    if (result == null || (stopReason != null && !result.hasRecordedEnd)) {
      missingEvents.add(new MissingEvent(nowNanos, actor, stopReason));
    }
  }

  private boolean isSelected(String kindName, String name) {
    return (recordedKindNames.contains(RecordingConfig.ALL_KINDS)
            || recordedKindNames.contains(kindName))
        && (selector == null || selector.matches(kindName, name));
  }
}
