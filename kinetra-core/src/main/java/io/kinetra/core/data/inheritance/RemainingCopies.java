package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.replica.FrozenCopies;
import io.kinetra.core.data.replica.FrozenCopies.Cause;
import io.kinetra.core.data.replica.ReplicaRecord;

/**
 * The copies of one host that this node had at the end of a generation.
 *
 * @param isProvable whether a recovery may continue from them
 * @param awaitedSlot the other heir, if that must have survived too, or {@link Inheritance#NO_PEER}
 */
record RemainingCopies(FrozenCopies frozen, boolean isProvable, int awaitedSlot) {
  static RemainingCopies of(FrozenCopies frozen) {
    boolean isProvable =
        frozen.getCause() == Cause.GENERATION_ENDED
            || frozen.getCause() == Cause.GENERATION_ENDED_AFTER_REMOVAL;
    return new RemainingCopies(frozen, isProvable, Inheritance.NO_PEER);
  }

  /** Returns one of the copies as a remnant of the member in {@code selfSlot}. */
  Remnant toRemnant(ActorKey key, ReplicaRecord record, int selfSlot) {
    if (!isProvable) {
      return new Remnant(key, record, Remnant.Source.DOUBTFUL);
    }
    boolean isLowerHolder = frozen.getHeirs().stream().allMatch(heir -> heir.slot() >= selfSlot);
    // A view that this node has missed may have taken it out of the pair.
    int hostSlot =
        frozen.getCause() == Cause.GENERATION_ENDED_AFTER_REMOVAL
            ? frozen.getHost().slot()
            : Remnant.NO_SLOT;
    return Remnant.ofHolder(key, record, isLowerHolder, awaitedSlot, hostSlot);
  }
}
