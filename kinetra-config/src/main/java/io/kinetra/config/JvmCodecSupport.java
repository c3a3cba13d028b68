package io.kinetra.config;

import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.CodecSupport;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What real and simulated nodes share. It is a service too, and all instances have one state. */
public final class JvmCodecSupport implements CodecSupport {
  public static final CodecSupport INSTANCE = new JvmCodecSupport();

  private static final ThreadLocal<@Nullable CodecInterceptor> INTERCEPTOR = new ThreadLocal<>();

  @Override
  public @Nullable CodecInterceptor getInterceptor() {
    return INTERCEPTOR.get();
  }

  @Override
  public void setInterceptor(@Nullable CodecInterceptor interceptor) {
    INTERCEPTOR.set(interceptor);
  }

  @Override
  public <V> Map<Object, V> createIdentityMap() {
    return new IdentityHashMap<>(0); // A state may have a tracker for each of many values.
  }
}
