package io.kinetra.cli.support;

import io.kinetra.verify.report.Verdict;

/** The exit statuses of every command. */
public final class ExitStatus {
  public static final int SUCCESS = 0;

  /** An invariant is violated, or two traces differ. */
  public static final int VIOLATION = 1;

  public static final int BAD_INPUT = 2;

  /** The command failed for another reason, such as an I/O error or a bug. */
  public static final int FAILURE = 3;

  /** No invariant is violated, but the run could not test its promises. */
  public static final int INCONCLUSIVE = 4;

  private ExitStatus() {}

  public static int of(Verdict verdict) {
    return switch (verdict) {
      case PASS -> SUCCESS;
      case FAIL -> VIOLATION;
      case INCONCLUSIVE -> INCONCLUSIVE;
    };
  }
}
