package io.kinetra.replay.actor;

import io.kinetra.core.transport.Channel;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EntryType;
import io.kinetra.recording.RecordingConfig;
import io.kinetra.recording.SegmentHeader;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.replay.source.Segment;
import io.kinetra.replay.source.Warnings;
import io.kinetra.trace.Period;
import io.kinetra.trace.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Finds the processes whose rings all end while others still hear them, as on a full disk. Nothing
 * in their own recordings tells that from a crash.
 */
final class EarlyEndFinder {
  /** The rings of a crashed process may lack this much. */
  private static final long TOLERANCE_NANOS = 2_000_000_000;

  /** How much of the recordings around an end is aligned. */
  private static final long MARGIN_NANOS = 10_000_000_000L;

  /** A collection reads the nodes one after another, so the very last recording is no measure. */
  private static final double END_QUANTILE = 0.9;

  private EarlyEndFinder() {}

  /** Returns whether any ends before its period does, and warns of each. */
  static boolean reportEarlyEnds(
      List<Path> directories,
      List<RecordedProcess> dataRings,
      Function<SegmentHeader, Interval> periods,
      Warnings warnings)
      throws IOException {
    Map<Long, Long> endsByProcessId = findCandidates(dataRings, periods, warnings);
    if (endsByProcessId.isEmpty()) {
      return false;
    }
    RecordingSet recordings = RecordingSet.scan(directories);
    if (recordings.selectLastSegments().processes().isEmpty()) {
      return false; // Only control rings show who was heard.
    }
    LongSummaryStatistics ends =
        endsByProcessId.values().stream().mapToLong(Long::longValue).summaryStatistics();
    ClusterHistory history =
        ClusterHistory.build(
            recordings,
            new Period(
                WallClock.toInstant(ends.getMin() - MARGIN_NANOS).toString(),
                WallClock.toInstant(ends.getMax() + MARGIN_NANOS).toString()));
    boolean hasGap = false;
    for (ProcessHistory process : history.processes()) {
      Long endNanos = endsByProcessId.get(process.process().getHeader().process().id());
      if (endNanos != null
          && process.gaps().stream().anyMatch(gap -> gap.endNanos() > process.recordedEndNanos())) {
        hasGap = true;
        warnings.add(
            "the recordings of "
                + process.process().getAddress()
                + " end at "
                + WallClock.toInstant(endNanos)
                + ", but it may have run on");
      }
    }
    return hasGap;
  }

  /** Returns the Unix time at which each data ring ends, if that is early and without a stop. */
  private static Map<Long, Long> findCandidates(
      List<RecordedProcess> dataRings,
      Function<SegmentHeader, Interval> periods,
      Warnings warnings) {
    long collectionNanos = findCollectionEnd(dataRings);
    Map<Long, Long> endsByProcessId = new TreeMap<>();
    for (RecordedProcess process : dataRings) {
      long offsetNanos = process.computeWallOffsetNanos();
      long periodEndNanos = periods.apply(process.getHeader()).endNanos();
      long expectedNanos =
          periodEndNanos == Long.MAX_VALUE ? collectionNanos - offsetNanos : periodEndNanos;
      if (getLastSegment(process).header().startNanos() + TOLERANCE_NANOS < expectedNanos
          && !isReplacedBeforePeriod(process, dataRings, periods)
          && isRecordingActors(process)) {
        long endNanos = readUnexplainedEnd(process, warnings);
        if (endNanos < expectedNanos - TOLERANCE_NANOS) {
          endsByProcessId.put(process.getHeader().process().id(), endNanos + offsetNanos);
        }
      }
    }
    return endsByProcessId;
  }

  /**
   * Returns the Unix time that a collection includes on every node. It takes whole segments, so no
   * segment begins after its end, whereas their ends differ.
   */
  private static long findCollectionEnd(List<RecordedProcess> dataRings) {
    long[] startTimes =
        dataRings.stream()
            .mapToLong(
                process ->
                    getLastSegment(process).header().startNanos()
                        + process.computeWallOffsetNanos())
            .sorted()
            .toArray();
    return startTimes.length == 0 ? 0 : startTimes[(int) (startTimes.length * END_QUANTILE)];
  }

  private static boolean isReplacedBeforePeriod(
      RecordedProcess process,
      List<RecordedProcess> dataRings,
      Function<SegmentHeader, Interval> periods) {
    return dataRings.stream()
        .filter(other -> other.getAddress().equals(process.getAddress()))
        .map(RecordedProcess::getHeader)
        .anyMatch(
            other ->
                other.startEpochMillis() > process.getHeader().startEpochMillis()
                    && other.startNanos() <= periods.apply(other).startNanos());
  }

  private static Segment getLastSegment(RecordedProcess process) {
    List<Segment> segments = process.getSegments(Channel.DATA);
    return segments.get(segments.size() - 1);
  }

  private static boolean isRecordingActors(RecordedProcess process) {
    return !RecordingConfig.listActorKinds(
            process.readConfig(List.of(RecordingConfig.ACTOR_KINDS, RecordingConfig.DATA_INPUTS)))
        .isEmpty();
  }

  /** Returns the time of the last entry, or {@code Long.MAX_VALUE} after an orderly stop. */
  private static long readUnexplainedEnd(RecordedProcess process, Warnings warnings) {
    Segment last = getLastSegment(process);
    long endNanos = last.header().startNanos();
    try (EntryStream entries =
        new EntryStream(
            new RecordedProcess(process.index(), List.of(last), Long.MIN_VALUE, Long.MAX_VALUE),
            Channel.DATA,
            warnings)) {
      for (Entry entry = entries.peek(); entry != null; entries.advance(), entry = entries.peek()) {
        if (entry.getType() == EntryType.STOP) {
          return Long.MAX_VALUE;
        }
        endNanos = entry.getTimeNanos();
      }
    }
    return endNanos;
  }
}
