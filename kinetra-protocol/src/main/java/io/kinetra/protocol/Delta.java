package io.kinetra.protocol;

import org.jspecify.annotations.Nullable;

/** Applies the edits of a {@link GatewayFrame.Delta}. */
public final class Delta {
  /** A half of an edit's token with this value continues in a uint. */
  private static final int EXTENDED_VALUE = 15;

  private Delta() {}

  /**
   * Returns the body that {@code edits} make of {@code base}.
   *
   * @throws MalformedFrameException before any allocation, if an edit is invalid or the result
   *     exceeds {@code maxLength}
   */
  public static byte[] applyEdits(byte[] base, byte[] edits, int maxLength) {
    byte[] result = new byte[copySlices(base, edits, maxLength, null)];
    copySlices(base, edits, maxLength, result);
    return result;
  }

  /** Validates the edits, fills {@code result} unless it is null, and returns its length. */
  private static int copySlices(
      byte[] base, byte[] edits, int maxLength, byte @Nullable [] result) {
    int position = 0;
    int length = 0;
    for (FrameInput input = FrameInput.wrapFields(edits); input.hasField(); ) {
      long copyLength = input.readUint();
      int token = input.readByte();
      long insertLength = extendValue(token >> 4, input);
      long zigzag = extendValue(token & 0x0F, input);
      int insertOffset = input.skipBytes(insertLength);
      long nextPosition = position + copyLength + insertLength + (zigzag >> 1 ^ -(zigzag & 1));
      if (position + copyLength > base.length || nextPosition < 0 || nextPosition > base.length) {
        throw new MalformedFrameException(
            "an edit at position=" + position + " leaves a base of length=" + base.length);
      }
      int nextLength = checkLength(length + copyLength + insertLength, maxLength);
      if (result != null) {
        System.arraycopy(base, position, result, length, (int) copyLength);
        System.arraycopy(
            edits, insertOffset, result, length + (int) copyLength, (int) insertLength);
      }
      position = (int) nextPosition;
      length = nextLength;
    }
    if (result != null) {
      System.arraycopy(base, position, result, length, base.length - position);
    }
    return checkLength((long) length + base.length - position, maxLength);
  }

  private static long extendValue(int value, FrameInput input) {
    return value == EXTENDED_VALUE ? value + input.readUint() : value;
  }

  private static int checkLength(long length, int maxLength) {
    if (length > maxLength) {
      throw new MalformedFrameException("a delta's result exceeds maxLength=" + maxLength);
    }
    return (int) length;
  }
}
