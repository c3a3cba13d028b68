package io.kinetra.core.callback;

import java.util.function.Consumer;

/**
 * Lets a later callback continue what the running one belongs to. Each of the runtime's contexts is
 * one.
 */
public interface CallbackBinder {
  /** The binder of a context that the application implements. */
  CallbackBinder NONE =
      new CallbackBinder() {
        @Override
        public <T> Consumer<T> bindToInput(Consumer<T> callback) {
          return callback;
        }

        @Override
        public Runnable bindToTrace(Runnable task) {
          return task;
        }
      };

  static CallbackBinder of(Object context) {
    return context instanceof CallbackBinder binder ? binder : NONE;
  }

  /**
   * Makes the running numbered input, if there is one, wait for the result, which must run once.
   *
   * @throws IllegalStateException in the handler of a durable message
   */
  <T> Consumer<T> bindToInput(Consumer<T> callback);

  /** Returns a task that continues the running trace, if there is one. */
  Runnable bindToTrace(Runnable task);

  /**
   * Runs {@code attempt} after {@code delayNanos}, and keeps the actor from moving or passivating
   * until then. A drain that cannot wait runs {@code abortTask} instead. Returns false, and runs
   * neither, if this is no actor's context.
   */
  default boolean tryScheduleRetry(long delayNanos, Runnable attempt, Runnable abortTask) {
    return false;
  }
}
