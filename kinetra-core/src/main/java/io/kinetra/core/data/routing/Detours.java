package io.kinetra.core.data.routing;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.MessageType;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Holds the messages of names whose route is changing, and sends them again in order. */
final class Detours {
  private static final int IMMEDIATE_ATTEMPT_COUNT = 3;
  private static final long MIN_BACKOFF_NANOS = 1_000_000;
  private static final int MAX_BACKOFF_SHIFT = 6;

  /** After about 250 ms, the wait is for a whole rebuild, and the backoff doubles once more. */
  private static final int LONG_WAIT_ATTEMPT_COUNT = 11;

  /** Ends the retries of a one-way message, which has no deadline, after about four seconds. */
  private static final int MAX_TELL_ATTEMPT_COUNT = 41;

  private static final int HELD_OVERHEAD_BYTES = 128;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Held(Envelope envelope, byte[] payload) {}

  /** One name's held messages; the bounced ones are older than those never sent. */
  private static final class Detour {
    final ActorKey key;
    final int oldSlot;
    final List<Held> bounced = new ArrayList<>();
    final List<Held> unsent = new ArrayList<>();

    /** The flush that {@code oldSlot} has yet to answer, or 0. */
    long flushId;

    int suggestedSlot = -1;
    int suggestedGeneration;

    Detour(ActorKey key, int oldSlot) {
      this.key = key;
      this.oldSlot = oldSlot;
    }
  }

  private final ClusterContext cluster;
  private final LoopTime time;
  private final DataSender sender;
  private final RouteTable routes;
  private final PendingRequests requests;
  private final ObjIntConsumer<Envelope> resendListener;
  private final long maxHeldBytes;
  private final Object2ObjectOpenHashMap<ActorKey, Detour> detours =
      new Object2ObjectOpenHashMap<>();
  private long heldBytes;
  private long bounceCount;
  private long droppedTellCount;

  /** Creates the table; {@code resendListener} receives each held message as it is sent. */
  Detours(
      ClusterContext cluster,
      LoopTime time,
      DataSender sender,
      RouteTable routes,
      PendingRequests requests,
      long maxHeldBytes,
      ObjIntConsumer<Envelope> resendListener) {
    this.cluster = cluster;
    this.time = time;
    this.sender = sender;
    this.routes = routes;
    this.requests = requests;
    this.maxHeldBytes = maxHeldBytes;
    this.resendListener = resendListener;
  }

  boolean contains(ActorKey key) {
    return !detours.isEmpty() && detours.containsKey(key);
  }

  long getBounceCount() {
    return bounceCount;
  }

  long getDroppedTellCount() {
    return droppedTellCount;
  }

  /** Returns the node that {@code key} is being routed away from, or -1 if it has no detour. */
  int findOldSlot(ActorKey key) {
    Detour detour = detours.get(key);
    return detour == null ? -1 : detour.oldSlot;
  }

  /**
   * Returns whether a message submitted before {@code id} is held for {@code names} or, if null,
   * any.
   */
  boolean holdsMessageBefore(long id, @Nullable Set<ActorKey> names) {
    for (ActorKey key : names == null || detours.isEmpty() ? detours.keySet() : names) {
      Detour detour = detours.get(key);
      if (detour != null) {
        List<Held> oldest = detour.bounced.isEmpty() ? detour.unsent : detour.bounced;
        if (!oldest.isEmpty() && oldest.get(0).envelope().firstId() < id) {
          return true;
        }
      }
    }
    return false;
  }

  /** Starts holding the messages for {@code key} until {@code oldSlot} has answered a flush. */
  void begin(ActorKey key, int oldSlot) {
    Detour detour = new Detour(key, oldSlot);
    detours.put(key, detour);
    if (cluster.isUnresponsive(oldSlot)) {
      routes.abandon(oldSlot);

      scheduleRelease(detour);
    } else {
      requestFlush(detour);
    }
  }

  /** Holds a new message for a name that has a detour; returns false if the limit is reached. */
  boolean tryHold(Envelope envelope, byte[] payload) {
    Detour detour = detours.get(envelope.key());
    return detour != null && tryAdd(detour.unsent, new Held(envelope, payload));
  }

  void handleBounce(int slot, WireReader reader) {
    int suggestedSlot = reader.readVarInt() - 1;
    int suggestedGeneration = reader.readVarInt();
    MessageType type = reader.readChoice(MessageType.VALUES);
    if (!type.isEnvelope()) {
      throw new MalformedMessageException("bounced type=" + type + " is not an envelope");
    }
    Envelope envelope = Envelope.read(type, reader);
    Held message = new Held(envelope, reader.readRawBytes(reader.getRemaining()));
    bounceCount++;
    Request request = requests.find(envelope.id());
    if (request != null) {
      request.slot = Request.NOT_IN_FLIGHT;
    }
    Detour detour = findDetourForBounce(slot, envelope);
    if (detour == null) {
      sendFlush(envelope.key(), slot, envelope.id(), false);
      refuse(message, Refusal.UNAVAILABLE);
      return;
    }
    detour.suggestedSlot = suggestedSlot;
    detour.suggestedGeneration = suggestedGeneration;
    if (!tryAdd(detour.bounced, message)) {
      refuse(message, Refusal.OVERLOADED);
    }
    if (detour.flushId == 0) {
      scheduleRelease(detour);
    }
  }

