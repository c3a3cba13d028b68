package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.trace.Records;
import io.kinetra.verify.trace.RequestResult;
import java.util.Comparator;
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
      long timeNanos, int node, Activation activation, ActorEvent event, int generation)
      implements NameEvent {}

  /** A lookup that returned an owner or {@code NOT_FOUND}. */
  record Answer(long timeNanos, int node, Records.Lookup lookup) implements NameEvent {}

  /**
   * A call that failed for another reason than overload, or a request whose reply was slow.
   *
   * @param isLeased whether the caller held a lease when the call began and when it ended
   */
  record Call(
      long timeNanos,
      int node,
      long nameId,
      long startNanos,
      RequestResult result,
      @Nullable Refusal refusal,
      boolean isLeased)
      implements NameEvent {}
}
