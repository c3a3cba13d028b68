package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rewrites an encoded message, so that its hash identifies it across releases. */
public final class CanonicalBytes {
  /** What the result omits. */
  public enum Form {
    /** Only what describes the writer's type. These are the bytes that release 0.4.0 hashes. */
    PLAIN,

    /** Also the unset components at the end of each record, and the order of maps. */
    MINIMAL
  }

  /** Implemented by a codec whose values contain encoded values. */
  public interface Provider {
    byte[] convertValue(byte[] value, Form form);
  }

  private static final int MAX_DEPTH = 1_024;

  private final Schema schema;
  private final Form form;
  private final WireReader reader;
  private final WireWriter writer;

  private CanonicalBytes(Schema schema, Form form, byte[] value) {
    this.schema = schema;
    this.form = form;
    reader = new WireReader().wrap(value);
    writer = new WireWriter(value.length);
  }

  /** Returns {@code value} itself if it is malformed, or if {@code codec} is hand-written. */
  public static byte[] convertValue(byte[] value, Object codec, Form form) {
    try {
      if (codec instanceof Provider provider) {
        return CodecInterceptor.runUnobserved(() -> provider.convertValue(value, form));
      }
      if (codec instanceof Schema.Provider provider) {
        CanonicalBytes conversion = new CanonicalBytes(provider.getSchema(), form, value);
        conversion.copyValue(conversion.schema.getRoot(), 0);
        conversion.copyBytes(conversion.reader.getRemaining());
        return conversion.writer.toByteArray();
      }
      return value;
    } catch (MalformedMessageException e) {
      return value;
    }
  }

  private void copyValue(Node node, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedMessageException("the value is nested deeper than " + MAX_DEPTH);
    }
    switch (node.kind()) {
      case RECORD -> copyRecord(node, depth);
      case CHOICE -> {
        Member alternative = ValueSkipper.readAlternative(node, reader);
        writer.writeInt(alternative.getTag());
        copyValue(schema.getNode(alternative), depth + 1);
      }
      case LIST, SET, OPTIONAL, MAP -> copyContainer(node, depth);
      default -> {
        int start = reader.getPosition();
        if (node.kind() == Kind.BYTES && !node.members().isEmpty()) {
          copyProtobufMessage();
        } else {
          ValueSkipper.skipValue(schema, node, reader);
          writer.writeRawBytes(reader.getBuffer(), start, reader.getPosition() - start);
        }
      }
    }
  }

  private void copyRecord(Node node, int depth) {
    int outerLimit = reader.enter(reader.readInt());
    int start = writer.writeInt(0).getLength();
    int setEnd = start;
    for (int index = 0; index < node.members().size() && reader.getRemaining() > 0; index++) {
      Member member = node.members().get(index);
      boolean isUnset = form == Form.MINIMAL && isUnset(member);
      boolean isPresent = !member.isNullable() || reader.readBoolean();
      if (member.isNullable()) {
        writer.writeBoolean(isPresent);
      }
      if (isPresent) {
        copyValue(schema.getNode(member), depth + 1);
      }
      setEnd = isUnset ? setEnd : writer.getLength();
    }
    // Components that only the sender's release has count as unset if all their bytes are zero.
    int unknownLength = reader.getRemaining();
    if (unknownLength == 0 || (form == Form.MINIMAL && isRestZero())) {
      writer.truncate(setEnd);
    } else {
      copyBytes(unknownLength);
    }
    writer.setInt(start - Integer.BYTES, writer.getLength() - start);
    reader.leave(outerLimit);
  }

  private boolean isUnset(Member component) {
    return ValueSkipper.skipComponent(
        schema,
        component,
        new WireReader().wrap(reader.getBuffer(), reader.getPosition(), reader.getRemaining()));
  }

  private boolean isRestZero() {
    boolean isZero = true;
    for (int index = 0; isZero && index < reader.getRemaining(); index++) {
      isZero = reader.getBuffer()[reader.getPosition() + index] == 0;
    }
    return isZero;
  }

  private void copyContainer(Node node, int depth) {
    ContainerHeader header = ContainerHeader.read(reader).write(writer);
    boolean isSorted = form == Form.MINIMAL && (node.kind() == Kind.MAP || node.kind() == Kind.SET);
    List<byte[]> entries = new ArrayList<>();
    int start = writer.getLength();
    for (int count = header.count(); count > 0; count--) {
      for (Member member : node.members()) {
        boolean isPresent = header.readPresence(reader);
        header.writePresence(isPresent, writer);
        if (isPresent) {
          copyValue(schema.getNode(member), depth + 1);
        }
      }
      if (isSorted) {
        entries.add(Arrays.copyOfRange(writer.getBuffer(), start, writer.getLength()));
        writer.truncate(start);
      }
    }
    entries.sort(Arrays::compareUnsigned);
    entries.forEach(entry -> writer.writeRawBytes(entry, 0, entry.length));
  }

  /** Omits the field of {@link ProtobufScan#CONSTANT_COUNT_TAG}, which is the last. */
  private void copyProtobufMessage() {
    int outerLimit = reader.enter(reader.readVarInt());
    int start = reader.getPosition();
    int end = start;
    while (reader.getRemaining() > 0) {
      int tag = (int) reader.readVarLong();
      reader.skip(ProtobufLayout.readLength(tag, reader));
      end = tag == ProtobufScan.CONSTANT_COUNT_TAG ? end : reader.getPosition();
    }
    writer.writeVarLong(end - start).writeRawBytes(reader.getBuffer(), start, end - start);
    reader.leave(outerLimit);
  }

  private void copyBytes(int count) {
    writer.writeRawBytes(reader.getBuffer(), reader.skip(count), count);
  }
}
