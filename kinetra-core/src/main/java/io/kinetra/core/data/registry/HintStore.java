package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ShardedMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Map;

/**
 * The backup's side of the registry: the hosts of names that are not on their primary. Hints keep
 * those names reachable while the primary is unresponsive or being rebuilt. The host validates
 * every delivery, so a stale hint costs a round trip and nothing else.
 */
final class HintStore extends DataComponent {
  /** A move hint saves callers a round trip to the primary while they still use the old route. */
  private static final long MOVE_HINT_NANOS = 2_000_000_000;

  private record Move(int slot, int generation, long expiryNanos) {}

  private final OwnedShards shards;
  private final ShardedMap<Entry> hints = new ShardedMap<>();
  private final ShardSweep departedHostSweep;

  /** The entries of the shards that have just left this node. They are only read. */
  private final Int2ObjectMap<Map<ActorKey, Entry>> lostEntries = new Int2ObjectOpenHashMap<>(0);

  /** The hosts of the actors that have just left this node. The older half expires as a whole. */
  private ShardedMap<Move> recentMoves = new ShardedMap<>();

  private ShardedMap<Move> olderMoves = new ShardedMap<>();
  private long rotationNanos = Long.MIN_VALUE;

  HintStore(DataContext context, OwnedShards shards) {
    super(context);
    this.shards = shards;
    departedHostSweep =
        new ShardSweep(
            time, shard -> hints.removeIf(shard, hint -> !hint.hasHostIn(cluster.getView())));
  }

  /** Returns the slot of the member that probably hosts {@code key}, or -1. */
  int findHost(ActorKey key) {
    rotateMovesIfDue();
    Move move = recentMoves.get(key);
    move = move == null ? olderMoves.get(key) : move;
    if (move == null || move.expiryNanos() <= time.getNowNanos()) {
      Entry lost =
          lostEntries.getOrDefault(ShardTable.getShard(key), Collections.emptyMap()).get(key);
      if (lost != null
          && lost.slot() != cluster.getSelfSlot()
          && lost.hasHostIn(cluster.getView())) {
        return lost.slot();
      }
    } else if (move.slot() != cluster.getSelfSlot()
        && cluster.getView().getGeneration(move.slot()) == move.generation()) {
      return move.slot();
    }
    Entry hint = hints.get(key);
    return hint == null || !hint.hasHostIn(cluster.getView()) ? -1 : hint.slot();
  }

  void addMove(ActorKey key, int slot) {
    rotateMovesIfDue();
    recentMoves.put(
        key,
        new Move(
            slot, cluster.getView().getGeneration(slot), time.getNowNanos() + MOVE_HINT_NANOS));
  }

  /** Notes that the actor of {@code key} is about to start on this node. */
  void removeMove(ActorKey key) {
    recentMoves.remove(key);
    olderMoves.remove(key);
    if (lostEntries
        .getOrDefault(ShardTable.getShard(key), Collections.emptyMap())
        .containsKey(key)) {
      addMove(key, cluster.getSelfSlot());
    }
  }

  /** Uses the entries of the shards that the current view took from this node as move hints. */
  void addLostEntries(Int2ObjectMap<Map<ActorKey, Entry>> entriesByShard) {
    lostEntries.putAll(entriesByShard);
    time.scheduleAfter(MOVE_HINT_NANOS, () -> removeLostEntries(entriesByShard));
  }

  void add(ActorKey key, Entry hint) {
    Entry existing = hints.get(key);
    if (isNeeded(ShardTable.getShard(key))
        && (existing == null || existing.token() <= hint.token())) {
      hints.put(key, hint);
    }
  }

  void remove(ActorKey key, Entry hint) {
    hints.remove(key, hint);
  }

  /** Drops the shards of which this node is neither the backup nor an unsettled primary. */
  void removeUnneededShards() {
    for (int shard : hints.listShards()) {
      if (!isNeeded(shard)) {
        hints.detachShard(shard);
      }
    }
  }

  void handleView(ShardTable previous) {
    removeUnneededShards();
    if (hints.getCount() > 0
        && !previous
            .getView()
            .listSlots(slot -> !cluster.getShards().hasSameMember(slot, previous))
            .isEmpty()) {
      departedHostSweep.addShards(hints.listShards());
    }
  }

  void clear() {
    hints.clear();
  }

  @SuppressWarnings("ReferenceEquality") // Equality would compare all entries.
  private void removeLostEntries(Int2ObjectMap<Map<ActorKey, Entry>> entriesByShard) {
    for (int shard : entriesByShard.keySet()) {
      if (lostEntries.get(shard) == entriesByShard.get(shard)) {
        lostEntries.remove(shard);
      }
    }
  }

  private void rotateMovesIfDue() {
    if (time.getNowNanos() >= rotationNanos) {
      rotationNanos = time.getNowNanos() + MOVE_HINT_NANOS;
      olderMoves = recentMoves;
      recentMoves = new ShardedMap<>();
    }
  }

  private boolean isNeeded(int index) {
    OwnedShards.Shard shard = shards.find(index);
    return shard == null
        ? cluster.getShards().findBackup(index) == cluster.getSelfSlot()
        : !shard.acquisition.isSettled();
  }
}
