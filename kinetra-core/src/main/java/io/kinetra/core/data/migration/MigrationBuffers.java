package io.kinetra.core.data.migration;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.BacklogTrend;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.OutboundMigration.Phase;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.timer.TimerGroups;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Keeps the messages of ending actors, within limits on their bytes and on the wait of requests.
 */
public final class MigrationBuffers extends DataComponent {
  private static final Outcome.Refused<?> OVERDUE =
      new Outcome.Refused<>(Refusal.UNAVAILABLE, "the actor is moving or stopping");

  /** A move that nobody asked for began among responsive members, so it is late by their load. */
  static final Outcome.Refused<?> SLOW_MOVE =
      new Outcome.Refused<>(Refusal.OVERLOADED, "the actor is moving between busy nodes");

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

  static final long EXPIRY_INTERVAL_NANOS = 10_000_000;

  /** A faster reply fits into every attempt of a drain, and so needs no record. */
  private static final long MIN_SLOW_REPLY_NANOS = 25_000_000;

  // The shares of its timeout for which a request may wait here, and by which it must be answered.
  private static final double MIN_WAIT_SHARE = 0.05;
  static final double MAX_WAIT_SHARE = 0.5;
  private static final double MAX_ANSWER_SHARE = 0.9;

  /** The request, the offer and the answer each take half of one, and slow ones vary widely. */
  private static final int TRANSIT_ROUND_TRIPS = 3;

  private final InboundMigrations inbound;
  private final long defaultTimeoutNanos;

  /** The wait shares of the moving actors whose slow replies leave less than the maximum. */
  private final NameMap<Double> waitSharesByName = new NameMap<>();

  private final NameMap<Long> slowestReplyNanosByName = new NameMap<>();
  private final long maxOverflowBytes;
  private final TimerGroups overdueTimers = new TimerGroups(time);

  /** The backlogs with which actors have last restarted here. */
  private final Object2ObjectOpenHashMap<ActorKey, BacklogTrend> trendsByName =
      new Object2ObjectOpenHashMap<>(0);

  private long bufferedBytes;
  private long overflowBytes;

  public MigrationBuffers(DataContext context, InboundMigrations inbound) {
    super(context);
    this.inbound = inbound;
    defaultTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    maxOverflowBytes = config.get(DataConfig.MAX_HELD_SIZE) * OVERFLOW_FACTOR;
  }

  /**
   * Learns from a reply how long later requests can wait for a move, and still be answered in time.
   */
  public void observeReply(MovableActor actor, Envelope request, long receivedNanos) {
    OutboundMigration migration = actor.migration;
    if (migration == null && !cluster.isDraining()) {
      return;
    }
    double waitShare =
        Math.max(MIN_WAIT_SHARE, MAX_ANSWER_SHARE - getElapsedShare(request, receivedNanos));
    long replyNanos = time.getNowNanos() - receivedNanos;
    if (replyNanos > Math.max(MIN_SLOW_REPLY_NANOS, getSlowestReplyNanos(actor.getKey()))) {
      slowestReplyNanosByName.put(actor.getKey(), replyNanos);
    }
    if (waitShare < waitSharesByName.getOrDefault(actor.getKey(), MAX_WAIT_SHARE)) {
      waitSharesByName.put(actor.getKey(), waitShare);
      if (migration != null) {
        refuseExpiredRequests(migration);
      }
    }
  }

  long getSlowestReplyNanos(ActorKey key) {
    return slowestReplyNanosByName.getOrDefault(key, 0L);
  }

  void forgetReplies() {
    waitSharesByName.clear();
    slowestReplyNanosByName.clear();
  }

  private double getElapsedShare(Envelope request, long receivedNanos) {
    return request.computeElapsedShare(time.getNowNanos() - receivedNanos, defaultTimeoutNanos);
  }

  void refuseExpiredRequests(OutboundMigration migration) {
    if (!migration.isBufferOpen() || migration.bufferedBytes == 0) {
      return;
    }
    double waitShare = waitSharesByName.getOrDefault(migration.actor.getKey(), MAX_WAIT_SHARE);
    long roundTripNanos = cluster.getRoundTrips().estimateNanos(migration.targetSlot);
    migration.transitNanos = Math.max(migration.transitNanos, TRANSIT_ROUND_TRIPS * roundTripNanos);
    migration.messages.removeIf(
        message -> {
          boolean isExpired =
              message.isOlderThan(
                  waitShare, time.getNowNanos(), migration.transitNanos, defaultTimeoutNanos);
          if (isExpired) {
            refuseOverdue(migration, message);
          }
          return isExpired;
        });
  }

