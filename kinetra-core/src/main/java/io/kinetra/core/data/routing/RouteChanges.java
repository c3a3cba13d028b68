package io.kinetra.core.data.routing;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.LinkConfig;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds the messages of names whose route is changing, and sends them again in order. */
final class RouteChanges extends DataComponent {
  /**
   * How long a member that is not marked dead may keep a name's requests waiting, by not returning
   * a one-way message. The name must answer within 15 s.
   */
  static final long ONE_WAY_FLUSH_TIMEOUT_NANOS = 10_000_000_000L;

  private static final int IMMEDIATE_ATTEMPT_COUNT = 3;
  private static final long MIN_BACKOFF_NANOS = 1_000_000;
  private static final int MAX_BACKOFF_SHIFT = 7;

  /** The failover of an ended process takes about as long as the longest backoff. */
  private static final int MAX_FAILOVER_BACKOFF_SHIFT = 5;

  /** A start that was passed on waits for nothing, however long its name had failed before. */
  private static final int MAX_START_BACKOFF_SHIFT = 2;

  /** The attempts of about 20 s, after which a name's messages wait only until they expire. */
  private static final int MAX_ONE_WAY_ATTEMPT_COUNT = 166;

  private static final int HELD_OVERHEAD_BYTES = 128;
  private static final Outcome.Refused<?> OVERLOADED = new Outcome.Refused<>(Refusal.OVERLOADED);
  private static final Outcome.Refused<?> UNREACHABLE =
      new Outcome.Refused<>(Refusal.UNAVAILABLE, "no host took the message");

  /** A message with its {@link OutputLog#getSourceId}. */
  private record Held(Envelope envelope, int source) {
    boolean isOneWay() {
      return envelope.type() == DataMessageType.TELL;
    }
  }

  /** One name's held messages; the bounced ones are older than those never sent. */
  private static final class RouteChange {
    final ActorKey key;
    final int oldSlot;
    final long startNanos;
    final List<Held> bounced = new ArrayList<>();
    final ArrayDeque<Held> unsent;

    /** The flush that {@code oldSlot} has yet to answer, or 0. */
    long flushId;

    long flushStartNanos;

    /** How often the oldest message has bounced or waited for a reachable member. */
    int attempt;

    /** When the held messages stop waiting for the requests that a stalled member may return. */
    long waitEndNanos;

    int suggestedSlot = -1;
    int suggestedGeneration;

    /** Whether the messages wait for this node to be granted the name. */
    boolean isAwaitingClaim;

    RouteChange(ActorKey key, int oldSlot, long startNanos, ArrayDeque<Held> unsent) {
      this.key = key;
      this.oldSlot = oldSlot;
      this.startNanos = startNanos;
      this.unsent = unsent;
    }

    /** Returns whether {@code oldSlot} has named another node to start the actor. */
    boolean isStartPassedOn() {
      return !bounced.isEmpty() && bounced.get(0).envelope().hasFlag(Envelope.NAME_FREE);
    }
  }

  private final RouteTable routes;
  private final PendingRequests requests;
  private final OutputLog outputs;
  private final DeadLetters deadLetters;
  private final long maxHeldBytes;
  private final long maxBounceWaitNanos;

  /**
   * Leaves room for what the links had accepted, because only a new message can still be refused.
   */
  private final long maxBouncedBytes;

  private final Object2ObjectOpenHashMap<ActorKey, RouteChange> routeChanges =
      new Object2ObjectOpenHashMap<>();
  private final MessageAges ages = new MessageAges();

  /** Tells whether this node waits for the grant of a name that a message starts here. */
  Predicate<ActorKey> isClaimed = key -> false;

  private long heldBytes;
  private long bounceCount;

