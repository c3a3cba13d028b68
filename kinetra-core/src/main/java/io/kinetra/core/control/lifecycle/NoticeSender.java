package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.control.lease.LeaseManager;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.wire.JoinMessages.NoticeRequest;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import it.unimi.dsi.fastutil.objects.ObjectList;
import java.util.List;

/** Describes this member's view to nodes outside it, and keeps looking for lost ones. */
final class NoticeSender {
  private static final long INVITATION_INTERVAL_NANOS = 500 * Durations.MILLISECOND;
  private static final long SWEEP_INTERVAL_NANOS = 2 * Durations.SECOND;
  private static final int SWEEP_COUNT = 3;
  private static final int MAX_INVITED_SEED_COUNT = 3;

  /** Each invitation starts an entry test, whose first probes have full size. */
  private static final int SWEEP_SLICE_SIZE = 16;

  private static final long SWEEP_SLICE_NANOS = 8 * Durations.MILLISECOND;

  private final ControlContext context;
  private final ViewHistory history;
  private final LeaseManager leases;
  private final Lease lease;
  private final Readiness readiness;
  private final ClusterMemory memory;
  private long nextInvitationNanos;
  private long nextSweepNanos;
  private int remainingSliceCount;
  private int lostCursor;
  private int unlistedCursor;
  private int seedCursor;

  NoticeSender(
      ControlContext context,
      ViewHistory history,
      LeaseManager leases,
      Readiness readiness,
      ClusterMemory memory) {
    this.readiness = readiness;
    this.context = context;
    this.history = history;
    this.leases = leases;
    lease = leases.getLease();
    this.memory = memory;
  }

  void send(long nowNanos, NodeAddress address) {
    context.send(address, createNotice(nowNanos, address, lease.getContactCount(), 0));
  }

  void answer(long nowNanos, NodeAddress source, NoticeRequest request) {
    context.send(
        source, createNotice(nowNanos, source, lease.getContactCount(), request.sentNanos()));
  }

  /**
   * Returns whether {@code notice} outranks this member's side, if that has {@code size} voters.
   */
  boolean isOutrankedBy(long nowNanos, ViewNotice notice, int size) {
    return notice.outranks(createNotice(nowNanos, context.selfAddress(), size, 0));
  }

  /** Makes this side known to a lower one. */
  void answerIfHigher(long nowNanos, NodeAddress source, ViewNotice notice) {
    ViewNotice own = createNotice(nowNanos, source, lease.getContactCount(), 0);
    if (notice.hasQuorum() && own.outranks(notice)) {
      context.send(source, own);
    }
  }

  /**
   * Sends a notice to the next evicted address, the next one from before a recovery and the next
   * absent seeds, twice a second.
   */
  void inviteLostNodes(long nowNanos) {
    if (nowNanos < nextInvitationNanos) {
      return;
    }
    boolean isSweep = remainingSliceCount > 0;
    remainingSliceCount -= isSweep ? 1 : 0;
    nextInvitationNanos = nowNanos + (isSweep ? SWEEP_SLICE_NANOS : INVITATION_INTERVAL_NANOS);
    inviteEvictedAddresses(nowNanos, isSweep ? SWEEP_SLICE_SIZE : 1);
    List<NodeAddress> unlisted = memory.getStore().getUnlistedAddresses();
    if (!unlisted.isEmpty()) {
      unlistedCursor = (unlistedCursor + 1) % unlisted.size();
      memory.inviteOtherView(unlisted.get(unlistedCursor));
    }
    ObjectList<NodeAddress> seeds = memory.getSeeds();
    int remainingCount = isSweep ? 1 : MAX_INVITED_SEED_COUNT;
    for (int i = 0; i < seeds.size() && remainingCount > 0; i++) {
      seedCursor = (seedCursor + 1) % seeds.size();
      if (history.getView().findSlot(seeds.get(seedCursor)) < 0) {
        memory.inviteSeed(seeds.get(seedCursor));
        send(nowNanos, seeds.get(seedCursor));
        remainingCount--;
      }
    }
  }

  /** When one evicted node returns, a split has probably healed: invites all of them. */
  void sweepIfReturning(long nowNanos, NodeAddress address) {
    View view = history.getView();
    int slot = view.findLastSlot(address);
    if (nowNanos >= nextSweepNanos && slot >= 0 && view.getEvictedAddress(slot).equals(address)) {
      nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
      int vacantCount = view.getSlotCount() - view.getMemberCount();
      remainingSliceCount = SWEEP_COUNT * (vacantCount / SWEEP_SLICE_SIZE + 1);
      nextInvitationNanos = nowNanos;
    }
  }

  private void inviteEvictedAddresses(long nowNanos, int maxCount) {
    View view = history.getView();
    int remainingCount = Math.min(maxCount, view.getSlotCount() - view.getMemberCount());
    for (int i = 0; i < view.getSlotCount() && remainingCount > 0; i++) {
      lostCursor = (lostCursor + 1) % view.getSlotCount();
      if (!view.getEvictedAddress(lostCursor).isNone()) {
        send(nowNanos, view.getEvictedAddress(lostCursor));
        remainingCount--;
      }
    }
  }

  private ViewNotice createNotice(long nowNanos, NodeAddress address, int size, long echoNanos) {
    View view = history.getView();
    int slot = view.findLastSlot(address);
    int oldestSlot = view.getVoters().getOldestSlot();
    return new ViewNotice(
        view.getRef(),
        size,
        view.getGeneration(oldestSlot),
        view.getAddress(oldestSlot),
        lease.hasFreshQuorum(nowNanos)
            && readiness.getImpairment() == Impairment.NONE
            && leases.reachesLeaderDirectly(),
        echoNanos,
        context.config().getFingerprint(),
        slot < 0 ? 0 : view.getLastGeneration(slot),
        slot < 0 ? 0 : view.getRemovalViewNumber(slot),
        echoNanos == 0 ? List.of() : readiness.drawSample(),
        /* isPadded= */ echoNanos != 0);
  }
}
