package io.kinetra.core.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a byte array as edits of an earlier one. Clients decode this format too.
 *
 * <pre>
 * edits  = edit*                      afterwards the rest of the base is copied
 * edit   = copy:uint token:u8 [more_insert:uint] [more_shift:uint] inserted bytes
 * insert = token / 16, plus more_insert if that is 15
 * shift  = zigzag(token % 16, plus more_shift if that is 15)
 * </pre>
 *
 * <p>An edit copies {@code copy} bytes from the base's position, appends the inserted bytes, and
 * advances the position by {@code copy + insert + shift}. Both directions take linear time.
 */
public final class DeltaCodec {
  private static final int MAX_NIBBLE = 15;
  private static final int MAX_NEAR_INSERT_LENGTH = 24;

  /** The zigzag code of a shift by three bytes. */
  private static final int MAX_NEAR_SHIFT_CODE = 6;

  private static final int MAX_ANCHOR_COUNT = 1 << 16;

  /** The far search widens its step by one byte after this many bytes without a match. */
  private static final int STEP_GROWTH_LENGTH = 32;

  /** Edits at equal offsets are good enough if they take at most this part of the length. */
  private static final int ALIGNED_DIVISOR = 8;

  /** Among similar records, near matches can pair each with its neighbor, at an edit for each. */
  private static final int FIRST_REALIGNMENT_EDIT_COUNT = 32;

  /** The same for edits at equal offsets, where a usual tick should need no search. */
  private static final int FIRST_ALIGNED_EDIT_COUNT = 128;

  /** A realignment must match for as long as this many of the latest edits together. */
  private static final int SAMPLE_EDIT_COUNT = 8;

  private static final int MAX_REALIGNMENT_LENGTH = 1_024;

  /** A realignment searches this many bytes to either side for each byte of the edits so far. */
  private static final int REALIGNMENT_DISTANCE_FACTOR = 4;

  private final byte[] base;
  private final byte[] next;
  private int baseIndex;
  private int nextIndex;

  /** The result of a search: the bytes of {@code next} and of {@code base} before a match. */
  private int insertLength;

  private int skipLength;

  // The edits since the last realignment, and where the latest sample of them began.
  private int editCount;
  private int realignmentEditCount = FIRST_REALIGNMENT_EDIT_COUNT;
  private int realignedDeltaLength;
  private int sampleStartIndex;

  /** From the hash of eight bytes to their index in {@code base}; only a far search fills it. */
  private int @Nullable [] anchors;

  private DeltaCodec(byte[] base, byte[] next) {
    this.base = base;
    this.next = next;
  }

  /** Returns the edits that turn {@code base} into {@code next}, or null if they are no shorter. */
  public static byte @Nullable [] encode(byte[] base, byte[] next) {
    return encode(base, next, new WireWriter(Math.min(next.length, 512)));
  }

  /** The same, with {@code buffer} for the unfinished result. */
  public static byte @Nullable [] encode(byte[] base, byte[] next, WireWriter buffer) {
    byte[] aligned =
        base.length == next.length
            ? new DeltaCodec(base, next).encodeAligned(buffer.clear())
            : null;
    return aligned != null ? aligned : new DeltaCodec(base, next).encodeEdits(buffer.clear());
  }

  /**
   * Applies the rest of {@code delta} to {@code base} itself, unless an edit shifts or lengthens
   * it. In either case the reader keeps its position.
   */
  public static boolean tryApplyInPlace(byte[] base, WireReader delta) {
    byte[] buffer = delta.getBuffer();
    int offset = delta.getPosition();
    int length = delta.getRemaining();
    boolean isAligned = isAligned(delta, base.length);
    delta.wrap(buffer, offset, length);
    for (int position = 0; isAligned && delta.getRemaining() > 0; ) {
      position += delta.readVarInt();
      int insertLength = (int) readNibble(delta.readUnsignedByte() >>> 4, delta);
      System.arraycopy(buffer, delta.skip(insertLength), base, position, insertLength);
      position += insertLength;
    }
    delta.wrap(buffer, offset, length);
    return isAligned;
  }

  private static boolean isAligned(WireReader delta, int baseLength) {
    long length = 0;
    while (delta.getRemaining() > 0) {
      length += delta.readVarInt();
      int token = delta.readUnsignedByte();
      if ((token & MAX_NIBBLE) != 0) {
        return false;
      }
      int insertLength = (int) readNibble(token >>> 4, delta);
      delta.skip(insertLength);
      length += insertLength;
    }
    return length <= baseLength;
  }