  RouteChanges(
      DataContext context,
      RouteTable routes,
      PendingRequests requests,
      OutputLog outputs,
      DeadLetters deadLetters) {
    super(context);
    this.routes = routes;
    this.requests = requests;
    this.outputs = outputs;
    this.deadLetters = deadLetters;
    maxHeldBytes = config.get(DataConfig.MAX_HELD_SIZE);
    maxBounceWaitNanos = RouteTable.getBounceWaitNanos(config.get(DataConfig.REQUEST_TIMEOUT));
    maxBouncedBytes = maxHeldBytes + config.get(LinkConfig.TOTAL_QUEUE);
  }

  boolean contains(ActorKey key) {
    return !routeChanges.isEmpty() && routeChanges.containsKey(key);
  }

  /** Returns the reason for a request whose timeout has ended while it was held. */
  Refusal explainExpiry(Call<?> request) {
    RouteChange change = routeChanges.get(request.getTarget().key());
    return change == null
        ? Refusal.UNAVAILABLE
        : routes.explainDelay(change.key, change.oldSlot, change.attempt);
  }

  long getBounceCount() {
    return bounceCount;
  }

  /** Starts holding the messages for {@code key} until {@code oldSlot} has answered a flush. */
  void begin(ActorKey key, int oldSlot) {
    flushOrAbandon(add(key, oldSlot, new ArrayDeque<>(1)));
  }

  private void flushOrAbandon(RouteChange change) {
    if (!tryAbandon(change)) {
      requestFlush(change);
    }
  }

  /** Changes the route of {@code key} to {@code hostSlot}, if it still leads to {@code oldSlot}. */
  void handleMove(ActorKey key, int oldSlot, int hostSlot) {
    if (!contains(key) && routes.findLastSlot(key) == oldSlot) {
      RouteChange change = add(key, oldSlot, new ArrayDeque<>(1));
      change.suggestedSlot = hostSlot;
      change.suggestedGeneration = cluster.getView().getGeneration(hostSlot);
      flushOrAbandon(change);
    }
  }

  /** Holds a new message for a name that has a route change; returns null, or why it did not. */
  @Nullable Refusal hold(Envelope envelope, int source) {
    RouteChange change = Objects.requireNonNull(routeChanges.get(envelope.key()));
    if (cluster.isMarkedDead(change.suggestedSlot)) {
      return Refusal.UNAVAILABLE;
    }
    if (!tryAdd(change.unsent, new Held(envelope, source), maxHeldBytes)) {
      return Refusal.OVERLOADED;
    }
    long waitEndNanos =
        time.getNowNanos() + RouteTable.getBounceWaitNanos(envelope.timeoutMillis() * 1_000_000L);
    if (envelope.timeoutMillis() != 0 && waitEndNanos < change.waitEndNanos) {
      change.waitEndNanos = waitEndNanos;
      scheduleAbandonment(change, waitEndNanos);
    }
    return null;
  }

  void handleBounce(int slot, RoutingMessages.Bounce bounce) {
    Envelope envelope = bounce.envelope();
    int source = outputs.removeMessage(envelope.id());
    bounceCount++;
    Call<?> request = requests.find(envelope.id());
    if (request != null) {
      request.slot = PendingRequests.NOT_IN_FLIGHT;
      long remainingNanos =
          envelope.timeoutMillis() == 0
              ? request.timeoutNanos
              : envelope.timeoutMillis() * 1_000_000L;
      cluster.getRoundTrips().addSample(slot, request.deadlineNanos - remainingNanos);
    }
    RouteChange change = findRouteChangeForBounce(slot, envelope);
    if (change == null) {
      sendFlush(envelope.key(), slot, envelope.id(), false);
      refuse(envelope, DeadLetters.explainOvertaking(envelope));
      return;
    }
    // A node returns the messages behind a start that it has passed on, only to keep their order.
    if (!change.isStartPassedOn()) {
      change.suggestedSlot = bounce.suggestedSlot();
      change.suggestedGeneration = bounce.suggestedGeneration();
    }
    change.attempt = change.bounced.isEmpty() ? envelope.attempt() : change.attempt;
    if (!tryAdd(change.bounced, new Held(envelope, source), maxBouncedBytes)) {
      refuse(envelope, OVERLOADED);
    }
    if (change.flushId == 0) {
      scheduleRelease(change);
    }
  }

