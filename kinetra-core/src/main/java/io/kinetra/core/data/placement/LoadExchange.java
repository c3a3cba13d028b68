package io.kinetra.core.data.placement;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.DataMessage;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the {@link LoadBalancer}, and its peers: the members with this node's kinds and
 * application version.
 */
final class LoadExchange extends DataComponent implements LoadBalancer.Peers {
  private static final int MAX_RELIEF_DRAW_COUNT = 64;

  private final SeededRandom random;

  /** Null until it is needed in the current view. The slots before {@link #drawnCount} are used. */
  private @Nullable IntList slots;

  private int drawnCount;

  LoadExchange(DataContext context, SeededRandom random) {
    super(context);

    this.random = random;
  }

  void handleView() {
    slots = null;
    drawnCount = 0;
  }

  boolean isPeer(int slot) {
    View view = cluster.getView();
    if (slot == cluster.getSelfSlot() || !view.isOccupied(slot) || view.isDraining(slot)) {
      return false;
    }
    MemberProfile own = view.getProfile(cluster.getSelfSlot());
    MemberProfile other = view.getProfile(slot);
    return !own.kinds().isEmpty()
        && own.kinds().equals(other.kinds())
        && own.applicationVersion().equals(other.applicationVersion());
  }

  @Override
  public int getCount() {
    return getSlots().size();
  }

  /**
   * Draws without replacement. A node that needs load also asks the backups of its shards, which
   * took their actors while it was away.
   */
  @Override
  public int drawSlot(boolean isUnderloaded) {
    int slot = isUnderloaded && random.nextInt(2) == 0 ? drawBackup() : -1;
    IntList all = getSlots();
    if (!isPeer(slot) && !all.isEmpty()) {
      drawnCount %= all.size();
      int index = drawnCount + random.nextInt(all.size() - drawnCount);
      slot = all.set(index, all.getInt(drawnCount));
      all.set(drawnCount++, slot);
    }
    return isPeer(slot) && !cluster.isUnresponsive(slot) && !cluster.isShedding(slot) ? slot : -1;
  }

  /** Like {@link #drawSlot}, but prefers other machines, because this one may be starved. */
  int drawReliefSlot() {
    int localSlot = -1;
    for (int index = 0; index < Math.min(getCount(), MAX_RELIEF_DRAW_COUNT); index++) {
      int slot = drawSlot(/* isUnderloaded= */ false);
      if (slot >= 0 && !cluster.getState().isOnOwnMachine(slot)) {
        return slot;
      }
      localSlot = Math.max(localSlot, slot);
    }
    return localSlot;
  }

  @Override
  public void send(int slot, DataMessage message) {
    sender.send(slot, message);
  }

  private int drawBackup() {
    ShardTable shards = cluster.getShards();
    int first = random.nextInt(ShardTable.SHARD_COUNT);
    for (int i = 0; i < ShardTable.SHARD_COUNT; i++) {
      int shard = (first + i) % ShardTable.SHARD_COUNT;
      if (shards.getPrimary(shard) == cluster.getSelfSlot()) {
        return shards.findBackup(shard, random.nextInt(ShardTable.BACKUP_COUNT));
      }
    }
    return -1;
  }

  private IntList getSlots() {
    if (slots == null) {
      slots = cluster.getView().listSlots(this::isPeer);
    }
    return slots;
  }
}
