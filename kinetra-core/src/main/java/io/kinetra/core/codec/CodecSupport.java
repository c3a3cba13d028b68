package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link CodecInterceptor} needs from a driver. Codecs are static, so they find it as a
 * service, whose state all drivers of a JVM must share.
 */
public interface CodecSupport {
  /** What observes the codecs on one thread. */
  class ThreadState {
    public final long threadId;
    @Nullable CodecInterceptor interceptor;

    public ThreadState(long threadId) {
      this.threadId = threadId;
    }
  }

  /** Returns the state of the calling thread. Each turn and each value calls it. */
  ThreadState getThreadState();
}
