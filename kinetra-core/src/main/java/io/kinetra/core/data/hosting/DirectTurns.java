package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.wire.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Runs idle, fast actors straight from an {@link InboundBatch}. It takes only a message that
 * admission would accept and that would overtake no input of an equally fast actor, and leaves
 * every other one to {@link Deliveries}. Consecutive messages from one member to one run queue are
 * admitted together. journal/direct-turns.md has the measurements.
 */
final class DirectTurns extends DataComponent {
  private final Deliveries deliveries;
  private final Mailboxes mailboxes;
  private final RunQueues runQueues;
  private final Admission admission;
  private final InlineTurns inline;
  private final ThreadAffinity affinity;

  /** With {@link #admittedSlot}, what was admitted since anything but a brief turn, or null. */
  private @Nullable RunQueue admittedQueue;

  private int admittedSlot;

  DirectTurns(DataContext context, ActorRuntime runtime, ThreadAffinity affinity) {
    super(context);
    deliveries = runtime.deliveries;
    mailboxes = runtime.mailboxes;
    runQueues = mailboxes.runQueues;
    admission = runtime.admission;
    inline = runtime.inlineTurns;
    this.affinity = affinity;
  }

  /** Empties {@code batch}, unless the node has no lease or loses it meanwhile. */
  void runBatch(InboundBatch batch) {
    // A slow turn starts only in a poll that has run no other.
    boolean isWithinQuantum = !runQueues.hasSlowQueue();
    while (isWithinQuantum && batch.getCount() > 0 && cluster.isLeased()) {
      long startNanos = inline.spentNanos;
      batch.prefetchMessages();
      runPrefetched(batch, startNanos + Scheduler.QUANTUM_NANOS);
      isWithinQuantum = inline.spentNanos - startNanos < Scheduler.QUANTUM_NANOS;
    }
    if (cluster.isLeased()) {
      batch.flush();
    }
  }

  private void runPrefetched(InboundBatch batch, long maxSpentNanos) {
    admittedQueue = null;
    while (batch.hasPrefetchedMessage() && inline.spentNanos < maxSpentNanos) {
      if (!(batch.getFirst() instanceof Envelope envelope && tryRunFirst(batch, envelope))) {
        inline.briefTurns.complete();
        admittedQueue = null;
        if (!cluster.isLeased()) {
          return;
        }
        batch.deliverFirst();
      }
    }
    inline.briefTurns.complete();
  }

  @SuppressWarnings("ReferenceEquality") // Queues have identity.
  private boolean tryRunFirst(InboundBatch batch, Envelope envelope) {
    int slot = batch.getFirstSlot();
    HostedActor actor = deliveries.findIdleActor(slot, envelope, batch.getFirstCandidate());
    if (actor == null) {
      return false;
    }
    Delivery message = new Delivery(cluster.getState(), slot, envelope, true);
    RunQueue queue = runQueues.getQueue(actor, message.isRequest());
    if (!((queue == admittedQueue && slot == admittedSlot) || tryAdmit(queue, message))
        || !mailboxes.canRunAtOnce(actor, queue)
        || !actor.tryAcceptInOrder(cluster.getView(), slot, envelope)) {
      return false;
    }
    batch.removeFirst();
    mailboxes.accept(actor, message, time.getNowNanos());
    if (!inline.runMessage(actor, queue, message)) {
      admittedQueue = null;
    }
    return true;
  }

  private boolean tryAdmit(RunQueue queue, Delivery message) {
    if (queue.speed != RunQueue.Speed.FAST
        || !affinity.canRunInline(queue.isParallel)
        || (message.isRequest() && !admission.canSendAnyReplyInTime(message.callerSlot))) {
      return false;
    }
    if (admittedQueue == null) {
      inline.prepareTurns();
    }
    admittedQueue = queue;
    admittedSlot = message.callerSlot;
    return true;
  }
}