  /**
   * Returns the result of applying {@code delta} to {@code base}.
   *
   * @throws MalformedMessageException if an edit leaves {@code base} or {@code delta}, or the
   *     result exceeds {@code maxLength}
   */
  public static byte[] apply(byte[] base, byte[] delta, int maxLength) {
    long length = applyEdits(base, delta, null);
    if (length > maxLength) {
      throw new MalformedMessageException("length=" + length + " must be <= " + maxLength);
    }
    byte[] result = new byte[(int) length];
    applyEdits(base, delta, result);
    return result;
  }

  /** Validates the edits, fills {@code result} unless it is null, and returns its length. */
  private static long applyEdits(byte[] base, byte[] delta, byte @Nullable [] result) {
    WireReader reader = new WireReader().wrap(delta);
    long position = 0;
    long length = 0;
    while (reader.getRemaining() > 0) {
      int copyLength = reader.readVarInt("copy", (int) (base.length - position));
      int token = reader.readUnsignedByte();
      int insertLength = (int) readNibble(token >>> 4, reader);
      long shiftCode = readNibble(token & MAX_NIBBLE, reader);
      int insertOffset = reader.skip(insertLength);
      if (result != null) {
        System.arraycopy(base, (int) position, result, (int) length, copyLength);
        System.arraycopy(delta, insertOffset, result, (int) length + copyLength, insertLength);
      }
      length += (long) copyLength + insertLength;
      position += (long) copyLength + insertLength + (shiftCode >>> 1 ^ -(shiftCode & 1));
      if (position < 0 || position > base.length) {
        throw new MalformedMessageException(
            "position=" + position + " is outside of a base of length=" + base.length);
      }
    }
    if (result != null) {
      System.arraycopy(base, (int) position, result, (int) length, (int) (base.length - position));
    }
    return length + base.length - position;
  }

  private static long readNibble(int nibble, WireReader reader) {
    return nibble < MAX_NIBBLE ? nibble : (long) MAX_NIBBLE + reader.readVarInt();
  }

  /** A state of fixed layout needs no search, and its holder can then update it in place. */
  private byte @Nullable [] encodeAligned(WireWriter delta) {
    int maxLength = next.length / ALIGNED_DIVISOR;
    realignmentEditCount = FIRST_ALIGNED_EDIT_COUNT;
    while (delta.getLength() < maxLength) {
      int copyLength = Arrays.mismatch(base, nextIndex, base.length, next, nextIndex, next.length);
      if (copyLength < 0) {
        return delta.toByteArray();
      }
      nextIndex += copyLength;
      baseIndex = nextIndex;
      if (tryRealign(delta.getLength())) {
        return null;
      }
      int end = nextIndex + 1;
      while (end <= next.length - Integer.BYTES
          && (int) WireWriter.INT.get(next, end) != (int) WireWriter.INT.get(base, end)) {
        if (++end - nextIndex > maxLength) {
          return null;
        }
      }
      insertLength = (end > next.length - Integer.BYTES ? next.length : end) - nextIndex;
      skipLength = insertLength;
      writeEdit(copyLength, delta);
      nextIndex += insertLength;
    }
    return null;
  }

  private byte @Nullable [] encodeEdits(WireWriter delta) {
    while (delta.getLength() < next.length) {
      int copyLength = Arrays.mismatch(base, baseIndex, base.length, next, nextIndex, next.length);
      if (copyLength < 0) {
        return delta.toByteArray();
      }
      baseIndex += copyLength;
      nextIndex += copyLength;
      if (!tryRealign(delta.getLength()) && !findNearMatch() && !findFarMatch()) {
        insertLength = next.length - nextIndex;
        skipLength = base.length - baseIndex;
      }
      if (delta.getLength() + insertLength >= next.length) {
        return null;
      }
      writeEdit(copyLength, delta);
      nextIndex += insertLength;
      baseIndex += skipLength;
    }
    return null;
  }

