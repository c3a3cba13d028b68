package io.kinetra.core.data.hosting;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.StateLayout;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.SavedState;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaPool;
import io.kinetra.core.codec.StateRestorer;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sends each moved state of one kind with its schema, and keeps the components that a later release
 * appended until the actor moves on. Layout: the {@code StoreClaim}, the state's schema, and the
 * sender's own if that differs (each with a length prefix); then the state. For a state of unknown
 * layout, the first schema is empty, and the second is replaced by {@link
 * SavedState#getDescriptions}, which release 0.2.0 ignores. If a state of known layout also has
 * values of other types, their descriptions follow the first schema within its field, where 0.2.0
 * ignores them too.
 */
final class MovedStates {
  private static final byte[] NO_BYTES = {};

  /** How a state arrived. It leaves with the same schemas if its bytes are unchanged. */
  private record Arrival(
      long stateHash,
      byte[] stateSchema,
      byte[] senderSchema,
      @Nullable UnknownComponents components) {}

  private final @Nullable Schema schema;
  private final byte[] prefix;
  private final SchemaPool schemaPool = new SchemaPool();
  final byte[] encodedSchema;
  private final Object2ObjectOpenHashMap<Object, Arrival> keptByActor =
      new Object2ObjectOpenHashMap<>(0);

  MovedStates(@Nullable StateLayout layout) {
    schema = layout == null ? null : layout.schema();
    prefix = layout == null ? NO_BYTES : layout.prefix();
    encodedSchema = schema == null ? NO_BYTES : schema.toBytes();
  }

  /**
   * Returns what to send for {@code state}; {@code restored} is what its checkpoint had beyond it.
   */
  byte @Nullable [] wrapState(
      Object actor,
      byte @Nullable [] state,
      byte @Nullable [] claim,
      @Nullable UnknownComponents restored,
      @Nullable SavedState saved) {
    Arrival arrival = keptByActor.isEmpty() ? null : keptByActor.remove(actor);
    if (state == null) {
      return null;
    }
    byte[] body = saved == null || saved.getMergedState() == null ? state : saved.getMergedState();
    if (schema == null || !hasPrefix(body) || (saved != null && saved.isLayoutUnknown())) {
      return addHeader(claim, NO_BYTES, saved == null ? NO_BYTES : saved.getDescriptions(), body);
    }
    byte[] descriptions = saved == null ? NO_BYTES : saved.getDescriptionsBesideLayout();
    if (arrival != null && arrival.stateHash() == computeHash(body)) {
      return addHeader(
          claim,
          concatenateBytes(arrival.stateSchema(), descriptions),
          arrival.senderSchema(),
          body);
    }
    UnknownComponents kept =
        arrival == null || arrival.components() == null ? restored : arrival.components();
    if (kept != null && saved != null && saved.getLayoutComponents() != null) {
      kept = saved.getLayoutComponents();
    }
    try {
      return kept == null
          ? addHeader(claim, concatenateBytes(encodedSchema, descriptions), NO_BYTES, body)
          : addHeader(
              claim,
              concatenateBytes(kept.createMergedSchema().toBytes(), descriptions),
              encodedSchema,
              addPrefix(kept.insertInto(removePrefix(body))));

    } catch (MalformedMessageException e) {
      return wrapState(actor, state, claim, null, null); // The actor has saved with another codec.
    }
  }

  Input.Start createStart(Object actor, StartReason reason, byte @Nullable [] bytes) {
    if (bytes == null) {
      return new Input.Start(reason, null, null);
    }
    WireReader reader = new WireReader().wrap(bytes);
    byte[] claim = reader.readBytes();
    byte[] schemaField = reader.readBytes();
    byte[] stateSchema = Arrays.copyOf(schemaField, getSchemaLength(schemaField));
    byte[] descriptions = Arrays.copyOfRange(schemaField, stateSchema.length, schemaField.length);
    byte[] senderSchema = reader.readBytes();
    byte[] state =
        adaptState(actor, stateSchema, senderSchema, reader.readRawBytes(reader.getRemaining()));
    Input.Start start = new Input.Start(reason, state, claim.length == 0 ? null : claim);
    Arrival arrival = keptByActor.isEmpty() ? null : keptByActor.get(actor);
    UnknownComponents components = arrival == null ? null : arrival.components();
    if (components != null || descriptions.length > 0) {
      start.restorer =
          StateRestorer.createForLayout(
              hasPrefix(state) ? encodedSchema : NO_BYTES, components, descriptions, schemaPool);
    } else if (stateSchema.length == 0 && senderSchema.length > 0) {
      start.restorer = StateRestorer.createForDescriptions(senderSchema, schemaPool);
    }
    return start;
  }

  /** Returns the length of the schema at the start of {@code field}. */
  private int getSchemaLength(byte[] field) {
    try {
      return field.length == 0 || Arrays.equals(field, encodedSchema)
          ? field.length
          : Schema.fromBytes(field).toBytes().length;
    } catch (MalformedMessageException e) {
      return field.length; // A later release has kinds that this one lacks.
    }
  }

  /** Returns the state for {@code actor}. */
  private byte[] adaptState(Object actor, byte[] stateSchema, byte[] senderSchema, byte[] state) {
    if (schema == null
        || !hasPrefix(state)
        || stateSchema.length == 0
        || Arrays.equals(stateSchema, encodedSchema)) {
      return state;
    }
    try {
      UnknownComponents kept =
          UnknownComponents.extract(removePrefix(state), Schema.fromBytes(stateSchema), schema);
      if (!kept.isEmpty()) {
        keptByActor.put(actor, new Arrival(computeHash(state), stateSchema, encodedSchema, kept));
      }
      return state;
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      // Admission has compared the sender's own components, but not those that it kept for a
      // release that was rolled back. The codec rejects any other value that it cannot read.
      byte[] known =
          senderSchema.length == 0
              ? state
              : addPrefix(
                  UnknownComponents.removeFrom(
                      removePrefix(state), Schema.fromBytes(senderSchema)));
      keptByActor.put(
          actor,
          new Arrival(
              computeHash(known),
              senderSchema.length == 0 ? stateSchema : senderSchema,
              NO_BYTES,
              null));
      return known;
    }
  }

  private boolean hasPrefix(byte[] state) {
    return Arrays.equals(prefix, 0, prefix.length, state, 0, Math.min(state.length, prefix.length));
  }

  private byte[] removePrefix(byte[] state) {
    return prefix.length == 0 ? state : Arrays.copyOfRange(state, prefix.length, state.length);
  }

  private byte[] addPrefix(byte[] value) {
    return concatenateBytes(prefix, value);
  }

  private static byte[] concatenateBytes(byte[] first, byte[] second) {
    byte[] bytes = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, bytes, first.length, second.length);
    return bytes;
  }

  private static long computeHash(byte[] state) {
    return Hashing.komihash5_0().hashBytesToLong(state);
  }

  void forgetActor(Object actor) {
    keptByActor.remove(actor);
  }

  private static byte[] addHeader(
      byte @Nullable [] claim, byte[] stateSchema, byte[] senderSchema, byte[] state) {
    WireWriter header =
        new WireWriter(0)
            .writeBytes(claim == null ? NO_BYTES : claim)
            .writeBytes(stateSchema)
            .writeBytes(senderSchema);
    // A state can take a quarter of the heap, so it is copied only once.
    byte[] wrapped = Arrays.copyOf(header.getBuffer(), header.getLength() + state.length);
    System.arraycopy(state, 0, wrapped, header.getLength(), state.length);
    return wrapped;
  }
}
