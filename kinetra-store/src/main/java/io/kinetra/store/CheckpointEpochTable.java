package io.kinetra.store;

import io.kinetra.core.actor.StoreMembership;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.Transfer;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the epoch of any {@link CheckpointStore} as a checkpoint whose claim all nodes share, so a
 * store needs no method for it. The sequence keeps a late write from undoing a later epoch. Of two
 * foundings that write the same number, the last one stays, and the other's next check fails.
 *
 * <p>A check precedes its operation. One that overlaps a takeover is still ordered by its claim.
 */
final class CheckpointEpochTable implements EpochTable {
  private static final Writer WRITER = new Writer(EpochRow.KIND, "epoch", 1);
  private static final int TRANSFER_ATTEMPT_COUNT = 3;

  private final CheckpointStore store;
  private volatile long activeId;

  CheckpointEpochTable(CheckpointStore store) {
    this.store = store;
  }

  /** Returns whether {@code highestToken} is that of an actor, and not only of this table. */
  static boolean hasActorClaims(long highestToken) {
    return highestToken > WRITER.fencingToken();
  }

  @Override
  public Reading readEpoch(StoreMembership membership) throws Exception {
    return new Reading(store.getStoreId(), readRow(), StoreServer.UNKNOWN);
  }

  @Override
  public boolean mayBeInUse(@Nullable EpochRow row) throws Exception {
    return !(store instanceof InMemoryCheckpointStore)
        && (row != null || hasActorClaims(store.getHighestToken()));
  }

  @Override
  public void replaceRow(Reading reading, EpochRow next, StoreMembership membership)
      throws Exception {
    store.save(new Write(WRITER, next.number(), next.toBytes()));
  }

  @Override
  public void activate(Reading reading, StoreMembership membership) {
    EpochRow row = reading.row();
    activeId = row == null ? 0 : row.id();
  }

  @Override
  public boolean checkActive() throws Exception {
    EpochRow row = readRow();
    return row != null && row.id() == activeId;
  }

  /** The renewal writes nothing, but its check notices a takeover. */
  @Override
  public boolean isRenewalDue() {
    return true;
  }

  /** Throws if the store loads a name, but each time fails to transfer that name's claim. */
  void checkTransfer() {
    Exception cause = null;
    for (int attempt = 0; attempt < TRANSFER_ATTEMPT_COUNT; attempt++) {
      try {
        store.load(WRITER);
      } catch (Exception unavailable) {
        return; // A node starts while its store is down.
      }
      try {
        Transfer transfer = new Transfer(WRITER.fencingToken(), WRITER);
        if (store.transferAll(List.of(transfer)).equals(List.of(true))) {
          return;
        }
      } catch (Exception failure) {
        cause = failure;
      }
    }
    throw new IllegalArgumentException(
        store.getClass().getName()
            + ".transferAll must return true for "
            + WRITER
            + ", which holds its claim, or no actor could move"
            + (cause == null ? "" : ": " + cause.getMessage()),
        cause);
  }

  private @Nullable EpochRow readRow() throws Exception {
    Loaded loaded = store.load(WRITER);
    if (!loaded.isOwner()) {
      throw new IllegalStateException(
          store.getClass().getName() + ".load must accept the holder of a claim again: " + WRITER);
    }
    byte[] state = loaded.state();
    return state == null ? null : EpochRow.fromBytes(state);
  }
}
