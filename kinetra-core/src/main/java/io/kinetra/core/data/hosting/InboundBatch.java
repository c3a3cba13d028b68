package io.kinetra.core.data.hosting;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive messages and replies: those of any datagrams, or the requests of the node's own code
 * to this node. Their actors and requests are loaded into the cache together. Then {@link
 * DirectTurns} runs them, or {@link #flush} queues them, in order.
 */
public final class InboundBatch extends DataComponent {
  private static final int INITIAL_CAPACITY = 8;
  private static final int MAX_COUNT = 512;

  /** No limit of the mailboxes counts these bytes yet. */
  private static final int MAX_PAYLOAD_BYTES = 256 << 10;

  private final ActorRuntime runtime;
  private final Router router;

  /** Whether the caller learns of a refusal without a link. */
  private final boolean isFromNode;

  private @Nullable DataMessage[] messages = new DataMessage[INITIAL_CAPACITY];

  /** For each envelope, the likely record of its name, or null. */
  private @Nullable Object[] candidates = new Object[INITIAL_CAPACITY];

  private int[] slots = new int[INITIAL_CAPACITY];
  private int[] refutations = new int[INITIAL_CAPACITY];
  private int firstIndex;
  private int prefetchedIndex;
  private int endIndex;
  private int payloadBytes;

  InboundBatch(DataContext context, ActorRuntime runtime, boolean isFromNode) {
    super(context);
    this.runtime = runtime;
    this.isFromNode = isFromNode;
    router = runtime.router;
  }

  public void addEnvelope(int slot, Envelope envelope) {
    payloadBytes += envelope.payload().length;
    add(slot, envelope);
  }

  public void addReply(int slot, int refutation, RoutingMessages.Reply reply) {
    payloadBytes += reply.payload().length;
    add(slot, reply);
    refutations[endIndex - 1] = refutation;
  }

  /** Makes room for the next message. */
  public void flushIfFull() {
    if (endIndex >= MAX_COUNT || payloadBytes >= MAX_PAYLOAD_BYTES) {
      flush();
    }
  }

  /** Queues, answers or refuses all messages, and runs no application code. */
  public void flush() {
    while (firstIndex < endIndex) {
      if (!hasPrefetchedMessage()) {
        prefetchMessages();
      }
      deliverFirst();
    }
  }

  int getCount() {
    return endIndex - firstIndex;
  }

  boolean hasPrefetchedMessage() {
    return firstIndex < prefetchedIndex;
  }

  /** Loads what the next {@link ActorPrefetcher#BATCH_SIZE} messages need into the cache. */
  void prefetchMessages() {
    prefetchedIndex = Math.min(endIndex, firstIndex + ActorPrefetcher.BATCH_SIZE);
    runtime.prefetcher.prefetchMessages(messages, candidates, firstIndex, prefetchedIndex);
  }

  DataMessage getFirst() {
    return Objects.requireNonNull(messages[firstIndex]);
  }

  int getFirstSlot() {
    return slots[firstIndex];
  }

  @Nullable Object getFirstCandidate() {
    return candidates[firstIndex];
  }

  void removeFirst() {
    messages[firstIndex] = null;
    candidates[firstIndex] = null;
    if (++firstIndex == endIndex) {
      firstIndex = 0;
      prefetchedIndex = 0;
      endIndex = 0;
      payloadBytes = 0;
    }
  }

  /** Removes the first message, and queues, answers or refuses it. */
  void deliverFirst() {
    DataMessage message = getFirst();
    int slot = getFirstSlot();
    int refutation = refutations[firstIndex];
    Object candidate = getFirstCandidate();
    removeFirst();
    try {
      if (message instanceof Envelope envelope) {
        runtime.deliveries.handleEnvelope(slot, envelope, candidate, isFromNode);
      } else {
        router.handleReply(slot, refutation, (RoutingMessages.Reply) message);
      }
    } catch (MalformedMessageException e) {
      events.onDatagramRejected(
          time.getNowNanos(), cluster.getView().getAddress(slot), RejectReason.MALFORMED);
    }
  }

  private void add(int slot, DataMessage message) {
    if (endIndex == messages.length) {
      messages = Arrays.copyOf(messages, 2 * endIndex);
      candidates = Arrays.copyOf(candidates, 2 * endIndex);
      slots = Arrays.copyOf(slots, 2 * endIndex);
      refutations = Arrays.copyOf(refutations, 2 * endIndex);
    }
    slots[endIndex] = slot;
    messages[endIndex++] = message;
  }
}
