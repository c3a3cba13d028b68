package io.kinetra.events;

import org.jspecify.annotations.Nullable;

/** A message to a topic, which answers with an {@link EventPage}. */
public sealed interface TopicMessage {
  /** The result of {@link TopicKind#createAppend}. */
  record Append(byte[] event) implements TopicMessage {}

  /**
   * Asks for the entries after {@code cursor}.
   *
   * @param isFromOldest without a cursor, whether to read from the log's start instead of its end
   */
  record Read(@Nullable Cursor cursor, boolean isFromOldest) implements TopicMessage {
    /** Starts the topic and counts as its use, but returns no entry. */
    public static final Read END = new Read(null, false);
  }
}
