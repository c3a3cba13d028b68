package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.data.DataContext;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import org.jspecify.annotations.Nullable;

/** The turns that run on another thread than the data loop's. */
final class WorkerTurns {
  /** The work that each worker may have ahead of it, which bridges the data loop's iterations. */
  private static final long WINDOW_NANOS = 1_000_000;

  /** {@code weightNanos} is the turn's share of the workers' window. */
  private record Assignment(ActorMailbox mailbox, @Nullable RunQueue queue, long weightNanos) {}

  private final ExecutorDriver driver;
  private final ExecutorEnvironment environment;
  private final Mailboxes mailboxes;
  private final RunQueues runQueues;
  private final OutputDispatcher outputs;
  private final TurnFiller filler;
  private final TurnCompleter completer;
  private final long windowNanos;
  private final Object2ObjectOpenHashMap<Turn, Assignment> assignments =
      new Object2ObjectOpenHashMap<>(0);
  private final ObjectArrayList<Turn> spareTurns = new ObjectArrayList<>(0);
  private long assignedNanos;

  WorkerTurns(
      DataContext context,
      ExecutorDriver driver,
      ExecutorEnvironment environment,
      ActorRuntime runtime) {
    this.driver = driver;
    this.environment = environment;
    mailboxes = runtime.mailboxes;
    runQueues = mailboxes.runQueues;
    outputs = runtime.outputs;
    filler = runtime.turnFiller;
    completer = runtime.turnCompleter;
    windowNanos =
        ExecutorConfig.getWorkerCount(context.config(), driver.getCoreCount()) * WINDOW_NANOS;
  }

  /** Returns whether a worker exists and may take another turn. */
  boolean hasRoom() {
    return assignedNanos < windowNanos;
  }

  /** Passes a turn of the first actor in {@code queue} to a worker. */
  void startTurn(RunQueue queue) {
    ActorMailbox mailbox = runQueues.removeFirst(queue);
    Turn turn = spareTurns.isEmpty() ? new Turn(Scheduler.QUANTUM_NANOS) : spareTurns.pop();
    if (!filler.tryFillTurn(mailbox, turn)) {
      spareTurns.add(turn);
      return;
    }
    long expectedNanos =
        turn.inputCount
            * Math.max(
                Math.max(mailbox.actor.getCostNanos(), queue.getMinCostNanos()),
                WINDOW_NANOS / 256);
    Assignment assignment = new Assignment(mailbox, queue, Math.min(expectedNanos, WINDOW_NANOS));
    runQueues.chargeTime(queue, expectedNanos);
    queue.assignedCount++;
    assignedNanos += assignment.weightNanos();
    assignments.put(turn, assignment);
    turn.setActivation(mailbox.actor.activation);
    filler.copyNodeState(turn);
    driver.startTurn(environment, turn);
  }

  /** Adds the turn of {@code actor} that has kept the loop's previous thread. */
  void adoptTurn(HostedActor actor, Turn turn) {
    ActorMailbox mailbox = mailboxes.getMailbox(actor);
    mailbox.turn = turn;
    assignments.put(turn, new Assignment(mailbox, null, 0));
  }

  void cancelTurns() {
    assignments.keySet().forEach(Turn::cancel);
  }

  /** Takes back a turn that a worker has run. */
  void handleTurn(Turn turn) {
    Assignment assignment = removeAssignment(turn);
    if (assignment != null) {
      if (assignment.queue() != null) {
        assignment.queue().observeTurn(turn.getHandlerNanos(), turn.handledCount);
      }
      ActorMailbox mailbox = assignment.mailbox();
      runQueues.setTimerOrigin(mailbox.timerOrigin, mailbox.timerDepth + 1);
      completer.completeTurn(mailbox.actor, turn);
      runQueues.setTimerOrigin(null, 0);
      spareTurns.add(turn);
    }
  }

  /**
   * Gives up a turn whose handler does not return, and returns its actor, or null if the turn has
   * just come back. The outputs are lost, and any of the requests may have been handled.
   */
  @Nullable HostedActor abandonTurn(Turn turn, String cause) {
    Assignment assignment = removeAssignment(turn);
    if (assignment == null) {
      return null;
    }
    turn.cancel();
    ActorMailbox mailbox = assignment.mailbox();
    Outcome.Refused<?> refusal = new Outcome.Refused<>(Refusal.QUARANTINED, cause);
    for (int index = 0; index < turn.inputCount; index++) {
      Input input = turn.getInput(index);
      if (!input.isUrgent()) {
        mailboxes.release(mailbox.actor, input);
      }
      if (input instanceof Delivery message) {
        boolean isDropped = !message.isRequest() && index > turn.handledCount;
        outputs.reject(message, isDropped ? refusal : new Outcome.Unknown<>(cause, true));
      }
    }
    for (Object output : turn.outputs.toArray()) { // The stuck thread may still add some.
      if (output instanceof Output.Tell tell) {
        outputs.release(null, new Output.Drop(tell.target().key(), tell.payload(), refusal));
      }
    }
    return mailbox.actor; // The mailbox stays in its turn, so the activation never runs again.
  }

  private @Nullable Assignment removeAssignment(Turn turn) {
    Assignment assignment = assignments.remove(turn);
    if (assignment != null && assignment.queue() != null) {
      assignedNanos -= assignment.weightNanos();
      assignment.queue().assignedCount--;
    }
    return assignment;
  }
}
