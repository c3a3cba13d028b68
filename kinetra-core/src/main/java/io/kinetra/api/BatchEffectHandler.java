package io.kinetra.api;

import java.util.List;

/** Performs all waiting calls of an effect at once. It may block and must be thread-safe. */
@FunctionalInterface
public interface BatchEffectHandler<I, O> {
  /**
   * Returns one result for each input, in order; an exception reaches every caller as {@link
   * Outcome.Unknown}, unless it is a {@link PartialBatchException}.
   */
  List<O> handle(List<I> inputs) throws Exception;
}
