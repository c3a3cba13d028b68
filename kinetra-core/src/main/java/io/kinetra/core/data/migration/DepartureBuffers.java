package io.kinetra.core.data.migration;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.Departure.Phase;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Keeps the messages of ending actors, within limits on their bytes and on the wait of requests.
 */
public final class DepartureBuffers extends DataComponent {
  private static final Outcome.Refused<?> OVERDUE =
      new Outcome.Refused<>(Refusal.UNAVAILABLE, "the actor is moving or stopping");

  /** Beyond these limits, of one buffer and of all, callers hold their messages. */
  private static final long MAX_BUFFER_BYTES = 4 << 20;

  private static final long MAX_TOTAL_BUFFER_BYTES = 32 << 20;

  /** A backlog that is both older and longer than this is no burst, pause or stall of the store. */
  private static final long MAX_BACKLOG_NANOS = 8_000_000_000L;

  private static final int MIN_BACKLOG_COUNT = 32;
  private static final Outcome.Refused<?> BACKLOGGED =
      new Outcome.Refused<>(Refusal.OVERLOADED, "the actor stops too often to keep up");

  private final Arrivals arrivals;
  private final long maxRequestWaitNanos;
  private long bufferedBytes;

  public DepartureBuffers(DataContext context, Arrivals arrivals) {
    super(context);
    this.arrivals = arrivals;
    maxRequestWaitNanos = config.get(DataConfig.REQUEST_TIMEOUT) / 2;
  }

  /**
   * Puts the messages that were left in the mailbox before the buffered ones, whatever their size.
   */
  void addUnhandled(Departure departure, List<BufferedMessage> unhandled) {
    for (int index = unhandled.size() - 1; index >= 0; index--) {
      departure.messages.addFirst(countBuffered(departure, unhandled.get(index)));
    }
  }

  /**
   * Refuses the oldest messages of an actor that needs more restarts than it has time for.
   * Admission cannot see that overload, because each activation is fast.
   */
  void trimBacklog(Departure departure) {
    ArrayDeque<BufferedMessage> messages = departure.messages;
    while (messages.size() > MIN_BACKLOG_COUNT
        && departure.stopNanos - messages.element().receivedNanos() > MAX_BACKLOG_NANOS) {
      arrivals.refuse(messages.remove(), BACKLOGGED);
    }
  }

  void handleFinish(Departure departure) {
    bufferedBytes -= departure.bufferedBytes;
  }

  /** Starts the time limit of the requests that {@code departure} buffers. */
  void startBuffering(Departure departure) {
    departure.stopNanos = time.getNowNanos();
    departure.timer.cancel();
    departure.timer =
        time.scheduleAfter(
            maxRequestWaitNanos,
            () -> {
              departure.isOverdue = true;
              if (departure.isBufferOpen()) {
                departure.messages.removeIf(this::tryRefuseRequest);
              }
            });
  }

  /**
   * Keeps a message for the successor of {@code actor}; returns false if it has to bounce. Bouncing
   * all could deadlock, because the sender's own end may wait until the message is accepted.
   */
  public boolean tryBuffer(MovableActor actor, BufferedMessage message) {
    Departure departure = actor.departure;
    if (departure == null
        || !departure.isBufferOpen()
        || departure.bufferedBytes >= MAX_BUFFER_BYTES
        || bufferedBytes >= MAX_TOTAL_BUFFER_BYTES) {
      return false;
    }
    if (!actor.tryAcceptInOrder(cluster.getView(), message.slot(), message.envelope())) {
      arrivals.refuse(message, DeadLetters.OVERTAKEN);
    } else if (departure.phase == Phase.STOPPING
        && departure.request.admitsActorMessages()
        && message.envelope().hasFlag(Envelope.FROM_ACTOR)) {
      deliverInOrder(departure, countBuffered(departure, message));
    } else if (!(departure.isOverdue && tryRefuseRequest(message))) {
      departure.messages.add(countBuffered(departure, message));
    }
    return true;
  }

  /**
   * Delivers {@code message} after the buffered ones of its node. An urgent move refuses those
   * requests instead, because they could keep the actor busy for ever.
   */
  private void deliverInOrder(Departure departure, BufferedMessage message) {
    boolean isUrgent = departure.request.urgency() != HandOverRequest.Urgency.NORMAL;
    for (int count = departure.messages.size(); count > 0; count--) {
      BufferedMessage earlier = departure.messages.remove();
      if (earlier.slot() != message.slot() && earlier.hasCaller(cluster.getView())) {
        departure.messages.add(earlier);
      } else if (earlier.isPending(cluster.getView()) && !(isUrgent && tryRefuseRequest(earlier))) {
        departure.actor.deliverBuffered(earlier);
      }
    }
    departure.actor.deliverBuffered(message);
  }

  /** Refuses {@code message} if it is a request without a longer timeout of its own. */
  private boolean tryRefuseRequest(BufferedMessage message) {
    Envelope envelope = message.envelope();
    boolean isRefused = envelope.type() != DataMessageType.TELL && envelope.timeoutMillis() == 0;
    if (isRefused) {
      arrivals.refuse(message, OVERDUE);
    }
    return isRefused;
  }

  private BufferedMessage countBuffered(Departure departure, BufferedMessage message) {
    departure.bufferedBytes += message.getSize();
    bufferedBytes += message.getSize();
    return message;
  }
}