  void handleFlushed(int slot, RoutingMessages.Flushed message) {
    long flushId = message.id();
    ActorKey key = message.key();
    routes.handleFlushed(key, slot, flushId);
    RouteChange change = routeChanges.get(key);
    if (change != null && change.flushId == flushId && flushId != 0) {
      cluster.getRoundTrips().addSample(slot, change.flushStartNanos);
      change.flushId = 0;
      scheduleRelease(change);
    }
  }

  /** Stops waiting for the flushes of a member that does not acknowledge. */
  void handleStall(int slot) {
    for (RouteChange change : routeChanges.values()) {
      if (change.flushId != 0 && change.oldSlot == slot) {
        tryAbandon(change);
      }
    }
  }

  void handleView(ShardTable previous) {
    for (RouteChange change : routeChanges.values()) {
      if (change.flushId != 0 && !cluster.getShards().hasSameMember(change.oldSlot, previous)) {
        abandon(change);
      }
    }
  }

  /** Refuses every held message, because its sender may have a successor by the next generation. */
  void handleGenerationEnd() {
    for (RouteChange change : routeChanges.values()) {
      change.bounced.forEach(held -> refuse(take(held), DeadLetters.LEASE_LOST));
      change.unsent.forEach(held -> refuse(take(held), DeadLetters.LEASE_LOST));
    }
    routeChanges.clear();
  }

  private RouteChange add(ActorKey key, int oldSlot, ArrayDeque<Held> unsent) {
    RouteChange change = new RouteChange(key, oldSlot, time.getNowNanos(), unsent);
    change.waitEndNanos = change.startNanos + maxBounceWaitNanos;
    routeChanges.put(key, change);
    return change;
  }

  /** A message that is overtaken is refused, which only the caller of a request can make up for. */
  private boolean canAbandon(RouteChange change) {
    boolean isOverdue =
        cluster.isMarkedDead(change.oldSlot)
            || time.getNowNanos() - change.startNanos >= ONE_WAY_FLUSH_TIMEOUT_NANOS;
    return !outputs.hasOneWayMessage(change.oldSlot, change.key)
        || (isOverdue && change.unsent.stream().anyMatch(held -> !held.isOneWay()));
  }

  /** Stops waiting for an unresponsive member, or schedules that; returns whether it stopped. */
  private boolean tryAbandon(RouteChange change) {
    if (!cluster.isUnresponsive(change.oldSlot) || !canAbandon(change)) {
      return false;
    }
    long endNanos =
        Math.min(change.waitEndNanos, routes.getBounceDeadlineNanos(change.oldSlot, change.key));
    if (endNanos > time.getNowNanos()) {
      scheduleAbandonment(change, endNanos);
      return false;
    }
    abandon(change);
    return true;
  }

  private void scheduleAbandonment(RouteChange change, long timeNanos) {
    time.scheduleAt(
        timeNanos,
        () -> {
          if (change.flushId != 0 && change.equals(routeChanges.get(change.key))) {
            tryAbandon(change);
          }
        });
  }

  private void abandon(RouteChange change) {
    if (outputs.hasOneWayMessage(change.oldSlot, change.key)) {
      outputs.noteOneWayLoss(ShardTable.getShard(change.key));
    }
    routes.abandon(change.oldSlot, change.key);
    change.flushId = 0;
    scheduleRelease(change);
  }

  /**
   * Returns the route change that may send a bounced message again, or null if that could reorder.
   */
  private @Nullable RouteChange findRouteChangeForBounce(int slot, Envelope envelope) {
    ActorKey key = envelope.key();
    if (routes.mayBeOvertaken(slot, key, envelope.id())) {
      return null;
    }
    RouteChange change = routeChanges.get(key);
    if (change != null) {
      return change.oldSlot == slot && change.flushId != 0 ? change : null;
    }
    change = add(key, slot, new ArrayDeque<>(1));
    if (routes.isLastSent(slot, envelope)) {
      // Nothing was sent to that name after this message, so no further bounce can follow.
      sendFlush(key, slot, envelope.id(), false);
    } else {
      requestFlush(change);
    }
    return change;
  }

