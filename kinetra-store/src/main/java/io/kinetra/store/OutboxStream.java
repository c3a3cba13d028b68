package io.kinetra.store;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.core.actor.RawCodec;
import io.kinetra.core.codec.TraceParent;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The numbered messages of an {@link Outbox} for one receiver, and the progress of their delivery.
 */
final class OutboxStream {
  /**
   * {@code version} is that of the sender's state which first contains the message. The trace is
   * not stored.
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Message(long sequence, byte[] payload, long version, @Nullable TraceParent trace) {}

  private static final int MAX_MESSAGE_COUNT = 1_024;
  private static final int MAX_BYTE_COUNT = 256 << 10;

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

  private long nextSequence = 1;
  private long byteCount;

  // The remaining fields are not stored.

  /** The end of {@link #messages} that this round has not sent. */
  final ArrayDeque<Message> unsentMessages = new ArrayDeque<>(2);

  /** Nothing is sent until this version of the sender's state is in the store. */
  long barrierVersion;

  int pendingCount;

  /** Whether the round has ended. The next begins after the pending transmissions and a backoff. */
  boolean isWaiting;

  /** Whether only one message is sent at a time, so that a failure is known to be its own. */
  boolean isProbing;

  /**
   * The rounds since a message was last decided, and those of them that the receiver has failed.
   */
  int retryCount;

  int failureCount;

  /** Why the receiver has failed in this round. */
  @Nullable String failure;

  OutboxStream(String kindName, String name, long id) {
    this.id = id;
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

  void checkRoom() {
    if (messages.size() >= MAX_MESSAGE_COUNT || byteCount >= MAX_BYTE_COUNT) {
      throw new IllegalStateException(
          "target="
              + target
              + " has "
              + messages.size()
              + " undelivered messages of "
              + byteCount
              + " bytes; the limits are "
              + MAX_MESSAGE_COUNT
              + " and "
              + MAX_BYTE_COUNT);
    }
  }

  void addMessage(byte[] payload, long version, @Nullable TraceParent trace) {
    Message message = new Message(nextSequence++, payload, version, trace);
    messages.add(message);
    unsentMessages.add(message);
    byteCount += payload.length;
    isIdle = false;
  }

  Message removeFirstMessage() {
    Message message = messages.remove();
    byteCount -= message.payload().length;
    return message;
  }

  void write(WireWriter writer) {
    writer
        .writeString(target.kind().name())
        .writeString(target.getName())
        .writeLong(id)
        .writeLong(sessionId)
        .writeBoolean(isClosing)
        .writeBoolean(isIdle)
        .writeVarLong(getFirstSequence())
        .writeVarLong(messages.size());
    messages.forEach(message -> writer.writeBytes(message.payload()));
  }

  static OutboxStream read(WireReader reader) {
    OutboxStream stream =
        new OutboxStream(reader.readString(), reader.readString(), reader.readLong());
    stream.sessionId = reader.readLong();
    stream.isClosing = reader.readBoolean();
    stream.isIdle = reader.readBoolean();
    stream.nextSequence = reader.readVarLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      stream.addMessage(reader.readBytes(), 0, null);
    }
    return stream;
  }
}
