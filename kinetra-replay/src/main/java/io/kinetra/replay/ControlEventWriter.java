package io.kinetra.replay;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.recording.RecordedView;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.Records;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the recorded events of a control loop to a trace. */
final class ControlEventWriter implements PeriodFilter {
  private record HeldMember(int generation, int refutation, MemberStatus status) {}

  private final NodeTrace trace;
  private final NodeAddresses nodes;
  private final NodeAddress ownAddress;
  private final Set<NodeAddress> reportedMembers = new HashSet<>();
  private final Map<NodeAddress, HeldMember> heldMembers = new LinkedHashMap<>();
  private final Set<RecordedView.Occupant> heldOccupants = new LinkedHashSet<>();
  private @Nullable RecordedView heldView;
  private ViewOrigin heldOrigin = ViewOrigin.UNKNOWN;
  private long heldExpiryNanos = Long.MIN_VALUE;
  private boolean isOpen;
  private boolean isBaseline;
  private boolean isTableComplete;

  ControlEventWriter(NodeTrace trace, NodeAddresses nodes, NodeAddress ownAddress) {
    this.ownAddress = ownAddress;
    this.trace = trace;
    this.nodes = nodes;
  }

  @Override
  public void open(long nowNanos) {
    isOpen = true;
    RecordedView view = heldView;
    if (view != null) {
      writeView(
          nowNanos,
          new RecordedView(
              view.id(),
              view.number(),
              view.memberCount(),
              true,
              0,
              List.copyOf(heldOccupants),
              List.of(),
              view.rules()),
          heldOrigin,
          /* wasInstalled= */ true);
      if (heldExpiryNanos > nowNanos) {
        onLease(nowNanos, view.number(), heldExpiryNanos);
      }
    }
    heldMembers.forEach(
        (member, held) ->
            onMember(
                nowNanos,
                member,
                held.generation(),
                held.refutation(),
                held.status(),
                MemberCause.VIEW,
                NodeAddress.NONE));
    heldMembers.clear();
  }

  @Override
  public void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {
    if (!isTableComplete) {
      reportedMembers.add(member);
    }
    if (isOpen) {
      trace.onMember(nowNanos, member, generation, refutation, status, cause, reporter);
    } else if (cause == MemberCause.VIEW
        && !member.equals(ownAddress)
        && (status == MemberStatus.DEAD || status == MemberStatus.LEFT)) {
      heldMembers.remove(member);
    } else {
      heldMembers.put(member, new HeldMember(generation, refutation, status));
    }
  }

  @Override
  public void setBaseline(boolean isInBaseline) {
    isBaseline = isInBaseline;
  }

  @Override
  public void onRecordedView(long nowNanos, RecordedView view, ViewOrigin origin) {
    if (isOpen) {
      writeView(nowNanos, view, origin, isBaseline);
    }
    if (isOpen && isTableComplete) {
      return;
    }
    if (view.isFirst()) {
      heldOccupants.clear();
    }
    view.removed().forEach(heldOccupants::remove);
    heldOccupants.addAll(view.added());
    heldOrigin = origin.extend(view.previousId(), heldOrigin);
    heldView = view;
  }

  @Override
  public void onLease(long nowNanos, int viewNumber, long expiryNanos) {
    if (isOpen) {
      trace.onLease(nowNanos, viewNumber, expiryNanos);
    } else {
      heldExpiryNanos = expiryNanos;
    }
    if (!isTableComplete && !reportedMembers.isEmpty()) {
      completeTable(nowNanos);
    }
  }

  /**
   * The baseline of an evicted node lists no members, and its next admission reports only those
   * that have changed. The others in its view are alive.
   */
  private void completeTable(long nowNanos) {
    isTableComplete = true;
    for (RecordedView.Occupant occupant : heldOccupants) {
      if (!reportedMembers.contains(occupant.address())) {
        onMember(
            nowNanos,
            occupant.address(),
            occupant.generation(),
            0,
            MemberStatus.ALIVE,
            MemberCause.VIEW,
            NodeAddress.NONE);
      }
    }
    reportedMembers.clear();
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    if (isOpen) {
      trace.onDatagramRejected(nowNanos, source, reason);
    }
  }

  private void writeView(
      long nowNanos, RecordedView view, ViewOrigin origin, boolean wasInstalled) {
    trace.recordView(
        nowNanos,
        new Records.ViewChange(
            view.id(),
            view.number(),
            view.memberCount(),
            view.isFirst(),
            view.previousId(),
            listMembers(view.added()),
            listMembers(view.removed()),
            IntArrayList.toList(view.added().stream().mapToInt(RecordedView.Occupant::slot)),
            origin,
            wasInstalled,
            view.rules()));
  }

  private IntArrayList listMembers(List<RecordedView.Occupant> occupants) {
    IntArrayList members = new IntArrayList();
    for (RecordedView.Occupant occupant : occupants) {
      members.add(nodes.findIndex(occupant.address()));
      members.add(occupant.generation());
    }
    return members;
  }
}