  private void writeEdit(int copyLength, WireWriter delta) {
    int shift = skipLength - insertLength;
    int shiftCode = shift << 1 ^ shift >> 31;
    delta.writeVarLong(copyLength);
    delta.writeByte(Math.min(insertLength, MAX_NIBBLE) << 4 | Math.min(shiftCode, MAX_NIBBLE));
    if (insertLength >= MAX_NIBBLE) {
      delta.writeVarLong(insertLength - MAX_NIBBLE);
    }
    if (shiftCode >= MAX_NIBBLE) {
      delta.writeVarLong(shiftCode - MAX_NIBBLE);
    }
    delta.writeRawBytes(next, nextIndex, insertLength);
  }

  /**
   * Counts an edit, and looks for a long match whenever that count has doubled. So its time is
   * linear in {@code deltaLength}.
   */
  private boolean tryRealign(int deltaLength) {
    if (++editCount == realignmentEditCount - SAMPLE_EDIT_COUNT) {
      sampleStartIndex = nextIndex;
    }
    if (editCount < realignmentEditCount) {
      return false;
    }
    boolean isFound =
        findLongMatch(
            Math.min(MAX_REALIGNMENT_LENGTH, nextIndex - sampleStartIndex + Long.BYTES),
            REALIGNMENT_DISTANCE_FACTOR * (long) (deltaLength - realignedDeltaLength));
    realignmentEditCount = isFound ? FIRST_REALIGNMENT_EDIT_COUNT : 2 * editCount;
    if (isFound) {
      editCount = 0;
      realignedDeltaLength = deltaLength;
    }
    return isFound;
  }

  /** Looks for the nearest {@code length} equal bytes, without an insertion. */
  private boolean findLongMatch(int length, long maxDistance) {
    if (nextIndex + length > next.length) {
      return false;
    }
    long word = (long) WireWriter.LONG.get(next, nextIndex);
    for (int code = 1; code <= 2 * Math.min(maxDistance, base.length); code++) {
      int start = baseIndex + (code >>> 1 ^ -(code & 1));
      if (start >= 0
          && start + length <= base.length
          && hasWord(start, word)
          && Arrays.equals(base, start, start + length, next, nextIndex, nextIndex + length)) {
        insertLength = 0;
        skipLength = start - baseIndex;
        return true;
      }
    }
    return false;
  }

  /** Looks for four equal bytes after a short insertion, at most three bytes to either side. */
  private boolean findNearMatch() {
    int maxInsert = Math.min(MAX_NEAR_INSERT_LENGTH, next.length - nextIndex - Integer.BYTES);
    for (int insert = 0; insert <= maxInsert; insert++) {
      int word = (int) WireWriter.INT.get(next, nextIndex + insert);
      for (int code = 0; code <= MAX_NEAR_SHIFT_CODE; code++) {
        int skip = insert + (code >>> 1 ^ -(code & 1));
        if (skip >= 0
            && baseIndex + skip <= base.length - Integer.BYTES
            && word == (int) WireWriter.INT.get(base, baseIndex + skip)) {
          insertLength = insert;
          skipLength = skip;
          return true;
        }
      }
    }
    return false;
  }

  /** Looks for eight equal bytes at the same offset or anywhere, and extends them backwards. */
  private boolean findFarMatch() {
    for (int insert = 0;
        nextIndex + insert <= next.length - Long.BYTES;
        insert += 1 + insert / STEP_GROWTH_LENGTH) {
      long word = (long) WireWriter.LONG.get(next, nextIndex + insert);
      int start = hasWord(baseIndex + insert, word) ? baseIndex + insert : findAnchor(word);
      if (hasWord(start, word)) {
        insertLength = insert;
        while (insertLength > 0
            && start > 0
            && base[start - 1] == next[nextIndex + insertLength - 1]) {
          insertLength--;
          start--;
        }
        skipLength = start - baseIndex;
        return true;
      }
    }
    return false;
  }

  private boolean hasWord(int index, long word) {
    return index <= base.length - Long.BYTES && word == (long) WireWriter.LONG.get(base, index);
  }

  private int findAnchor(long word) {
    if (anchors == null) {
      anchors = new int[Math.min(Integer.highestOneBit(base.length | 1), MAX_ANCHOR_COUNT)];
      for (int index = base.length - Long.BYTES; index >= 0; index--) {
        anchors[hashWord((long) WireWriter.LONG.get(base, index)) & anchors.length - 1] = index;
      }
    }
    return anchors[hashWord(word) & anchors.length - 1];
  }

  private static int hashWord(long word) {
    return (int) (word * 0x9E3779B97F4A7C15L >>> 48);
  }
}
