package io.kinetra.api;

import java.util.concurrent.CompletionStage;

/** Starts an effect that needs no thread while it waits; see {@link EffectHandler#ofAsync}. */
public interface AsyncEffectHandler<I, O> extends EffectHandler<I, O> {
  /**
   * Starts the operation. In the simulator the stage must complete on a thread of the simulation.
   */
  CompletionStage<O> start(I input) throws Exception;

  /** Not supported: a node calls {@link #start}. */
  @Override
  default O handle(I input) {
    throw new UnsupportedOperationException("an asynchronous effect has no blocking form");
  }
}
