package io.kinetra.core.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** The encodings of the primitive types, without boxing. */
final class Primitives {
  private Primitives() {}

  /** Returns a handle of type {@code (WireWriter, type)void}. */
  static MethodHandle findWriter(Class<?> type) throws ReflectiveOperationException {
    MethodType signature = MethodType.methodType(void.class, WireWriter.class, type);
    Class<?> widened =
        type == byte.class || type == short.class || type == int.class ? long.class : type;
    return MethodHandles.lookup()
        .findStatic(Primitives.class, "write", signature.changeParameterType(1, widened))
        .asType(signature);
  }

  /** Returns a handle of type {@code (WireReader)type}. */
  static MethodHandle findReader(Class<?> type) throws ReflectiveOperationException {
    String name = type.getName();
    return MethodHandles.lookup()
        .findStatic(
            Primitives.class,
            "read" + Character.toUpperCase(name.charAt(0)) + name.substring(1),
            MethodType.methodType(type, WireReader.class));
  }

  static void write(WireWriter writer, boolean value) {
    writer.writeBoolean(value);
  }

  static void write(WireWriter writer, long value) {
    writer.writeSignedVarLong(value);
  }

  static void write(WireWriter writer, char value) {
    writer.writeVarLong(value);
  }

  static void write(WireWriter writer, float value) {
    writer.writeInt(Float.floatToIntBits(value));
  }

  static void write(WireWriter writer, double value) {
    writer.writeDouble(value);
  }

  static boolean readBoolean(WireReader reader) {
    return reader.readBoolean();
  }

  static byte readByte(WireReader reader) {
    return (byte) readInteger(reader, Byte.SIZE);
  }

  static short readShort(WireReader reader) {
    return (short) readInteger(reader, Short.SIZE);
  }

  static int readInt(WireReader reader) {
    return (int) readInteger(reader, Integer.SIZE);
  }

  static long readLong(WireReader reader) {
    return reader.readSignedVarLong();
  }

  static char readChar(WireReader reader) {
    return (char) reader.readVarInt();
  }

  static float readFloat(WireReader reader) {
    return Float.intBitsToFloat(reader.readInt());
  }

  static double readDouble(WireReader reader) {
    return reader.readDouble();
  }

  /** Another release may have widened the type, and truncating its value would misread it. */
  private static long readInteger(WireReader reader, int bitCount) {
    long value = reader.readSignedVarLong();
    if (value << -bitCount >> -bitCount != value) {
      throw new UnsupportedValueException("value=" + value + " exceeds " + bitCount + " bits");
    }
    return value;
  }
}
