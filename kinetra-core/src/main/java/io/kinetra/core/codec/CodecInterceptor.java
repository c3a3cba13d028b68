package io.kinetra.core.codec;

import java.util.ServiceLoader;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Observes the calls of all derived codecs on one thread. It never changes their results. */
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

  /** Returns whether the calling thread has an interceptor. */
  public static boolean isObserving() {
    return getCurrent() != null;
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

  /** Sets what {@link #reportConversion} tells on the calling thread. */
  public static void setConversionListener(@Nullable Consumer<ValueFormats.Provider> listener) {
    if (SUPPORT != null) {
      SUPPORT.getThreadState().conversionListener = listener;
    }
  }

  /** Reports that application code converts between bytes and a value of {@code codec}. */
  public static void reportConversion(Object codec) {
    if (SUPPORT != null && codec instanceof ValueFormats.Provider derived) {
      Consumer<ValueFormats.Provider> listener = SUPPORT.getThreadState().conversionListener;
      if (listener != null) {
        listener.accept(derived);
      }
    }
  }

  /** Runs {@code task} with this object as the calling thread's interceptor. */
  protected final <T extends @Nullable Object> T runObserved(Supplier<T> task) {
    if (SUPPORT == null) {
      return task.get();
    }
    CodecSupport.ThreadState state = SUPPORT.getThreadState();
    CodecInterceptor outer = state.interceptor;
    state.interceptor = this;
    try {
      return task.get();
    } finally {
      state.interceptor = outer;
    }
  }

  /** Follows the encoding of a value, which begins at offset {@code start} of {@code writer}. */
  protected abstract void handleEncoded(ValueFormats.Provider codec, WireWriter writer, int start);

  /** Precedes the decoding of the next value in {@code reader}, which it must not advance. */
  protected void handleDecoding(ValueFormats.Provider codec, WireReader reader) {}
}
