package io.kinetra.example.match;

import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.example.match.Wallet.Credit;
import io.kinetra.example.match.Wallet.Message;
import io.kinetra.store.DurableContext;
import java.util.List;

/** A purchase from another wallet. The buyer pays first, and gets either the item or a refund. */
public interface Trade {
  /** To the buyer. A client sends it with an idempotency key, so that it can repeat it. */
  record Buy(String seller, String item, long price) implements Message {
    public Buy {
      var unused = Wallet.KIND.getRef(seller); // It throws for an invalid name.
    }

    @Override
    public void apply(DurableContext<Goods, Message, Goods> buyer, Reply<Goods> reply) {
      if (price <= 0 || price > buyer.getState().coins()) {
        reply.refuse(Refusal.MALFORMED, "the price must be between 1 and the wallet's coins");
        return;
      }
      buyer.persist(buyer.getState().addCoins(-price));
      Sell order = new Sell(buyer.getSelf().getName(), item, price);
      buyer.tellDurably(Wallet.KIND.getRef(seller), order);
    }
  }

  /** To the seller, with the buyer's coins. */
  record Sell(String buyer, String item, long price) implements Message {
    @Override
    public void apply(DurableContext<Goods, Message, Goods> seller, Reply<Goods> reply) {
      boolean isSold = seller.getState().isOffered(item, price);
      if (isSold) {
        seller.persist(seller.getState().removeItem(item).addCoins(price));
      }
      Credit answer = isSold ? new Credit(0, List.of(item)) : new Credit(price, List.of());
      seller.tellDurably(Wallet.KIND.getRef(buyer), answer);
    }
  }
}
