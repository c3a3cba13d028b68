package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ContractMessages.ContractPage;
import io.kinetra.core.wire.ContractMessages.ContractRequest;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps nodes with conflicting {@link Contract}s out of one view. A profile holds only their
 * digest. A joiner downloads and compares the contracts of each other digest in the view, and is
 * admitted only once its request lists them all as verified. Equal digests need no message.
 */
public final class ContractExchange {
  private static final int PAGE_LENGTH = 4_096;
  private static final long CONFLICT_EXPIRY_NANOS = 5 * Durations.SECOND;

  private final ControlContext context;
  private final List<Contract> contracts;
  private final Long2IntOpenHashMap verifiedCounts = new Long2IntOpenHashMap(0);
  private final List<Long> verifiedDigests = new ArrayList<>();
  private Blocker conflict = Blocker.NONE;
  private long conflictNanos;

  public ContractExchange(ControlContext context) {
    this.context = context;
    contracts = context.identity().contracts();
  }

  /** Returns a member that the joiner has not verified and does not replace, or -1. */
  public static int findUnverifiedSlot(View view, JoinRequest request, int startSlot) {
    if (view.getProfiles().stream().allMatch(request::isCompatibleWith)) {
      return -1;
    }
    for (int offset = 0; offset < view.getSlotCount(); offset++) {
      int slot = (startSlot + offset) % view.getSlotCount();
      if (view.isOccupied(slot)
          && !request.isCompatibleWith(view.getProfile(slot))
          && !view.getAddress(slot).equals(request.address())) {
        return slot;
      }
    }
    return -1;
  }

  public List<Long> getVerifiedDigests() {
    return List.copyOf(verifiedDigests);
  }

  Blocker getBlocker(long nowNanos) {
    return nowNanos - conflictNanos < CONFLICT_EXPIRY_NANOS ? conflict : Blocker.NONE;
  }

  /** Offers this member's contracts if the joiner lacks them, or asks a member whose it lacks. */
  public void offerContracts(View view, JoinRequest request, boolean isDirect) {
    if (!request.isCompatibleWith(context.identity().profile())) {
      sendPage(request.address(), 0, 0);
    } else if (isDirect && findUnverifiedSlot(view, request, 0) >= 0) {
      int startSlot = context.random().nextInt(view.getSlotCount());
      context.send(view.getAddress(findUnverifiedSlot(view, request, startSlot)), request);
    }
  }

  public void handleRequest(NodeAddress source, ContractRequest request) {
    sendPage(source, request.firstIndex(), PAGE_LENGTH);
  }

  /** Compares a page and asks for the next. The next join request recovers from a loss. */
  public void handlePage(long nowNanos, NodeAddress source, ContractPage page) {
    if (!page.contracts().isEmpty() && page.firstIndex() != verifiedCounts.get(page.digest())) {
      return;
    }
    for (Contract members : page.contracts()) {
      for (Contract own : contracts) {
        String detail = own.name().equals(members.name()) ? own.findConflict(members) : null;
        if (detail != null) {
          conflict = new Blocker(Blocker.Reason.CONFLICT, 1, List.of(source), detail);
          conflictNanos = nowNanos;
          return;
        }
      }
      verifiedCounts.addTo(page.digest(), 1);
    }
    int verifiedCount = verifiedCounts.get(page.digest());
    if (verifiedCount < page.totalCount()) {
      context.send(source, new ContractRequest(verifiedCount));
    } else if (!verifiedDigests.contains(page.digest())) {
      verifiedDigests.add(page.digest());
    }
  }

  private void sendPage(NodeAddress destination, int firstIndex, int minLength) {
    List<Contract> page = new ArrayList<>();
    int length = 0;
    for (int index = firstIndex; index < contracts.size() && length < minLength; index++) {
      page.add(contracts.get(index));
      length += contracts.get(index).name().length() + contracts.get(index).content().length;
    }
    long digest = context.identity().profile().contractDigest();
    context.send(destination, new ContractPage(digest, contracts.size(), firstIndex, page));
  }
}
