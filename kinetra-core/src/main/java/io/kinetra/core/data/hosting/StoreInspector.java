package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.ApplicationCatalog.StoreSummary;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.StoreIds;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the id, the epoch and the highest token of this node's store, and asks for a view that has
 * them. After a founding or a recovery, that read takes the store over. It is repeated whenever the
 * store's guard needs it, as after a late takeover by an earlier recovery.
 */
final class StoreInspector {
  private static final long RETRY_NANOS = 1_000_000_000;

  /** Shorter than a recovery's fence, so that a store that is down delays no other actor. */
  private static final long EXPECTED_FLOOR_TIMEOUT_NANOS = 2_000_000_000;

  private final DataOutput output;
  private final ClusterContext cluster;
  private final boolean isExclusive;
  private int generation;
  private long ownStoreId;
  private @Nullable View publishedView;

  /** This process's last view of an earlier founding. */
  private @Nullable View formerView;

  /** The inspections that run, or wait for their repetition. */
  private int pendingCount;

  private long nextRepeatNanos = Long.MIN_VALUE;

  /** The view's epoch when the latest successful inspection began. */
  private StoreEpoch inspectedEpoch = StoreEpoch.NONE;

  StoreInspector(DataOutput output, ClusterContext cluster, boolean isExclusive) {
    this.cluster = cluster;
    this.output = output;
    this.isExclusive = isExclusive;
  }

  /** Must precede each effect that starts in the current view. */
  void publishMembership(@Nullable StoreEpochLink link) {
    ClusterState state = cluster.getState();
    View view = state.view();
    if (link != null) {
      link.setMembership(
          new StoreMembership(
              state.clusterId(),
              view.getMemberId(state.selfSlot()),
              state.generation(),
              view.getHostName(state.selfSlot()),
              view.getStoreEpoch(),
              /* hasViewEpochs= */ true,
              isExclusive,
              findMergedFounding(view)));
    }
  }

  /** Records {@code view}, and returns {@link StoreMembership#mergedFoundingId}. */
  private long findMergedFounding(View view) {
    View previous = publishedView;
    if (previous != null
        && previous.getStoreEpoch().foundingId() != view.getStoreEpoch().foundingId()) {
      formerView = previous;
    }
    publishedView = view;
    return formerView != null && listMemberIds(view).containsAll(listMemberIds(formerView))
        ? formerView.getStoreEpoch().foundingId()
        : 0;
  }

  private static LongSet listMemberIds(View view) {
    return LongOpenHashSet.toSet(
        view.listSlots(slot -> true).intStream().mapToLong(view::getMemberId));
  }

  void handleState(ActorSystem system, ClusterState state) {
    View view = state.view();
    int newGeneration = state.generation();
    if (newGeneration == generation) {
      return;
    }
    generation = newGeneration;
    StoreEpoch epoch = view.getStoreEpoch();
    if (ownStoreId == 0
        || StoreIds.canReplace(view.getStoreId(), ownStoreId)
        || epoch.number() == 0
        || epoch.foundingId() != inspectedEpoch.foundingId()) {
      pendingCount++;
      inspect(system, state, /* mayTakeOver= */ true);
    }
    if (view.getStoreId() == StoreIds.FLOOR_EXPECTED) {
      system.schedule(
          EXPECTED_FLOOR_TIMEOUT_NANOS,
          () ->
              output.sendCommand(
                  new ControlCommand.SetStoreId(
                      newGeneration, StoreIds.UNIDENTIFIED, StoreEpoch.NONE)));
    }
  }

  /** Returns true if {@link #repeatInspection} must follow. */
  boolean tryBeginRepeat(long nowNanos, @Nullable StoreEpochLink link) {
    if (link == null
        || !link.guard.isInspectionDue()
        || pendingCount > 0
        || nowNanos < nextRepeatNanos
        || !cluster.isLeased()) {
      return false;
    }
    pendingCount++;
    return true;
  }

  void repeatInspection(ActorSystem system) {
    inspect(system, cluster.getState(), cluster.isLeased());
  }

  private void inspect(ActorSystem system, ClusterState start, boolean mayTakeOver) {
    system.runEffect(
        ApplicationCatalog.INSPECT_STORE,
        mayTakeOver,
        outcome -> {
          if (outcome instanceof Outcome.Ok<StoreSummary> ok) {
            pendingCount--;
            nextRepeatNanos = system.getNanoTime() + RETRY_NANOS; // Its view comes first.
            cluster.setLacksStore(false);
            ownStoreId = Math.max(StoreIds.UNIDENTIFIED, ok.value().storeId());
            inspectedEpoch = start.view().getStoreEpoch();
            output.sendCommand(new ControlCommand.RaiseTokenFloor(ok.value().highestToken()));
            output.sendCommand(
                new ControlCommand.SetStoreId(start.generation(), ownStoreId, ok.value().epoch()));
          } else if (start.generation() == generation) {
            cluster.setLacksStore(ownStoreId == 0);
            // Without a lease, a later recovery may have replaced this founding.
            system.schedule(RETRY_NANOS, () -> inspect(system, start, cluster.isLeased()));
          } else {
            pendingCount--;
          }
        });
  }
}