  private void requestFlush(RouteChange change) {
    change.flushId = routes.allocateId();
    change.flushStartNanos = time.getNowNanos();
    sendFlush(change.key, change.oldSlot, change.flushId, true);
  }

  /** Unblocks {@code key} at {@code slot}, unless a message above {@code id} has bounced there. */
  private void sendFlush(ActorKey key, int slot, long id, boolean expectsAnswer) {
    sender.send(slot, new RoutingMessages.Flush(id, key, expectsAnswer));
  }

  /** Sends the messages that wait for this node's own claim of {@code key}, which has ended. */
  void handleClaimEnd(ActorKey key) {
    RouteChange change = routeChanges.isEmpty() ? null : routeChanges.get(key);
    if (change != null && change.isAwaitingClaim) {
      time.defer(() -> release(change));
    }
  }

  private int getMaxBackoffShift() {
    return cluster.isFailingOverAtOnce() ? MAX_FAILOVER_BACKOFF_SHIFT : MAX_BACKOFF_SHIFT;
  }

  private void scheduleRelease(RouteChange change) {
    change.isAwaitingClaim =
        change.suggestedSlot == cluster.getSelfSlot()
            && !change.isStartPassedOn()
            && isClaimed.test(change.key);
    int shift =
        change.isAwaitingClaim
            ? MAX_BACKOFF_SHIFT
            : Math.min(
                change.attempt - IMMEDIATE_ATTEMPT_COUNT,
                change.isStartPassedOn() ? MAX_START_BACKOFF_SHIFT : getMaxBackoffShift());
    if (shift < 0) {
      time.defer(() -> release(change));
    } else {
      time.scheduleAfter(MIN_BACKOFF_NANOS << shift, () -> release(change));
    }
  }

  /**
   * Sends the held messages. After repeated bounces, the oldest goes alone until it is accepted.
   */
  private void release(RouteChange change) {
    if (!routeChanges.remove(change.key, change)) {
      return; // Its generation has ended.
    }
    ages.advanceTo(time.getNowNanos(), routes.getNextId());
    int slot = routes.reroute(change.key, findSuggestedSlot(change), change.oldSlot);
    ArrayDeque<Held> queue = change.unsent;
    for (int index = change.bounced.size() - 1; index >= 0; index--) {
      queue.addFirst(change.bounced.get(index));
    }
    boolean isProbing = change.attempt >= IMMEDIATE_ATTEMPT_COUNT && !cluster.isUnresponsive(slot);
    boolean isAlone = queue.size() == 1;
    while (!queue.isEmpty()) {
      if (!isExpired(queue.element(), change.attempt) && awaitsView(queue.element(), slot)) {
        scheduleRelease(continueChange(change, slot, change.attempt + 1));
        return;
      }
      if (tryResend(queue.remove(), slot, change, isAlone) && isProbing && !queue.isEmpty()) {
        requestFlush(continueChange(change, slot, 0));
        return;
      }
    }
  }

  /** A stale hint on the default route leads in a circle, which only the primary ends. */
  private int findSuggestedSlot(RouteChange change) {
    if (change.suggestedGeneration != 0
        && cluster.getView().getGeneration(change.suggestedSlot) == change.suggestedGeneration) {
      return change.suggestedSlot;
    }
    int primary = cluster.getPrimary(change.key);
    return change.attempt == 0 || cluster.isUnresponsive(primary) ? -1 : primary;
  }

  /** Keeps holding the remaining messages of {@code change}, whose route is now {@code slot}. */
  private RouteChange continueChange(RouteChange change, int slot, int attempt) {
    RouteChange next = add(change.key, slot, change.unsent);
    next.suggestedSlot = slot;
    next.suggestedGeneration = cluster.getView().getGeneration(slot);
    next.attempt = attempt;
    return next;
  }

