package io.kinetra.recording;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Dates the segments of one ring, oldest first, in Unix milliseconds. */
final class SegmentTimes {
  /** The start of a segment that precedes a backward step of unknown size between two processes. */
  static final long UNDATED = Long.MAX_VALUE;

  private SegmentTimes() {}

  /** Returns what the wall clock showed when each segment began. */
  static Map<Path, Long> getRecordedStarts(Map<Path, SegmentHeader> headersByFile) {
    Map<Path, Long> startsByFile = new LinkedHashMap<>();
    headersByFile.forEach((file, header) -> startsByFile.put(file, header.startEpochMillis()));
    return startsByFile;
  }

  /**
   * Returns each start on the wall clock as it is set now. The monotonic clock dates a process's
   * segments, and the correction at its start also applies to the end of its predecessor.
   *
   * @param first the first header of the running process
   * @param wallOffsetNanos the present wall time minus that process's monotonic time
   */
  static Map<Path, Long> computeCorrectedStarts(
      Map<Path, SegmentHeader> headersByFile, SegmentHeader first, long wallOffsetNanos) {
    Map<Path, Long> startsByFile = getRecordedStarts(headersByFile);
    List<Map.Entry<Path, SegmentHeader>> segments = new ArrayList<>(headersByFile.entrySet());
    Collections.reverse(segments);
    SegmentHeader oldest = first;
    long offsetNanos = wallOffsetNanos;
    boolean isDated = true;
    for (Map.Entry<Path, SegmentHeader> segment : segments) {
      SegmentHeader header = segment.getValue();
      if (header.process().id() != oldest.process().id()) {
        long successorNanos = oldest.startNanos() + offsetNanos;
        offsetNanos += header.getWallOffsetNanos() - oldest.getWallOffsetNanos();
        isDated &= header.startNanos() + offsetNanos <= successorNanos;
        oldest = header;
      } else if (header.startNanos() < oldest.startNanos()) {
        oldest = header;
      }
      startsByFile.put(
          segment.getKey(),
          isDated ? TimeUnit.NANOSECONDS.toMillis(header.startNanos() + offsetNanos) : UNDATED);
    }
    return startsByFile;
  }
}
