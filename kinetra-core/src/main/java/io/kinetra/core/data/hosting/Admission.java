package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Mailbox;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.BacklogTrend;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import org.jspecify.annotations.Nullable;

/**
 * The one decision whether this node takes more work, by queueing delay and by bytes. It is the
 * same for callers on this node, on other nodes and behind a gateway.
 */
final class Admission extends DataComponent {
  /** The outcomes of admitted work may fill the mailboxes this far beyond their limit. */
  private static final int OUTCOME_ALLOWANCE_FACTOR = 2;

  private static final int ACTOR_SHARE_DIVISOR = 4;
  private static final int SHEDDING_DIVISOR = 16;

  /** Refusing the requests of a backlog does not shorten it if they are at most this part of it. */
  private static final int REQUEST_SHARE_DIVISOR = 8;

  /** The part of its timeout that a reply may wait in its link. */
  static final int REPLY_WAIT_DIVISOR = 4;

  private final Mailboxes mailboxes;
  final Quarantine quarantine;
  private final long maxDelayNanos;
  private final long requestTimeoutNanos;
  private final long maxBytes;
  private final int maxActorCount;
  private boolean isHeapLow;

  Admission(DataContext context, Mailboxes mailboxes, Quarantine quarantine) {
    super(context);
    this.mailboxes = mailboxes;
    this.quarantine = quarantine;
    requestTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    maxDelayNanos = config.get(ExecutorConfig.MAX_MAILBOX_DELAY);
    maxBytes = config.get(ExecutorConfig.MAX_MAILBOX_SIZE);
    maxActorCount = config.get(DataConfig.MAX_ACTOR_COUNT);
  }

  void setHeapLow(boolean isHeapLow) {
    this.isHeapLow = isHeapLow;
  }

  /**
   * Returns null if a node with {@code actorCount} actors may start {@code key}, or else why not.
   */
  @Nullable Refusal checkStart(ActorKey key, int actorCount) {
    if (quarantine.contains(key)) {
      return Refusal.QUARANTINED;
    }
    return isFull(actorCount) || mailboxes.getByteCount() >= maxBytes ? Refusal.OVERLOADED : null;
  }

  /** Returns whether a node with {@code actorCount} actors has no memory for another. */
  boolean isFull(int actorCount) {
    return actorCount >= maxActorCount || isHeapLow;
  }

  /** Returns whether {@code message} may join the mailbox of {@code actor}. */
  boolean tryAdmit(HostedActor actor, Delivery message) {
    boolean isAdmitted =
        hasRoom(actor.mailbox)
            && (message.isRequest()
                ? canAnswerInTime(actor, message)
                    && canSendReplyInTime(message.callerSlot, message.getTimeoutNanos())
                : !isOverloaded(actor));
    if (!isAdmitted) {
      actor.hostedKind.overloadedCount++;
    }
    return isAdmitted;
  }

  /** Returns whether a watcher's update may be queued; {@code watcher} is null for the node. */
  boolean admitsUpdate(@Nullable HostedActor watcher) {
    return watcher == null
        ? hasRoom(mailboxes.nodeMailbox)
        : hasRoom(watcher.mailbox) && !isOverloaded(watcher);
  }

  /** Returns whether the payload of a reply or of an effect's result may be queued. */
  boolean admitsOutcome() {
    return mailboxes.getByteCount() < OUTCOME_ALLOWANCE_FACTOR * maxBytes;
  }

  /** Returns why the admitted {@code request} must not be handled now, or null. */
  @Nullable String findRefusalCause(Delivery request) {
    if (isExpired(request)) {
      return "the request waited too long in the actor's mailbox";
    }
    // Earlier replies can have filled the link since the admission, and this one would be dropped.
    return links.isBacklogged(request.callerSlot) ? "the link to the caller is full" : null;
  }

  /**
   * Withdraws an answer whose owner may have been replaced while it waited; returns {@code input}.
   */
  Input recheckAnswer(Input input) {
    if (input instanceof Call<?> call && call.outcome instanceof Outcome.Ok<?> ok) {
      if (call.type == Call.Type.LOOKUP
          && !(cluster.isLeased() && cluster.isLive((Owner) ok.value()))) {
        call.outcome = new Outcome.Refused<>(Refusal.UNAVAILABLE);
      } else if (!cluster.isLeased() && call.type != Call.Type.EFFECT) {
        call.outcome = new Outcome.Unknown<>("the caller lost its lease");
      }
    }
    return input;
  }

  /** Returns whether {@code request} has waited so long that a refusal serves its caller better. */
  private boolean isExpired(Delivery request) {
    long waitNanos = time.getNowNanos() - request.queuedNanos;
    long timeoutNanos = request.getTimeoutNanos();
    if (timeoutNanos > 0 && waitNanos >= timeoutNanos) {
      return true;
    }
    return waitNanos > maxDelayNanos
        && waitNanos
            > (request.isBehindBacklog ? getMaxBacklogWaitNanos(request) : timeoutNanos / 2);
  }

