package io.kinetra.core.data.routing;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Holds the messages of names whose route is changing, and sends them again in order. */
final class RouteChanges {
  private static final int IMMEDIATE_ATTEMPT_COUNT = 3;
  private static final long MIN_BACKOFF_NANOS = 1_000_000;
  private static final int MAX_BACKOFF_SHIFT = 6;

  /** After about 250 ms, the wait is for a whole rebuild, and the backoff doubles once more. */
  private static final int LONG_WAIT_ATTEMPT_COUNT = 11;

  /** Ends the retries of a one-way message, which has no deadline, after about four seconds. */
  private static final int MAX_TELL_ATTEMPT_COUNT = 41;

  private static final int HELD_OVERHEAD_BYTES = 128;

  /** One name's held messages; the bounced ones are older than those never sent. */
  private static final class RouteChange {
    final ActorKey key;
    final int oldSlot;
    final List<Envelope> bounced = new ArrayList<>();
    final List<Envelope> unsent = new ArrayList<>();

    /** The flush that {@code oldSlot} has yet to answer, or 0. */
    long flushId;

    int suggestedSlot = -1;
    int suggestedGeneration;

    RouteChange(ActorKey key, int oldSlot) {
      this.key = key;
      this.oldSlot = oldSlot;
    }
  }

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final RouteTable routes;
  private final PendingRequests requests;
  private final DeadLetters deadLetters;
  private final ObjIntConsumer<Envelope> resendListener;
  private final long maxHeldBytes;
  private final Object2ObjectOpenHashMap<ActorKey, RouteChange> routeChanges =
      new Object2ObjectOpenHashMap<>();
  private long heldBytes;
  private long bounceCount;

