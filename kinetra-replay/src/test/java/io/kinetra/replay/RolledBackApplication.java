package io.kinetra.replay;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.DurableKind;
import java.time.Duration;

/** Two actors whose checkpoints have a component {@code gems} that a later release appended. */
final class RolledBackApplication implements Application {
  record Wallet(long coins) {}

  private static final Codec<Wallet> CODEC = Codecs.forType(Wallet.class);
  private static final ActorKind<Long, Long> PLAIN =
      ActorKind.<Long, Long>of("plain", Codecs.LONG, Codecs.LONG, PlainWallet::new)
          .withActivationOnDemand();
  private static final ActorKind<Long, Long> DURABLE =
      DurableKind.<Wallet, Long, Long>of(
              "durable",
              CODEC,
              () -> new Wallet(0),
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, amount, reply) -> {
                    context.persist(new Wallet(context.getState().coins() + amount));
                    reply.send(context.getState().coins());
                  })
          .toKind();

  private static final class PlainWallet implements Actor<Long, Long> {
    private Wallet wallet = new Wallet(0);

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long amount, Reply<Long> reply) {
      wallet = new Wallet(wallet.coins() + amount);
      new Checkpoints<>(context, CODEC).save(wallet, isDurable -> reply.send(wallet.coins()));
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(CODEC, wallet);
    }

    @Override
    public void restoreState(byte[] state) {
      wallet = Codecs.fromBytes(CODEC, state);
    }
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(PLAIN).addKind(DURABLE);
    builder.addStartTask(
        system ->
            system.scheduleAtFixedRate(
                Duration.ofSeconds(1),
                (skippedCount, latenessNanos) -> {
                  system.ask(PLAIN.getRef("ada"), 1L, outcome -> {});
                  system.ask(DURABLE.getRef("ada"), 1L, outcome -> {});
                }));
  }
}
