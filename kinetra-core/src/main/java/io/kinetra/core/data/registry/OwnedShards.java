package io.kinetra.core.data.registry;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shards of which this node is the primary, and the time from which each may grant names. */
final class OwnedShards extends DataComponent {
  /** The shards that were acquired in one view. */
  static final class Acquisition {
    final int viewNumber;
    final long viewId;
    final long startNanos;

    /** The view that must settle: this one, or a later one; see {@link #needsSettledRemoval}. */
    int requiredViewNumber;

    /** Whether {@link #viewNumber} has settled, so that all present hosts' entries are known. */
    boolean isPublished;

    /** When every host's entries are known and no evicted host's lease remains. */
    long readyNanos = Long.MAX_VALUE;

    private Acquisition(View view, long startNanos) {
      viewNumber = view.getNumber();
      requiredViewNumber = viewNumber;
      viewId = view.getId();
      this.startNanos = startNanos;
    }

    boolean isSettled() {
      return readyNanos != Long.MAX_VALUE;
    }
  }

  /** One uninterrupted period as the primary of a shard. */
  static final class Shard {
    final int index;
    final Acquisition acquisition;

    /** The previous primary's slot, or -1 if it is gone; a joiner learns it from that member. */
    int formerPrimary;

    /** The first view from which the grant history of this shard is complete. */
    int historyStartView;

    /** Whether a name was granted to a successor before its predecessor's entry had arrived. */
    boolean hasEarlyTransfer;

    private Shard(int index, Acquisition acquisition, int formerPrimary) {
      this.index = index;
      this.acquisition = acquisition;
      this.formerPrimary = formerPrimary;
      historyStartView = acquisition.viewNumber;
    }

    boolean isReady(long nowNanos) {
      return nowNanos >= acquisition.readyNanos;
    }
  }

  private final Int2ObjectOpenHashMap<Shard> shards = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Acquisition> unsettled = new ArrayDeque<>();

  OwnedShards(DataContext context) {
    super(context);
  }

  @Nullable Shard find(int index) {
    return shards.get(index);
  }

  /** Returns the shard if this node has been its primary in every view since {@code viewNumber}. */
  @Nullable Shard findOwnedSince(int index, int viewNumber) {
    Shard shard = shards.get(index);
    return shard != null && shard.acquisition.viewNumber <= viewNumber ? shard : null;
  }

  Collection<Shard> getAll() {
    return shards.values();
  }

  void clear() {
    shards.clear();
    unsettled.clear();
  }

  /** Acquires the shards that the current table assigns to this node; returns those it lost. */
  List<Shard> handleView(ShardTable previous) {
    ShardTable table = cluster.getShards();
    int selfSlot = cluster.getSelfSlot();
    List<Shard> lost = new ArrayList<>();
    Acquisition acquisition = new Acquisition(table.getView(), time.getNowNanos());
    IntList removedSlots =
        previous.getView().listSlots(slot -> !table.hasSameMember(slot, previous));

    if (removedSlots.intStream().anyMatch(slot -> needsSettledRemoval(slot, previous.getView()))) {
      // A host that has published has entries, which wait by themselves. A crash loop would
      // otherwise raise the required view faster than views settle.
      unsettled.stream()
          .filter(earlier -> !earlier.isPublished)
          .forEach(earlier -> earlier.requiredViewNumber = acquisition.viewNumber);
    }
    unsettled.add(acquisition);
    boolean hasPrevious = previous.getView().getMemberCount() > 0;
    for (int index : table.listMovedShards(previous)) {
      int former = hasPrevious ? previous.getPrimary(index) : -1;
      if (former == selfSlot) {
        lost.add(shards.remove(index));
      } else if (table.getPrimary(index) == selfSlot) {
        shards.put(
            index,
            new Shard(index, acquisition, table.hasSameMember(former, previous) ? former : -1));
      }
    }
    return lost;
  }

  /**
   * A removed host may not have published its names. If it had backups, only their reservations
   * protect those. If it may have no fence, every member must first reject its queued output.
   */
  private boolean needsSettledRemoval(int slot, View previous) {
    View view = cluster.getView();
    return !previous.getPair(slot).isEmpty() || view.hasEnded(slot) || view.isOccupied(slot);
  }

  /** Sets the ready time of acquisitions whose view has settled; returns whether there were any. */
  boolean handleSettledView() {
    boolean hasChanged = false;
    int settledViewNumber = cluster.getState().settledViewNumber();
    unsettled.forEach(next -> next.isPublished |= next.viewNumber <= settledViewNumber);
    while (!unsettled.isEmpty() && unsettled.element().requiredViewNumber <= settledViewNumber) {
      // A member evicted before the view settled has not published, so its lease must expire first.
      unsettled.remove().readyNanos = Math.max(time.getNowNanos(), cluster.getState().fenceNanos());
      hasChanged = true;
    }
    return hasChanged;
  }
}
