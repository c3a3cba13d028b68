package io.kinetra.core.data.migration;

import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import org.jspecify.annotations.Nullable;

/** The cause of an activation that waits for its name; exactly one of its callbacks runs. */
public interface PendingStart {
  default StartReason getReason() {
    return StartReason.CREATED;
  }

  /** Returns the state to restore, or null. */
  default byte @Nullable [] getState() {
    return null;
  }

  void onStarted(long token);

  /** Runs with {@code START_FAILED} if the name was granted, and with another reason if not. */
  void onRefused(Refusal refusal);
}
