package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;

/** One recorded input, output or event, at a time on its process's monotonic clock. */
public final class Entry {
  private final EntryType type;
  private final long timeNanos;
  private final byte[] payload;

  public Entry(EntryType type, long timeNanos, byte[] payload) {
    this.type = type;
    this.timeNanos = timeNanos;
    this.payload = payload;
  }

  /** Appends an entry: type (uint8), time since the previous entry, payload length, payload. */
  public static void write(
      WireWriter writer, EntryType type, long elapsedNanos, WireWriter payload) {
    write(writer, type, elapsedNanos, payload.getBuffer(), payload.getLength());
  }

  static void write(
      WireWriter writer, EntryType type, long elapsedNanos, byte[] payload, int length) {
    writer
        .writeByte(EntryType.ALL.indexOf(type))
        .writeSignedVarLong(elapsedNanos)
        .writeVarLong(length)
        .writeRawBytes(payload, 0, length);
  }

  static Entry read(WireReader reader, long previousNanos) {
    EntryType type = reader.readChoice(EntryType.ALL);
    return new Entry(type, previousNanos + reader.readSignedVarLong(), reader.readBytes());
  }

  public EntryType getType() {
    return type;
  }

  public long getTimeNanos() {
    return timeNanos;
  }

  byte[] getPayload() {
    return payload;
  }

  /** Returns a new reader at the beginning of the payload. */
  public WireReader openPayload() {
    return new WireReader().wrap(payload);
  }

  /** Returns whether this entry has the given type and payload. */
  public boolean matches(EntryType otherType, WireWriter otherPayload) {
    return type == otherType
        && Arrays.equals(
            payload, 0, payload.length, otherPayload.getBuffer(), 0, otherPayload.getLength());
  }
}
