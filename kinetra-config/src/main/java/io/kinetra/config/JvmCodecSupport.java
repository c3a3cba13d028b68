package io.kinetra.config;

import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.CodecSupport;
import org.jspecify.annotations.Nullable;

/** What real and simulated nodes share. It is a service, and all instances have one state. */
public final class JvmCodecSupport implements CodecSupport {
  private static final ThreadLocal<@Nullable CodecInterceptor> INTERCEPTOR = new ThreadLocal<>();

  @Override
  public @Nullable CodecInterceptor getInterceptor() {
    return INTERCEPTOR.get();
  }

  @Override
  public void setInterceptor(@Nullable CodecInterceptor interceptor) {
    INTERCEPTOR.set(interceptor);
  }
}