  /**
   * An actor with an empty mailbox may exceed the limit by half, so that full ones do not starve
   * it.
   */
  private boolean hasRoom(@Nullable Mailbox mailbox) {
    if (mailbox instanceof ActorMailbox held && held.requestRefusal != null) {
      return mailboxes.getByteCount() < maxBytes / 2; // A failed store leaves room for the others.
    }
    return mailbox == null || mailbox.getCount() == 0
        ? mailboxes.getByteCount() < maxBytes + maxBytes / 2
        : mailboxes.getByteCount() < maxBytes
            && mailbox.getByteCount() < maxBytes / ACTOR_SHARE_DIVISOR;
  }

  /** Small requests can ask for more large replies than the network carries. */
  private boolean canSendReplyInTime(int slot, long timeoutNanos) {
    return !links.isBacklogged(slot)
        && links.estimateWaitNanos(slot)
            <= Math.max(requestTimeoutNanos, timeoutNanos) / REPLY_WAIT_DIVISOR;
  }

  /** Returns whether {@link #canSendReplyInTime} holds for every request from {@code slot}. */
  boolean canSendAnyReplyInTime(int slot) {
    return canSendReplyInTime(slot, 0);
  }

  private boolean canAnswerInTime(HostedActor actor, Delivery request) {
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox == null && mailboxes.runQueues.getMailboxCount() == 0) {
      return true;
    }
    long nowNanos = time.getNowNanos();
    long delayNanos =
        mailbox == null || mailbox.getCount() == 0
            ? mailboxes.runQueues.getQueue(actor, true).getDelayNanos(nowNanos)
            : mailbox.getDelayNanos(nowNanos);
    if (delayNanos > request.getTimeoutNanos() / 4
        && (delayNanos > getDelayLimitNanos(mailbox, request)
            || (mailbox != null && mailbox.isShedding && hasStandingQueue(actor)))) {
      if (mailbox != null && canWaitForBacklog(mailbox, request, delayNanos)) {
        request.isBehindBacklog = true;
        mailbox.isShedding = false;
        return true;
      }
      if (mailbox != null && !mailbox.isGateClosed) {
        mailbox.isShedding = true;
      }
      return false;
    }
    return true;
  }

  /**
   * A hold is no overload, so it gets the full delay. Within that, a durable actor that waits for
   * its store refuses the requests itself, with the store's error.
   */
  private long getDelayLimitNanos(@Nullable ActorMailbox mailbox, Delivery request) {
    boolean canWait = request.getTimeoutNanos() == 0 || request.getTimeoutNanos() > maxDelayNanos;
    return mailbox != null && mailbox.isGateClosed && canWait ? maxDelayNanos : maxDelayNanos / 2;
  }

  /** One-way messages that have only waited are not dropped, and a busy actor catches up slowly. */
  private boolean canWaitForBacklog(ActorMailbox mailbox, Delivery request, long delayNanos) {
    return (mailbox.trend == null || !mailbox.trend.isOverloaded())
        && !mailbox.isGateClosed
        && mailbox.getAwaitedCount() < mailbox.getCount() / REQUEST_SHARE_DIVISOR
        && Math.max(delayNanos, mailbox.estimateWorkNanos()) <= getMaxBacklogWaitNanos(request);
  }

  /** Leaves the request's way here and its reply's way back what the link has measured. */
  private long getMaxBacklogWaitNanos(Delivery request) {
    long timeoutNanos =
        request.getTimeoutNanos() > 0 ? request.getTimeoutNanos() : requestTimeoutNanos;
    long networkNanos = Math.min(timeoutNanos, links.estimateRoundTripNanos(request.callerSlot));
    return timeoutNanos
        - Math.min(
            timeoutNanos / REPLY_WAIT_DIVISOR, timeoutNanos / SHEDDING_DIVISOR + 2 * networkNanos);
  }

  /**
   * Returns whether a one-way message or an update must be dropped. Nobody repeats those, so a
   * standing queue is not enough: it must also have kept growing while the actor could run.
   */
  private boolean isOverloaded(HostedActor actor) {
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox == null) {
      return false;
    }
    BacklogTrend trend = mailbox.trend;
    if (trend == null || !trend.isOverloaded()) {
      if (mailbox.estimateWorkNanos() <= maxDelayNanos / SHEDDING_DIVISOR) {
        mailbox.trend = null;
        return false;
      }
      trend = trend == null ? new BacklogTrend(time.getNowNanos(), maxDelayNanos) : trend;
      mailbox.trend = trend;
      trend.observe(mailbox.lastOpenTurnNanos, mailbox.getCount());
    }
    return trend.isOverloaded() && hasStandingQueue(actor);
  }

  /**
   * Returns whether the mailbox is both old and long, which neither a burst nor a pause alone makes
   * it. Once a request has been refused the limit is lower, and the same for all messages, so that
   * one-way messages cannot keep every request out. A lasting overload gains nothing from a long
   * queue, which delays every answer and is copied by each garbage collection.
   */
  private boolean hasStandingQueue(HostedActor actor) {
    ActorMailbox mailbox = actor.mailbox;
    if (mailbox == null) {
      return false;
    }
    long limitNanos = mailbox.isShedding ? maxDelayNanos / SHEDDING_DIVISOR : maxDelayNanos;
    return mailbox.getDelayNanos(time.getNowNanos()) > limitNanos
        && mailbox.estimateWorkNanos() > limitNanos;
  }
}
