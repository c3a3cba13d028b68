package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.Records;
import io.kinetra.trace.RegistrationStep;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.StateChange;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.ViewHistory;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of the name stage, which sees the events of each name in time order. */
sealed interface NameEvent {
  Comparator<NameEvent> ORDER =
      (left, right) ->
          left.timeNanos() != right.timeNanos()
              ? Long.compare(left.timeNanos(), right.timeNanos())
              : Integer.compare(left.node(), right.node());

  long timeNanos();

  int node();

  record Transition(
      long timeNanos,
      int node,
      Activation activation,
      ActorEvent event,
      int generation,
      @Nullable StopReason stopReason)
      implements NameEvent {}

  /** A lookup that returned an owner or {@code NOT_FOUND}. */
  record Answer(long timeNanos, int node, Records.Lookup lookup) implements NameEvent {}

  /**
   * A call that failed, or a request whose reply was slow.
   *
   * @param primary the name's primary in the caller's view, or -1 if the trace lacks it
   * @param backups the name's backups in that view; empty if the trace lacks them
   * @param isLeased whether the caller held a lease when the call began and when it ended
   */
  record Call(
      long timeNanos,
      int node,
      long nameId,
      long startNanos,
      RequestResult result,
      @Nullable Refusal refusal,
      boolean isLookup,
      boolean isLeased,
      int primary,
      List<Integer> backups)
      implements NameEvent {
    String describeFailure() {
      return "name="
          + WorkloadNames.format(nameId)
          + " did not answer node="
          + node
          + " ("
          + Records.formatConstant(refusal != null ? refusal : result)
          + ")";
    }
  }

  /** An answered call to a name that has had a failed one. */
  record Reply(long timeNanos, int node, long nameId) implements NameEvent {}

  /** The failed requests to untraced names that began in the second from {@code startNanos}. */
  record UntracedFailures(long timeNanos, int node, long startNanos, long count, long unknownCount)
      implements NameEvent {}

  /** Requests to untraced names were refused as {@code STATE_LOST} before {@code timeNanos}. */
  record UntracedLosses(long timeNanos, int node) implements NameEvent {}

  /** The start or end of a traced one-way message. */
  record OneWay(long timeNanos, int node, OneWayStep step) implements NameEvent {}

  /** A release or a grant of the name. */
  record Registration(long timeNanos, int node, RegistrationStep step) implements NameEvent {}

  /** The drop of a one-way message that is only counted, or whose start another machine has. */
  record CountedDrop(long timeNanos, int node, OneWayStep step) implements NameEvent {}

  /** The node now sends the name's messages to {@code target}. */
  record Route(long timeNanos, int node, long nameId, int target) implements NameEvent {}

  /** A start of an actor that may be replicated, with the id of its {@link ReplicaStep}s. */
  record Hosting(long timeNanos, int node, long nameId, int generation, long fencingToken)
      implements NameEvent {
    long hostKey() {
      return ViewHistory.toKey(node, generation);
    }
  }

  /** A step of a replicated actor. */
  record Replica(long timeNanos, int node, ReplicaStep step) implements NameEvent {}

  /** A restore or a durable save. */
  record Checkpoint(long timeNanos, int node, Activation activation, StateChange change)
      implements NameEvent {}
}
