package io.kinetra.core.codec;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide identity of a name. Wire layout: kind id (int32), length (uint8), UTF-8 bytes. A
 * length above 255 is a zero byte and a varint, which needs wire version 6.
 */
public final class ActorKey {
  /** In UTF-16 code units, each of which takes at most three bytes. */
  public static final int MAX_NAME_LENGTH = 255;

  private static final int MAX_SHORT_LENGTH = 255;
  private static final int MAX_PREFIX_LENGTH = 7;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** The leading bytes of a name are fields, which saves a cache miss on each use of a key. */
  private static final int INLINE_LENGTH = 3 * Long.BYTES;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final byte[] NO_SUFFIX = {};

  private final int kindId;
  private final int length;
  private final long hash;
  private final long word0;
  private final long word1;
  private final long word2;
  private final byte[] suffix;

  private ActorKey(int kindId, byte[] buffer, int offset, int length) {
    this.kindId = kindId;
    this.length = length;
    hash = HASHER.hashBytesToLong(buffer, offset, length) + kindId * 0x9E3779B97F4A7C15L;
    int end = offset + length;
    word0 = readWord(buffer, offset, end);
    word1 = readWord(buffer, offset + Long.BYTES, end);
    word2 = readWord(buffer, offset + 2 * Long.BYTES, end);
    suffix =
        length <= INLINE_LENGTH
            ? NO_SUFFIX
            : Arrays.copyOfRange(buffer, offset + INLINE_LENGTH, end);
  }

  /** Reads up to eight little-endian bytes before {@code end}, and fills the rest with zeros. */
  private static long readWord(byte[] buffer, int offset, int end) {
    if (end - offset >= Long.BYTES) {
      return (long) WireWriter.LONG.get(buffer, offset);
    }
    if (end <= offset) {
      return 0;
    }
    if (end >= Long.BYTES) {
      return (long) WireWriter.LONG.get(buffer, end - Long.BYTES)
          >>> Byte.SIZE * (Long.BYTES - (end - offset));
    }
    long word = 0;
    for (int i = end - 1; i >= offset; i--) {
      word = word << Byte.SIZE | (buffer[i] & 0xFF);
    }
    return word;
  }

  /**
   * Creates a key; the name must be 1 to {@link #MAX_NAME_LENGTH} characters of well-formed text.
   */
  public static ActorKey of(String kindName, String actorName) {
    byte[] name = actorName.getBytes(StandardCharsets.UTF_8);
    if (actorName.isEmpty() || actorName.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "actor name length="
              + actorName.length()
              + " characters must be between 1 and "
              + MAX_NAME_LENGTH);
    }
    ActorKey key = new ActorKey(computeKindId(kindName), name, 0, name.length);
    // The encoder replaces an unpaired surrogate with '?', which would merge distinct names.
    if (key.mayContainQuestionMark() && Wtf8.findUnpairedSurrogate(actorName, 0) >= 0) {
      throw new IllegalArgumentException("actor name contains an unpaired surrogate");
    }
    return key;
  }

  private boolean mayContainQuestionMark() {
    return length > INLINE_LENGTH
        || (markQuestionMarks(word0) | markQuestionMarks(word1) | markQuestionMarks(word2)) != 0;
  }

  /** Returns 0 only if no byte of {@code word} is a question mark. */
  private static long markQuestionMarks(long word) {
    long differences = word ^ LOW_BITS * '?';
    return (differences - LOW_BITS) & ~differences & WireWriter.CONTINUATION_BITS;
  }

  /** Returns the wire id of a kind; {@code String.hashCode} is fixed by its specification. */
  public static int computeKindId(String kindName) {
    return kindName.hashCode();
  }

  public static ActorKey read(WireReader reader) {
    int kindId = reader.readInt();
    int length = reader.readUnsignedByte();
    length = length == 0 ? reader.readVarInt() : length;
    return new ActorKey(kindId, reader.getBuffer(), reader.skip(length), length);
  }

  public void write(WireWriter writer) {
    writer.writeInt(kindId);
    writeName(hasLongName() ? writer.writeByte(0).writeVarLong(length) : writer.writeByte(length));
  }

  /** Returns the room that {@link #write} needs at most. */
  public int getMaxEncodedLength() {
    return MAX_PREFIX_LENGTH + Math.max(length, INLINE_LENGTH);
  }

  private boolean hasLongName() {
    return length > MAX_SHORT_LENGTH;
  }

  private WireWriter writeName(WireWriter writer) {
    int end = writer.getLength() + length;
    writer.writeLong(word0).writeLong(word1).writeLong(word2);
    return length <= INLINE_LENGTH
        ? writer.truncate(end)
        : writer.writeRawBytes(suffix, 0, suffix.length);
  }

  public int getKindId() {
    return kindId;
  }

  public String getName() {
    return new String(
        writeName(new WireWriter(Math.max(length, INLINE_LENGTH))).getBuffer(),
        0,
        length,
        StandardCharsets.UTF_8);
  }

  /** Returns a 64-bit hash of kind and name that is the same on every node. */
  public long getHash() {
    return hash;
  }

  /** Compares the names by their UTF-8 bytes. */
  public int compareName(ActorKey other) {
    if (word0 != other.word0) {
      return compareWords(word0, other.word0);
    } else if (word1 != other.word1) {
      return compareWords(word1, other.word1);
    } else if (word2 != other.word2) {
      return compareWords(word2, other.word2);
    }
    int order = Arrays.compareUnsigned(suffix, other.suffix);
    return order == 0 ? Integer.compare(length, other.length) : order;
  }

  private static int compareWords(long word, long otherWord) {
    return Long.compareUnsigned(Long.reverseBytes(word), Long.reverseBytes(otherWord));
  }

  /** Reads the first and the last field, which may lie in different cache lines. */
  public int prefetchFields() {
    return kindId + suffix.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ActorKey key
        && hash == key.hash
        && kindId == key.kindId
        && length == key.length
        && word0 == key.word0
        && word1 == key.word1
        && word2 == key.word2
        && Arrays.equals(suffix, key.suffix);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  @Override
  public String toString() {
    return getName();
  }
}
