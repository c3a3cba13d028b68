package io.kinetra.store;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MessageSchema;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The durable messages that an actor has sent and their receivers have not confirmed. Layout:
 * {@link #wakeMillis} (signed varint), and then each stream.
 */
final class Outbox {
  /** A running actor has usually emptied its outbox by then, so that the store does not wake it. */
  static final long WAKE_UP_DELAY_MILLIS = 3_500;

  /** A wake-up that finds its actor running costs only a refused creation. */
  private static final long RENEWAL_INTERVAL_MILLIS = 2_500;

  /** When the store starts the actor, unless the outbox has changed again. */
  long wakeMillis;

  /** The oldest first. */
  private final Set<OutboxStream> streams = new LinkedHashSet<>(2);

  /** The streams that are not closing. It is never iterated. */
  private final Map<ActorKey, OutboxStream> openStreams = new HashMap<>(2);

  /** The last result of {@link #toBytes}, until a stream is added or removed. */
  private byte @Nullable [] encoded;

  private long encodedWakeMillis;

  static Outbox fromBytes(byte[] bytes) {
    Outbox outbox = new Outbox();
    WireReader reader = new WireReader().wrap(bytes);
    outbox.wakeMillis = reader.readSignedVarLong();
    List<MessageSchema> schemas = new ArrayList<>(1);
    while (reader.getRemaining() > 0) {
      outbox.addStream(OutboxStream.read(reader, schemas));
    }
    return outbox;
  }

  static long readWakeMillis(byte[] bytes) {
    return bytes.length == 0
        ? CheckpointStore.WakeUp.NEVER
        : new WireReader().wrap(bytes).readSignedVarLong();
  }

  /** Returns no bytes if it is empty, and the same array for as long as nothing has changed. */
  byte[] toBytes() {
    if (isEmpty()) {
      return new byte[0];
    }
    if (encoded == null
        || encodedWakeMillis != wakeMillis
        || !streams.stream().allMatch(OutboxStream::isAsWritten)) {
      WireWriter writer = new WireWriter().writeSignedVarLong(wakeMillis);
      List<byte[]> schemas = new ArrayList<>(1);
      streams.forEach(stream -> stream.write(writer, schemas));
      encoded = writer.toByteArray();
      encodedWakeMillis = wakeMillis;
    }
    return encoded;
  }

  /**
   * Returns false while the wake-up is so recent that a write need not repeat it, which would cost
   * a second row.
   */
  boolean needsRenewal(long nowMillis) {
    long ageMillis = nowMillis + WAKE_UP_DELAY_MILLIS - wakeMillis;
    return ageMillis < 0 || ageMillis >= RENEWAL_INTERVAL_MILLIS;
  }

  boolean isEmpty() {
    return streams.isEmpty();
  }

  Collection<OutboxStream> getStreams() {
    return streams;
  }

  @Nullable OutboxStream findOpenStream(ActorKey receiver) {
    return openStreams.get(receiver);
  }

  void addStream(OutboxStream stream) {
    encoded = null;
    streams.add(stream);
    if (!stream.isClosing) {
      openStreams.put(stream.target.key(), stream);
    }
  }

  /** Makes the next message to the receiver of {@code stream} begin another stream. */
  void beginClose(OutboxStream stream) {
    stream.isClosing = true;
    openStreams.remove(stream.target.key());
  }

  void removeClosedStream(OutboxStream stream) {
    encoded = null;
    streams.remove(stream);
  }
}
