package io.kinetra.replay.source;

import io.kinetra.core.transport.Channel;
import io.kinetra.recording.Entry;
import io.kinetra.recording.SegmentReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entries of one loop of one process, across its segments. At most one file is open. */
public final class EntryStream implements AutoCloseable {
  private final Iterator<Segment> segments;
  private final Warnings warnings;
  private final long toNanos;
  private @Nullable Segment segment;
  private @Nullable SegmentReader reader;
  private @Nullable Entry next;
  private long nextIndex;
  private boolean isAfterGap;

  public EntryStream(RecordedProcess process, Channel channel, Warnings warnings) {
    this.segments = process.getSegments(channel).iterator();
    this.warnings = warnings;
    this.toNanos = process.toNanos();
  }

  /** Returns the next entry without consuming it, or null at the end. */
  public @Nullable Entry peek() {
    try {
      while (next == null && (reader != null || openNextSegment())) {
        next = Objects.requireNonNull(reader).readEntry();
        if (next == null) {
          closeSegment();
        }
      }
      return isCut() ? null : next;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the stream has ended at the selected period's end, before the recording's. */
  public boolean isCut() {
    return next != null && next.getTimeNanos() > toNanos;
  }

  /** Returns the time of the first entry after the period, if the stream {@link #isCut}. */
  public long getCutEntryNanos() {
    return Objects.requireNonNull(next).getTimeNanos();
  }

  /** Returns whether entries are missing immediately before the one that {@link #peek} returned. */
  public boolean isAfterGap() {
    return isAfterGap;
  }

  /** Returns the number of entries that the loop produced before the next one. */
  public long getNextIndex() {
    return nextIndex;
  }

  /** Consumes the entry that {@link #peek} returned. */
  public void advance() {
    next = null;
    nextIndex++;
    isAfterGap = false;
  }

  /** Reports that the payload of the next entry cannot be decoded. */
  public void reportMalformedEntry(RuntimeException cause) {
    warnings.add(
        "undecodable entries in "
            + Objects.requireNonNull(segment).file()
            + ": "
            + cause.getMessage());
  }

  private boolean openNextSegment() throws IOException {
    if (!segments.hasNext()) {
      return false;
    }
    segment = segments.next();
    reader = SegmentReader.open(segment.file());
    isAfterGap |= segment.header().firstEntryIndex() != nextIndex;
    nextIndex = segment.header().firstEntryIndex();
    return true;
  }

  private void closeSegment() throws IOException {
    if (reader != null && segment != null) {
      if (reader.getEnding() == SegmentReader.Ending.TORN) {
        warnings.add("torn file " + segment.file() + ": readable up to entry " + nextIndex);
      }
      reader.close();
      reader = null;
    }
  }

  @Override
  public void close() {
    try {
      closeSegment();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
