package io.kinetra.testkit;

import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.core.random.SeededRandom;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An in-memory handler for one effect, shared by all nodes and outlasting their crashes, as a
 * database would. Add it after the application whose handler it replaces.
 */
public final class FakeEffect<I, O> implements Application {
  private final Effect<I, O> effect;
  private final EffectHandler<I, O> handler;
  private final SeededRandom random;
  private final List<I> handledInputs = new ArrayList<>();
  private double requestLossRate;
  private double resultLossRate;

  public FakeEffect(SimulationRun run, Effect<I, O> effect, EffectHandler<I, O> handler) {
    this.effect = effect;
    this.handler = handler;
    random = new SeededRandom(SeededRandom.deriveSeed(run.getSeed(), effect.name().hashCode()));
  }

  /** Makes this share of the calls fail without running the handler. */
  public FakeEffect<I, O> setRequestLossRate(double rate) {
    requestLossRate = checkRate(rate);
    return this;
  }

  /**
   * Makes this share of the calls fail after the handler has run, like a timeout after a commit.
   */
  public FakeEffect<I, O> setResultLossRate(double rate) {
    resultLossRate = checkRate(rate);
    return this;
  }

  /** Returns the inputs that reached the handler, in order. */
  public List<I> getHandledInputs() {
    return Collections.unmodifiableList(handledInputs);
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addEffect(effect, this::handle);
  }

  private O handle(I input) throws Exception {
    if (random.nextDouble() < requestLossRate) {
      throw new IOException("injected loss of a request to effect=" + effect.name());
    }
    handledInputs.add(input);
    O output = handler.handle(input);
    if (random.nextDouble() < resultLossRate) {
      throw new IOException("injected loss of a result of effect=" + effect.name());
    }
    return output;
  }

  private static double checkRate(double rate) {
    if (!(rate >= 0 && rate <= 1)) {
      throw new IllegalArgumentException("rate=" + rate + " must be between 0 and 1");
    }
    return rate;
  }
}
