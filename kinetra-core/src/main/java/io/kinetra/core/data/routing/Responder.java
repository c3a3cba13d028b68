package io.kinetra.core.data.routing;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.registry.Registration;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The receiver's side of routing: it answers, refuses and bounces envelopes. */
public final class Responder extends DataComponent {
  private static final Outcome.Refused<?> EXPIRED =
      new Outcome.Refused<>(Refusal.UNAVAILABLE, "the request's timeout ended in its link");

  /**
   * For each caller, the names that bounce until it flushes, so that no message overtakes, with the
   * id of their last bounce.
   */
  private final Int2ObjectOpenHashMap<Object2LongOpenHashMap<ActorKey>> blockedNames =
      new Int2ObjectOpenHashMap<>();

  private final PendingRequests requests;
  private final OutputLog outputs;
  private final DeadLetters deadLetters;
  private final long defaultTimeoutNanos;

  Responder(
      DataContext context, PendingRequests requests, OutputLog outputs, DeadLetters deadLetters) {
    super(context);
    this.deadLetters = deadLetters;
    this.outputs = outputs;
    this.requests = requests;
    defaultTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
  }

  public boolean isBlocked(int slot, ActorKey key) {
    if (blockedNames.isEmpty()) {
      return false;
    }
    Object2LongOpenHashMap<ActorKey> names = blockedNames.get(slot);
    return names != null && names.containsKey(key);
  }

  /**
   * Sends a range of {@code buffer} as the reply of {@code source}, unless the link has no room.
   */
  public void reply(Registration source, int slot, long id, byte[] buffer, int offset, int length) {
    long token = source.getFencingToken();
    if (sender.canDeliverDirectly(slot)) {
      requests.handleReply(
          id,
          slot,
          cluster.getState().refutation(),
          token,
          Arrays.copyOfRange(buffer, offset, offset + length));
    } else if (sender.tryReplyInPlace(slot, id, token, buffer, offset, length)) {
      outputs.addAnswer(source.getKey(), slot);
    } else if (links.hasReplyCapacity(slot)) {
      sendAnswer(
          source,
          slot,
          new RoutingMessages.Reply(
              id,
              token,
              length == buffer.length
                  ? buffer
                  : Arrays.copyOfRange(buffer, offset, offset + length)));
    }
  }

  /**
   * Returns {@code request} with the timeout that its wait in the link has left, or refuses it and
   * returns null if none is left. It must be the message that the link is delivering.
   */
  public @Nullable Envelope ageRequest(int slot, Envelope request, int queueTime) {
    long ageNanos = links.computeAgeNanos(queueTime);
    if (ageNanos == 0) {
      return request;
    }
    long timeoutNanos =
        request.timeoutMillis() == 0 ? defaultTimeoutNanos : request.timeoutMillis() * 1_000_000L;
    if (ageNanos >= timeoutNanos) {
      reject(slot, request, EXPIRED);
      return null;
    }
    return request.withRemainingTimeout(timeoutNanos - ageNanos);
  }

  /** Answers a creation, lookup or watch with the token of {@code owner}. */
  public void sendOwner(Registration owner, int slot, Envelope envelope) {
    sendAnswer(
        owner,
        slot,
        new RoutingMessages.Reply(envelope.id(), owner.getFencingToken(), new byte[0]));
  }

  /** Sends output that must arrive before a successor of {@code source} starts. */
  public void sendAnswer(Registration source, int slot, DataMessage answer) {
    sender.send(slot, answer);
    outputs.addAnswer(source.getKey(), slot);
  }

  /** Counts the answers of {@code source} that wait to be sent, and so delay its successor. */
  public void addUnsentCount(Registration source, int delta) {
    outputs.addUnsentCount(OutputLog.getSourceId(source.getKey()), delta);
  }

  public void refuse(int slot, Envelope envelope, Refusal refusal) {
    reject(slot, envelope, new Outcome.Refused<>(refusal));
  }

  /** Ends a request as refused or as failed; a refused one-way message is dropped. */
  public void reject(int slot, Envelope envelope, Outcome<?> outcome) {
    if (envelope.type() == DataMessageType.TELL) {
      if (outcome instanceof Outcome.Refused<?> refused) {
        deadLetters.drop(envelope.key(), envelope.payload(), refused);
      }
    } else if (outcome instanceof Outcome.Refused<?> refused) {
      sender.send(
          slot, new RoutingMessages.Refused(envelope.id(), refused.reason(), refused.detail()));
    } else {
      sender.send(
          slot, new RoutingMessages.Failed(envelope.id(), ((Outcome.Unknown<?>) outcome).cause()));
    }
  }

  /** Returns an unhandled message to its caller, naming {@code suggestedSlot} or -1. */
  public void bounce(int slot, Envelope envelope, int suggestedSlot) {
    sendBounce(slot, envelope.withFlags(envelope.flags() & ~Envelope.NAME_FREE), suggestedSlot);
  }

  /** Returns a message for a free name to its caller, to start the actor on {@code hostSlot}. */
  public void delegateStart(int slot, Envelope envelope, int hostSlot) {
    sendBounce(slot, envelope.withFlags(envelope.flags() | Envelope.NAME_FREE), hostSlot);
  }

  private void sendBounce(int slot, Envelope envelope, int suggestedSlot) {
    if (links.isBacklogged(slot)) {
      refuse(slot, envelope, Refusal.OVERLOADED);
      return;
    }
    blockedNames
        .computeIfAbsent(slot, unused -> new Object2LongOpenHashMap<>(2))
        .mergeLong(envelope.key(), envelope.id(), Math::max);
    sender.send(
        slot,
        new RoutingMessages.Bounce(
            suggestedSlot, cluster.getView().getGeneration(suggestedSlot), envelope));
  }

  void handleFlush(int slot, RoutingMessages.Flush flush) {
    long flushId = flush.id();
    ActorKey key = flush.key();

    Object2LongOpenHashMap<ActorKey> names = blockedNames.get(slot);
    if (names != null && names.getLong(key) <= flushId) {
      names.removeLong(key);
      if (names.isEmpty()) {
        blockedNames.remove(slot);
      }
    }
    if (flush.expectsAnswer()) {
      sender.send(slot, new RoutingMessages.Flushed(flushId, key));
    }
  }

  void handleView(ShardTable previous) {
    blockedNames
        .keySet()
        .removeIf((int slot) -> !cluster.getShards().hasSameMember(slot, previous));
  }
}
