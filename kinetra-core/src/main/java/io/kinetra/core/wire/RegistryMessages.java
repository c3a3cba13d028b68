package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.OPTIONAL;
import static io.kinetra.core.wire.Encoded.Form.OPTIONAL_SLOT;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the hosts, the primary and the backup of a name. */
public final class RegistryMessages {
  private RegistryMessages() {}

  /** A message that consists of a name and the token of its activation on the sender. */
  public interface EntryMessage extends DataMessage {
    ActorKey key();

    long token();
  }

  /**
   * Asks the primary for a name; {@code token} is 0 unless the sender reclaims it after its
   * eviction.
   */
  public record Claim(
      ActorKey key,
      long token,
      int evictionView,
      @Encoded(OPTIONAL) @Nullable Predecessor predecessor)
      implements DataMessage {}

  /** Grants the claim that was sent in {@code claimView}. */
  public record Grant(ActorKey key, long token, int claimView) implements DataMessage {}

  /**
   * The activation with {@code token} does not own the name; {@code claimView} is 0 unless this
   * answers a claim.
   */
  public record Deny(
      ActorKey key,
      long token,
      int claimView,
      @Encoded(OPTIONAL_SLOT) int ownerSlot,
      long ownerToken)
      implements DataMessage {}

  /** Tells a new primary of a registration. */
  public record Publish(ActorKey key, long token) implements EntryMessage {}

  /** Frees a name at its primary. */
  public record Release(ActorKey key, long token) implements EntryMessage {}

  /** Tells the backup where a name is. */
  public record Hint(ActorKey key, long token) implements EntryMessage {}

  /** Withdraws a {@link Hint}. */
  public record Unhint(ActorKey key, long token) implements EntryMessage {}

  /** The complete grant history of one shard in views {@code startView} to {@code endView} - 1. */
  public record HistorySegment(int shard, int startView, int endView, Long2IntMap lastViews) {
    /** Returns about how many bytes the segment takes in a {@link HandOff}. */
    public int estimateLength() {
      return 8 + 10 * lastViews.size();
    }
  }

  /** Passes grant history to the new primaries of its shards. */
  public record HandOff(List<HistorySegment> segments) implements DataMessage {
    public static HandOff read(WireReader reader) {
      List<HistorySegment> segments = new ArrayList<>();
      while (reader.getRemaining() > 0) {
        HistorySegment segment =
            new HistorySegment(
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                new Long2IntOpenHashMap(0));
        for (int count = reader.readVarInt(); count > 0; count--) {
          segment.lastViews().put(reader.readLong(), reader.readVarInt());
        }
        segments.add(segment);
      }
      return new HandOff(segments);
    }

    @Override
    public void write(WireWriter writer) {
      for (HistorySegment segment : segments) {
        writer.writeVarLong(segment.shard()).writeVarLong(segment.startView());
        writer.writeVarLong(segment.endView()).writeVarLong(segment.lastViews().size());
        for (Long2IntMap.Entry entry : segment.lastViews().long2IntEntrySet()) {
          writer.writeLong(entry.getLongKey()).writeVarLong(entry.getIntValue());
        }
      }
    }
  }

  /**
   * For each shard that the view with {@code viewId} moved, the 32-bit hashes of the names that
   * were not free.
   */
  public record TakenHashes(long viewId, Int2ObjectSortedMap<IntSet> hashesByShard)
      implements DataMessage {
    public static TakenHashes read(WireReader reader) {
      TakenHashes message = new TakenHashes(reader.readLong(), new Int2ObjectAVLTreeMap<>());
      for (int shard = 0; reader.getRemaining() > 0; ) {
        shard += reader.readVarInt();
        IntSet hashes = new IntOpenHashSet(0);
        for (int count = reader.readVarInt(); count > 0; count--) {
          hashes.add(reader.readInt());
        }
        message.hashesByShard.put(shard, hashes);
      }
      return message;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeLong(viewId);
      int previousShard = 0;
      for (Int2ObjectMap.Entry<IntSet> entry : hashesByShard.int2ObjectEntrySet()) {
        writer
            .writeVarLong(entry.getIntKey() - previousShard)
            .writeVarLong(entry.getValue().size());
        entry.getValue().forEach((int hash) -> writer.writeInt(hash));
        previousShard = entry.getIntKey();
      }
    }
  }
}
