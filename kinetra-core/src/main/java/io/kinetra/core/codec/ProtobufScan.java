package io.kinetra.core.codec;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.ProtobufLayout.Field;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a Protobuf message with this release's type, which finds what the library's parser
 * would silently drop or replace. It needs no writer's schema, so it covers live messages too.
 */
final class ProtobufScan {
  /**
   * The field of the outermost message that has its writer's {@link #unknownConstantCount}. No type
   * can declare this number, because Protobuf reserves it, so release 0.4.0 discards the field.
   */
  static final int CONSTANT_COUNT_TAG = 19_000 << ProtobufLayout.WIRE_TYPE_BITS;

  private static final int KEY_NUMBER = 1;
  private static final int TEXT_KEY_TAG =
      KEY_NUMBER << ProtobufLayout.WIRE_TYPE_BITS | ProtobufLayout.LENGTH_DELIMITED;
  private static final long NO_RANGE = -1;

  private final WireReader reader;
  private final int maxDepth;
  private final boolean isDecoding;

  /** The deepest message; the outermost has depth 0. */
  int depth;

  boolean hasUnknownField;
  boolean hasEnumValue;

  /**
   * Whether an element of a repeated field has a '?' where a map's entry has its key. Only {@link
   * #CONSTANT_COUNT_TAG} tells a reader with a map that it is no unpaired surrogate of 0.4.0.
   */
  boolean hasAmbiguousKey;

  /** The enum values that are no constant of this release. */
  int unknownConstantCount;

  /** The value of {@link #CONSTANT_COUNT_TAG}; without that field, any count is accepted. */
  private int writerUnknownConstantCount = Integer.MAX_VALUE;

  private String firstUnknownConstant = "";

  /** A map with equal keys that release 0.4.0 may have written for different ones. */
  private @Nullable Field mergedMap;

  /**
   * Scans {@code bytes}.
   *
   * @throws MalformedMessageException if they are no message, or are deeper than {@code maxDepth}
   * @throws UnsupportedValueException if {@code isDecoding}, and the type cannot hold the value
   */
  ProtobufScan(ProtobufLayout layout, byte[] bytes, int maxDepth, boolean isDecoding) {
    reader = new WireReader().wrap(bytes);
    this.maxDepth = maxDepth;
    this.isDecoding = isDecoding;
    scanMessage(layout, 0);
    if (isDecoding && unknownConstantCount > writerUnknownConstantCount) {
      throw new UnsupportedValueException(
          firstUnknownConstant + ", which this release does not have");
    }
    if (mergedMap != null && writerUnknownConstantCount != Integer.MAX_VALUE) {
      throw createEqualKeysException(mergedMap);
    }
  }

  private void scanMessage(ProtobufLayout layout, int messageDepth) {
    if (messageDepth > maxDepth) {
      throw new MalformedMessageException("a Protobuf message is nested deeper than " + maxDepth);
    }
    depth = Math.max(depth, messageDepth);
    Field[] oneofMembers = null;
    Long2LongOpenHashMap keyRangesByHash = null;
    while (reader.getRemaining() > 0) {
      int tag = (int) reader.readVarLong();
      Field field = layout.findField(tag);
      int outerLimit = reader.enter(ProtobufLayout.readLength(tag, reader));
      if (field == null) {
        hasUnknownField = true;
        if (isDecoding && messageDepth == 0 && tag == CONSTANT_COUNT_TAG) {
          writerUnknownConstantCount = reader.readVarInt();
        }
      } else {
        long keyRange = field.isMap() ? findKeyRange() : NO_RANGE;
        // A closed enum's unknown value, or its map entry, stays among the unknown fields.
        boolean isParsed = scanValue(field, messageDepth);
        if (isParsed && keyRange != NO_RANGE) {
          keyRangesByHash = keyRangesByHash == null ? new Long2LongOpenHashMap() : keyRangesByHash;
          addKey(field, keyRange, keyRangesByHash);
        } else if (isParsed && isDecoding && field.oneofIndex() != ProtobufLayout.NO_ONEOF) {
          oneofMembers = oneofMembers == null ? new Field[layout.getOneofCount()] : oneofMembers;
          addOneofMember(field, oneofMembers);
        }
      }
      reader.leave(outerLimit);
    }
  }

