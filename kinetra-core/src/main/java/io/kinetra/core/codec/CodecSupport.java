package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link CodecInterceptor} needs from a driver. Codecs are static, so all drivers of a JVM
 * must supply the same instance.
 */
public interface CodecSupport extends IdentityMaps {
  /** Returns the calling thread's interceptor. */
  @Nullable CodecInterceptor getInterceptor();

  void setInterceptor(@Nullable CodecInterceptor interceptor);
}
