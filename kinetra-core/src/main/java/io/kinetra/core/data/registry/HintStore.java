package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;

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
  private final Object2ObjectOpenHashMap<ActorKey, Entry> hints = new Object2ObjectOpenHashMap<>();

  /** The hosts of the names whose actor or shard has just left this node, oldest first. */
  private final Object2ObjectLinkedOpenHashMap<ActorKey, Move> moves =
      new Object2ObjectLinkedOpenHashMap<>(0);

  HintStore(DataContext context, OwnedShards shards) {
    super(context);
    this.shards = shards;
  }

  /** Returns the slot of the member that probably hosts {@code key}, or -1. */
  int findHost(ActorKey key) {
    removeExpiredMoves();
    Move move = moves.get(key);
    if (move != null && cluster.getView().getGeneration(move.slot()) == move.generation()) {
      return move.slot();
    }
    Entry hint = hints.get(key);
    return hint == null || !hint.hasHostIn(cluster.getView()) ? -1 : hint.slot();
  }

  void addMove(ActorKey key, int slot) {
    removeExpiredMoves();
    moves.putAndMoveToLast(
        key,
        new Move(
            slot, cluster.getView().getGeneration(slot), time.getNowNanos() + MOVE_HINT_NANOS));
  }

  void removeMove(ActorKey key) {
    moves.remove(key);
  }

  void add(ActorKey key, Entry hint) {
    if (isNeeded(key)) {
      hints.merge(key, hint, (first, second) -> first.token() > second.token() ? first : second);
    }
  }

  void remove(ActorKey key, Entry hint) {
    hints.remove(key, hint);
  }

  void removeObsolete() {
    hints.values().removeIf(hint -> !hint.hasHostIn(cluster.getView()));
    hints.keySet().removeIf(key -> !isNeeded(key));
  }

  private void removeExpiredMoves() {
    while (!moves.isEmpty()
        && moves.values().iterator().next().expiryNanos() <= time.getNowNanos()) {
      moves.removeFirst();
    }
  }

  private boolean isNeeded(ActorKey key) {
    int index = ShardTable.getShard(key);
    OwnedShards.Shard shard = shards.find(index);
    return shard == null
        ? cluster.getShards().findBackup(index) == cluster.getSelfSlot()
        : !shard.acquisition.isSettled();
  }
}
