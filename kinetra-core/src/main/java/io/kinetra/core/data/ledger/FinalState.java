package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.ReplicaRecord;
import org.jspecify.annotations.Nullable;

/**
 * A replicated state that a process had when it stopped, and that the store may lack. The row
 * decides whether it is used, so it may be offered at any later time, and more than once.
 *
 * @param view shared by all states of one stop, if they are all that the member had
 * @param remnant if it is proven, it completes the row, and is otherwise only the newest state left
 * @param isSupplementary whether release 0.4.0 must not read it. That release ranks all states of
 *     an activation alike, so this unproven one could start instead of the host's
 * @param proofIndex 0 if the record is of {@code view}, and otherwise one more than the index of
 *     the {@link PendingProof} of its recovery
 */
public record FinalState(
    long clusterId,
    LastStore store,
    @Nullable FinalView view,
    Remnant remnant,
    boolean isSupplementary,
    int proofIndex) {
  /** Creates one that release 0.4.0 may read. */
  public FinalState(long clusterId, LastStore store, @Nullable FinalView view, Remnant remnant) {
    this(clusterId, store, view, remnant, /* isSupplementary= */ false, 0);
  }

  /** Returns the only entry of a member that had no state. It just carries {@code view}. */
  public static FinalState ofView(FinalView view) {
    byte[] metadata = new CopyHeader(CopyHeader.Use.IN_STORE, 0).encode();
    ReplicaRecord record = new ReplicaRecord(0, 0, metadata, new byte[0]);
    Remnant remnant = new Remnant(ActorKey.of("view", "view"), record, Remnant.Source.DOUBTFUL);
    return new FinalState(0, LastStore.NONE, view, remnant);
  }

  /** Returns false for the result of {@link #ofView}. */
  public boolean hasRecord() {
    return remnant.record().token() != 0;
  }

  /** Returns false also for a record that says "discard", which counts only with its view. */
  public boolean hasState() {
    return remnant.hasState();
  }

  public FinalState withView(@Nullable FinalView newView) {
    return new FinalState(clusterId, store, newView, remnant, isSupplementary, proofIndex);
  }

  public boolean isProven() {
    return remnant.isProven();
  }
}
