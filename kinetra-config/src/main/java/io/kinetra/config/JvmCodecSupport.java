package io.kinetra.config;

import io.kinetra.core.codec.CodecSupport;
import org.jspecify.annotations.Nullable;

/** What real and simulated nodes share. It is a service, and all instances have one state. */
public final class JvmCodecSupport implements CodecSupport {
  /**
   * Each turn writes its thread's state, and the collector packs the states of {@link #CACHE}
   * together. The padding keeps those of several data loops out of one cache line.
   */
  @SuppressWarnings("unused")
  private static final class PaddedState extends ThreadState {
    private long padding0;
    private long padding1;
    private long padding2;
    private long padding3;
    private long padding4;
    private long padding5;
    private long padding6;
    private long padding7;

    PaddedState(long threadId) {
      super(threadId);
    }
  }

  private static final int CACHE_LENGTH = 256;
  private static final ThreadLocal<ThreadState> STATES =
      ThreadLocal.withInitial(() -> new PaddedState(Thread.currentThread().getId()));

  /** By the thread's id. A hit costs a third of a {@link ThreadLocal}, and a race only a miss. */
  private static final @Nullable ThreadState[] CACHE = new ThreadState[CACHE_LENGTH];

  @Override
  public ThreadState getThreadState() {
    long threadId = Thread.currentThread().getId();
    int index = (int) threadId & (CACHE_LENGTH - 1);
    ThreadState state = CACHE[index];
    if (state == null || state.threadId != threadId) {
      state = STATES.get();
      CACHE[index] = state;
    }
    return state;
  }
}