  void handleFlushed(int slot, WireReader reader) {
    long flushId = reader.readVarLong();
    ActorKey key = ActorKey.read(reader);
    routes.handleFlushed(key, slot, flushId);
    Detour detour = detours.get(key);
    if (detour != null && detour.flushId == flushId && flushId != 0) {
      detour.flushId = 0;
      scheduleRelease(detour);
    }
  }

  /** Stops waiting for flushes from the slots that match {@code filter}. */
  void abandonFlushes(IntPredicate filter) {
    for (Detour detour : new ArrayList<>(detours.values())) {
      if (detour.flushId != 0 && filter.test(detour.oldSlot)) {
        routes.abandon(detour.oldSlot);
        detour.flushId = 0;
        scheduleRelease(detour);
      }
    }
  }

  /** Returns the detour that may send a bounced message again, or null if that could reorder. */
  private @Nullable Detour findDetourForBounce(int slot, Envelope envelope) {
    if (routes.mayBeOvertaken(slot, envelope.id())) {
      return null;
    }
    ActorKey key = envelope.key();
    Detour detour = detours.get(key);
    if (detour != null) {
      return detour.oldSlot == slot && detour.flushId != 0 ? detour : null;
    }
    detour = new Detour(key, slot);
    detours.put(key, detour);
    if (routes.getLastSentId(slot) == envelope.id()) {
      // Nothing was sent to that node after this message, so no further bounce can follow.
      sendFlush(key, slot, envelope.id(), false);
    } else {
      requestFlush(detour);
    }
    return detour;
  }

  private void requestFlush(Detour detour) {
    detour.flushId = routes.allocateId();
    sendFlush(detour.key, detour.oldSlot, detour.flushId, true);
  }

  /** Unblocks {@code key} at {@code slot}, unless a message above {@code id} has bounced there. */
  private void sendFlush(ActorKey key, int slot, long id, boolean expectsAnswer) {
    WireWriter writer = sender.beginMessage(MessageType.FLUSH).writeVarLong(id);
    key.write(writer);
    writer.writeBoolean(expectsAnswer);
    sender.sendMessage(slot);
  }

  private void scheduleRelease(Detour detour) {
    int attempt = detour.bounced.isEmpty() ? 0 : detour.bounced.get(0).envelope().attempt();
    int maxShift = MAX_BACKOFF_SHIFT + (attempt < LONG_WAIT_ATTEMPT_COUNT ? 0 : 1);
    int shift = Math.min(attempt - IMMEDIATE_ATTEMPT_COUNT, maxShift);
    if (shift < 0) {
      time.defer(() -> release(detour));
    } else {
      time.scheduleAt(time.getNowNanos() + (MIN_BACKOFF_NANOS << shift), () -> release(detour));
    }
  }

  private void release(Detour detour) {
    detours.remove(detour.key);
    int slot = -1;
    if (cluster.isLeased()) {
      boolean isSuggestionValid =
          detour.suggestedGeneration != 0
              && cluster.getView().getGeneration(detour.suggestedSlot)
                  == detour.suggestedGeneration;
      slot =
          routes.reroute(detour.key, isSuggestionValid ? detour.suggestedSlot : -1, detour.oldSlot);
    }
    detour.bounced.addAll(detour.unsent);
    for (Held message : detour.bounced) {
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

  private void resend(Held message, int slot) {
    Envelope retry = message.envelope().createRetry(routes.allocateId());
    if (retry.type() != MessageType.TELL) {
      Request request = requests.find(message.envelope().id());
      if (request == null) {
        return; // It expired while it was held, and was reported as refused.
      }
      requests.remove(request);
      requests.add(request, retry.id());
      request.slot = slot;
    } else if (retry.attempt() > MAX_TELL_ATTEMPT_COUNT) {
      droppedTellCount++;
      return;
    }
    WireWriter writer = sender.beginMessage(retry.type());
    retry.write(writer);
    writer.writeRawBytes(message.payload(), 0, message.payload().length);
    sender.sendMessage(slot);
    routes.noteSent(slot, retry);
    resendListener.accept(retry, slot);
  }

  private boolean tryAdd(List<Held> queue, Held message) {
    if (heldBytes >= maxHeldBytes) {
      return false;
    }
    heldBytes += getSize(message);
    return queue.add(message);
  }

  private void refuse(Held message, Refusal refusal) {
    Request request = requests.find(message.envelope().id());
    if (request != null) {
      requests.refuse(request, refusal);
    } else if (message.envelope().type() == MessageType.TELL) {
      droppedTellCount++;
    }
  }

  private static int getSize(Held message) {
    return message.payload().length + HELD_OVERHEAD_BYTES;
  }
}
