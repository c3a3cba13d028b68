package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The members that this node has stopped waiting for, with messages perhaps still on the way.
 *
 * <p>Such a message is refused if it bounces. It can also reach its actor late, because the actor
 * moves there. So until the member has answered a {@code SYNC} or lost its last lease, later
 * messages of the same shards are flagged {@link Envelope#OVERTAKING}, and their actors refuse
 * older ones.
 */
final class AbandonedRoutes {
  /** One name, or with a null {@code key} all names of {@code shard}. */
  private record Scope(int shard, @Nullable ActorKey key) {}

  private final OutputLog outputs;

  /** For each slot and {@link Scope}, the id below which a bounce must not be sent again. */
  private final Int2ObjectOpenHashMap<Object2LongOpenHashMap<Scope>> endIdsBySlot =
      new Int2ObjectOpenHashMap<>(0);

  private final BitSet flaggedShards = new BitSet(0);

  AbandonedRoutes(OutputLog outputs) {
    this.outputs = outputs;
  }

  /** Stops waiting for the messages to {@code slot} below {@code nextId}; see {@link Scope}. */
  void add(int slot, int shard, @Nullable ActorKey key, long nextId) {
    if (!endIdsBySlot.containsKey(slot)) {
      endIdsBySlot.put(slot, new Object2LongOpenHashMap<>(1));
      outputs.awaitMarkers(slot, () -> remove(slot));
    }
    outputs.addMarker(slot);
    endIdsBySlot.get(slot).put(new Scope(shard, key), nextId);
    flaggedShards.set(shard);
  }

  boolean containsShardOf(ActorKey key) {
    return !endIdsBySlot.isEmpty() && flaggedShards.get(ShardTable.getShard(key));
  }

  /** Returns whether message {@code id} for {@code key} was abandoned at {@code slot}. */
  boolean contains(int slot, ActorKey key, long id) {
    Object2LongOpenHashMap<Scope> endIds = endIdsBySlot.get(slot);
    int shard = ShardTable.getShard(key);
    return endIds != null
        && (id < endIds.getLong(new Scope(shard, key))
            || id < endIds.getLong(new Scope(shard, null)));
  }

  /** Hosts tell callers apart by generation, so the next one starts afresh. */
  void handleGenerationEnd() {
    endIdsBySlot.clear();
    flaggedShards.clear();
  }

  private void remove(int slot) {
    endIdsBySlot.remove(slot);
    flaggedShards.clear();
    for (Object2LongOpenHashMap<Scope> endIds : endIdsBySlot.values()) {
      endIds.keySet().forEach(scope -> flaggedShards.set(scope.shard()));
    }
  }
}
