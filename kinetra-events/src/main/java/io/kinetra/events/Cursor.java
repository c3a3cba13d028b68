package io.kinetra.events;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The point after one entry of a topic's log. Cursors rise through all activations of a name, also
 * when a log is lost, so a subscriber that only moves forward gets no event twice.
 *
 * @param fencingToken that of the activation which has appended the entry, or begun the log
 * @param offset one more than that of the previous entry
 */
public record Cursor(long fencingToken, long offset) implements Comparable<Cursor> {
  /**
   * Reverses {@link #toBytes}.
   *
   * @throws MalformedMessageException if {@code bytes} is no cursor
   */
  public static Cursor fromBytes(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    Cursor cursor = new Cursor(reader.readVarLong(), reader.readVarLong());
    if (reader.getRemaining() > 0 || cursor.fencingToken < 0 || cursor.offset < 0) {
      throw new MalformedMessageException("the bytes of length=" + bytes.length + " are no cursor");
    }
    return cursor;
  }

  /** Returns what clients store. */
  public byte[] toBytes() {
    return new WireWriter(20).writeVarLong(fencingToken).writeVarLong(offset).toByteArray();
  }

  @Override
  public int compareTo(Cursor other) {
    int order = Long.compare(fencingToken, other.fencingToken);
    return order != 0 ? order : Long.compare(offset, other.offset);
  }
}