  private void scheduleExpiry(OutboundMigration migration) {
    migration.isExpiryScheduled = true;
    time.scheduleAfter(
        EXPIRY_INTERVAL_NANOS,
        () -> {
          migration.isExpiryScheduled = false;
          refuseExpiredRequests(migration);
          if (migration.isBufferOpen()
              && migration.messages.stream().anyMatch(BufferedMessage::isRequest)) {
            scheduleExpiry(migration);
          }
        });
  }

  /**
   * Puts the messages that were left in the mailbox before the buffered ones, whatever their size.
   */
  void addUnhandled(OutboundMigration migration, List<BufferedMessage> unhandled) {
    for (int index = unhandled.size() - 1; index >= 0; index--) {
      migration.messages.addFirst(countBuffered(migration, unhandled.get(index)));
    }
  }

  /**
   * Makes {@code migration} the last attempt if its request waits behind messages. They then move
   * with the actor.
   */
  void bypassBacklog(OutboundMigration migration, long finalWaitNanos) {
    List<BufferedMessage> backlog =
        migration.phase == Phase.STOPPING
                && (migration.needsTarget() || migration.request.isForced())
            ? migration.actor.takeBacklog()
            : List.of();
    if (!backlog.isEmpty()) {
      migration.hasBypassedBacklog = true;
      addUnhandled(migration, backlog);
      refuseExpiredRequests(migration);
      migration.handOver.cancel();
      migration.request = migration.request.toFinal(finalWaitNanos).withBacklog();
      migration.handOver = migration.actor.requestHandOver(migration.request);
    }
  }

  /**
   * Refuses the oldest messages of an actor that needs more restarts than it has time for.
   * Admission cannot see that overload, because each activation is fast.
   */
  void trimBacklog(OutboundMigration migration) {
    ArrayDeque<BufferedMessage> messages = migration.messages;
    if (messages.size() <= MIN_BACKLOG_COUNT) {
      return;
    }
    BacklogTrend trend =
        trendsByName.computeIfAbsent(
            migration.actor.getKey(),
            unused -> new BacklogTrend(migration.stopNanos, MAX_BACKLOG_NANOS / 2));
    trend.observe(migration.stopNanos, messages.size());
    while (trend.isOverloaded()
        && messages.size() > MIN_BACKLOG_COUNT
        && migration.stopNanos - messages.element().receivedNanos() > MAX_BACKLOG_NANOS) {
      inbound.refuse(messages.remove(), BACKLOGGED);
    }
  }

  /** Refuses the newest messages until they and the state take at most {@code maxLength} bytes. */
  void truncateMessages(OutboundMigration migration, int maxLength) {
    long length = migration.computeOfferLength();
    while (length > maxLength && !migration.messages.isEmpty()) {
      length -= migration.messages.getLast().getMaxEncodedLength();
      inbound.refuse(migration.messages.removeLast(), EXCESSIVE);
    }
  }

  void handleFinish(OutboundMigration migration, boolean hasActorLeft) {
    if (hasActorLeft || migration.messages.size() < MIN_BACKLOG_COUNT) {
      trendsByName.remove(migration.actor.getKey());
    }
    if (hasActorLeft || !cluster.isDraining()) {
      waitSharesByName.remove(migration.actor.getKey());
      slowestReplyNanosByName.remove(migration.actor.getKey());
    }
    bufferedBytes -= migration.bufferedBytes;
    overflowBytes -= migration.overflowBytes;
  }

  /** Starts the time limit of the requests that {@code migration} buffers. */
  void startBuffering(OutboundMigration migration) {
    migration.stopNanos = time.getNowNanos();
    migration.timer.cancel();
    migration.timer =
        overdueTimers.scheduleAt(
            migration.stopNanos + (long) (defaultTimeoutNanos * MAX_WAIT_SHARE),
            () -> {
              migration.isOverdue = true;
              if (migration.isBufferOpen()) {
                migration.messages.removeIf(message -> tryRefuseRequest(migration, message));
              }
            });
  }

