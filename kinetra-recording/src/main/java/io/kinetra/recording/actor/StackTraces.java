package io.kinetra.recording.actor;

import java.io.PrintWriter;
import java.io.StringWriter;

/** The text of an exception from application code, for a recording. */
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
    } catch (RuntimeException | StackOverflowError e) {
      return failure.getClass().getName() + " (its text could not be produced)";
    }
    return text.getBuffer().substring(0, Math.min(MAX_LENGTH, text.getBuffer().length()));
  }
}
