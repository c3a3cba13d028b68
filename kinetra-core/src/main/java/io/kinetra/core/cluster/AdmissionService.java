package io.kinetra.core.cluster;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.JoinMessages.JoinRequest;
import io.kinetra.core.control.JoinMessages.SnapshotPage;
import io.kinetra.core.control.JoinMessages.SnapshotRequest;
import io.kinetra.core.control.JoinMessages.ViewNotice;
import io.kinetra.core.control.JoinMessages.Welcome;
import io.kinetra.core.transport.Addresses;
import io.kinetra.core.view.View;
import io.kinetra.core.view.ViewDelta;
import io.kinetra.core.view.ViewHistory;
import io.kinetra.core.view.ViewHistory.FencedView;
import io.kinetra.core.view.ViewRef;
import it.unimi.dsi.fastutil.longs.LongList;

/** A member's side of joining: notices, welcomes, snapshots and the search for lost nodes. */
final class AdmissionService {
  /** Four datagrams. A joiner pulls one page per round trip, which paces the transfer. */
  private static final int PAGE_SLOT_COUNT = 256;

  private static final long INVITATION_INTERVAL_NANOS = 500 * Durations.MILLISECOND;
  private static final long SWEEP_INTERVAL_NANOS = 2 * Durations.SECOND;
  private static final long SWEEP_RETRY_NANOS = 50 * Durations.MILLISECOND;
  private static final int SWEEP_COUNT = 3;
  private static final int MAX_SWEEP_ADDRESS_COUNT = 1_024;

  private final ControlContext context;
  private final ViewHistory history;
  private final ClusterMemory memory;
  private final int selfSlot;
  private long nextInvitationNanos;
  private long nextSweepNanos;
  private int remainingSweepCount;
  private int lostCursor;
  private int seedCursor;

  AdmissionService(
      ControlContext context, ViewHistory history, ClusterMemory memory, int selfSlot) {
    this.context = context;
    this.history = history;
    this.memory = memory;
    this.selfSlot = selfSlot;
  }

  void sendNotice(long address, boolean isPadded) {
    View view = history.getView();
    int slot = view.findLastSlot(address);
    int oldestSlot = view.getOldestSlot();
    context.send(
        address,
        new ViewNotice(
            view.getRef(),
            view.getMemberCount(),
            view.getGeneration(oldestSlot),
            view.getAddress(oldestSlot),
            context.config().getFingerprint(),
            slot < 0 ? 0 : view.getLastGeneration(slot),
            slot < 0 ? 0 : view.getRemovalViewNumber(slot),
            isPadded));
  }

  /** Answers a joiner: with a welcome if it has been admitted, otherwise with a notice. */
  void answerJoinRequest(JoinRequest request) {
    View view = history.getView();
    int slot = view.findSlot(request.address());
    boolean isAdmitted = slot >= 0 && view.getJoinId(slot) == request.joinId();
    ViewRef admittingView = isAdmitted ? history.findRef(view.getGeneration(slot)) : null;
    FencedView parent = admittingView == null ? null : history.findParent(admittingView);
    if (admittingView != null && parent != null) {
      sendWelcome(request.address(), request.joinId(), parent.view(), admittingView);
    } else if (!isAdmitted) {
      sendNotice(request.address(), request.isPadded());
    }
  }

  /**
   * Welcomes this member's share of the joiners of the current view, which spreads the snapshots.
   */
  void welcomeJoiners(View parent, ViewDelta delta) {
    if (delta.admissions().isEmpty()) {
      return;
    }
    View view = history.getView();
    int continuingCount = view.getMemberCount() - delta.admissions().size();
    int index = 0;
    for (int slot = 0; slot < selfSlot; slot++) {
      index += view.isOccupied(slot) && view.getGeneration(slot) < view.getNumber() ? 1 : 0;
    }
    // Two members welcome each joiner, so that one lost datagram does not delay it.
    for (int offset = 0; offset < Math.min(2, continuingCount); offset++) {
      int joinerIndex = (index + offset * (continuingCount / 2)) % continuingCount;
      if (joinerIndex < delta.admissions().size()) {
        ViewDelta.Admission admission = delta.admissions().get(joinerIndex);
        sendWelcome(admission.address(), admission.joinId(), parent, view.getRef());
      }
    }
  }

  void handleSnapshotRequest(long nowNanos, long source, SnapshotRequest request) {
    FencedView snapshot = history.findView(request.view());
    if (snapshot != null) {
      boolean hasFence = snapshot.fenceNanos() != ClusterState.NO_FENCE;
      byte[] slots = snapshot.view().encodeSlots(request.firstSlot(), PAGE_SLOT_COUNT);
      context.send(
          source,
          new SnapshotPage(
              request.view(),
              snapshot.view().getSlotCount(),
              request.firstSlot(),
              hasFence,
              hasFence ? snapshot.fenceNanos() - nowNanos : 0,
              slots));
    }
  }

  /** Sends a notice to the next evicted address and the next absent seed, twice a second. */
  void inviteLostNodes(long nowNanos) {
    if (nowNanos < nextInvitationNanos) {
      return;
    }
    boolean isSweep = remainingSweepCount > 0;
    remainingSweepCount -= isSweep ? 1 : 0;
    nextInvitationNanos = nowNanos + (isSweep ? SWEEP_RETRY_NANOS : INVITATION_INTERVAL_NANOS);
    inviteEvictedAddresses(isSweep ? MAX_SWEEP_ADDRESS_COUNT : 1);
    LongList seeds = memory.getSeeds();
    for (int i = 0; i < seeds.size(); i++) {
      seedCursor = (seedCursor + 1) % seeds.size();
      if (history.getView().findSlot(seeds.getLong(seedCursor)) < 0) {
        sendNotice(seeds.getLong(seedCursor), /* isPadded= */ false);
        return;
      }
    }
  }

  /** When one evicted node returns, a split has probably healed: invites all of them at once. */
  void sweepIfReturning(long nowNanos, long address) {
    View view = history.getView();
    int slot = view.findLastSlot(address);
    if (nowNanos >= nextSweepNanos && slot >= 0 && view.getEvictedAddress(slot) == address) {
      nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
      remainingSweepCount = SWEEP_COUNT;
      nextInvitationNanos = nowNanos;
    }
  }

  private void sendWelcome(long address, int joinId, View parent, ViewRef admittingView) {
    int slot = parent.findLastSlot(address);
    int generation = slot < 0 ? 0 : parent.getLastGeneration(slot);
    int removalViewNumber =
        slot < 0 || parent.isOccupied(slot)
            ? admittingView.number()
            : parent.getRemovalViewNumber(slot);
    context.send(address, new Welcome(admittingView, joinId, generation, removalViewNumber));
  }

  private void inviteEvictedAddresses(int maxCount) {
    View view = history.getView();
    int remainingCount = Math.min(maxCount, view.getSlotCount() - view.getMemberCount());
    for (int i = 0; i < view.getSlotCount() && remainingCount > 0; i++) {
      lostCursor = (lostCursor + 1) % view.getSlotCount();
      if (view.getEvictedAddress(lostCursor) != Addresses.NONE) {
        sendNotice(view.getEvictedAddress(lostCursor), /* isPadded= */ false);
        remainingCount--;
      }
    }
  }
}
