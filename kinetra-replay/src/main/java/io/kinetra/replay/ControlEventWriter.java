package io.kinetra.replay;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.recording.RecordedEventSink;
import io.kinetra.node.recording.RecordedView;
import io.kinetra.verify.trace.NodeAddresses;
import io.kinetra.verify.trace.NodeTrace;
import io.kinetra.verify.trace.Records;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Writes the recorded events of a control loop to a trace. */
record ControlEventWriter(NodeTrace trace, NodeAddresses nodes) implements RecordedEventSink {
  @Override
  public void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {
    trace.onMember(nowNanos, member, generation, refutation, status, cause, reporter);
  }

  @Override
  public void onRecordedView(long nowNanos, RecordedView view) {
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
            IntArrayList.toList(view.added().stream().mapToInt(RecordedView.Occupant::slot))));
  }

  @Override
  public void onLease(long nowNanos, int viewNumber, long expiryNanos) {
    trace.onLease(nowNanos, viewNumber, expiryNanos);
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    trace.onDatagramRejected(nowNanos, source, reason);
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
