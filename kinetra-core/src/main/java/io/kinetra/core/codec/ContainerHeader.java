package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * The start of an encoded collection. If it contains a null, {@link #NULLS_MARKER} precedes the
 * count, and a presence byte precedes each element, key and value.
 */
record ContainerHeader(int count, boolean hasNulls) {
  /** A release without this form rejects it, as a count that exceeds the remaining bytes. */
  private static final int NULLS_MARKER = Integer.MAX_VALUE;

  /** Each element takes at least one byte, which bounds the count. */
  static ContainerHeader read(WireReader reader) {
    int count = reader.readVarInt();
    boolean hasNulls = count == NULLS_MARKER;
    count = hasNulls ? reader.readVarInt() : count;
    if (count > reader.getRemaining()) {
      throw new MalformedMessageException(
          "count=" + count + " exceeds remaining=" + reader.getRemaining());
    }
    return new ContainerHeader(count, hasNulls);
  }

  ContainerHeader write(WireWriter writer) {
    if (hasNulls) {
      writer.writeVarLong(NULLS_MARKER);
    }
    writer.writeVarLong(count);
    return this;
  }

  boolean readPresence(WireReader reader) {
    return !hasNulls || reader.readBoolean();
  }

  void writePresence(boolean isPresent, WireWriter writer) {
    if (hasNulls) {
      writer.writeBoolean(isPresent);
    }
  }

  @Nullable Object readElement(ValueFormat format, WireReader reader, int depth) {
    return readPresence(reader) ? format.read(reader, depth) : null;
  }

  void writeElement(ValueFormat format, @Nullable Object element, WireWriter writer, int depth) {
    writePresence(element != null, writer);
    if (element != null) {
      format.write(element, writer, depth);
    }
  }
}
