package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.actor.SelfDescribingActor;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.ValueTree;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of a checkpoint. Layout: the value; the format version (uint8); the schema (with a
 * length prefix); the keeper's hash (int32); the reminders; the value's length (int32); a magic
 * number (int64). The value comes first, so a codec can read it as it is. Bytes without the magic
 * number are a value alone.
 *
 * @param value the output of the application's codec
 * @param schema the encoded {@link Schema} of {@code value}, or empty if its codec has none
 * @param reminders the encoded {@link Reminders} of a durable actor, or empty
 * @param keeperHash the hash of the last writer's own schema if it kept unknown components, or 0.
 *     In the input of a first save, it is the {@code restorerHash} of {@link
 *     StateRewriter#createForFirstSave}
 * @param decision what the writer knew of a decision to discard components; null until the state's
 *     session has set it. If it is present, it follows the hash, and the format version is 2
 * @param streams if they are not empty, the format version is 3, and they follow the hash, before a
 *     flag for the decision
 */
record StoredState(
    byte[] value,
    byte[] schema,
    byte[] reminders,
    int keeperHash,
    @Nullable DiscardDecision decision,
    StoredStreams streams) {
  /** The version byte of an open row; see {@link ReplicaRows}. */
  static final int OPEN_VERSION = 127;

  private static final byte[] EMPTY = {};

  /** A deleted checkpoint, to which streams can be added. */
  static final StoredState DELETED =
      new StoredState(EMPTY, EMPTY, EMPTY)
          .withStreams(new StoredStreams(EMPTY, EMPTY, true, false));

  private static final int PLAIN_VERSION = 1;
  private static final int DECISION_VERSION = 2;
  private static final int STREAMS_VERSION = 3;

  private static final int FOOTER_LENGTH = Integer.BYTES + Long.BYTES;

  StoredState(byte[] value, byte[] schema, byte[] reminders) {
    this(value, schema, reminders, 0, null, StoredStreams.NONE);
  }

  static <S> StoredState encode(Codec<S> codec, S state) {
    byte[] value = CodecInterceptor.runUnobserved(() -> Codecs.toBytes(codec, state));
    return new StoredState(value, getSchema(codec), EMPTY);
  }

  static byte[] getSchema(Codec<?> codec) {
    return codec instanceof Schema.Provider provider ? provider.getEncodedSchema() : EMPTY;
  }

  static boolean hasFooter(byte[] bytes) {
    return bytes.length >= FOOTER_LENGTH && SelfDescribingActor.hasMagic(bytes);
  }

  static StoredState fromBytes(byte[] bytes) {
    if (!hasFooter(bytes)) {
      return new StoredState(bytes, EMPTY, EMPTY, 0, DiscardDecision.NONE, StoredStreams.NONE);
    }
    WireReader reader = openTrailer(bytes);
    int valueLength = reader.getPosition();
    int version = reader.readUnsignedByte();
    if (version == OPEN_VERSION) {
      throw new IncompatibleSchemaException(
          "a replicated actor lost its copies, so only a kind withReplication() can accept it");
    }
    if (version < PLAIN_VERSION || version > STREAMS_VERSION) {
      throw new IncompatibleSchemaException(
          "the state has format version=" + version + ", but this release reads 1 to 3");
    }
    byte[] schema = reader.readBytes();
    int keeperHash = reader.readInt();
    StoredStreams streams =
        version == STREAMS_VERSION ? StoredStreams.read(reader) : StoredStreams.NONE;
    boolean hasDecision =
        version == STREAMS_VERSION ? reader.readBoolean() : version == DECISION_VERSION;
    DiscardDecision decision = hasDecision ? DiscardDecision.read(reader) : DiscardDecision.NONE;
    return new StoredState(
        Arrays.copyOf(bytes, valueLength),
        schema,
        reader.readRawBytes(reader.getRemaining()),
        keeperHash,
        decision,
        streams);
  }

  /** Returns a reader of the bytes between the value and the footer. */
  static WireReader openTrailer(byte[] bytes) {
    int footerOffset = bytes.length - FOOTER_LENGTH;
    WireReader reader = new WireReader().wrap(bytes, footerOffset, FOOTER_LENGTH);
    int valueLength = reader.readInt();
    reader.wrap(bytes, 0, footerOffset).skip(valueLength);
    return reader;
  }

  /** Appends the footer, and returns all bytes of {@code writer}. */
  static byte[] finishLayout(WireWriter writer, int valueLength) {
    return writer.writeInt(valueLength).writeLong(SelfDescribingActor.STATE_MAGIC).toByteArray();
  }

  /** Returns a tree for JSON. A value without a schema stays bytes. */
  Map<String, Object> describe() {
    Map<String, Object> tree = new LinkedHashMap<>();
    if (!streams.isDeleted()) {
      tree.put(
          "state", schema.length == 0 ? value : ValueTree.decode(Schema.fromBytes(schema), value));
    }
    Map<String, String> dueTimes = new TreeMap<>();
    new Reminders(reminders)
        .copyDueTimes()
        .forEach((name, time) -> dueTimes.put(name, time.toString()));
    tree.put("reminders", dueTimes);
    Map<String, Integer> undeliveredCounts = new TreeMap<>();
    if (streams.outbox().length > 0) {
      Outbox.fromBytes(streams.outbox()).getStreams().stream()
          .filter(stream -> !stream.messages.isEmpty())
          .forEach(
              stream -> undeliveredCounts.put(stream.target.toString(), stream.messages.size()));
    }
    tree.put("undelivered", undeliveredCounts);
    return tree;
  }

  DiscardDecision getDecision() {
    return decision == null ? DiscardDecision.NONE : decision;
  }

  /** Returns this state with {@code own}, unless another activation has encoded it. */
  StoredState withDecision(DiscardDecision own) {
    return decision == null && own.isPresent() && schema.length > 0
        ? new StoredState(value, schema, reminders, keeperHash, own, streams)
        : this;
  }

  StoredState withStreams(StoredStreams newStreams) {
    return new StoredState(value, schema, reminders, keeperHash, decision, newStreams);
  }

  /** See {@link InputSessions#markSendersInDoubt}. */
  StoredState withSendersInDoubt(long nowSeconds, long acceptedNumber) {
    InputSessions sessions = new InputSessions();
    sessions.replaceAll(streams.sessions());
    sessions.markSendersInDoubt(nowSeconds, acceptedNumber);
    return withStreams(
        new StoredStreams(
            sessions.toBytes(), streams.outbox(), streams.isDeleted(), streams.isStopped()));
  }

  StoredState withKeeperHash(int hash) {
    return new StoredState(value, schema, reminders, hash, decision, streams);
  }

  byte[] toBytes() {
    byte[] trailer = encodeTrailer();
    byte[] bytes = Arrays.copyOf(value, value.length + trailer.length);
    System.arraycopy(trailer, 0, bytes, value.length, trailer.length);
    return bytes;
  }

  /** Returns what follows the value in {@link #toBytes}. */
  byte[] encodeTrailer() {
    boolean hasDecision = getDecision().isPresent();
    int plainVersion = hasDecision ? DECISION_VERSION : PLAIN_VERSION;
    WireWriter writer =
        new WireWriter(schema.length + reminders.length + streams.getLength() + 3 * FOOTER_LENGTH)
            .writeByte(streams.hasContent() ? STREAMS_VERSION : plainVersion)
            .writeBytes(schema)
            .writeInt(keeperHash);
    if (streams.hasContent()) {
      streams.write(writer).writeBoolean(hasDecision);
    }
    return finishLayout(
        (hasDecision ? getDecision().write(writer) : writer)
            .writeRawBytes(reminders, 0, reminders.length),
        value.length);
  }
}
