package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.MemberRef;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one heir held of a host when it installed that host's removal (rule 2), or any holder at the
 * end of its own generation. The heirs' copies together contain every record that the host has
 * confirmed, or can still confirm. Each counts against {@code replication.max_copy_size} until it
 * is released.
 */
public final class FrozenCopies {
  /** Why the stream has ended. */
  public enum Cause {
    HOST_REMOVED,
    GENERATION_ENDED,
    /** As the last, but some member has been removed since the stream began. */
    GENERATION_ENDED_AFTER_REMOVAL,
    /**
     * As the last, but the host's pair does not name this member. So its names may have moved, and
     * lost their newer copies.
     */
    GENERATION_ENDED_OUTSIDE_PAIR
  }

  private final MemberRef host;
  private final List<MemberRef> heirs;
  private final HeldCopies records;
  private final Cause cause;
  private final boolean isDemoted;

  FrozenCopies(
      MemberRef host, List<MemberRef> heirs, HeldCopies records, Cause cause, boolean isDemoted) {
    this.host = host;
    this.heirs = heirs;
    this.records = records;
    this.cause = cause;
    this.isDemoted = isDemoted;
  }

  public MemberRef getHost() {
    return host;
  }

  /** Returns the host's last pair, which may have a removed member. */
  public List<MemberRef> getHeirs() {
    return heirs;
  }

  public Cause getCause() {
    return cause;
  }

  /** Returns whether the host relies on this heir to ask the store, whatever a header says. */
  public boolean isDemoted() {
    return isDemoted;
  }

  /** Passes every copy to {@code visitor}; it is only for a loop that runs no more. */
  public void forEachCopy(BiConsumer<ActorKey, ReplicaRecord> visitor) {
    records.forEachCopy(visitor);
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
