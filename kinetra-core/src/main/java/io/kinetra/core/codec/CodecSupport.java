package io.kinetra.core.codec;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CodecInterceptor} needs from a driver. Codecs are static, so they find it as a
 * service, whose state all drivers of a JVM must share.
 */
public interface CodecSupport {
  /** Returns the calling thread's interceptor. */
  @Nullable CodecInterceptor getInterceptor();

  void setInterceptor(@Nullable CodecInterceptor interceptor);

  /** Returns what learns the codecs that the calling thread passes to {@code Codecs}. */
  @Nullable Consumer<ValueFormats.Provider> getConversionListener();

  void setConversionListener(@Nullable Consumer<ValueFormats.Provider> listener);
}
