package io.kinetra.cli.trace;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.Watcher;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;

/**
 * The application that ran in the stored runs since wire version 2. Its behaviour must not change.
 */
public final class ShopApplication implements Application {
  record Balance(long coins, int reminderCount) {}

  private static final ActorKind<Long, Long> SALES =
      ActorKind.of("sales", Codecs.LONG, Codecs.LONG, Sales::new).withActivationOnDemand();
  static final ActorKind<Long, Long> WALLET = defineWallet("wallet").toKind();
  private static final ActorKind<Long, Long> GUILD =
      defineWallet("guild").withRestartAfterHostLoss().toKind();

  private static DurableKind<Balance, Long, Long> defineWallet(String name) {
    return DurableKind.of(
        name,
        Codecs.forType(Balance.class),
        () -> new Balance(0, 0),
        Codecs.LONG,
        Codecs.LONG,
        Wallet::new);
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(SALES).addKind(WALLET).addKind(GUILD);
    builder.addStartTask(
        system -> {
          system.schedule(
              Duration.ofSeconds(15),
              () ->
                  system.watch(
                      SALES.getRef("all"),
                      new Watcher<Long>() {
                        @Override
                        public void onUpdate(long fencingToken, long sequence, Long update) {}

                        @Override
                        public void onTerminated() {}
                      }));
          system.scheduleAtFixedRate(
              Duration.ofSeconds(2),
              (skippedCount, latenessNanos) -> {
                system.ask(WALLET.getRef("ada"), 1L, outcome -> {});
                system.tell(GUILD.getRef("red"), 2L);
              });
        });
  }

  private static final class Sales implements Actor<Long, Long> {
    private long total;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long coins, Reply<Long> reply) {
      total += coins;
      context.publish(total);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.LONG, total);
    }

    @Override
    public void restoreState(byte[] state) {
      total = Codecs.fromBytes(Codecs.LONG, state);
    }
  }

  private static final class Wallet implements DurableActor<Balance, Long, Long> {
    @Override
    public void onStart(DurableContext<Balance, Long, Long> context, StartReason reason) {
      if (context.getReminders().isEmpty()) {
        context.setReminder("expiry", Instant.parse("2100-01-01T00:00:00Z"));
        context.setReminder("interest", context.getWallTime().plusSeconds(5));
      }
    }

    @Override
    public void onMessage(
        DurableContext<Balance, Long, Long> context, Long coins, Reply<Long> reply) {
      Balance balance = context.getState();
      context.persist(new Balance(balance.coins() + coins, balance.reminderCount()));
      context.tell(SALES.getRef("all"), coins);
      reply.send(context.getState().coins());
    }

    @Override
    public void onReminder(
        DurableContext<Balance, Long, Long> context, String name, Instant dueTime) {
      Balance balance = context.getState();
      context.persist(new Balance(balance.coins(), balance.reminderCount() + 1));
      context.setReminder(name, context.getWallTime().plusSeconds(5));
    }
  }
}
