package io.kinetra.example.match;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.AsyncResult;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.RetryPolicy;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.testkit.SimulationRun;
import io.kinetra.testkit.SimulationTest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Payouts and trades under random crashes, pauses, splits and losses. */
class TradeSimulationTest {
  private static final int NODE_COUNT = 5;
  private static final int WALLET_COUNT = 6;
  private static final int GAME_COUNT = 40;
  private static final int WINNER_COINS = 4;

  /** Ends at once. Its message is the winner's index, and the next player gets one coin. */
  private static final ActorKind<Long, Boolean> GAME =
      DurableKind.<Boolean, Long, Boolean>of(
              "game",
              Codecs.BOOLEAN,
              () -> false,
              Codecs.LONG,
              Codecs.BOOLEAN,
              () ->
                  (context, winner, reply) -> {
                    Wallet.payOut(
                        context,
                        context.getSelf().getName(),
                        new TreeMap<>(
                            Map.of(
                                getWallet(winner).getName(),
                                WINNER_COINS,
                                getWallet(winner + 1).getName(),
                                1)));
                    reply.send(true);
                    context.deleteState();
                    context.stop();
                  })
          .toKind();

  private static ActorRef<Wallet.Message, Goods> getWallet(long index) {
    return Wallet.KIND.getRef("player-" + index % WALLET_COUNT);
  }

  private static String getTrophy(long game) {
    return "game-" + game + " trophy of " + getWallet(game).getName();
  }

  private static <M, R> AsyncResult<R> callOnce(
      ActorSystem system, ActorRef<M, R> target, String key, M message) {
    return system.retry(RetryPolicy.IDEMPOTENT, () -> system.askOnce(target, key, message));
  }

  private static AsyncResult<Boolean> endGame(ActorSystem system, long game) {
    return callOnce(system, GAME.getRef("game-" + game), "end", game);
  }

  /** All nodes end the same games, and compete for the same trophies. */
  private static void play(ActorSystem system, long game) {
    if (game < GAME_COUNT) {
      long sold = Math.max(0, game - 2);
      Trade.Buy buy = new Trade.Buy(getWallet(sold).getName(), getTrophy(sold), 2);
      endGame(system, game)
          .thenCompose(
              unused -> system.ask(getWallet(sold), new Wallet.Offer(buy.item(), buy.price())))
          .thenCompose(
              unused ->
                  callOnce(
                      system,
                      getWallet(system.getRandom().nextInt(WALLET_COUNT)),
                      "buy-" + sold,
                      buy));
      system.schedule(Duration.ofMillis(500), () -> play(system, game + 1));
    }
  }

  @SimulationTest
  void createsAndDestroysNoCoinOrItem(SimulationRun run) {
    SimulatedCluster cluster =
        run.startCluster(
            NODE_COUNT,
            new InMemoryCheckpointStore(),
            builder -> builder.addKind(Wallet.KIND).addKind(GAME));
    IntStream.range(0, NODE_COUNT)
        .forEach(node -> cluster.execute(node, system -> play(system, 0)));

    run.runWithRandomFaults(cluster, Duration.ofSeconds(20));
    cluster.runUntilConverged(Duration.ofSeconds(60)).runFor(Duration.ofSeconds(20));
    // A game's last caller may have crashed, so each is ended again, which must not pay again.
    for (long game = 0; game < GAME_COUNT; game++) {
      long index = game;
      assertThat(
              cluster.<Outcome<Boolean>>call(
                  0, (system, callback) -> endGame(system, index).onComplete(callback)))
          .isInstanceOf(Outcome.Ok.class);
    }
    cluster.runFor(Duration.ofSeconds(5));

    List<Goods> wallets =
        IntStream.range(0, WALLET_COUNT)
            .mapToObj(
                index ->
                    ((Outcome.Ok<Goods>) cluster.ask(0, getWallet(index), new Wallet.Show()))
                        .value())
            .toList();
    assertThat(wallets.stream().mapToLong(Goods::coins).sum())
        .isEqualTo(GAME_COUNT * (WINNER_COINS + 1));
    assertThat(wallets.stream().flatMap(goods -> goods.pricesByItem().keySet().stream()))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, GAME_COUNT).mapToObj(TradeSimulationTest::getTrophy).toList());
  }
}
