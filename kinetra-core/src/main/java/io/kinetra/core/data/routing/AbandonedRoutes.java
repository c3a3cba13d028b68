package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * The members that this node has stopped waiting for, with messages perhaps still on the way.
 *
 * <p>Such a message is refused if it bounces. It can also reach its actor late, because the actor
 * moves there. So until the member has answered a {@code SYNC} or lost its last lease, later
 * messages of the same shards are flagged {@link Envelope#OVERTAKING}, and their actors refuse
 * older ones.
 */
final class AbandonedRoutes {
  private final OutputLog outputs;

  /** For each slot and shard, the id below which a bounce must not be sent again. */
  private final Int2ObjectOpenHashMap<Int2LongOpenHashMap> endIdsBySlot =
      new Int2ObjectOpenHashMap<>(0);

  private final BitSet flaggedShards = new BitSet(0);

  AbandonedRoutes(OutputLog outputs) {
    this.outputs = outputs;
  }

  /**
   * Stops waiting for the messages of {@code shard} to {@code slot} with ids below {@code nextId}.
   */
  void add(int slot, int shard, long nextId) {
    if (!endIdsBySlot.containsKey(slot)) {
      endIdsBySlot.put(slot, new Int2LongOpenHashMap(1));
      outputs.awaitMarkers(slot, () -> remove(slot));
    }
    outputs.addMarker(slot);
    endIdsBySlot.get(slot).put(shard, nextId);
    flaggedShards.set(shard);
  }

  boolean containsShardOf(ActorKey key) {
    return !endIdsBySlot.isEmpty() && flaggedShards.get(ShardTable.getShard(key));
  }

  /** Returns whether message {@code id} of {@code shard} was abandoned at {@code slot}. */
  boolean contains(int slot, int shard, long id) {
    Int2LongOpenHashMap endIds = endIdsBySlot.get(slot);
    return endIds != null && id < endIds.get(shard);
  }

  /** Hosts tell callers apart by generation, so the next one starts afresh. */
  void handleGenerationEnd() {
    endIdsBySlot.clear();
    flaggedShards.clear();
  }

  private void remove(int slot) {
    endIdsBySlot.remove(slot);
    flaggedShards.clear();
    for (Int2LongOpenHashMap endIds : endIdsBySlot.values()) {
      endIds.keySet().forEach((int shard) -> flaggedShards.set(shard));
    }
  }
}
