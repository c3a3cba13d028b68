package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.routing.DeadLetters;
import java.util.List;
import java.util.Objects;

/** Accounts for the inputs of a turn that has ended, and releases its outputs. */
final class TurnCompleter extends DataComponent {
  private final ActorRuntime runtime;
  private final Mailboxes mailboxes;
  private final OutputDispatcher outputs;
  private final ActorPrefetcher prefetcher;

  TurnCompleter(DataContext context, ActorRuntime runtime) {
    super(context);
    this.runtime = runtime;
    mailboxes = runtime.mailboxes;
    outputs = runtime.outputs;
    prefetcher = runtime.prefetcher;
  }

  /** The lease is checked on the clock reading that followed the last handler. */
  void completeTurn(HostedActor actor, Turn turn) {
    int messageCount = 0;
    for (int index = turn.inputCount - 1; index > 0; index--) {
      messageCount += completeInput(actor, turn, index);
    }
    messageCount += completeInput(actor, turn, 0); // Most turns have one input, and skip the loop.
    time.advanceTo(turn.getEndNanos());
    runtime.checkLease();
    if (turn.handledCount > 0) {
      actor.addTurn(time.getNowNanos(), turn.getHandlerNanos(), turn.handledCount, messageCount);
    }
    if (actor.mailbox != null || actor.activation.isHoldingMessages()) {
      mailboxes.getMailbox(actor).observeTurn(turn);
    }
    if (!actor.isRunning()) {
      runtime.activations.catchUp(actor);
    }
    boolean hadEnded = actor.isEnded();
    releaseOutputs(actor, turn);
    turn.clear();
    if (hadEnded) {
      runtime.activations.refuseMessages(actor, DeadLetters.LEASE_LOST);
    }
    if (actor.mailbox != null) {
      actor.mailbox.turn = null;
      mailboxes.schedule(actor.mailbox);
    }
  }

  /** Returns 1 if the input at {@code index} is a message that was handled, or else 0. */
  private int completeInput(HostedActor actor, Turn turn, int index) {
    Input input = turn.getInput(index);
    boolean isHandled = index < turn.handledCount;
    if (input.isUrgent()) {
      ActorMailbox mailbox = mailboxes.getMailbox(actor);
      mailbox.isResumeDue &=
          !(isHandled && input instanceof Input.Resume && mailbox.urgentInput == null);
      return 0;
    }
    if (!isHandled) {
      mailboxes.getMailbox(actor).addFirst(input);
      return 0;
    }
    mailboxes.release(actor, input);
    if (input instanceof Delivery request && request.isReplyDeferred) {
      outputs.addOwedReply(actor, request);
    }
    actor.hostedKind.addInput(input, turn.inputNanos[index], turn.inputNanos[index + 1]);
    return input instanceof Delivery ? 1 : 0;
  }

  void releaseOutputs(HostedActor actor, Turn turn) {
    if (turn.answeredRequest != null) {
      WireWriter reply = Objects.requireNonNull(turn.replyWriter);
      outputs.releaseReply(
          actor, (Delivery) turn.answeredRequest, reply.getBuffer(), 0, reply.getLength());
    }
    if (!turn.outputs.isEmpty()) {
      releaseAll(actor, turn.outputs);
    }
    turn.clearOutputs();
  }

  private void releaseAll(HostedActor actor, List<Output> batch) {
    boolean hasCachedTargets = LocalTargets.countTargets(actor) > batch.size() / 2;
    if (hasCachedTargets && batch.size() >= ActorPrefetcher.MIN_BATCH_SIZE) {
      prefetcher.prefetchLocalTargets(actor);
    }
    for (int index = 0; index < batch.size(); index++) {
      if (!hasCachedTargets
          && index % ActorPrefetcher.BATCH_SIZE == 0
          && batch.size() - index >= ActorPrefetcher.MIN_BATCH_SIZE) {
        prefetcher.prefetchTargets(batch, index);
      }
      outputs.release(actor, batch.get(index));
    }
  }
}
