package io.kinetra.core.data.hosting;

import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Input;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sends each moved state of one kind with its schema, and keeps the components that a later release
 * appended until the actor moves on. Layout: the state; its {@code StoreClaim}, its schema, and the
 * sender's own if that differs (each with a length prefix); the state's length (int32); a magic
 * number (int64). Bytes without the magic number are a state alone.
 */
final class MovedStates {
  private static final long MAGIC = 0xFF_C1_7E_44_45_56_4F_4DL;
  private static final int FOOTER_LENGTH = Integer.BYTES + Long.BYTES;

  /** The largest value of {@code actor.max_message_size}, beyond which a link has no room. */
  private static final int MAX_LENGTH = 16 << 20;

  private final @Nullable Schema schema;
  private final byte[] encodedSchema;
  private final Object2ObjectOpenHashMap<Object, UnknownComponents> keptByActor =
      new Object2ObjectOpenHashMap<>(0);

  MovedStates(@Nullable Schema schema) {
    this.schema = schema;
    encodedSchema = schema == null ? new byte[0] : schema.toBytes();
  }

  /** Returns what to send for {@code state}. */
  byte @Nullable [] wrapState(Object actor, byte @Nullable [] state, byte @Nullable [] claim) {
    UnknownComponents kept = keptByActor.isEmpty() ? null : keptByActor.remove(actor);
    if (state == null || (schema == null && claim == null && findStateLength(state) < 0)) {
      return state;
    }
    try {
      byte[] wrapped =
          kept == null
              ? addTrailer(state, encodedSchema, new byte[0], claim)
              : addTrailer(
                  kept.insertInto(state),
                  kept.createMergedSchema().toBytes(),
                  encodedSchema,
                  claim);
      return wrapped.length <= MAX_LENGTH ? wrapped : state;
    } catch (MalformedMessageException e) {
      return wrapState(actor, state, claim); // The actor has saved with another codec.
    }
  }

  Input.Start createStart(Object actor, StartReason reason, byte @Nullable [] bytes) {
    if (bytes == null || findStateLength(bytes) < 0) {
      return new Input.Start(reason, bytes);
    }
    WireReader reader = new WireReader().wrap(bytes);
    byte[] state = reader.readRawBytes(findStateLength(bytes));
    byte[] claim = reader.readBytes();
    return new Input.Start(
        reason, adaptState(actor, state, reader), claim.length == 0 ? null : claim);
  }

  /** Returns the state for {@code actor}; {@code reader} is at the schemas. */
  private byte[] adaptState(Object actor, byte[] state, WireReader reader) {
    byte[] stateSchema = reader.readBytes();
    if (schema == null || stateSchema.length == 0 || Arrays.equals(stateSchema, encodedSchema)) {
      return state;
    }
    try {
      UnknownComponents kept =
          UnknownComponents.extract(state, Schema.fromBytes(stateSchema), schema);
      if (!kept.isEmpty()) {
        keptByActor.put(actor, kept);
      }
      return state;
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      // Admission has compared the sender's own components, but not those that it kept for a
      // release that was rolled back. The codec rejects any other value that it cannot read.
      byte[] senderSchema = reader.readBytes();
      return senderSchema.length == 0
          ? state
          : UnknownComponents.removeFrom(state, Schema.fromBytes(senderSchema));
    }
  }

  void forgetActor(Object actor) {
    keptByActor.remove(actor);
  }

  private static byte[] addTrailer(
      byte[] state, byte[] stateSchema, byte[] senderSchema, byte @Nullable [] claim) {
    WireWriter writer = new WireWriter(state.length + stateSchema.length + 2 * FOOTER_LENGTH);
    writer
        .writeRawBytes(state, 0, state.length)
        .writeBytes(claim == null ? new byte[0] : claim)
        .writeBytes(stateSchema)
        .writeBytes(senderSchema);
    return writer.writeInt(state.length).writeLong(MAGIC).toByteArray();
  }

  /** Returns -1 if {@code bytes} has no trailer. */
  private static int findStateLength(byte[] bytes) {
    if (bytes.length < FOOTER_LENGTH) {
      return -1;
    }
    WireReader footer = new WireReader().wrap(bytes, bytes.length - FOOTER_LENGTH, FOOTER_LENGTH);
    int length = footer.readInt();
    return footer.readLong() == MAGIC ? length : -1;
  }
}
