package io.kinetra.api;

/** Performs an effect on a worker thread. It may block and must be thread-safe. */
@FunctionalInterface
public interface EffectHandler<I, O> {
  /** Returns the result; an exception reaches the caller as {@link Outcome.Unknown}. */
  O handle(I input) throws Exception;

  /** Returns {@code handler}, which lets {@code addEffect} take a function that returns a stage. */
  static <I, O> EffectHandler<I, O> ofAsync(AsyncEffectHandler<I, O> handler) {
    return handler;
  }
}
