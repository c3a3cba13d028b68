package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Tick;
import io.kinetra.api.Watcher;
import io.kinetra.events.OnlinePlayers;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A feed whose clock and whose shards' activations the test controls. */
class PresenceFeedTest implements InvocationHandler {
  private record Task(long dueNanos, Runnable action) {}

  private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
  private final List<Watcher<?>> watchers = new ArrayList<>();
  private final PresenceFeed feed = new PresenceFeed(5_000_000_000L);
  private long[] onlinePlayers = {};
  private long nowNanos;

  @Override
  @SuppressWarnings("unchecked") // The feed asks only the shards.
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.isDefault()) {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    }
    switch (method.getName()) {
      case "getNanoTime" -> {
        return nowNanos;
      }
      case "schedule" ->
          tasks.add(new Task(nowNanos + (long) arguments[0], (Runnable) arguments[1]));
      case "scheduleAtFixedRate" -> scheduleTick((long) arguments[0], (Tick) arguments[1]);
      case "watch" -> watchers.add((Watcher<?>) arguments[1]);
      case "ask" -> {
        var callback = (Consumer<Outcome<OnlinePlayers.Players>>) arguments[2];
        var players = new OnlinePlayers.Players(0, onlinePlayers, new long[0]);
        tasks.add(new Task(nowNanos, () -> callback.accept(new Outcome.Ok<>(players, "host", 1))));
      }
      default -> throw new UnsupportedOperationException(method.getName());
    }
    return (Cancellable) () -> {};
  }

  private void scheduleTick(long periodNanos, Tick tick) {
    tasks.add(
        new Task(
            nowNanos + periodNanos,
            () -> {
              scheduleTick(periodNanos, tick);
              tick.run(0, 0);
            }));
  }

  private void runForMillis(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (tasks.element().dueNanos() <= endNanos) {
      nowNanos = tasks.element().dueNanos();
      tasks.remove().action().run();
    }
    nowNanos = endNanos;
  }

  private void attachActivations(String onlinePlayer) {
    onlinePlayers = new long[] {PresenceTable.hashPlayer(onlinePlayer)};
    watchers.forEach(watcher -> watcher.onAttached(null));
    runForMillis(1);
  }

  private List<String> listOnlinePlayers() {
    return Stream.of("ann", "bob")
        .filter(
            player -> {
              BitSet online = new BitSet();
              feed.table.pollPlayers(new long[] {PresenceTable.hashPlayer(player)}, online, 0);
              return online.get(0);
            })
        .toList();
  }

  @Test
  void addsTheNewActivationsPlayersAtOnceAndRemovesOthersAfterTheGatewaysHaveReported() {
    feed.start(
        (ActorSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ActorSystem.class}, this));
    runForMillis(1);
    attachActivations("ann");
    runForMillis(10_000);

    attachActivations("bob");
    assertThat(listOnlinePlayers()).containsExactly("ann", "bob");
    runForMillis(1_900);
    assertThat(listOnlinePlayers()).containsExactly("ann", "bob");
    runForMillis(400);
    assertThat(listOnlinePlayers()).containsExactly("bob");
  }
}
