package io.kinetra.verify.check;

import io.kinetra.trace.DrainStep;
import io.kinetra.trace.PairRecord;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import java.util.Comparator;
import java.util.List;

/** An input of the cluster stage, which sees the events of all nodes in time order. */
sealed interface ClusterEvent {
  Comparator<ClusterEvent> ORDER =
      (left, right) ->
          left.timeNanos() != right.timeNanos()
              ? Long.compare(left.timeNanos(), right.timeNanos())
              : Integer.compare(left.node(), right.node());

  long timeNanos();

  int node();

  record Lifecycle(long timeNanos, int node, ProcessEvent event) implements ClusterEvent {}

  /** A real process has opened its sockets. */
  record SocketsOpen(long timeNanos, int node) implements ClusterEvent {}

  /** A process that is about to exit has written its final states. */
  record FinalStates(long timeNanos, int node) implements ClusterEvent {}

  /** A host plans to have no holder, because one was full. */
  record BackupsFull(long timeNanos, int node) implements ClusterEvent {}

  /** A subscription has begun with a gap, although its topic has not moved. */
  record FirstGap(long timeNanos, int node) implements ClusterEvent {}

  record Pairs(long timeNanos, int node, List<PairRecord> pairs) implements ClusterEvent {}

  record Drain(long timeNanos, int node, DrainStep step) implements ClusterEvent {}

  record Gap(long timeNanos, int node) implements ClusterEvent {}

  /** The start or end of a fault, or of an operator's recovery. */
  record Marker(long timeNanos, int node, Records.FaultMarker fault) implements ClusterEvent {}

  record Condition(long timeNanos, int node, Records.Condition condition) implements ClusterEvent {}

  /** A network queue overflowed. */
  record Congestion(long timeNanos, int node) implements ClusterEvent {}

  /** A change of a table, other than between alive and suspect within one generation. */
  record Member(long timeNanos, int node, Records.MemberChange change) implements ClusterEvent {}

  record View(long timeNanos, int node, Records.ViewChange change) implements ClusterEvent {}

  record Lease(long timeNanos, int node, long expiryNanos) implements ClusterEvent {}

  /** The node now has suspended activations, or has none any more. */
  record Suspension(long timeNanos, int node, boolean hasSuspended) implements ClusterEvent {}

  /**
   * A node took a generation that is not above {@code earlierGeneration}, or even one that it had.
   */
  record ReusedGeneration(
      long timeNanos, int node, int generation, int earlierGeneration, boolean isRepeated)
      implements ClusterEvent {}

  /** The actor of a {@code slow_handler} fault has started or ended on the node. */
  record SlowActor(long timeNanos, int node, boolean isStart, boolean isSerial)
      implements ClusterEvent {}

  record LateRequest(long timeNanos, int node, Records.Request request) implements ClusterEvent {}
}
