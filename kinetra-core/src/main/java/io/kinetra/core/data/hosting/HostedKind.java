package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorKind;
import io.kinetra.core.codec.Schema;
import org.jspecify.annotations.Nullable;

/** One kind's run queues and counters on this node. */
final class HostedKind {
  final ActorKind<?, ?> kind;
  final HostedActor.Listener listener;
  final boolean isParallel;
  final MovedStates movedStates;
  final @Nullable RunQueue[] queues = new RunQueue[RunQueues.QUEUES_PER_KIND];

  /** The mean time of an input, which an activation without a history is assumed to take. */
  int costNanos;

  int actorCount;
  int queuedCount;
  long handledCount;
  long handlerNanos;

  /** The handler time beyond that of a cheap handler, without spikes. */
  long slowHandlerNanos;

  long mailboxDelayNanos;
  long failureCount;
  long overloadedCount;

  HostedKind(ActorKind<?, ?> kind, @Nullable Schema stateSchema, HostedActor.Listener listener) {
    movedStates = new MovedStates(stateSchema);
    this.kind = kind;
    this.listener = listener;
    isParallel = kind.isParallel();
  }

  KindStatus getStatus() {
    return new KindStatus(
        kind.name(),
        actorCount,
        queuedCount,
        handledCount,
        handlerNanos,
        mailboxDelayNanos,
        failureCount,
        overloadedCount);
  }
}