  /** Returns whether {@code held} waits for a view that takes its name away from {@code slot}. */
  private boolean awaitsView(Held held, int slot) {
    // A member that the view shows as draining is the route only if the whole cluster stops.
    return routes.isLeaving(slot)
        ? !cluster.getView().isDraining(slot)
        : cluster.isMarkedDead(slot) && held.isOneWay();
  }

  /** A message that has only waited behind a flush still gets its attempts. */
  private boolean isExpired(Held held, int attempt) {
    return attempt >= MAX_ONE_WAY_ATTEMPT_COUNT && ages.isExpired(held.envelope());
  }

  /** Sends or refuses {@code held}, which is a message of {@code change}. */
  private boolean tryResend(Held held, int slot, RouteChange change, boolean isAlone) {
    int attempt = change.attempt;
    Envelope message = take(held);
    // Once an older message has been accepted, those behind it start their backoff anew.
    Envelope retry =
        message.createRetry(
            routes.allocateId(),
            routes.getFlags(message.key()),
            Math.min(attempt, message.attempt()));
    if (cluster.isMarkedDead(slot)
        || routes.isLeaving(slot)
        || (held.isOneWay() && isExpired(held, attempt))) {
      refuse(message, UNREACHABLE);
      return false;
    }
    int sentSlot = slot;
    if (held.isOneWay()) {
      sender.send(slot, retry);
    } else {
      Call<?> request = requests.find(message.id());
      // A request that expired while it was held has been reported as refused.
      if (request == null || !tryResendRequest(request, slot, retry, change, isAlone)) {
        return false;
      }
      sentSlot = request.slot;
    }
    routes.noteSent(sentSlot, retry.key(), retry.id());
    outputs.addMessage(held.source(), sentSlot, retry);
    return true;
  }

  /** Only a name's sole message may take another route, because others would lose their order. */
  private boolean tryResendRequest(
      Call<?> request, int slot, Envelope retry, RouteChange change, boolean isAlone) {
    long remainingNanos = request.deadlineNanos - time.getNowNanos();
    if (!cluster.isLeased()
        || remainingNanos
            < routes.getMinRemainingNanos(request, slot, change.oldSlot, retry.attempt())) {
      requests.refuse(request, routes.explainDelay(change.key, change.oldSlot, change.attempt));
      return false;
    }
    if (!routes.trySend(slot, retry.withRemainingTimeout(remainingNanos))) {
      if (routes.tryDivert(retry, slot, /* isNewRequest= */ false) && isAlone) {
        int otherSlot = routes.reroute(retry.key(), -1, slot);
        return tryResendRequest(request, otherSlot, retry, change, isAlone);
      }
      requests.refuse(request, routes.explainRefusal(slot));
      return false;
    }
    requests.remove(request);
    requests.add(request, retry.id());
    request.slot = slot;
    return true;
  }

  private boolean tryAdd(Collection<Held> queue, Held held, long maxBytes) {
    if (heldBytes >= maxBytes) {
      return false;
    }
    heldBytes += getSize(held);
    outputs.addHeldCount(held.source(), held.envelope(), 1);
    return queue.add(held);
  }

  /** Stops counting {@code held}, which the caller sends or refuses. */
  private Envelope take(Held held) {
    heldBytes -= getSize(held);
    outputs.addHeldCount(held.source(), held.envelope(), -1);
    return held.envelope();
  }

  private void refuse(Envelope message, Outcome.Refused<?> refusal) {
    if (message.type() == DataMessageType.TELL) {
      outputs.noteOneWayLoss(ShardTable.getShard(message.key()));
      deadLetters.drop(message.key(), message.payload(), refusal);
    } else {
      requests.handleRejection(message.id(), PendingRequests.NOT_IN_FLIGHT, refusal);
    }
  }

  private static int getSize(Held held) {
    return held.envelope().payload().length + HELD_OVERHEAD_BYTES;
  }
}
