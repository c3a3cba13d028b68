package io.kinetra.replay;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.List;

/** Two kinds of account, and a task on each node that pays into one account of each. */
final class BankApplication implements Application {
  record Deposit(String payer, int amount) {}

  record Balance(long total, int bonus) {}

  /** What the code of a release does. */
  enum Release {
    /** Divides by zero at one total. */
    FAULTY,
    FIXED,
    /** Computes another bonus from some total on. */
    CHANGED
  }

  static final long FATAL_TOTAL = 600;

  private final Release release;

  BankApplication(Release release) {
    this.release = release;
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    ActorKind<Deposit, Balance> account =
        ActorKind.of(
                "account",
                Codecs.forType(Deposit.class),
                Codecs.forType(Balance.class),
                () -> new Account(release))
            .withActivationOnDemand()
            .withParallelExecution();
    ActorKind<Deposit, Balance> vault =
        DurableKind.of(
                "vault",
                Codecs.forType(Balance.class),
                () -> new Balance(0, 0),
                Codecs.forType(Deposit.class),
                Codecs.forType(Balance.class),
                Vault::new)
            .toKind();
    builder.addKind(account).addKind(vault);
    builder.addStartTask(
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(200),
                (skippedCount, latenessNanos) -> {
                  for (ActorKind<Deposit, Balance> kind : List.of(account, vault)) {
                    system.ask(
                        kind.getRef("ada"), new Deposit(system.getNodeAddress(), 1), outcome -> {});
                  }
                }));
  }

  /**
   * Its outputs depend on a timer, the random stream, both clocks and a field that a move resets.
   */
  private static final class Account implements Actor<Deposit, Balance> {
    private final Release release;
    private long total;
    private long lastDepositNanos;

    Account(Release release) {
      this.release = release;
    }

    @Override
    public void onStart(ActorContext<Deposit, Balance> context, StartReason reason) {
      context.scheduleAtFixedRate(
          Duration.ofMillis(330),
          (skippedCount, latenessNanos) ->
              context.publish(
                  new Balance(
                      context.getNanoTime() - lastDepositNanos + latenessNanos,
                      context.getWallTime().getNano())));
    }

    @Override
    public void onMessage(
        ActorContext<Deposit, Balance> context, Deposit deposit, Reply<Balance> reply) {
      total += deposit.amount();
      lastDepositNanos = context.getNanoTime();
      int bonus =
          context.getRandom().nextInt(100)
              + (release == Release.CHANGED && total >= 500 ? 1_000 : 0);
      long divisor = release == Release.FAULTY && total == FATAL_TOTAL ? 0 : 1;
      reply.send(new Balance(total / divisor, bonus));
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

  private static final class Vault implements DurableActor<Balance, Deposit, Balance> {
    /** No store has it. */
    private Balance previous = new Balance(0, 0);

    @Override
    public void onMessage(
        DurableContext<Balance, Deposit, Balance> context, Deposit deposit, Reply<Balance> reply) {
      context.persist(
          new Balance(
              context.getState().total() + deposit.amount(), context.getRandom().nextInt(100)));
      reply.send(previous);
      previous = context.getState();
    }
  }
}
