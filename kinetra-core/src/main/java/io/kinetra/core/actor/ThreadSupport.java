package io.kinetra.core.actor;

/** What an executor needs from real threads. The defaults suit a driver with one logical thread. */
public interface ThreadSupport {
  ThreadSupport NONE = new ThreadSupport() {};

  /** Returns an object that identifies the calling thread. */
  default Object getCurrentThread() {
    return this;
  }

  /** Frees enough of an exhausted heap to end the actor that has filled it. */
  default void releaseHeapReserve() {}
}
