package io.kinetra.config;

import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.CodecSupport;
import io.kinetra.core.codec.ValueFormats;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What real and simulated nodes share. It is a service, and all instances have one state. */
public final class JvmCodecSupport implements CodecSupport {
  private static final ThreadLocal<@Nullable CodecInterceptor> INTERCEPTOR = new ThreadLocal<>();
  private static final ThreadLocal<@Nullable Consumer<ValueFormats.Provider>> CONVERSION_LISTENER =
      new ThreadLocal<>();

  @Override
  public @Nullable CodecInterceptor getInterceptor() {
    return INTERCEPTOR.get();
  }

  @Override
  public void setInterceptor(@Nullable CodecInterceptor interceptor) {
    INTERCEPTOR.set(interceptor);
  }

  @Override
  public @Nullable Consumer<ValueFormats.Provider> getConversionListener() {
    return CONVERSION_LISTENER.get();
  }

  @Override
  public void setConversionListener(@Nullable Consumer<ValueFormats.Provider> listener) {
    CONVERSION_LISTENER.set(listener);
  }
}
