package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.StateTypes;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.wire.Layouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header of a moved state. It begins with the {@code StoreClaim} and a schema field, each with
 * a length prefix. A node of release 0.4.0 can hold a state from before its cluster's upgrade, so
 * that field tells the layout:
 *
 * <ul>
 *   <li>Version 6: the field is {@link #VERSION_6_MARKER}, and the {@link StateTypes}, the input
 *       sessions and an optional {@link ReplicaRecord} follow.
 *   <li>Version 4, for a typed state: the field is its schema, and the sender's own schema follows
 *       if that differs. Release 0.3.0 also uses this for a value behind a prefix or before others,
 *       and then appends their descriptions within the field.
 *   <li>Version 4, otherwise: the field is empty, and the descriptions of the types follow.
 * </ul>
 */
final class MovedStates {
  /** A decoded header, and the state behind it. A replicated actor has a {@code replica}. */
  record Content(
      byte @Nullable [] claim,
      StateTypes types,
      @Nullable ReplicaRecord replica,
      byte[] sessions,
      byte[] state) {}

  private static final byte[] NO_BYTES = {};

  /** No schema begins with this, its number of nodes. */
  private static final byte[] VERSION_6_MARKER = {0};

  private MovedStates() {}

  static byte[] encodeContent(Content content) {
    StateTypes types = content.types();
    WireWriter header =
        new WireWriter(64).writeBytes(content.claim() == null ? NO_BYTES : content.claim());
    types.write(header.writeBytes(VERSION_6_MARKER)).writeBytes(content.sessions());
    header.writeBoolean(content.replica() != null);
    if (content.replica() != null) {
      Layouts.write(content.replica(), header);
    }
    // A state can take a quarter of the heap, so it is copied only once.
    byte[] state = content.state();
    byte[] bytes = Arrays.copyOf(header.getBuffer(), header.getLength() + state.length);
    System.arraycopy(state, 0, bytes, header.getLength(), state.length);
    return bytes;
  }

  static Content decodeContent(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    byte[] claim = reader.readBytes();
    byte[] firstField = reader.readBytes();
    StateTypes types = Arrays.equals(firstField, VERSION_6_MARKER) ? StateTypes.read(reader) : null;
    byte[] secondField = reader.readBytes();
    ReplicaRecord replica =
        types != null && reader.readBoolean() ? Layouts.read(ReplicaRecord.class, reader) : null;
    byte[] state = reader.readRawBytes(reader.getRemaining());
    return new Content(
        claim.length == 0 ? null : claim,
        types == null ? decodeVersion4(firstField, secondField, state) : types,
        replica,
        types == null ? NO_BYTES : secondField,
        state);
  }

  private static StateTypes decodeVersion4(byte[] firstField, byte[] secondField, byte[] state) {
    if (firstField.length == 0) {
      return new StateTypes(decodeDescriptions(secondField), false, NO_BYTES);
    }
    Schema schema;
    try {
      schema = Schema.fromBytes(firstField);
    } catch (MalformedMessageException e) {
      // The restore decodes the schema again, and fails only this actor's start.
      return new StateTypes(List.of(createType(firstField, NO_BYTES)), false, NO_BYTES);
    }
    byte[] encodedSchema = schema.toBytes();
    List<StateTypes.Type> types =
        new ArrayList<>(
            decodeDescriptions(
                Arrays.copyOfRange(firstField, encodedSchema.length, firstField.length)));
    boolean isTyped = types.isEmpty() && UnknownComponents.isSingleValue(state, schema);
    // The description of the first value lacks the components that its sender has kept.
    types.removeIf(
        type ->
            Arrays.equals(type.schema(), encodedSchema)
                || Arrays.equals(type.schema(), secondField));
    types.add(0, createType(encodedSchema, NO_BYTES));
    return new StateTypes(types, isTyped, isTyped ? secondField : NO_BYTES);
  }

  private static List<StateTypes.Type> decodeDescriptions(byte[] bytes) {
    return bytes.length == 0
        ? List.of()
        : new WireReader().wrap(bytes).readList(MovedStates::readDescription);
  }

  private static StateTypes.Type readDescription(WireReader reader) {
    int start = reader.getPosition();
    int unusedLength = reader.readVarInt();
    reader.skip(2 * Long.BYTES);
    byte[] fingerprint = Arrays.copyOfRange(reader.getBuffer(), start, reader.getPosition());
    StateTypes.Type type = createType(reader.readBytes(), fingerprint);
    byte[] unusedSenderSchema = reader.readBytes();
    return type;
  }

  private static StateTypes.Type createType(byte[] schema, byte[] fingerprint) {
    return new StateTypes.Type("", schema, fingerprint);
  }
}
