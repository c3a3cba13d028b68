package io.kinetra.core.data.placement;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.event.MoveCause;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * Moves the actors of the shards that a joiner has taken from this node after them, unless they
 * have peers here. That balances the load, and spares their callers a redirect.
 */
final class ShardFollowers extends DataComponent {
  /** A member of a large cluster has about 13 donors, and so receives 260 actors a second. */
  private static final int MOVES_PER_TARGET_AND_ROUND = 5;

  private static final long TIMEOUT_NANOS = 60_000_000_000L;

  private final Registrar<? extends PlacedActor> registrar;
  private final Mover mover;
  private final Predicate<PlacedActor> isHeldByMachine;
  private final Int2ObjectLinkedOpenHashMap<ArrayDeque<PlacedActor>> actorsByTarget =
      new Int2ObjectLinkedOpenHashMap<>(0);
  private long expiryNanos;

  ShardFollowers(
      DataContext context,
      Registrar<? extends PlacedActor> registrar,
      Mover mover,
      Predicate<PlacedActor> isHeldByMachine) {
    super(context);
    this.registrar = registrar;
    this.mover = mover;
    this.isHeldByMachine = isHeldByMachine;
  }

  /** Queues the actors of the shards that this node had in {@code previous} and has lost. */
  void addLostShards(ShardTable previous) {
    int selfSlot = cluster.getSelfSlot();
    expiryNanos = time.getNowNanos() + TIMEOUT_NANOS;
    for (PlacedActor actor : registrar.listAll()) {
      int primary = cluster.getPrimary(actor.getKey());
      if (primary != selfSlot
          && previous.getPrimary(ShardTable.getShard(actor.getKey())) == selfSlot) {
        actorsByTarget.computeIfAbsent(primary, unused -> new ArrayDeque<>()).add(actor);
      }
    }
  }

  /** An idle node moves nothing, because redirects cost it little. */
  void runRound(boolean isIdle) {
    actorsByTarget.values().removeIf(queue -> queue.isEmpty() || time.getNowNanos() > expiryNanos);
    if (!isIdle) {
      actorsByTarget.forEach(this::startMoves);
    }
  }

  private void startMoves(int slot, ArrayDeque<PlacedActor> queue) {
    Groups groups = new Groups(registrar::find, time.getNowNanos());
    for (int count = Math.min(MOVES_PER_TARGET_AND_ROUND, queue.size());
        count > 0
            && mover.canStartMoves()
            && cluster.getView().isOccupied(slot)
            && !cluster.isShedding(slot);
        count--) {
      PlacedActor actor = queue.remove();
      if (cluster.getPrimary(actor.getKey()) == slot
          && mover.canMove(actor, slot)
          && groups.takeGroup(actor).size() == 1
          && !isHeldByMachine.test(actor)) {
        mover.startMove(actor, slot, MoveCause.LOAD);
      }
    }
  }
}
