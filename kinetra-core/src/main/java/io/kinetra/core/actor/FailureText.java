package io.kinetra.core.actor;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the application's exceptions, whose own methods are application code and may throw. */
public final class FailureText {
  private FailureText() {}

  /** Returns the class and the message of {@code failure}. */
  public static String describe(@Nullable Throwable failure) {
    if (failure == null) {
      return "null";
    }
    try {
      return Objects.requireNonNull(failure.toString());
    } catch (Throwable textFailure) {
      return failure.getClass().getName() + " (its text could not be produced)";
    }
  }

  /** Returns the stack frames of {@code failure}, or none. */
  public static List<StackTraceElement> listFrames(Throwable failure) {
    try {
      return List.of(failure.getStackTrace());
    } catch (Throwable traceFailure) {
      return List.of();
    }
  }
}
