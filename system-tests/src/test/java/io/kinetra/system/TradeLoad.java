package io.kinetra.system;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.AsyncResult;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.RetryPolicy;
import io.kinetra.example.match.Goods;
import io.kinetra.example.match.Trade;
import io.kinetra.example.match.Wallet;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Games that end at once and pay the example's wallets, and players who trade their trophies. Each
 * call is repeated with its key until it is answered.
 */
final class TradeLoad {
  static final int WALLET_COUNT = 30;

  /** Its message names the winner; the next nine players get a coin each. */
  static final ActorKind<Long, Boolean> GAME =
      DurableKind.<Boolean, Long, Boolean>of(
              "game",
              Codecs.BOOLEAN,
              () -> false,
              Codecs.LONG,
              Codecs.BOOLEAN,
              () -> TradeLoad::endGame)
          .toKind();

  private static final int WINNER_COINS = 5;
  private static final int PLAYER_COUNT = 10;
  private static final RetryPolicy RETRIES =
      RetryPolicy.IDEMPOTENT.withTimeout(Duration.ofMinutes(5));

  final AtomicInteger answeredCount = new AtomicInteger();
  final AtomicInteger runningClientCount = new AtomicInteger();
  final List<String> trophies = new CopyOnWriteArrayList<>();
  volatile boolean isStopped;
  private int keyCount;

  static ActorRef<Wallet.Message, Goods> getWallet(long index) {
    return Wallet.KIND.getRef("player-" + index % WALLET_COUNT);
  }

  private static void endGame(
      DurableContext<Boolean, Long, Boolean> context, Long winner, Reply<Boolean> reply) {
    Map<String, Integer> scores = new TreeMap<>();
    for (int offset = 0; offset < PLAYER_COUNT; offset++) {
      scores.put(getWallet(winner + offset).getName(), offset == 0 ? WINNER_COINS : 1);
    }
    Wallet.payOut(context, context.getSelf().getName(), scores);
    reply.send(true);
    context.deleteState();
    context.stop();
  }

  long getExpectedCoins() {
    return (long) trophies.size() * (WINNER_COINS + PLAYER_COUNT - 1);
  }

  void startClient(ActorSystem system) {
    runningClientCount.incrementAndGet();
    runClient(system);
  }

  private void runClient(ActorSystem system) {
    if (isStopped) {
      runningClientCount.decrementAndGet();
      return;
    }
    long index = system.getRandom().nextInt(WALLET_COUNT);
    String gameName = "game-" + trophies.size();
    String trophy = gameName + " trophy of " + getWallet(index).getName();
    trophies.add(trophy);
    Trade.Buy buy = new Trade.Buy(getWallet(index).getName(), trophy, 2);
    callUntilAnswered(system, GAME.getRef(gameName), index, "key-" + keyCount++)
        .thenCompose(unused -> offerOnArrival(system, index, trophy, 5))
        .thenCompose(
            unused ->
                AsyncResult.all(
                    List.of(
                        callUntilAnswered(system, getWallet(index + 1), buy, "key-" + keyCount++),
                        callUntilAnswered(system, getWallet(index + 2), buy, "key-" + keyCount++))))
        .onComplete(unused -> system.schedule(Duration.ofMillis(100), () -> runClient(system)));
  }

  private AsyncResult<Boolean> offerOnArrival(
      ActorSystem system, long index, String trophy, int attemptCount) {
    return callUntilAnswered(
            system, getWallet(index), new Wallet.Offer(trophy, 2), "key-" + keyCount++)
        .thenCompose(
            isOffered ->
                isOffered || attemptCount == 1
                    ? AsyncResult.of(isOffered)
                    : offerOnArrival(system, index, trophy, attemptCount - 1));
  }

  /**
   * A wallet may refuse a purchase for lack of coins, and an offer whose trophy has yet to arrive.
   */
  private <M, R> AsyncResult<Boolean> callUntilAnswered(
      ActorSystem system, ActorRef<M, R> target, M message, String key) {
    return system
        .retry(RETRIES, () -> system.askOnce(target, key, message))
        .map(unused -> answeredCount.incrementAndGet() > 0)
        .recover(
            failure ->
                failure instanceof Outcome.Refused<?> refused
                        && refused.reason() == Refusal.MALFORMED
                    ? AsyncResult.of(false)
                    : callUntilAnswered(system, target, message, key));
  }
}
