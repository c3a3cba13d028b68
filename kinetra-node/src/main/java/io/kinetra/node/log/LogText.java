package io.kinetra.node.log;

import io.kinetra.recording.actor.StackTraces;
import java.util.Locale;
import java.util.stream.Collectors;

/** Escapes users' text, so that it cannot forge a log line or control a terminal. */
public final class LogText {
  private static final int MAX_LINE_COUNT = 60;

  private LogText() {}

  /** Returns {@code text} in double quotes, with quotes and invisible characters escaped. */
  public static String quote(String text) {
    return '"' + escapeInvisible(text.replace("\\", "\\\\").replace("\"", "\\\"")) + '"';
  }

  /** Returns a stack trace whose lines are all indented, because messages may hold users' text. */
  public static String formatStackTrace(Throwable failure) {
    return StackTraces.format(failure)
        .lines()
        .limit(MAX_LINE_COUNT)
        .map(line -> "\n\t" + escapeInvisible(line.strip()))
        .collect(Collectors.joining());
  }

  /** Replaces control and formatting characters with their numbers. */
  public static String escapeInvisible(String text) {
    StringBuilder escaped = new StringBuilder();
    text.codePoints()
        .forEach(
            codePoint -> {
              switch (Character.getType(codePoint)) {
                case Character.CONTROL,
                    Character.FORMAT,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR ->
                    escaped.append(String.format(Locale.ROOT, "\\u%04x", codePoint));
                default -> escaped.appendCodePoint(codePoint);
              }
            });
    return escaped.toString();
  }
}
