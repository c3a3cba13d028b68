package io.kinetra.core.data.ledger;

import io.kinetra.core.data.replica.ReplicaRecord;
import java.util.function.Consumer;

/**
 * The copy from which an activation starts.
 *
 * @param isReturned whether it is the own state of a removed host, which a complete row supersedes
 * @param releaser lets the other holder drop its copy, and runs its argument once that holder can
 *     no longer start the actor from it
 */
public record Origin(
    ReplicaRecord record, Evidence evidence, boolean isReturned, Consumer<Runnable> releaser) {
  /** What is known about the copy. */
  public enum Evidence {
    /** It has every confirmed change of its name. */
    SUFFICIENT,
    /** It has every confirmed change of its activation, and the row tells of any later one. */
    FINAL,
    /** A holder that is gone may have confirmed later changes. */
    DOUBTFUL
  }
}
