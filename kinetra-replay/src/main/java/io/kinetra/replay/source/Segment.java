package io.kinetra.replay.source;

import io.kinetra.node.recording.SegmentHeader;
import java.nio.file.Path;

/** One segment file whose header is readable. */
public record Segment(Path file, String buildId, SegmentHeader header) {}
