package io.kinetra.core.data.placement;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ShardTransitions;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.RegistrationScan;
import io.kinetra.core.event.MoveCause;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Moves the actors of the shards that a joiner has taken from this node after them, as their
 * transitions end. A group follows its hub. That balances the load, and spares the callers a
 * redirect.
 */
final class ShardFollowers extends DataComponent {
  private record Follower(PlacedActor actor, long dueNanos) {}

  /** Moves begin this long before the callers change their route, because they take time. */
  private static final long LEAD_NANOS = 750_000_000;

  private static final long RETRY_NANOS = 1_000_000_000;

  private static final long TIMEOUT_NANOS = 90_000_000_000L;

  /** A round tests at most this many actors, whether or not they can move. */
  private static final int MAX_TESTED_COUNT = 4_096;

  private final Registrar<? extends PlacedActor> registrar;
  private final Mover mover;
  private final Predicate<PlacedActor> isHeldByMachine;
  private final ObjectHeapPriorityQueue<Follower> followers =
      new ObjectHeapPriorityQueue<>(Comparator.comparingLong(Follower::dueNanos));
  private final RegistrationScan<? extends PlacedActor> scan;
  private final IncrementalTask scanTask;

  /** When the actors of each shard are due, for the shards that the running scan looks for. */
  private final Int2LongOpenHashMap dueNanosByShard = new Int2LongOpenHashMap(0);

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
    scan = registrar.createScan();
    scanTask = new IncrementalTask(time, this::scanNextSegment);
  }

  /** Queues the actors of the shards that this node has lost in the current view. */
  void addLostShards(ShardTable previous) {
    expiryNanos = time.getNowNanos() + TIMEOUT_NANOS;
    for (int shard : cluster.getShards().listMovedShards(previous)) {
      ShardTransitions.Transition transition = cluster.getTransitions().find(shard);
      if (transition != null
          && transition.formerSlot() == cluster.getSelfSlot()
          && transition.viewNumber() == cluster.getView().getNumber()) {
        dueNanosByShard.put(shard, transition.endNanos() - LEAD_NANOS);
      }
    }
    scan.restart();
    scanTask.start();
  }

  private int scanNextSegment() {
    if (scan.isComplete()) {
      dueNanosByShard.clear();
      dueNanosByShard.trim();
    }
    return scan.visitNext(
        actor -> {
          int shard = ShardTable.getShard(actor.getKey());
          if (dueNanosByShard.containsKey(shard)) {
            followers.enqueue(new Follower(actor, dueNanosByShard.get(shard)));
          }
        });
  }

  /** An idle node moves nothing, because redirects cost it little. */
  void runRound(boolean isIdle) {
    long nowNanos = time.getNowNanos();
    if (nowNanos > expiryNanos) {
      followers.clear();
      followers.trim();
    }
    Groups groups = new Groups(registrar::find, nowNanos);
    int testedCount = 0;
    while (!isIdle
        && Math.max(testedCount++, groups.getTakenCount()) < MAX_TESTED_COUNT
        && !followers.isEmpty()
        && followers.first().dueNanos() <= nowNanos
        && mover.canStartMoves()) {
      PlacedActor actor = followers.dequeue().actor();
      int slot = cluster.getPrimary(actor.getKey());
      if (actor.isEnded() || slot == cluster.getSelfSlot() || !mover.isKindMovable(actor)) {
        continue;
      }
      List<PlacedActor> group = mover.canMove(actor, slot) ? groups.takeGroup(actor) : List.of();
      if (group.isEmpty() || isHubOfMovableGroup(actor, group)) {
        if (group.stream().allMatch(member -> mover.canMove(member, slot))) {
          mover.startMoves(group, slot, MoveCause.LOAD);
        }
        // Even a move that has started may be postponed.
        followers.enqueue(new Follower(actor, nowNanos + RETRY_NANOS));
      }
    }
  }

  private boolean isHubOfMovableGroup(PlacedActor actor, List<PlacedActor> group) {
    return group.get(0).equals(actor)
        && group.size() < Groups.MAX_SIZE
        && group.stream().noneMatch(isHeldByMachine);
  }
}
