package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.JoinMessages.SnapshotPage;
import io.kinetra.core.wire.JoinMessages.SnapshotRequest;
import io.kinetra.core.wire.JoinMessages.Welcome;
import org.jspecify.annotations.Nullable;

/** A member's side of joining: it answers requests, welcomes joiners and serves snapshots. */
final class AdmissionService {
  /** Four datagrams. A joiner pulls one page at a time. */
  private static final int PAGE_SLOT_COUNT = 256;

  private final ControlContext context;
  private final ViewHistory history;
  private final NoticeSender notices;
  private final int selfSlot;

  AdmissionService(
      ControlContext context, ViewHistory history, NoticeSender notices, int selfSlot) {
    this.context = context;
    this.history = history;
    this.notices = notices;
    this.selfSlot = selfSlot;
  }

  /** Answers a joiner: with a welcome if it has been admitted, otherwise with a notice. */
  void answerJoinRequest(long nowNanos, JoinRequest request) {
    View view = history.getView();
    int slot = view.findSlot(request.address());
    boolean isAdmitted = slot >= 0 && view.getJoinId(slot) == request.joinId();
    ViewRef admittingView = isAdmitted ? history.findRef(view.getGeneration(slot)) : null;
    FencedView parent = admittingView == null ? null : history.findParent(admittingView);
    if (admittingView != null && parent != null) {
      sendWelcome(request.address(), request.joinId(), parent.view(), admittingView, 1);
    } else if (admittingView != null && isFoundingView(history.findView(admittingView))) {
      context.send(request.address(), new Welcome(admittingView, request.joinId(), 0, 0, 1));
    } else if (!isAdmitted) {
      notices.send(nowNanos, request.address());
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
        sendWelcome(
            view.getAddress(admission.slot()),
            admission.joinId(),
            parent,
            view.getRef(),
            delta.admissions().size());
      }
    }
  }

  void handleSnapshotRequest(long nowNanos, NodeAddress source, SnapshotRequest request) {
    FencedView snapshot = history.findView(request.view());
    if (snapshot != null) {
      boolean hasFence = snapshot.fenceNanos() != ClusterState.NO_FENCE;
      boolean isLast = request.firstSlot() + PAGE_SLOT_COUNT >= snapshot.view().getSlotCount();
      byte[] slots = snapshot.view().encodeSlots(request.firstSlot(), PAGE_SLOT_COUNT);
      context.send(
          source,
          new SnapshotPage(
              request.view(),
              snapshot.view().getWireVersion(),
              snapshot.view().getStoreId(),
              snapshot.view().getStoreEpoch(),
              snapshot.view().getSlotCount(),
              request.firstSlot(),
              hasFence,
              hasFence ? snapshot.fenceNanos() - nowNanos : 0,
              slots,
              isLast ? history.encodeStepsBefore(request.view().number()) : new byte[0],
              snapshot.view().getDiscardViewNumber(),
              snapshot.view().getPauseSetting()));
    }
  }

  private static boolean isFoundingView(@Nullable FencedView fenced) {
    return fenced != null
        && fenced.view().getGeneration(fenced.view().getOldestSlot()) == fenced.view().getNumber();
  }

  private void sendWelcome(
      NodeAddress address, int joinId, View parent, ViewRef admittingView, int joinerCount) {
    int slot = parent.findLastSlot(address);
    int generation = slot < 0 ? 0 : parent.getLastGeneration(slot);
    int removalViewNumber =
        slot < 0 || parent.isOccupied(slot)
            ? admittingView.number()
            : parent.getRemovalViewNumber(slot);
    context.send(
        address, new Welcome(admittingView, joinId, generation, removalViewNumber, joinerCount));
  }
}
