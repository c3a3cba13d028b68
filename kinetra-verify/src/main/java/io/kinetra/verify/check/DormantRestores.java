package io.kinetra.verify.check;

import io.kinetra.trace.ReplicaStep.Version;
import java.util.ArrayDeque;

/**
 * The states that one process has restored without a following {@code onStart} or {@code
 * onStateLoss}. That is how the successor of an actor that has called {@code stop()} finishes it.
 */
final class DormantRestores {
  private record Restore(long timeNanos, Version version) {}

  private final ArrayDeque<Restore> restores = new ArrayDeque<>(0);

  void addRestore(long timeNanos, Version version) {
    restores.add(new Restore(timeNanos, version));
  }

  /** Forgets the latest restore if a callback has got its {@code version}. */
  void removeLatestRestore(Version version) {
    if (!restores.isEmpty() && restores.getLast().version().equals(version)) {
      restores.removeLast();
    }
  }

  /** Returns whether {@code version} was restored while the ended {@code activation} lasted. */
  boolean hasRestored(Activation activation, Version version) {
    return restores.stream()
        .anyMatch(
            restore ->
                restore.version().equals(version)
                    && restore.timeNanos() >= activation.startNanos
                    && restore.timeNanos() <= activation.stateNanos);
  }
}
