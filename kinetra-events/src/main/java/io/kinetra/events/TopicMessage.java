package io.kinetra.events;

import org.jspecify.annotations.Nullable;

/** A message to a topic, which answers with an {@link EventPage}. */
public sealed interface TopicMessage {
  /**
   * The result of {@link TopicKind#createAppend}.
   *
   * @param schema the encoded schema of {@code event}. It is null from release 0.4.0, and the host
   *     then records its own
   */
  record Append(byte[] event, byte @Nullable [] schema) implements TopicMessage {
    public Append(byte[] event) {
      this(event, null);
    }
  }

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
