package io.kinetra.core.codec;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts one generated Protobuf class to and from bytes. It writes only what it can read again,
 * and reads only what its type can hold. Reflection keeps the core free of the library, and works
 * with the application's version of it.
 */
final class ProtobufEncoding<T> {
  /** The limit of Protobuf's parser, and so of release 0.4.0 after a rollback. */
  static final int MAX_WRITTEN_DEPTH = 100;

  /** Release 0.4.0 has stored messages beyond {@link #MAX_WRITTEN_DEPTH}. */
  static final int MAX_READ_DEPTH = 1_000;

  private static final String PACKAGE_PREFIX = "com.google.protobuf.";

  private final Class<T> type;
  private final ProtobufLayout layout;
  private final Object parser;
  private final Method serializer;
  private final Method initializationCheck;
  private final Method initializationErrorGetter;
  private final Method arrayParser;
  private final Method streamParser;
  private final Method streamFactory;
  private final Method recursionLimitSetter;

  ProtobufEncoding(Class<T> type) throws ReflectiveOperationException {
    if (Stream.of(type.getMethods())
        .noneMatch(method -> method.getName().equals("getDescriptor"))) {
      throw new IllegalArgumentException(
          type.getName()
              + " is a lite message, which has no descriptor to check deploys with; use Codecs.of");
    }
    this.type = type;
    layout = ProtobufLayout.of(type.getMethod("getDescriptor").invoke(null));
    serializer = type.getMethod("toByteArray");
    initializationCheck = type.getMethod("isInitialized");
    initializationErrorGetter = type.getMethod("getInitializationErrorString");
    Method parserGetter = type.getMethod("parser");
    Class<?> parserType = parserGetter.getReturnType();
    ClassLoader loader = parserType.getClassLoader();
    // A kept field would be saved without its schema, and misread once its number is reused.
    parser =
        Class.forName(PACKAGE_PREFIX + "DiscardUnknownFieldsParser", true, loader)
            .getMethod("wrap", parserType)
            .invoke(null, parserGetter.invoke(null));
    Class<?> streamType = Class.forName(PACKAGE_PREFIX + "CodedInputStream", true, loader);
    arrayParser = parserType.getMethod("parseFrom", byte[].class);
    streamParser = parserType.getMethod("parseFrom", streamType);
    streamFactory = streamType.getMethod("newInstance", byte[].class);
    recursionLimitSetter = streamType.getMethod("setRecursionLimit", int.class);
  }

  byte[] encodeMessage(T message) {
    if (!(Boolean) invoke(initializationCheck, message)) {
      throw new MalformedMessageException(
          type.getName() + " lacks required fields: " + invoke(initializationErrorGetter, message));
    }
    byte[] bytes = (byte[]) invoke(serializer, message);
    ProtobufScan scan = new ProtobufScan(layout, bytes, MAX_WRITTEN_DEPTH, /* isDecoding= */ false);
    if (scan.hasUnknownField) {
      // The application has parsed them, as from a client's body. The schema does not cover them.
      bytes = (byte[]) invoke(serializer, invoke(arrayParser, parser, (Object) bytes));
      scan = new ProtobufScan(layout, bytes, MAX_WRITTEN_DEPTH, /* isDecoding= */ false);
    }
    return scan.hasEnumValue || scan.hasAmbiguousKey
        ? new WireWriter(bytes.length + 2 * Long.BYTES)
            .writeRawBytes(bytes, 0, bytes.length)
            .writeVarLong(ProtobufScan.CONSTANT_COUNT_TAG)
            .writeVarLong(scan.unknownConstantCount)
            .toByteArray()
        : bytes;
  }

  T decodeMessage(byte[] bytes) {
    ProtobufScan scan = new ProtobufScan(layout, bytes, MAX_READ_DEPTH, /* isDecoding= */ true);
    if (scan.depth <= MAX_WRITTEN_DEPTH) {
      return type.cast(invoke(arrayParser, parser, (Object) bytes));
    }
    Object stream = invoke(streamFactory, null, (Object) bytes);
    invoke(recursionLimitSetter, stream, MAX_READ_DEPTH);
    return type.cast(invoke(streamParser, parser, stream));
  }

  private static Object invoke(Method method, @Nullable Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalArgumentException(method.getName() + " failed: " + e.getCause(), e);
    }
  }
}
