package io.kinetra.workload;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.TransferSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One process's calls to the {@link TransferActors}. It never calls a payer again once that has
 * replied, so only the store can start one that has crashed.
 */
final class TransferLoad {
  private static final long RETRY_NANOS = 200_000_000;
  private static final long FINAL_READ_INTERVAL_NANOS = 500_000_000;
  private static final int CALLS_PER_PAYOUT = 3;
  private static final int MAX_COINS_PER_CALL = 4;
  private static final int COINS_PER_REFUSAL = 8;

  /** One in this many calls to a wallet is sent twice. */
  private static final int CALLS_PER_DUPLICATE = 4;

  final TransferSpec spec;
  final TransferActors actors;
  private final TransferChecker checker;
  private final LongSupplier trueClock;
  private final LocalChecks checks;

  TransferLoad(
      TransferSpec spec, TransferChecker checker, LongSupplier trueClock, LocalChecks checks) {
    this.spec = spec;
    this.checker = checker;
    this.trueClock = trueClock;
    this.checks = checks;
    actors = new TransferActors(this, checker, spec.isReplicated());
  }

  long getTrueNanos() {
    return trueClock.getAsLong();
  }

  Consumer<String> createReporter(ActorSystem system, ActorRef<?, ?> actor) {
    return problem -> checks.report(system.getNanoTime(), "S12", actor.getName(), problem);
  }

  /** Starts one payment and one read. */
  void sendCalls(ActorSystem system, SeededRandom random) {
    if (!system.isReady()) {
      return;
    }
    int sender =
        random.nextInt(CALLS_PER_PAYOUT) == 0
            ? TransferChecker.PAYER
            : random.nextInt(spec.walletCount());
    long[] coins = new long[1 + random.nextInt(MAX_COINS_PER_CALL)];
    int receiver = 0;
    for (int index = 0; index < coins.length; index++) {
      receiver = index == 0 || random.nextBoolean() ? random.nextInt(spec.walletCount()) : receiver;
      int failureCount = random.nextDouble() < spec.failureShare() ? 1 + random.nextInt(2) : 0;
      coins[index] =
          checker.addCoin(
              new TransferChecker.Coin(
                  sender, receiver, random.nextInt(COINS_PER_REFUSAL) == 0, failureCount));
    }
    if (sender == TransferChecker.PAYER) {
      sendPayment(system, actors.getPayer((int) coins[0]), coins);
    } else {
      sendPayment(system, actors.getWallet(sender), coins);
      if (random.nextInt(CALLS_PER_DUPLICATE) == 0) {
        system.schedule(
            random.nextLong(20 * RETRY_NANOS),
            () -> sendPayment(system, actors.getWallet(sender), coins));
      }
    }
    readWallet(system, random.nextInt(spec.walletCount()));
  }

  /** Reads all wallets until no coin is in transit. No failed call extends this timeout. */
  void checkFinalState(ActorSystem system, Runnable onDone) {
    pollFinalState(system, getTrueNanos(), onDone);
  }

  private void pollFinalState(ActorSystem system, long startNanos, Runnable onDone) {
    List<Integer> coins = checker.listCoinsInTransit();
    if (getTrueNanos() - startNanos > TransferChecker.MAX_TRANSIT_NANOS) {
      for (int coin : coins) {
        createReporter(system, actors.getWallet(checker.getCoin(coin).receiver))
            .accept("coin=" + coin + " is debited, and neither credited nor refunded at the end");
      }
      onDone.run();
    } else if (coins.isEmpty() && checker.countWalletsReadSince(startNanos) == spec.walletCount()) {
      onDone.run();
    } else {
      for (int index = 0; index < spec.walletCount(); index++) {
        readWallet(system, index);
      }
      system.schedule(FINAL_READ_INTERVAL_NANOS, () -> pollFinalState(system, startNanos, onDone));
    }
  }

  private void sendPayment(
      ActorSystem system, ActorRef<TransferActors.Message, long[]> sender, long[] coins) {
    system.askOnce(
        sender,
        "coin-" + coins[0],
        new TransferActors.Pay(coins),
        outcome -> {
          if (!(outcome instanceof Outcome.Ok<long[]> ok)) {
            noteFailure(system, checker.getCoin((int) coins[0]).sender);
            system.schedule(RETRY_NANOS, () -> sendPayment(system, sender, coins));
          } else if (Arrays.equals(ok.value(), coins)) {
            Arrays.stream(coins)
                .forEach(
                    coin ->
                        checker.confirmEntry(
                            TransferChecker.Entry.DEBIT, (int) coin, getTrueNanos()));
          } else {
            createReporter(system, sender)
                .accept("the payment of coin=" + coins[0] + " got the reply to another key");
          }
        });
  }

  private void readWallet(ActorSystem system, int index) {
    long startNanos = getTrueNanos();
    system.ask(
        actors.getWallet(index),
        new TransferActors.Read(),
        outcome -> {
          if (outcome instanceof Outcome.Ok<long[]> ok) {
            checker.checkRead(
                index,
                BitSet.valueOf(ok.value()),
                startNanos,
                getTrueNanos(),
                createReporter(system, actors.getWallet(index)));
          } else {
            noteFailure(system, index);
          }
        });
  }

  /** A node that is cut off shows nothing about the others. */
  private void noteFailure(ActorSystem system, int wallet) {
    if (system.isReady()) {
      checker.noteFailedCall(wallet, getTrueNanos());
    }
  }
}
