package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The first event of a subscription. */
public final class TopicStart {
  /** The next event that is appended. */
  public static final TopicStart NEXT = new TopicStart(ClientFrame.Start.NEXT, "");

  /** The oldest event that the topic retains. */
  public static final TopicStart OLDEST = new TopicStart(ClientFrame.Start.OLDEST, "");

  private static final Pattern CURSOR_FORMAT = Pattern.compile("([0-9a-fA-F]{2}){1,32}");

  private final ClientFrame.Start start;
  private final String cursor;

  private TopicStart(ClientFrame.Start start, String cursor) {
    this.start = start;
    this.cursor = cursor;
  }

  /**
   * Returns the start after {@code cursor}.
   *
   * @throws IllegalArgumentException unless that is the cursor of an event or a position
   */
  public static TopicStart afterCursor(String cursor) {
    if (!CURSOR_FORMAT.matcher(cursor).matches()) {
      throw new IllegalArgumentException(
          "cursor=" + cursor + " must be that of an event or a position");
    }
    return new TopicStart(ClientFrame.Start.NEXT, cursor);
  }

  ClientFrame.Start getStart() {
    return start;
  }

  byte[] getCursor() {
    return HexFormat.of().parseHex(cursor);
  }
}
