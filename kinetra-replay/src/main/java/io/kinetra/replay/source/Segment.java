package io.kinetra.replay.source;

import io.kinetra.node.recording.SegmentHeader;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** One segment file whose header is readable; {@code length} is in bytes. */
public record Segment(Path file, long length, String buildId, SegmentHeader header) {
  /** Returns the wall clock's reading, in Unix nanoseconds, minus the monotonic clock's. */
  long getWallOffsetNanos() {
    return TimeUnit.MILLISECONDS.toNanos(header.startEpochMillis()) - header.startNanos();
  }
}
