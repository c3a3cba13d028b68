package io.kinetra.sim;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.sim.fabric.FabricAddresses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The events of a {@link SimulatedCluster} in time order, with run times and node indexes. */
public final class EventLog {
  /** A change in the membership table of {@code node}. */
  public record MemberChange(
      long timeNanos,
      int node,
      int member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause) {}

  /** A view that {@code node} installed. */
  public record ViewChange(long timeNanos, int node, int number, long id, int memberCount) {}

  /** A transition of an activation on {@code node}. */
  public record ActorChange(
      long timeNanos,
      int node,
      String kindName,
      String name,
      long fencingToken,
      ActorEvent event,
      @Nullable StopReason stopReason) {}

  /** A datagram that a loop of {@code node} discarded. */
  public record Rejection(long timeNanos, int node, int source, RejectReason reason) {}

  /** An exception from application code on {@code node}. */
  public record ApplicationFailure(long timeNanos, int node, String subject, Throwable failure) {}

  private final List<MemberChange> memberChanges = new ArrayList<>();
  private final List<ViewChange> viewChanges = new ArrayList<>();
  private final List<ActorChange> actorChanges = new ArrayList<>();
  private final List<Rejection> rejections = new ArrayList<>();
  private final List<ApplicationFailure> applicationFailures = new ArrayList<>();
  private final LongSupplier clock;
  private final int nodeCount;

  EventLog(LongSupplier clock, int nodeCount) {
    this.clock = clock;
    this.nodeCount = nodeCount;
  }

  public List<MemberChange> getMemberChanges() {
    return Collections.unmodifiableList(memberChanges);
  }

  public List<ViewChange> getViewChanges() {
    return Collections.unmodifiableList(viewChanges);
  }

  public List<ActorChange> getActorChanges() {
    return Collections.unmodifiableList(actorChanges);
  }

  public List<Rejection> getRejections() {
    return Collections.unmodifiableList(rejections);
  }

  public List<ApplicationFailure> getApplicationFailures() {
    return Collections.unmodifiableList(applicationFailures);
  }

  EventSink createSink(int node) {
    return new NodeSink(node);
  }

  private final class NodeSink implements EventSink {
    private final int node;

    NodeSink(int node) {
      this.node = node;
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
      int index = FabricAddresses.findNode(member, nodeCount);
      memberChanges.add(
          new MemberChange(clock.getAsLong(), node, index, generation, refutation, status, cause));
    }

    @Override
    public void onView(long nowNanos, View previous, View view) {
      viewChanges.add(
          new ViewChange(
              clock.getAsLong(), node, view.getNumber(), view.getId(), view.getMemberCount()));
    }

    @Override
    public void onActor(
        long nowNanos,
        String kindName,
        ActorKey key,
        long fencingToken,
        int generation,
        ActorEvent event,
        @Nullable StopReason stopReason) {
      actorChanges.add(
          new ActorChange(
              clock.getAsLong(), node, kindName, key.getName(), fencingToken, event, stopReason));
    }

    @Override
    public void onApplicationFailure(long nowNanos, String subject, Throwable failure) {
      applicationFailures.add(new ApplicationFailure(clock.getAsLong(), node, subject, failure));
    }

    @Override
    public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
      rejections.add(
          new Rejection(
              clock.getAsLong(), node, FabricAddresses.findNode(source, nodeCount), reason));
    }
  }
}
