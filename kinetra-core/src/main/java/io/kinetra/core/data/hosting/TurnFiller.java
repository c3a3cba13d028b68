package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;

/** Moves waiting inputs into a turn, and refuses the requests that must not run after all. */
final class TurnFiller extends DataComponent {
  private final Mailboxes mailboxes;
  private final Admission admission;
  private final OutputDispatcher outputs;
  private final WallClockOffset wallOffset;

  TurnFiller(DataContext context, ExecutorDriver driver, ActorRuntime runtime) {
    super(context);
    mailboxes = runtime.mailboxes;
    admission = runtime.admission;
    outputs = runtime.outputs;
    wallOffset = new WallClockOffset(driver);
  }

  long getWallOffsetNanos() {
    return wallOffset.getNanos(time.getNowNanos());
  }

  /** Moves about a quantum of inputs into {@code turn}; returns false if there was none. */
  boolean tryFillTurn(ActorMailbox mailbox, Turn turn) {
    HostedActor actor = mailbox.actor;
    mailboxes.announceTurn(actor);
    if (mailbox.turn != null) {
      // It was queued during a turn without a mailbox, which then lost the loop's thread.
      return false;
    } else if (mailbox.urgentInput != null) {
      turn.addInput(mailbox.urgentInput);
      mailbox.urgentInput = null;
    } else if (actor.isRunning() && mailbox.isResumeDue) {
      turn.addInput(new Input.Resume());
    } else if (actor.isRunning()) {
      takeInputs(mailbox, turn);
    }
    if (turn.inputCount == 0) {
      mailboxes.schedule(mailbox);
      return false;
    }
    mailbox.turn = turn;
    return true;
  }

  void copyNodeState(Turn turn) {
    turn.setNodeState(
        cluster.getState().clusterId(),
        cluster.getState().leaseExpiryNanos(),
        cluster.isDraining(),
        getWallOffsetNanos());
  }

  private void takeInputs(ActorMailbox mailbox, Turn turn) {
    HostedActor actor = mailbox.actor;
    long expectedNanos = 0;
    while (expectedNanos < Scheduler.QUANTUM_NANOS && turn.inputCount < Turn.MAX_INPUT_COUNT) {
      Input input = mailbox.poll(mailbox.isGateClosed);
      if (input == null) {
        return;
      }
      expectedNanos += tryAddInput(actor, input, turn) ? actor.getCostNanos() : 0;
    }
  }

  /** Adds {@code input} to {@code turn}, unless it is a request that must be refused after all. */
  boolean tryAddInput(HostedActor actor, Input input, Turn turn) {
    if (input instanceof Delivery message && message.isRequest()) {
      String cause = admission.findRefusalCause(message);
      if (cause != null) {
        mailboxes.release(actor, input);
        actor.hostedKind.overloadedCount++;
        outputs.reject(message, new Outcome.Refused<>(Refusal.OVERLOADED, cause));
        return false;
      }
    }
    turn.addInput(admission.recheckAnswer(input));
    return true;
  }
}
