package io.kinetra.core;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.data.hosting.ActorPrefetcher;
import io.kinetra.core.data.hosting.ActorRuntime;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive messages and replies, of any datagrams and senders. Their actors and requests are
 * loaded into the cache together before they are handled in order; journal/request-path.md has the
 * measurements.
 */
final class InboundBatch {

  private final Router router;
  private final ActorRuntime actors;
  private final IntConsumer malformedListener;
  private final @Nullable DataMessage[] messages = new DataMessage[ActorPrefetcher.BATCH_SIZE];
  private final int[] slots = new int[ActorPrefetcher.BATCH_SIZE];
  private final int[] refutations = new int[ActorPrefetcher.BATCH_SIZE];
  private int count;

  /** Creates an empty batch; {@code malformedListener} gets the slot of a malformed message. */
  InboundBatch(Router router, ActorRuntime actors, IntConsumer malformedListener) {
    this.router = router;
    this.actors = actors;
    this.malformedListener = malformedListener;
  }

  /** Adds an {@link Envelope} or a {@link RoutingMessages.Reply}. */
  void add(int slot, int refutation, DataMessage message) {
    slots[count] = slot;
    refutations[count] = refutation;
    messages[count++] = message;
    if (count == ActorPrefetcher.BATCH_SIZE) {
      flush();
    }
  }

  void flush() {
    actors.prefetcher.prefetchMessages(messages, count);
    for (int index = 0; index < count; index++) {
      DataMessage message = Objects.requireNonNull(messages[index]);
      messages[index] = null;
      int slot = slots[index];
      try {
        if (message instanceof Envelope envelope) {
          actors.deliveries.handleEnvelope(slot, envelope, actors.prefetcher.takeCandidate(index));
        } else {
          router.handleReply(slot, refutations[index], (RoutingMessages.Reply) message);
        }
      } catch (MalformedMessageException e) {
        malformedListener.accept(slot);
      }
    }
    count = 0;
  }
}
