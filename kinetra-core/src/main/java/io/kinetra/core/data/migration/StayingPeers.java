package io.kinetra.core.data.migration;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;

/** Tells a stop of the whole cluster from the failure of the last members that did not drain. */
final class StayingPeers extends DataComponent {
  private static final long NEVER = Long.MIN_VALUE;

  private final NodeAddress selfAddress;

  /** When the last of them failed or was cut off. */
  private long lossNanos = NEVER;

  private boolean hasCommandedPeer;
  private boolean hasForcedPeer;

  StayingPeers(DataContext context, NodeAddress selfAddress) {
    super(context);
    this.selfAddress = selfAddress;
  }

  /** Returns whether the current view has such a member, and {@code previous} had none. */
  boolean handleView(ShardTable previous) {
    View view = cluster.getView();
    IntList peers = view.listSlots(slot -> view.isDraining(slot) && slot != cluster.getSelfSlot());
    hasCommandedPeer = peers.intStream().anyMatch(view::isDrainCommanded);
    hasForcedPeer =
        peers
            .intStream()
            .anyMatch(
                slot -> !view.isDrainCommanded(slot) && !view.getProfile(slot).kinds().isEmpty());
    IntList earlierPeers = listSlots(previous.getView());
    if (!listSlots(cluster.getView()).isEmpty()) {
      lossNanos = NEVER;
      return earlierPeers.isEmpty();
    }
    if (!earlierPeers.isEmpty()
        && earlierPeers
            .intStream()
            .noneMatch(slot -> cluster.getShards().hasSameMember(slot, previous))) {
      lossNanos = time.getNowNanos();
    }
    return false;
  }

  /** Returns whether another member drains, but stays if its drain fails. */
  boolean hasCommandedPeer() {
    return hasCommandedPeer;
  }

  /** Returns whether another member must stop, and may have actors. */
  boolean hasForcedPeer() {
    return hasForcedPeer;
  }

  boolean isLostSince(long sinceNanos) {
    return lossNanos != NEVER && lossNanos >= sinceNanos;
  }

  private IntList listSlots(View view) {
    return view.listSlots(
        slot -> !view.isDraining(slot) && !view.getAddress(slot).equals(selfAddress));
  }
}
