package io.kinetra.example.match;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.gateway.Routes;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One player's coins and items. They arrive and leave only in durable messages, so none is created
 * or destroyed by a failure.
 */
public final class Wallet implements DurableActor<Goods, Wallet.Message, Goods> {
  public static final ActorKind<Message, Goods> KIND =
      DurableKind.of(
              "wallet",
              Codecs.forType(Goods.class),
              () -> Goods.NONE,
              Codecs.forType(Message.class),
              Codecs.forType(Goods.class),
              Wallet::new)
          .toKind()
          .withParallelExecution();

  /** Each message is answered with the wallet's goods. */
  public sealed interface Message permits Show, Credit, Offer, Trade.Buy, Trade.Sell {
    void apply(DurableContext<Goods, Message, Goods> wallet, Reply<Goods> reply);
  }

  /** Changes nothing. */
  public record Show() implements Message {
    @Override
    public void apply(DurableContext<Goods, Message, Goods> wallet, Reply<Goods> reply) {}
  }

  /** A payout, a purchased item or a refund. */
  public record Credit(long coins, List<String> items) implements Message {
    @Override
    public void apply(DurableContext<Goods, Message, Goods> wallet, Reply<Goods> reply) {
      wallet.persist(wallet.getState().addCoins(coins).addItems(items));
    }
  }

  /** Puts an item up for sale, or withdraws it if {@code price} is 0. */
  public record Offer(String item, long price) implements Message {
    @Override
    public void apply(DurableContext<Goods, Message, Goods> wallet, Reply<Goods> reply) {
      if (price >= 0 && wallet.getState().pricesByItem().containsKey(item)) {
        wallet.persist(wallet.getState().withPrice(item, price));
      } else {
        reply.refuse(Refusal.MALFORMED, "the wallet lacks the item, or the price is negative");
      }
    }
  }

  /**
   * Gives each player the coins that they have scored, and a trophy to each of the best. {@code
   * gameName} must never repeat.
   */
  public static void payOut(
      DurableContext<?, ?, ?> match, String gameName, Map<String, Integer> scoresByPlayer) {
    int bestScore = scoresByPlayer.values().stream().max(Integer::compare).orElse(0);
    scoresByPlayer.forEach(
        (player, score) -> {
          if (score > 0) {
            match.tellDurably(
                KIND.getRef(player),
                new Credit(
                    score,
                    score == bestScore ? List.of(gameName + " trophy of " + player) : List.of()));
          }
        });
  }

  /** Lets each player use their own wallet. */
  static void addRoute(Routes routes) {
    routes
        .expose(KIND)
        .addMethod("show", caller -> new Show())
        .addMethod("offer", Offer.class, (caller, offer) -> offer)
        .addMethod("buy", Trade.Buy.class, (caller, buy) -> buy)
        .authorizeWith(
            access ->
                CompletableFuture.completedFuture(
                    access.getActorName().equals(access.getCaller().id())));
  }

  @Override
  public void onMessage(
      DurableContext<Goods, Message, Goods> context, Message message, Reply<Goods> reply) {
    message.apply(context, reply);
    reply.send(context.getState());
  }
}
