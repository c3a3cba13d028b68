package io.kinetra.events;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a topic's log, as a reply or an update. The reply to an append has no
 * entries, and starts after the event.
 *
 * @param start the cursor before the first entry
 * @param isGap whether the log lacks the cursor that was read from
 * @param isFirst whether the log has nothing before {@code start}
 * @param isLast whether the log had nothing after these entries
 * @param otherSchemas the encoded schemas that may have written these entries, except the host's,
 *     which each member has compared when it joined
 */
public record EventPage(
    Cursor start,
    List<Entry> entries,
    boolean isGap,
    boolean isFirst,
    boolean isLast,
    List<byte[]> otherSchemas) {
  public EventPage(
      Cursor start, List<Entry> entries, boolean isGap, boolean isFirst, boolean isLast) {
    this(start, entries, isGap, isFirst, isLast, List.of());
  }

  /**
   * One entry.
   *
   * @param event the encoded event, or null where events may have been lost
   */
  public record Entry(Cursor cursor, byte @Nullable [] event) {
    /** What an entry counts beside its event, so that tiny events are bounded too. */
    private static final int OVERHEAD = 16;

    /** Returns the bytes that count against the retention. */
    public int getSize() {
      return OVERHEAD + (event == null ? 0 : event.length);
    }
  }
}
