package io.kinetra.store;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.InputAck;
import io.kinetra.core.actor.RawCodec;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.MessageSchema;
import io.kinetra.core.codec.TraceParent;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbered messages of an {@link Outbox} for one receiver, and the progress of their delivery.
 */
final class OutboxStream {
  /**
   * {@code version} is that of the sender's state which first contains the message, or 0 if it was
   * restored. The trace is not stored. {@code storedPayload} lacks the suffix of {@code schema}.
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Message(
      long sequence,
      byte[] storedPayload,
      MessageSchema schema,
      long version,
      @Nullable TraceParent trace) {
    /** Returns whether another release may have encoded it. */
    boolean isRestored() {
      return version == 0;
    }

    byte[] getPayload() {
      return schema.restoreSuffix(storedPayload);
    }

    byte[] encodeWithSchema() {
      byte[] payload = getPayload();
      WireWriter writer = new WireWriter().writeBytes(schema.getSchema());
      writer.writeRawBytes(payload, 0, payload.length);
      return writer.toByteArray();
    }
  }

  /** All that a stream's encoding depends on, since a sequence always names the same message. */
  private record Content(
      long sessionId, boolean isClosing, boolean isIdle, long firstSequence, long nextSequence) {}

  private static final int MAX_MESSAGE_COUNT = 1_024;

  /** A stream's sequences begin with the store's epoch at its creation in their upper bits. */
  private static final int EPOCH_SHIFT = 40;

  private static final int MAX_BYTE_COUNT = 256 << 10;
  private static final int MAX_CYCLE_MESSAGE_COUNT = 65_536;

  /** A restored stream knows only the name of the receiver's kind, which is enough for routing. */
  final ActorRef<byte[], byte[]> target;

  final long id;
  final ArrayDeque<Message> messages = new ArrayDeque<>(2);

  /** 0 until the receiver has opened a session, and after that has ended. */
  long sessionId;

  /** Whether no message will be added or repeated, so that the receiver may drop its session. */
  boolean isClosing;

  /** Whether it has had no message since the last sweep. */
  boolean isIdle;

  private long nextSequence;
  private long byteCount;

  // The remaining fields are not stored.

  /** The end of {@link #messages} that this round has not sent. */
  final ArrayDeque<Message> unsentMessages = new ArrayDeque<>(2);

  /** Nothing is sent until this version of the sender's state is in the store. */
  long barrierVersion;

  /** The highest sequence of a finished transmission that may have found the session, or 0. */
  long lastSentSequence;

  private @Nullable Content writtenContent;

  int pendingCount;

  /** Whether the round has ended. The next begins after the pending transmissions and a backoff. */
  boolean isWaiting;

  /** Whether it has ignored an outcome, because {@code onDeliveryFailure} could not run yet. */
  boolean isCallbackDelayed;

  /** Whether only one message is sent at a time, so that a failure is known to be its own. */
  boolean isProbing;

  /**
   * The rounds since a message was last decided, and those of them that the receiver has failed.
   */
  int retryCount;

  int failureCount;

  /** Why the receiver has failed in this round. */
  @Nullable String failure;

  /** That of the receiver's last failure, until this stream is empty; see {@link InputAck}. */
  long indirectBlockerMask;

  /** {@code epochNumber} is the sender's {@link StoreClaim#epochNumber}. */
  OutboxStream(String kindName, String name, long id, long epochNumber) {
    this.id = id;
    nextSequence = (epochNumber << EPOCH_SHIFT) + 1;
    target =
        ActorKind.<byte[], byte[]>of(
                kindName,
                RawCodec.INSTANCE,
                RawCodec.INSTANCE,
                () -> {
                  throw new IllegalStateException(
                      "kind=" + kindName + " only addresses its actors");
                })
            .withActivationOnDemand()
            .getRef(name);
  }

  long getFirstSequence() {
    return nextSequence - messages.size();
  }

  /**
   * Returns the session id of a transmission. An open has none, and instead names the epoch of a
   * restored stream, whose row an acceptance may have taken back to before its first session.
   */
  long getHeaderId(InputHeader.Type type) {
    return type == InputHeader.Type.OPEN && !messages.isEmpty() && messages.element().isRestored()
        ? nextSequence >>> EPOCH_SHIFT
        : sessionId;
  }

  boolean isHalfFull() {
    return messages.size() >= MAX_MESSAGE_COUNT / 2 || byteCount >= MAX_BYTE_COUNT / 2;
  }

  /** Returns whether a session that has ended may have applied the first message. */
  boolean mayHaveAppliedFirstMessage() {
    Message first = messages.peek();
    return first != null && (first.isRestored() || first.sequence() <= lastSentSequence);
  }

  /** Returns a Bloom filter of the actors that must handle a message before this has room. */
  long getBlockerMask() {
    return computeMask(target.key()) | indirectBlockerMask;
  }

  private static long computeMask(ActorKey key) {
    long hash = key.getHash();
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  /**
   * A callback that consumes a durable message has twice the limits, because only it makes room in
   * another outbox. If this stream waits for that room in turn, a limit is a deadlock, so only the
   * cost and the size of {@code sender}'s checkpoint bound it.
   */
  void checkRoom(boolean isConsumingMessage, Activation<?, ?> sender) {
    long maxCount = (isConsumingMessage ? 2L : 1L) * MAX_MESSAGE_COUNT;
    long maxBytes = (isConsumingMessage ? 2L : 1L) * MAX_BYTE_COUNT;
    if (isConsumingMessage && (computeMask(sender.getKey()) & ~getBlockerMask()) == 0) {
      maxCount = MAX_CYCLE_MESSAGE_COUNT;
      maxBytes = Math.max(maxBytes, StoreClaim.getMaxWriteBytes(sender) / 2);
    }
    if (messages.size() >= maxCount || byteCount >= maxBytes) {
      throw new IllegalStateException(
          "target="
              + target
              + " has "
              + messages.size()
              + " undelivered messages of "
              + byteCount
              + " bytes; the limits are "
              + maxCount
              + " and "
              + maxBytes);
    }
  }

  void addMessage(
      byte[] storedPayload, MessageSchema schema, long version, @Nullable TraceParent trace) {
    Message message = new Message(nextSequence++, storedPayload, schema, version, trace);
    messages.add(message);
    unsentMessages.add(message);
    byteCount += storedPayload.length;
    isIdle = false;
  }

  Message removeFirstMessage() {
    Message message = messages.remove();
    byteCount -= message.storedPayload().length;
    indirectBlockerMask = messages.isEmpty() ? 0 : indirectBlockerMask;
    return message;
  }

  /** Returns whether {@link #write} would repeat its last output. */
  boolean isAsWritten() {
    return getContent().equals(writtenContent);
  }

  private Content getContent() {
    return new Content(sessionId, isClosing, isIdle, getFirstSequence(), nextSequence);
  }

  /** Each schema is written at its first use, and then as its index in {@code schemas}. */
  void write(WireWriter writer, List<byte[]> schemas) {
    writtenContent = getContent();
    writer
        .writeString(target.kind().name())
        .writeString(target.getName())
        .writeLong(id)
        .writeLong(sessionId)
        .writeBoolean(isClosing)
        .writeBoolean(isIdle)
        .writeVarLong(getFirstSequence())
        .writeVarLong(messages.size());
    for (Message message : messages) {
      int index = 0;
      while (index < schemas.size()
          && !Arrays.equals(schemas.get(index), message.schema().toBytes())) {
        index++;
      }
      writer.writeBytes(message.storedPayload()).writeVarLong(index);
      if (index == schemas.size()) {
        schemas.add(message.schema().toBytes());
        writer.writeBytes(message.schema().toBytes());
      }
    }
  }

  static OutboxStream read(WireReader reader, List<MessageSchema> schemas) {
    OutboxStream stream =
        new OutboxStream(reader.readString(), reader.readString(), reader.readLong(), 0);
    stream.sessionId = reader.readLong();
    stream.isClosing = reader.readBoolean();
    stream.isIdle = reader.readBoolean();
    stream.nextSequence = reader.readVarLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      byte[] payload = reader.readBytes();
      int index = reader.readVarInt("schema index", schemas.size());
      if (index == schemas.size()) {
        schemas.add(MessageSchema.fromBytes(reader.readBytes()));
      }
      stream.addMessage(payload, schemas.get(index), 0, null);
    }
    return stream;
  }
}
