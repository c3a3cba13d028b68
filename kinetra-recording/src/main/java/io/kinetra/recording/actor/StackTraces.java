package io.kinetra.recording.actor;

import io.kinetra.core.actor.FailureText;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** The text of an exception from application code, for a recording or a log. */
public final class StackTraces {
  private static final int MAX_LENGTH = 16 << 10;

  private StackTraces() {}

  /**
   * Returns the stack trace with its causes; it never throws, although the exception's own code
   * may.
   */
  public static String format(Throwable failure) {
    StringWriter text = new StringWriter();
    try {
      failure.printStackTrace(new PrintWriter(text));
    } catch (Throwable textFailure) {
      text.getBuffer().setLength(0);
      text.append(FailureText.describe(failure));
      FailureText.listFrames(failure).forEach(frame -> text.append("\n\tat " + frame));
    }
    return text.getBuffer().substring(0, Math.min(MAX_LENGTH, text.getBuffer().length()));
  }

  /**
   * Returns the message and the throwing method in a result of {@link #format}, or null if they say
   * nothing: the JVM omits both for an exception that compiled code throws often, and the stack or
   * the heap can run out anywhere. Identity hashes and the numbers of lambdas are left out.
   */
  public static @Nullable String findOrigin(String trace) {
    int frameStart = trace.indexOf("\n\tat ");
    int frameEnd = frameStart < 0 ? -1 : trace.indexOf('(', frameStart);
    return frameEnd < 0
            || trace.startsWith(StackOverflowError.class.getName())
            || trace.startsWith(OutOfMemoryError.class.getName())
        ? null
        : trace
            .substring(0, frameEnd)
            .replaceAll("@\\p{XDigit}+|\\$\\d+", "")
            .replaceAll("\\s+at (\\S*/)?", " at ");
  }
}
