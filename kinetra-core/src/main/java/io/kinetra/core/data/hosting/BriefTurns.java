package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive turns that have each handled one message within microseconds, and whose only output
 * is a small reply. They are completed together, before the data loop does anything else. The clock
 * reading and the atomic operation around each handler empty the processor's pipeline, so work
 * between two handlers overlaps with nothing.
 */
final class BriefTurns extends DataComponent {
  /** The most turns between two calls of {@link #complete}. */
  static final int CAPACITY = ActorPrefetcher.BATCH_SIZE;

  private static final int MAX_REPLY_LENGTH = 1_024;
  private static final int NO_REPLY = -1;

  private final ActorRuntime runtime;
  private final Mailboxes mailboxes;
  private final OutputDispatcher outputs;
  private final HandlerBacklog backlog;
  private final WireWriter replies = new WireWriter();
  private final @Nullable HostedActor[] actors = new HostedActor[CAPACITY];
  private final @Nullable Delivery[] messages = new Delivery[CAPACITY];
  private final int[] replyLengths = new int[CAPACITY];

  /** When each turn began; the next element is its end. */
  private final long[] turnNanos = new long[CAPACITY + 1];

  private final long[] handlerNanos = new long[CAPACITY];
  private int count;

  BriefTurns(DataContext context, ActorRuntime runtime) {
    super(context);
    this.runtime = runtime;
    mailboxes = runtime.mailboxes;
    outputs = runtime.outputs;
    backlog = runtime.handlerBacklog;
  }

  /** Returns the clock reading at which the next turn begins. */
  long getEndNanos() {
    return count == 0 ? time.getNowNanos() : turnNanos[count];
  }

  /**
   * Takes over and clears the ended {@code turn}, whose one input is {@code message}, unless it
   * needs {@link TurnCompleter#completeTurn}.
   */
  boolean tryAdd(HostedActor actor, Delivery message, Turn turn) {
    WireWriter reply = turn.answeredRequest == null ? null : turn.replyWriter;
    if (turn.handledCount == 0
        || turn.getHandlerNanos() >= RunQueues.FAST_LIMIT_NANOS
        || !cluster.getState().isLeased(turn.getEndNanos())
        || !turn.outputs.isEmpty()
        || message.isReplyDeferred
        || (reply != null
            && !(message.equals(turn.answeredRequest) && reply.getLength() <= MAX_REPLY_LENGTH))
        || actor.mailbox != null
        || !actor.isRunning()
        || actor.activation.isHoldingMessages()) {
      return false;
    }
    actors[count] = actor;
    messages[count] = message;
    replyLengths[count] = reply == null ? NO_REPLY : reply.getLength();
    if (reply != null) {
      replies.writeRawBytes(reply.getBuffer(), 0, reply.getLength());
    }
    handlerNanos[count] = turn.getHandlerNanos();
    turnNanos[count] = turn.inputNanos[0];
    turnNanos[++count] = turn.getEndNanos();
    turn.clearOutputs();
    turn.clear();
    return true;
  }

  /** Checks the lease on the clock reading after the last of the turns, and sends their replies. */
  void complete() {
    if (count > 0) {
      time.advanceTo(turnNanos[count]);
      runtime.checkLease();
      completeAll();
    }
  }

  private void completeAll() {
    int replyOffset = 0;
    for (int index = 0; index < count; index++) {
      HostedActor actor = Objects.requireNonNull(actors[index]);
      Delivery message = Objects.requireNonNull(messages[index]);
      actors[index] = null;
      messages[index] = null;
      if (message.isRequest()) {
        backlog.addWait(0);
      }
      mailboxes.release(actor, message);
      actor.hostedKind.getFastQueue(message).observeTurn(handlerNanos[index], 1);
      actor.hostedKind.addInput(message, turnNanos[index], turnNanos[index + 1]);
      actor.addTurn(time.getNowNanos(), handlerNanos[index], 1, 1);
      if (replyLengths[index] != NO_REPLY) {
        outputs.releaseReply(actor, message, replies.getBuffer(), replyOffset, replyLengths[index]);
        replyOffset += replyLengths[index];
      }
    }
    count = 0;
    replies.clear();
  }
}
