package io.kinetra.core.data.migration;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.BacklogTrend;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.Departure.Phase;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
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

  private static final long OVERFLOW_DELAY_NANOS = 200_000_000;

  /** A backlog that keeps growing is cut to this age, or else to this length. */
  private static final long MAX_BACKLOG_NANOS = 8_000_000_000L;

  private static final int MIN_BACKLOG_COUNT = 32;
  private static final Outcome.Refused<?> BACKLOGGED =
      new Outcome.Refused<>(Refusal.OVERLOADED, "the actor stops too often to keep up");

  /** Leaves room for all that one sender may hold, which counts less overhead for each message. */
  private static final int OVERFLOW_FACTOR = 3;

  private static final Outcome.Refused<?> EXCESSIVE =
      new Outcome.Refused<>(Refusal.OVERLOADED, "the actor's backlog is too large to move");

  private static final long EXPIRY_INTERVAL_NANOS = 10_000_000;

  // The shares of its timeout for which a request may wait here, and by which it must be answered.
  private static final double MIN_WAIT_SHARE = 0.05;
  private static final double MAX_WAIT_SHARE = 0.5;
  private static final double MAX_ANSWER_SHARE = 0.9;

  private final Arrivals arrivals;
  private final long defaultTimeoutNanos;

  /** The wait shares of the moving actors whose slow replies leave less than the maximum. */
  private final Object2DoubleOpenHashMap<ActorKey> waitSharesByName =
      new Object2DoubleOpenHashMap<>(0);

  private final Object2LongOpenHashMap<ActorKey> slowestReplyNanosByName =
      new Object2LongOpenHashMap<>(0);
  private final long maxOverflowBytes;

  /** The backlogs with which actors have last restarted here. */
  private final Object2ObjectOpenHashMap<ActorKey, BacklogTrend> trendsByName =
      new Object2ObjectOpenHashMap<>(0);

  private long bufferedBytes;
  private long overflowBytes;

  public DepartureBuffers(DataContext context, Arrivals arrivals) {
    super(context);
    this.arrivals = arrivals;
    defaultTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    maxOverflowBytes = config.get(DataConfig.MAX_HELD_SIZE) * OVERFLOW_FACTOR;
    waitSharesByName.defaultReturnValue(MAX_WAIT_SHARE);
  }

  /**
   * Learns from a reply how long later requests can wait for a move, and still be answered in time.
   */
  public void observeReply(MovableActor actor, Envelope request, long receivedNanos) {
    Departure departure = actor.departure;
    if (departure == null && !cluster.isDraining()) {
      return;
    }
    double waitShare =
        Math.max(MIN_WAIT_SHARE, MAX_ANSWER_SHARE - getElapsedShare(request, receivedNanos));
    slowestReplyNanosByName.mergeLong(
        actor.getKey(), time.getNowNanos() - receivedNanos, Math::max);
    if (waitShare < waitSharesByName.getDouble(actor.getKey())) {
      waitSharesByName.put(actor.getKey(), waitShare);
      if (departure != null) {
        refuseExpiredRequests(departure);
      }
    }
  }

  long getSlowestReplyNanos(ActorKey key) {
    return slowestReplyNanosByName.getLong(key);
  }

  private double getElapsedShare(Envelope request, long receivedNanos) {
    return request.computeElapsedShare(time.getNowNanos() - receivedNanos, defaultTimeoutNanos);
  }

  void refuseExpiredRequests(Departure departure) {
    if (!departure.isBufferOpen()) {
      return;
    }
    double waitShare = waitSharesByName.getDouble(departure.actor.getKey());
    departure.messages.removeIf(
        message -> {
          boolean isExpired =
              message.isRequest()
                  && getElapsedShare(message.envelope(), message.receivedNanos()) > waitShare;
          if (isExpired) {
            arrivals.refuse(message, OVERDUE);
          }
          return isExpired;
        });
  }

  private void scheduleExpiry(Departure departure) {
    departure.isExpiryScheduled = true;
    time.scheduleAfter(
        EXPIRY_INTERVAL_NANOS,
        () -> {
          departure.isExpiryScheduled = false;
          refuseExpiredRequests(departure);
          if (departure.isBufferOpen()
              && departure.messages.stream().anyMatch(BufferedMessage::isRequest)) {
            scheduleExpiry(departure);
          }
        });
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
   * Makes {@code departure} the last attempt if its request waits behind messages. They then move
   * with the actor.
   */
  void bypassBacklog(Departure departure) {
    List<BufferedMessage> backlog =
        departure.phase == Phase.STOPPING ? departure.actor.takeBacklog() : List.of();
    if (!backlog.isEmpty()) {
      departure.hasBypassedBacklog = true;
      addUnhandled(departure, backlog);
      refuseExpiredRequests(departure);
      departure.handOver.cancel();
      departure.request = HandOverRequest.createForced(departure.request.mode());
      departure.handOver = departure.actor.requestHandOver(departure.request);
    }
  }

  /**
   * Refuses the oldest messages of an actor that needs more restarts than it has time for.
   * Admission cannot see that overload, because each activation is fast.
   */
  void trimBacklog(Departure departure) {
    ArrayDeque<BufferedMessage> messages = departure.messages;
    if (messages.size() <= MIN_BACKLOG_COUNT) {
      return;
    }
    BacklogTrend trend =
        trendsByName.computeIfAbsent(
            departure.actor.getKey(),
            unused -> new BacklogTrend(departure.stopNanos, MAX_BACKLOG_NANOS / 2));
    trend.observe(departure.stopNanos, messages.size());
    while (trend.isOverloaded()
        && messages.size() > MIN_BACKLOG_COUNT
        && departure.stopNanos - messages.element().receivedNanos() > MAX_BACKLOG_NANOS) {
      arrivals.refuse(messages.remove(), BACKLOGGED);
    }
  }

  /** Refuses the newest messages until they and the state take at most {@code maxLength} bytes. */
  void truncateMessages(Departure departure, int maxLength) {
    long length = departure.computeOfferLength();
    while (length > maxLength && !departure.messages.isEmpty()) {
      length -= departure.messages.getLast().getMaxEncodedLength();
      arrivals.refuse(departure.messages.removeLast(), EXCESSIVE);
    }
  }

  void handleFinish(Departure departure, boolean hasActorLeft) {
    if (hasActorLeft || departure.messages.size() < MIN_BACKLOG_COUNT) {
      trendsByName.remove(departure.actor.getKey());
    }
    if (hasActorLeft || !cluster.isDraining()) {
      waitSharesByName.removeDouble(departure.actor.getKey());
      slowestReplyNanosByName.removeLong(departure.actor.getKey());
    }
    bufferedBytes -= departure.bufferedBytes;
    overflowBytes -= departure.overflowBytes;
  }

  /** Starts the time limit of the requests that {@code departure} buffers. */
  void startBuffering(Departure departure) {
    departure.stopNanos = time.getNowNanos();
    departure.timer.cancel();
    departure.timer =
        time.scheduleAfter(
            (long) (defaultTimeoutNanos * MAX_WAIT_SHARE),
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
    if (departure == null || !departure.isBufferOpen() || !tryReserveBytes(departure, message)) {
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
      if (message.isRequest() && !departure.isExpiryScheduled) {
        scheduleExpiry(departure);
      }
    }
    return true;
  }

  /**
   * A buffer empties only after its actor's output is accepted. If that takes long, the output may
   * itself be waiting for this buffer or another full one, so the buffer then grows past its limit.
   */
  private boolean tryReserveBytes(Departure departure, BufferedMessage message) {
    if (departure.bufferedBytes < MAX_BUFFER_BYTES && bufferedBytes < MAX_TOTAL_BUFFER_BYTES) {
      return true;
    }
    if (departure.phase != Phase.STOPPED
        || time.getNowNanos() - departure.stopNanos < OVERFLOW_DELAY_NANOS
        || overflowBytes >= maxOverflowBytes) {
      return false;
    }
    departure.overflowBytes += message.getSize();
    overflowBytes += message.getSize();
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
    boolean isRefused =
        message.isRequest()
            && message.envelope().timeoutMillis() * 1_000_000L <= defaultTimeoutNanos;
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