  /** Creates the table; {@code resendListener} receives each held message as it is sent. */
  RouteChanges(
      ClusterContext cluster,
      LoopTime time,
      DataSender sender,
      RouteTable routes,
      PendingRequests requests,
      DeadLetters deadLetters,
      long maxHeldBytes,
      ObjIntConsumer<Envelope> resendListener) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    this.routes = routes;
    this.requests = requests;
    this.deadLetters = deadLetters;
    this.maxHeldBytes = maxHeldBytes;
    this.resendListener = resendListener;
  }

  boolean contains(ActorKey key) {
    return !routeChanges.isEmpty() && routeChanges.containsKey(key);
  }

  long getBounceCount() {
    return bounceCount;
  }

  /**
   * Returns the node that {@code key} is being routed away from, or -1 if it has no route change.
   */
  int findOldSlot(ActorKey key) {
    RouteChange change = routeChanges.get(key);
    return change == null ? -1 : change.oldSlot;
  }

  /**
   * Returns whether a message submitted before {@code id} is held for {@code names} or, if null,
   * any.
   */
  boolean holdsMessageBefore(long id, @Nullable Set<ActorKey> names) {
    for (ActorKey key : names == null || routeChanges.isEmpty() ? routeChanges.keySet() : names) {
      RouteChange change = routeChanges.get(key);
      if (change != null) {
        List<Envelope> oldest = change.bounced.isEmpty() ? change.unsent : change.bounced;
        if (!oldest.isEmpty() && oldest.get(0).firstId() < id) {
          return true;
        }
      }
    }
    return false;
  }

  /** Starts holding the messages for {@code key} until {@code oldSlot} has answered a flush. */
  void begin(ActorKey key, int oldSlot) {
    RouteChange change = new RouteChange(key, oldSlot);
    routeChanges.put(key, change);
    if (cluster.isUnresponsive(oldSlot)) {
      routes.abandon(oldSlot, key);

      scheduleRelease(change);
    } else {
      requestFlush(change);
    }
  }

  /**
   * Holds a new message for a name that has a route change; returns false if the limit is reached.
   */
  boolean tryHold(Envelope envelope) {
    RouteChange change = routeChanges.get(envelope.key());
    return change != null && tryAdd(change.unsent, envelope);
  }

  void handleBounce(int slot, RoutingMessages.Bounce bounce) {
    Envelope envelope = bounce.envelope();

    bounceCount++;
    Request request = requests.find(envelope.id());
    if (request != null) {
      request.slot = Request.NOT_IN_FLIGHT;
    }
    RouteChange change = findRouteChangeForBounce(slot, envelope, bounce.needsFlush());
    if (change == null) {
      sendFlush(envelope.key(), slot, envelope.id(), false);
      refuse(envelope, Refusal.UNAVAILABLE);
      return;
    }
    change.suggestedSlot = bounce.suggestedSlot();
    change.suggestedGeneration = bounce.suggestedGeneration();
    if (!tryAdd(change.bounced, envelope)) {
      refuse(envelope, Refusal.OVERLOADED);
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
      change.flushId = 0;
      scheduleRelease(change);
    }
  }

  /** Stops waiting for flushes from the slots that match {@code filter}. */
  void abandonFlushes(IntPredicate filter) {
    for (RouteChange change : new ArrayList<>(routeChanges.values())) {
      if (change.flushId != 0 && filter.test(change.oldSlot)) {
        routes.abandon(change.oldSlot, change.key);
        change.flushId = 0;
        scheduleRelease(change);
      }
    }
  }

  /**
   * Returns the route change that may send a bounced message again, or null if that could reorder.
   */
  private @Nullable RouteChange findRouteChangeForBounce(
      int slot, Envelope envelope, boolean needsFlush) {
    ActorKey key = envelope.key();
    boolean wasForwarded = envelope.hasFlag(Envelope.FORWARDED);
    if (wasForwarded
        ? contains(key) || !routes.isLastUncached(key, envelope.id())
        : routes.mayBeOvertaken(slot, key, envelope.id())) {
      return null;
    }
    RouteChange change = routeChanges.get(key);
    if (change != null) {
      return change.oldSlot == slot && change.flushId != 0 ? change : null;
    }
    change = new RouteChange(key, slot);
    routeChanges.put(key, change);
    if (wasForwarded || (!needsFlush && routes.getLastSentId(slot) == envelope.id())) {
      // Nothing was sent that way after this message, so no further bounce can follow.
      sendFlush(key, slot, envelope.id(), false);
    } else {
      requestFlush(change);
    }
    return change;
  }

  private void requestFlush(RouteChange change) {
    change.flushId = routes.allocateId();
    sendFlush(change.key, change.oldSlot, change.flushId, true);
  }

  /** Unblocks {@code key} at {@code slot}, unless a message above {@code id} has bounced there. */
  private void sendFlush(ActorKey key, int slot, long id, boolean expectsAnswer) {
    sender.send(slot, new RoutingMessages.Flush(id, key, expectsAnswer));
  }

  private void scheduleRelease(RouteChange change) {
    int attempt = change.bounced.isEmpty() ? 0 : change.bounced.get(0).attempt();
    int maxShift = MAX_BACKOFF_SHIFT + (attempt < LONG_WAIT_ATTEMPT_COUNT ? 0 : 1);
    int shift = Math.min(attempt - IMMEDIATE_ATTEMPT_COUNT, maxShift);
    if (shift < 0) {
      time.defer(() -> release(change));
    } else {
      time.scheduleAt(time.getNowNanos() + (MIN_BACKOFF_NANOS << shift), () -> release(change));
    }
  }

  private void release(RouteChange change) {
    routeChanges.remove(change.key);
    int slot = -1;
    if (cluster.isLeased()) {
      boolean isSuggestionValid =
          change.suggestedGeneration != 0
              && cluster.getView().getGeneration(change.suggestedSlot)
                  == change.suggestedGeneration;
      slot =
          routes.reroute(change.key, isSuggestionValid ? change.suggestedSlot : -1, change.oldSlot);
    }
    change.bounced.addAll(change.unsent);
    for (Envelope message : change.bounced) {
      heldBytes -= getSize(message);
      if (slot < 0 || cluster.isMarkedDead(slot)) {
        refuse(message, Refusal.UNAVAILABLE);
      } else if (sender.getLinks().isBacklogged(slot)) {
        refuse(message, Refusal.OVERLOADED);
      } else {
        resend(message, slot);
      }
    }
  }

  private void resend(Envelope message, int slot) {
    Envelope retry = message.createRetry(routes.allocateId(), routes.getFlags(message.key()));
    if (retry.type() != DataMessageType.TELL) {
      Request request = requests.find(message.id());
      if (request == null) {
        return; // It expired while it was held, and was reported as refused.
      }
      requests.remove(request);
      requests.add(request, retry.id());
      request.slot = slot;
    } else if (retry.attempt() > MAX_TELL_ATTEMPT_COUNT) {
      refuse(message, Refusal.UNAVAILABLE);
      return;
    }
    sender.send(slot, retry);
    routes.noteSent(slot, retry);
    resendListener.accept(retry, slot);
  }

  private boolean tryAdd(List<Envelope> queue, Envelope message) {
    if (heldBytes >= maxHeldBytes) {
      return false;
    }
    heldBytes += getSize(message);
    return queue.add(message);
  }

  private void refuse(Envelope message, Refusal refusal) {
    Request request = requests.find(message.id());
    if (request != null) {
      requests.refuse(request, refusal);
    } else if (message.type() == DataMessageType.TELL) {
      deadLetters.drop(message.key(), message.payload(), new Outcome.Refused<>(refusal));
    }
  }

  private static int getSize(Envelope message) {
    return message.payload().length + HELD_OVERHEAD_BYTES;
  }
}
