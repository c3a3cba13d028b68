package io.kinetra.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * UTF-8 in which an unpaired surrogate takes three bytes like any other character of its range. The
 * JDK's encoder would replace it by a question mark, and so merge distinct strings.
 */
final class Wtf8 {
  private static final byte SURROGATE_LEAD_BYTE = (byte) 0xED;

  private Wtf8() {}

  static byte[] encodeString(String text) {
    int index = findUnpairedSurrogate(text, 0);
    if (index < 0) {
      return text.getBytes(UTF_8);
    }
    WireWriter writer = new WireWriter();
    int start = 0;
    for (; index >= 0; index = findUnpairedSurrogate(text, start)) {
      writeUtf8(text.substring(start, index), writer);
      char surrogate = text.charAt(index);
      writer.writeByte(SURROGATE_LEAD_BYTE);
      writer.writeByte(0x80 | ((surrogate >> 6) & 0x3F)).writeByte(0x80 | (surrogate & 0x3F));
      start = index + 1;
    }
    writeUtf8(text.substring(start), writer);
    return writer.toByteArray();
  }

  static String decodeString(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    if (text.indexOf('\uFFFD') < 0) {
      return text;
    }
    StringBuilder result = new StringBuilder();
    int start = offset;
    int end = offset + length;
    for (int index = offset; index + 2 < end; index++) {
      if (bytes[index] == SURROGATE_LEAD_BYTE
          && (bytes[index + 1] & 0xE0) == 0xA0
          && (bytes[index + 2] & 0xC0) == 0x80) {
        result.append(new String(bytes, start, index - start, UTF_8));
        result.append(
            (char) (0xD000 | ((bytes[index + 1] & 0x3F) << 6) | (bytes[index + 2] & 0x3F)));
        start = index + 3;
      }
    }
    return result.append(new String(bytes, start, end - start, UTF_8)).toString();
  }

  static int findUnpairedSurrogate(String text, int start) {
    for (int index = start; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index))
          && Character.isBmpCodePoint(text.codePointBefore(index + 1))) {
        return index;
      }
    }
    return -1;
  }

  private static void writeUtf8(String text, WireWriter writer) {
    byte[] bytes = text.getBytes(UTF_8);
    writer.writeRawBytes(bytes, 0, bytes.length);
  }
}