  /** Returns false if the value is an unknown constant, or a map entry with one. */
  private boolean scanValue(Field field, int messageDepth) {
    int previousCount = unknownConstantCount;
    ProtobufLayout message = field.message();
    IntSet constants = field.constants();
    if (message != null) {
      hasAmbiguousKey |=
          !isDecoding
              && field.isRepeated()
              && !field.isMap()
              && hasTextKey(message)
              && containsQuestionMark(findKeyRange());
      scanMessage(message, messageDepth + 1);
    }
    while (constants != null && reader.getRemaining() > 0) {
      hasEnumValue = true;
      int number = (int) reader.readVarLong();
      if (!constants.contains(number) && unknownConstantCount++ == 0) {
        firstUnknownConstant = field.fullName() + " is the constant with number=" + number;
      }
    }
    return unknownConstantCount == previousCount || (message != null && !field.isMap());
  }

  private static void addOneofMember(Field field, @Nullable Field[] members) {
    Field other = members[field.oneofIndex()];
    if (other != null && other.number() != field.number()) {
      throw new UnsupportedValueException(
          other.fullName()
              + " and "
              + field.fullName()
              + " are both set, but share a oneof in this release");
    }
    members[field.oneofIndex()] = field;
  }

  /**
   * Returns the start and the end of the key in the map entry that is the rest of the reader. A
   * writer omits a zero key unless it has a map too, so that has an empty range in both cases.
   */
  private long findKeyRange() {
    WireReader entry =
        new WireReader().wrap(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    while (entry.getRemaining() > 0) {
      int tag = (int) entry.readVarLong();
      int outerLimit = entry.enter(ProtobufLayout.readLength(tag, entry));
      if (tag >>> ProtobufLayout.WIRE_TYPE_BITS == KEY_NUMBER) {
        return ProtobufLayout.isZero(tag, entry)
            ? 0
            : (long) entry.getPosition() << Integer.SIZE
                | (entry.getPosition() + entry.getRemaining());
      }
      entry.leave(outerLimit);
    }
    return 0;
  }

  private void addKey(Field map, long range, Long2LongOpenHashMap rangesByHash) {
    byte[] buffer = reader.getBuffer();
    int start = (int) (range >>> Integer.SIZE);
    int end = (int) range;
    // For equal keys, the sum differs exactly if the maps do.
    long hash = Hashing.komihash5_0().hashBytesToLong(buffer, start, end - start) + map.number();
    long other = rangesByHash.getOrDefault(hash, NO_RANGE);
    if (other != NO_RANGE
        && Arrays.equals(buffer, start, end, buffer, (int) (other >>> Integer.SIZE), (int) other)) {
      if (!isDecoding) {
        throw new MalformedMessageException(
            map.fullName() + " has keys that differ only in unpaired surrogates");
      }
      // Release 0.4.0 wrote each unpaired surrogate as '?', and read such entries as one.
      if (!hasTextKey(Objects.requireNonNull(map.message())) || !containsQuestionMark(range)) {
        throw createEqualKeysException(map);
      }
      mergedMap = map;
    }
    rangesByHash.put(hash, range);
  }

  private static boolean hasTextKey(ProtobufLayout entry) {
    Field key = entry.findField(TEXT_KEY_TAG);
    return key != null && key.message() == null && !key.isRepeated();
  }

  private boolean containsQuestionMark(long range) {
    byte[] buffer = reader.getBuffer();
    for (int index = (int) (range >>> Integer.SIZE); index < (int) range; index++) {
      if (buffer[index] == '?') {
        return true;
      }
    }
    return false;
  }

  private static UnsupportedValueException createEqualKeysException(Field map) {
    return new UnsupportedValueException(
        map.fullName() + " has two entries with one key, but is a map in this release");
  }
}
