package io.kinetra.replay.source;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Spreads tasks of very different lengths, such as a relay's and an ordinary node's, over all
 * cores.
 */
public final class Parallel {
  private Parallel() {}

  /** Returns the result for each item, in order. The items of the highest cost start first. */
  public static <T, R> List<R> mapLongestFirst(
      List<T> items, ToLongFunction<T> cost, Function<T, R> task) {
    long[] costs = items.stream().mapToLong(cost).toArray();
    int[] order = IntStream.range(0, items.size()).toArray();
    IntArrays.quickSort(order, (left, right) -> Long.compare(costs[right], costs[left]));
    AtomicReferenceArray<R> results = new AtomicReferenceArray<>(order.length);
    AtomicInteger nextIndex = new AtomicInteger();
    IntStream.range(0, order.length)
        .parallel()
        .forEach(
            unused -> {
              int index = order[nextIndex.getAndIncrement()];
              results.set(index, task.apply(items.get(index)));
            });
    return IntStream.range(0, order.length).mapToObj(results::get).toList();
  }
}
