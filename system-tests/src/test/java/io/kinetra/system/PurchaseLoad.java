package io.kinetra.system;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/** Clients that buy at random prices, and the balances that their purchases must leave. */
final class PurchaseLoad {
  private final long[] expectedBalances;
  private final Map<Wallet.Buy, Integer> walletsByOpenPurchase = new LinkedHashMap<>();
  private final Duration thinkTime;
  private int acknowledgedCount;
  private int repeatedCount;
  private boolean isStopped;

  PurchaseLoad(int walletCount, Duration thinkTime) {
    expectedBalances = new long[walletCount];
    Arrays.fill(expectedBalances, Wallet.NEW.coins());
    this.thinkTime = thinkTime;
  }

  static ActorRef<Wallet.Buy, Long> getRef(int wallet) {
    return Wallet.KIND.getRef("player-" + wallet);
  }

  synchronized void startClient(ActorSystem system) {
    if (!isStopped) {
      Wallet.Buy buy =
          new Wallet.Buy(
              new UUID(system.getRandom().nextLong(), system.getRandom().nextLong()),
              1 + system.getRandom().nextInt(10_000));
      int wallet = system.getRandom().nextInt(expectedBalances.length);
      walletsByOpenPurchase.put(buy, wallet);
      send(system, wallet, buy);
    }
  }

  /** Starts no more purchases, and completes those whose clients may have crashed. */
  synchronized void finish(ActorSystem system) {
    isStopped = true;
    walletsByOpenPurchase.forEach((buy, wallet) -> send(system, wallet, buy));
  }

  synchronized boolean isFinished() {
    return isStopped && walletsByOpenPurchase.isEmpty();
  }

  synchronized int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  synchronized int getRepeatedCount() {
    return repeatedCount;
  }

  synchronized long[] getExpectedBalances() {
    return expectedBalances.clone();
  }

  private void send(ActorSystem system, int wallet, Wallet.Buy buy) {
    system.ask(getRef(wallet), buy, outcome -> handleOutcome(system, wallet, buy, outcome));
  }

  private synchronized void handleOutcome(
      ActorSystem system, int wallet, Wallet.Buy buy, Outcome<Long> outcome) {
    if (!walletsByOpenPurchase.containsKey(buy)) {
      return; // Repeating an acknowledged purchase would hide its loss.
    }
    if (outcome instanceof Outcome.Ok) {
      walletsByOpenPurchase.remove(buy);
      expectedBalances[wallet] -= buy.price();
      acknowledgedCount++;
      system.schedule(thinkTime, () -> startClient(system));
    } else {
      repeatedCount++;
      system.schedule(Duration.ofMillis(100), () -> send(system, wallet, buy));
    }
  }
}
