package io.kinetra.recording;

import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Splits any bytes into what would be variable-length numbers, without loss. A token holds the low
 * seven bits of one to eight bytes, then whether the last byte had its high bit, then the length.
 * So the difference of two tokens of one length is the difference of their numbers.
 */
final class Tokens {
  private static final int MAX_LENGTH = 8;
  private static final int DIGIT_BITS = 7;
  private static final int CONTINUATION = 0x80;
  private static final long UNTERMINATED = 1L << (MAX_LENGTH * DIGIT_BITS);
  private static final int LENGTH_SHIFT = MAX_LENGTH * DIGIT_BITS + 1;

  private Tokens() {}

  /** Returns the tokens of {@code bytes} from {@code offset} to the end. */
  static long[] splitBytes(byte[] bytes, int offset) {
    LongArrayList tokens = new LongArrayList();
    long digits = 0;
    int length = 0;
    for (int index = offset; index < bytes.length; index++) {
      digits |= (long) (bytes[index] & (CONTINUATION - 1)) << (DIGIT_BITS * length++);
      if (bytes[index] >= 0 || length == MAX_LENGTH || index == bytes.length - 1) {
        tokens.add(
            digits | (bytes[index] < 0 ? UNTERMINATED : 0) | (long) (length - 1) << LENGTH_SHIFT);
        digits = 0;
        length = 0;
      }
    }
    return tokens.toLongArray();
  }

  /** Returns the token of the shortest encoding of the low 56 bits of {@code number}. */
  static long encodeNumber(long number) {
    long digits = number & (UNTERMINATED - 1);
    long highestBit = Long.SIZE - 1L - Long.numberOfLeadingZeros(digits | 1);
    return digits | highestBit / DIGIT_BITS << LENGTH_SHIFT;
  }

  static int getLength(long token) {
    return (int) (token >>> LENGTH_SHIFT) % MAX_LENGTH + 1;
  }

  /** Appends the bytes of {@code token}. */
  static void writeToken(long token, WireWriter writer) {
    int length = getLength(token);
    for (int index = 0; index < length; index++) {
      boolean isContinued = index < length - 1 || (token & UNTERMINATED) != 0;
      int digit = (int) (token >>> (DIGIT_BITS * index)) & (CONTINUATION - 1);
      writer.writeByte(digit | (isContinued ? CONTINUATION : 0));
    }
  }
}
