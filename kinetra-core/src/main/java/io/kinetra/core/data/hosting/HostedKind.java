package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorKind;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Input;
import io.kinetra.core.data.DurationHistogram;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One kind's run queues and counters on this node. */
final class HostedKind {
  final ActorKind<?, ?> kind;
  final ActorRuntime runtime;
  final boolean isParallel;
  final boolean isReplicated;
  final @Nullable RunQueue[] queues = new RunQueue[RunQueues.QUEUES_PER_KIND];

  /** The mean time of an input, which an activation without a history is assumed to take. */
  int costNanos;

  int actorCount;
  int queuedCount;
  long handledCount;
  long handlerNanos;

  /** The handler time beyond that of a cheap handler, without spikes. */
  long slowHandlerNanos;

  long failureCount;
  long overloadedCount;
  private final DurationHistogram handlerTimes = new DurationHistogram();
  private final DurationHistogram mailboxDelays = new DurationHistogram();
  private final DurationHistogram tickLateness = new DurationHistogram();

  /** A copy of the node's term, which saves a load for each message; see {@link LeaseTerms}. */
  int leaseTerm = LeaseTerms.NO_TERM;

  HostedKind(ActorKind<?, ?> kind, ActorRuntime runtime) {
    this.kind = kind;
    this.runtime = runtime;
    isParallel = kind.isParallel();
    isReplicated = ApplicationCatalog.isReplicated(kind);
  }

  /** Returns the queue that has let {@code input} join the batch. */
  RunQueue getFastQueue(Input input) {
    return Objects.requireNonNull(queues[input.isAwaited() ? 1 : 0]);
  }

  void addInput(Input input, long startNanos, long endNanos) {
    if (input instanceof Delivery) {
      mailboxDelays.add(startNanos - input.queuedNanos);
      handlerTimes.add(endNanos - startNanos);
    } else if (input instanceof Input.Expiry expiry && expiry.timer.periodNanos != 0) {
      tickLateness.add(expiry.timer.latenessNanos);
    }
  }

  KindStatus getStatus() {
    return new KindStatus(
        kind.name(),
        actorCount,
        queuedCount,
        handledCount,
        handlerNanos,
        mailboxDelays.getSumNanos(),
        failureCount,
        overloadedCount,
        handlerTimes.copy(),
        mailboxDelays.copy(),
        tickLateness.copy());
  }
}
