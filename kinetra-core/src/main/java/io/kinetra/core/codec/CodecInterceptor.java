package io.kinetra.core.codec;

import java.util.ServiceLoader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Receives the calls of all derived codecs on one thread, so it finds the values of a state
 * wherever the actor puts their bytes.
 */
public abstract class CodecInterceptor {
  /** Null if no driver is on the class path; no thread then has an interceptor. */
  private static final @Nullable CodecSupport SUPPORT =
      ServiceLoader.load(CodecSupport.class, CodecSupport.class.getClassLoader())
          .findFirst()
          .orElse(null);

  CodecInterceptor() {}

  private static @Nullable CodecInterceptor getCurrent() {
    return SUPPORT == null ? null : SUPPORT.getInterceptor();
  }

  /** Encodes {@code value} through this thread's interceptor, if it has one. */
  public static void encode(ValueFormats.Provider codec, Object value, WireWriter writer) {
    CodecInterceptor interceptor = getCurrent();
    if (interceptor == null) {
      codec.getFormats().getFormat().write(value, writer, 0);
      return;
    }
    // An accessor may use a codec too.
    runWith(
        SUPPORT,
        null,
        () -> {
          int start = writer.getLength();
          codec.getFormats().getFormat().write(value, writer, 0);
          interceptor.handleEncoded(codec, value, writer, start);
          return value;
        });
  }

  /** Decodes a value through this thread's interceptor, if it has one. */
  public static Object decode(ValueFormats.Provider codec, WireReader reader) {
    CodecInterceptor interceptor = getCurrent();
    return interceptor == null
        ? readValue(codec, reader)
        : runWith(SUPPORT, null, () -> interceptor.decodeValue(codec, reader));
  }

  static Object readValue(ValueFormats.Provider codec, WireReader reader) {
    return codec.getFormats().getFormat().read(reader, 0);
  }

  static <T extends @Nullable Object> T runWith(
      @Nullable CodecSupport support, @Nullable CodecInterceptor interceptor, Supplier<T> task) {
    if (support == null) {
      return task.get();
    }
    CodecInterceptor outer = support.getInterceptor();
    support.setInterceptor(interceptor);
    try {
      return task.get();
    } finally {
      support.setInterceptor(outer);
    }
  }

  /** May replace the encoding of {@code value}, which begins at offset {@code start}. */
  void handleEncoded(ValueFormats.Provider codec, Object value, WireWriter writer, int start) {}

  Object decodeValue(ValueFormats.Provider codec, WireReader reader) {
    return readValue(codec, reader);
  }
}
