package io.kinetra.replay.actor;

import io.kinetra.core.transport.Channel;
import io.kinetra.recording.ActorSegment;
import io.kinetra.recording.SegmentHeader;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.Warnings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the parts of a period that the actor segments of a process lack, and warns of each. */
final class ActorGapFinder {
  private static final int NO_STRIPE = -1;

  private final Warnings warnings;
  private final Set<Path> tornFiles = new HashSet<>();

  ActorGapFinder(Warnings warnings) {
    this.warnings = warnings;
  }

  void addTornFile(Path file) {
    tornFiles.add(file);
    warnings.add("torn file " + file + ": its intact part is used");
  }

  /**
   * Returns whether records that may belong to {@code period} are missing within or after a
   * segment.
   */
  boolean reportGaps(List<ActorSegment> segments, Interval period) throws IOException {
    boolean hasGap = false;
    for (int i = 0; i < segments.size(); i++) {
      ActorSegment segment = segments.get(i);
      SegmentHeader next = i + 1 < segments.size() ? segments.get(i + 1).header() : null;
      if (period.overlaps(
          segment.header().startNanos(), next == null ? Long.MAX_VALUE : next.startNanos())) {
        hasGap |= reportGap(segment, next);
      }
    }
    return hasGap;
  }

  private boolean reportGap(ActorSegment segment, @Nullable SegmentHeader next) throws IOException {
    if (next == null && !segment.readStripe(NO_STRIPE, (type, id, body) -> {})) {
      addTornFile(segment.file());
    }
    if (tornFiles.contains(segment.file())) {
      return true;
    }
    if (next == null || !segment.hasGapBefore(next)) {
      return false;
    }
    warnings.add(
        "gap in the recorded actors of "
            + next.process().address()
            + " from the end of "
            + segment.file()
            + " to "
            + Instant.ofEpochMilli(next.startEpochMillis()));
    return true;
  }

  /**
   * Warns if segments before {@code first} are missing, and returns whether {@code period}
   * explicitly begins among them. A period without a start is compared with the data ring of {@code
   * process}.
   */
  boolean reportLateStart(SegmentHeader first, @Nullable RecordedProcess process, Interval period) {
    boolean hasStart = period.startNanos() != Long.MIN_VALUE;
    long expectedNanos =
        hasStart || process == null
            ? period.startNanos()
            : process.getSegments(Channel.DATA).get(0).header().startNanos();
    if (first.firstEntryIndex() == 0 || first.startNanos() <= expectedNanos) {
      return false;
    }
    warnings.add(
        "no recorded actors of "
            + first.process().address()
            + " before "
            + Instant.ofEpochMilli(first.startEpochMillis())
            + ", as when their ring has wrapped");
    return hasStart;
  }
}
