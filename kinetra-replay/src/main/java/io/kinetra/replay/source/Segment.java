package io.kinetra.replay.source;

import io.kinetra.recording.SegmentHeader;
import java.nio.file.Path;

/** One segment file whose header is readable; {@code length} is in bytes. */
public record Segment(Path file, long length, String buildId, SegmentHeader header) {}
