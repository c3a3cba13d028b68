package io.kinetra.core.actor;

import io.kinetra.core.codec.CodecSupport;
import org.jspecify.annotations.Nullable;

/** What an executor needs from real threads. The defaults suit a driver with one logical thread. */
public interface ThreadSupport {
  ThreadSupport NONE = new ThreadSupport() {};

  /** Returns an object that identifies the calling thread. */
  default Object getCurrentThread() {
    return this;
  }

  /** Returns what observes the codecs during a move, or null if the driver moves no actors. */
  default @Nullable CodecSupport getCodecSupport() {
    return null;
  }

  /** Frees enough of an exhausted heap to end the actor that has filled it. */
  default void releaseHeapReserve() {}
}
