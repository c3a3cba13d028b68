package io.kinetra.store;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** An operation is not confirmed, because its guard has found another epoch, server or standby. */
final class EpochEndedException extends SQLException {
  private static final long serialVersionUID = 1;

  EpochEndedException() {
    super("the checkpoint store has changed its epoch or its server");
  }

  /** An application's wrapper of a store may have wrapped the exception too. */
  static boolean isCauseOf(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof EpochEndedException || isCauseOf(failure.getCause()));
  }
}
