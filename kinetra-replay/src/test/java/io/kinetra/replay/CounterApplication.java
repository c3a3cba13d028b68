package io.kinetra.replay;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;

/** An actor whose replies depend on time, randomness, a timer and an effect with real entropy. */
final class CounterApplication implements Application {
  static final ActorKind<Long, Long> COUNTER =
      ActorKind.of("counter", Codecs.LONG, Codecs.LONG, Counter::new).withActivationOnDemand();

  private static final Effect<Long, Long> READ_CLOCK =
      new Effect<>("read-clock", Codecs.LONG, Codecs.LONG);

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(COUNTER).addEffect(READ_CLOCK, input -> System.nanoTime());
  }

  private static final class Counter implements Actor<Long, Long> {
    private long total;

    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      context.scheduleAtFixedRate(
          200_000_000, (skippedCount, latenessNanos) -> context.publish(total += latenessNanos));
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long amount, Reply<Long> reply) {
      total += amount + context.getRandom().nextInt(1_000);
      context.runEffect(
          READ_CLOCK,
          amount,
          outcome -> reply.send(outcome instanceof Outcome.Ok<Long> ok ? total ^ ok.value() : -1L));
    }
  }
}
