package io.kinetra.example.match;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The content of a {@link Wallet}.
 *
 * @param pricesByItem has each item, with the price 0 unless it is for sale
 */
public record Goods(long coins, Map<String, Long> pricesByItem) {
  static final Goods NONE = new Goods(0, Map.of());

  Goods addCoins(long count) {
    return new Goods(coins + count, pricesByItem);
  }

  Goods addItems(List<String> items) {
    return changeItems(prices -> items.forEach(item -> prices.put(item, 0L)));
  }

  Goods withPrice(String item, long price) {
    return changeItems(prices -> prices.put(item, price));
  }

  Goods removeItem(String item) {
    return changeItems(prices -> prices.remove(item));
  }

  boolean isOffered(String item, long price) {
    return price > 0 && pricesByItem.getOrDefault(item, 0L) == price;
  }

  private Goods changeItems(Consumer<Map<String, Long>> change) {
    Map<String, Long> prices = new TreeMap<>(pricesByItem);
    change.accept(prices);
    return new Goods(coins, prices);
  }
}
