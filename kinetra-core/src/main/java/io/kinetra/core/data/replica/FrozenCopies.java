package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one heir held of a host when it installed that host's removal (rule 2). The heirs' copies
 * together contain every record that the host has confirmed, or can still confirm. Each counts
 * against {@code replication.max_copy_size} until it is released.
 */
public final class FrozenCopies {
  private final MemberRef host;
  private final View lastView;
  private final int removalViewNumber;
  private final boolean hasLeft;
  private final HeldCopies records;

  FrozenCopies(int slot, View lastView, View removalView, HeldCopies records) {
    host = MemberRef.of(lastView, slot);
    this.lastView = lastView;
    removalViewNumber = removalView.getNumber();
    hasLeft = !removalView.isOccupied(slot) && removalView.getEvictedAddress(slot).isNone();
    this.records = records;
  }

  public MemberRef getHost() {
    return host;
  }

  /** Returns the last view that has the host. */
  public View getLastView() {
    return lastView;
  }

  public int getRemovalViewNumber() {
    return removalViewNumber;
  }

  /** Returns whether the host left by its own request, and no new process took its slot at once. */
  public boolean hasLeft() {
    return hasLeft;
  }

  /** Returns the host's last pair, which has this member, and may have a removed one. */
  public List<MemberRef> getHeirs() {
    return lastView.getPair(host.slot()).holders();
  }

  public int getCount() {
    return records.getCount();
  }

  public @Nullable ReplicaRecord get(ActorKey key) {
    return records.get(key);
  }

  /** Returns each key that is present throughout once, whatever is put or released meanwhile. */
  public Iterator<ActorKey> iterateKeys() {
    return records.iterateKeys();
  }

  /** Stores the other heir's record, even beyond the budget. */
  public void put(ActorKey key, ReplicaRecord record) {
    records.put(key, record);
  }

  public void release(ActorKey key) {
    records.remove(key);
  }
}
