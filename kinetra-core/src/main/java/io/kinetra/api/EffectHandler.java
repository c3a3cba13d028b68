package io.kinetra.api;

/** Performs an effect on a worker thread. It may block and must be thread-safe. */
@FunctionalInterface
public interface EffectHandler<I, O> {
  /** Returns the result; an exception reaches the caller as {@link Outcome.Unknown}. */
  O handle(I input) throws Exception;
}
