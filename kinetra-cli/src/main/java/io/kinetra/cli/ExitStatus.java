package io.kinetra.cli;

/** The exit statuses of every command. */
public final class ExitStatus {
  public static final int SUCCESS = 0;

  /** An invariant is violated, or two traces differ. */
  public static final int VIOLATION = 1;

  public static final int BAD_INPUT = 2;

  /** The command failed for another reason, such as an I/O error or a bug. */
  public static final int FAILURE = 3;

  private ExitStatus() {}
}