  /**
   * Keeps a message for the successor of {@code actor}; returns false if it has to bounce. Bouncing
   * all could deadlock, because the sender's own end may wait until the message is accepted.
   */
  public boolean tryBuffer(MovableActor actor, BufferedMessage message) {
    OutboundMigration migration = actor.migration;
    if (migration != null && isLateForOffer(migration, message)) {
      refuseOverdue(migration, message);
      return true;
    }
    if (migration == null || !migration.isBufferOpen() || !tryReserveBytes(migration, message)) {
      return false;
    }
    migration.messageListener.accept(message);
    if (!actor.tryAcceptInOrder(cluster.getView(), message.slot(), message.envelope())) {
      inbound.refuse(message, DeadLetters.explainOvertaking(message.envelope()));
    } else if (migration.phase == Phase.STOPPING
        && migration.request.admitsActorMessages()
        && message.envelope().hasFlag(Envelope.FROM_ACTOR)) {
      deliverInOrder(migration, countBuffered(migration, message));
    } else if (!(migration.isOverdue && tryRefuseRequest(migration, message))) {
      migration.messages.add(countBuffered(migration, message));
      if (message.isRequest() && !migration.isExpiryScheduled) {
        scheduleExpiry(migration);
      }
    }
    return true;
  }

  /**
   * Returns whether a request has waited too long at its caller for a target that is only slow.
   * That caller sees nothing but this node's prompt redirects, so it cannot name the cause.
   */
  private boolean isLateForOffer(OutboundMigration migration, BufferedMessage message) {
    return migration.phase == Phase.OFFERED
        && message.isOlderThan(MAX_WAIT_SHARE, time.getNowNanos(), 0, defaultTimeoutNanos)
        && migration.cause != MoveCause.DRAIN
        && !cluster.isMarkedDead(migration.targetSlot)
        && !links.hasLastingStall(migration.targetSlot);
  }

  /**
   * A buffer empties only after its actor's output is accepted. If that takes long, the output may
   * itself be waiting for this buffer or another full one, so the buffer then grows past its limit.
   */
  private boolean tryReserveBytes(OutboundMigration migration, BufferedMessage message) {
    if (migration.bufferedBytes < MAX_BUFFER_BYTES && bufferedBytes < MAX_TOTAL_BUFFER_BYTES) {
      return true;
    }
    if (migration.phase != Phase.STOPPED
        || time.getNowNanos() - migration.stopNanos < OVERFLOW_DELAY_NANOS
        || overflowBytes >= maxOverflowBytes) {
      return false;
    }
    migration.overflowBytes += message.getSize();
    overflowBytes += message.getSize();
    return true;
  }

  /**
   * Delivers {@code message} after the buffered ones of its node. An urgent move refuses those
   * requests instead, because they could keep the actor busy for ever.
   */
  private void deliverInOrder(OutboundMigration migration, BufferedMessage message) {
    boolean isUrgent = migration.request.urgency() != HandOverRequest.Urgency.NORMAL;
    boolean isOrderedAcrossNodes =
        migration.messages.stream().anyMatch(buffered -> buffered.envelope().isSuperseding());
    for (int count = migration.messages.size(); count > 0; count--) {
      BufferedMessage earlier = migration.messages.remove();
      if (!isOrderedAcrossNodes
          && earlier.slot() != message.slot()
          && earlier.hasCaller(cluster.getView())) {
        migration.messages.add(earlier);
      } else if (earlier.isPending(cluster.getView())
          && !(isUrgent && tryRefuseRequest(migration, earlier))) {
        migration.actor.deliverBuffered(earlier);
      }
    }
    migration.actor.deliverBuffered(message);
  }

  /** Refuses {@code message} if it is a request without a longer timeout of its own. */
  private boolean tryRefuseRequest(OutboundMigration migration, BufferedMessage message) {
    boolean isRefused =
        message.isRequest()
            && message.envelope().timeoutMillis() * 1_000_000L <= defaultTimeoutNanos;
    if (isRefused) {
      refuseOverdue(migration, message);
    }
    return isRefused;
  }

  private void refuseOverdue(OutboundMigration migration, BufferedMessage message) {
    inbound.refuse(message, migration.cause == MoveCause.DRAIN ? OVERDUE : SLOW_MOVE);
  }

  private BufferedMessage countBuffered(OutboundMigration migration, BufferedMessage message) {
    migration.bufferedBytes += message.getSize();
    bufferedBytes += message.getSize();
    return message;
  }
}
