package io.kinetra.core.codec;

import java.util.ServiceLoader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Observes the calls of all derived codecs on one thread. It may throw, but never changes their
 * results.
 */
public abstract class CodecInterceptor {
  /** Null if no driver is on the class path; no thread then has an interceptor. */
  private static final @Nullable CodecSupport SUPPORT =
      ServiceLoader.load(CodecSupport.class, CodecSupport.class.getClassLoader())
          .findFirst()
          .orElse(null);

  protected CodecInterceptor() {}

  private static @Nullable CodecInterceptor getCurrent() {
    return SUPPORT == null ? null : SUPPORT.getThreadState().interceptor;
  }

  /** Encodes {@code value}, and then tells this thread's interceptor. */
  public static void encode(ValueFormats.Provider codec, Object value, WireWriter writer) {
    int start = writer.getLength();
    codec.getFormats().getFormat().write(value, writer, 0);
    CodecInterceptor interceptor = getCurrent();
    if (interceptor != null) {
      interceptor.handleEncoded(codec, writer, start);
    }
  }

  /** Tells this thread's interceptor, and then decodes a value. */
  public static Object decode(ValueFormats.Provider codec, WireReader reader) {
    CodecInterceptor interceptor = getCurrent();
    if (interceptor != null) {
      interceptor.handleDecoding(codec, reader);
    }
    if (reader.getRemaining() == 0) {
      throw new MalformedMessageException("the value has length=0");
    }
    return codec.getFormats().getFormat().read(reader, 0);
  }

  /** Sets the calling thread's interceptor, which may be null; returns the previous one. */
  public static @Nullable CodecInterceptor swapCurrent(@Nullable CodecInterceptor interceptor) {
    if (SUPPORT == null) {
      return null;
    }
    CodecSupport.ThreadState state = SUPPORT.getThreadState();
    CodecInterceptor previous = state.interceptor;
    state.interceptor = interceptor;
    return previous;
  }

  /** Runs {@code task} without an interceptor, because its bytes are no part of a moved state. */
  public static <T extends @Nullable Object> T runUnobserved(Supplier<T> task) {
    return runWith(null, task);
  }

  private static <T extends @Nullable Object> T runWith(
      @Nullable CodecInterceptor interceptor, Supplier<T> task) {
    CodecInterceptor outer = swapCurrent(interceptor);
    try {
      return task.get();
    } finally {
      swapCurrent(outer);
    }
  }

  /** Runs {@code task} with this object as the calling thread's interceptor. */
  protected final <T extends @Nullable Object> T runObserved(Supplier<T> task) {
    return runWith(this, task);
  }

  /** Follows the encoding of a value, which begins at offset {@code start} of {@code writer}. */
  protected abstract void handleEncoded(ValueFormats.Provider codec, WireWriter writer, int start);

  /** Precedes the decoding of the next value in {@code reader}, which it must not advance. */
  protected void handleDecoding(ValueFormats.Provider codec, WireReader reader) {}
}
