package io.kinetra.testkit;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;

/** An application under test: counters that confirm an increment once a store has applied it. */
final class Counters implements Application {
  static final Effect<Long, Long> ADD = new Effect<>("add", Codecs.LONG, Codecs.LONG);
  static final ActorKind<Long, Long> KIND =
      ActorKind.of("counter", Codecs.LONG, Codecs.LONG, Counter::new).withActivationOnDemand();

  private static final class Counter implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long amount, Reply<Long> reply) {
      if (amount < 0) {
        throw new IllegalArgumentException("amount=" + amount + " must be >= 0");
      }
      context.runEffect(
          ADD,
          amount,
          outcome -> {
            if (outcome instanceof Outcome.Ok<Long> total) {
              reply.send(total.value());
            }
          });
    }
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder
        .addKind(KIND)
        .addEffect(
            ADD,
            amount -> {
              throw new IllegalStateException("the real store is not available in tests");
            });
  }
}
