package io.kinetra.client;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.gateway.Gateway;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.Status;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** What only this client has: types and threads. The conformance suite covers the protocol. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class KinetraClientTest implements GatewayApplication {
  record Order(long amount, BigDecimal price, double weight, Instant time, Optional<String> note) {}

  record Total(long sum, String currency) {}

  record Sum(long sum) {}

  private static final ActorKind<Long, Long> COUNTER =
      ActorKind.of("counter", Codecs.LONG, Codecs.LONG, Counter::new).withActivationOnDemand();
  private static final ActorMethod<Long, Sum> ADD =
      ActorMethod.ofJson("add", Long.class, Sum.class);
  private static final ActorMethod<NoBody, Sum> READ =
      ActorMethod.ofJson("read", NoBody.class, Sum.class);

  private final Queue<Order> orders = new ConcurrentLinkedQueue<>();
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, this);
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);
  private final String address =
      node.getAddress().withPort(node.getAddress().port() + 2).toString();
  private final Gateway gateway = Gateway.builder().bind(address).addApplication(this).start(node);

  KinetraClientTest() throws Exception {}

  private static final class Counter implements Actor<Long, Long> {
    private long sum;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long amount, Reply<Long> reply) {
      sum += amount;
      context.publish(sum);
      reply.send(sum);
    }
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(COUNTER);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(COUNTER)
        .addMethod("add", Long.class, (caller, amount) -> amount)
        .addMethod("read", caller -> 0L)
        .addMethod(
            "order",
            Order.class,
            (caller, order) -> {
              orders.add(order);
              return order.amount();
            })
        .renderWith(sum -> new Total(sum, "coins"))
        .allowWatch(0L);
  }

  @AfterAll
  void stopCluster() {
    gateway.close();
    cluster.close();
  }

  private KinetraClient.Builder createBuilder(String player) {
    return KinetraClient.builder("http://" + address)
        .setPlayer(player)
        .setRequestTimeout(Duration.ofSeconds(60))
        .setConnectTimeout(Duration.ofSeconds(60));
  }

  private static <T> T getValue(CompletableFuture<Outcome<T>> future) {
    assertThat(future.join()).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<T>) future.join()).value();
  }

  @Test
  void exchangesRecordsExactlyAndIgnoresFieldsThatItLacks() throws Exception {
    Order order =
        new Order(
            (1L << 60) + 1,
            new BigDecimal("0.10"),
            2e23,
            Instant.parse("2030-01-02T03:04:05.000000006Z"),
            Optional.empty());
    try (KinetraClient client = createBuilder("types").start()) {
      ActorMethod<Order, Total> method = ActorMethod.ofJson("order", Order.class, Total.class);
      assertThat(getValue(client.ask("counter/types", method, order)))
          .isEqualTo(new Total(order.amount(), "coins"));
      assertThat(orders).containsExactly(order);
      assertThat(getValue(client.askInput("counter/types", ADD, 1L)))
          .contains(new Sum(order.amount() + 1));

      List<Sum> sums = new CopyOnWriteArrayList<>();
      client.watch("counter/types", JsonCodec.of(Sum.class), update -> sums.add(update.value()));
      waitUntil(() -> sums.contains(new Sum(order.amount() + 1)));
    }
  }

  @Test
  void reportsABodyOfAnotherTypeInsteadOfGuessing() throws Exception {
    record Other(int missing) {}
    try (KinetraClient client = createBuilder("other").start()) {
      assertThat(
              client
                  .ask("counter/other", ActorMethod.ofJson("read", NoBody.class, Other.class))
                  .join())
          .isInstanceOfSatisfying(
              Outcome.Unknown.class, unknown -> assertThat(unknown.message()).contains("missing"));

      RefusalListener<Other> listener = new RefusalListener<>();
      client.watch("counter/other", JsonCodec.of(Other.class), listener);
      assertThat(listener.reason.join()).isEqualTo(Status.MALFORMED);

      CompletableFuture<Sum> sum = new CompletableFuture<>();
      client.watch(
          "counter/other", JsonCodec.of(Sum.class), update -> sum.complete(update.value()));
      RefusalListener<Sum> duplicate = new RefusalListener<>();
      client.watch("counter/other", JsonCodec.of(Sum.class), duplicate);
      assertThat(sum.join()).isEqualTo(new Sum(0));
      assertThat(duplicate.reason.join()).isEqualTo(Status.ALREADY_EXISTS);
    }
  }

  private static final class RefusalListener<T> implements WatchListener<T> {
    final CompletableFuture<Status> reason = new CompletableFuture<>();

    @Override
    public void onUpdate(Update<T> update) {
      reason.complete(Status.OK);
    }

    @Override
    public void onRefused(Outcome.Refused<?> refusal) {
      reason.complete(refusal.reason());
    }
  }

  @Test
  void appliesTheInputsOfManyThreadsOnceEach() {
    ExecutorService threads = Executors.newFixedThreadPool(8);
    try (KinetraClient client = createBuilder("threads").start()) {
      List<CompletableFuture<Long>> sums = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        sums.add(
            CompletableFuture.supplyAsync(
                () -> getValue(client.askInput("counter/threads", ADD, 1L)).orElseThrow().sum(),
                threads));
      }
      assertThat(sums.stream().map(CompletableFuture::join).sorted())
          .containsExactlyElementsOf(LongStream.rangeClosed(1, 200).boxed().toList());
    } finally {
      threads.shutdown();
    }
  }

  @Test
  void runsCallbacksOnlyOnItsExecutorAndRefusesToDeadlockThere() throws Exception {
    Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    try (KinetraClient client = createBuilder("executor").setExecutor(tasks::add).start()) {
      CompletableFuture<Thread> thread =
          client
              .ask("counter/executor", READ)
              .thenApply(
                  outcome -> {
                    assertThatThrownBy(client.ask("counter/executor", READ)::join)
                        .hasMessageContaining("thenCompose");
                    return Thread.currentThread();
                  });
      waitUntil(
          () -> {
            Optional.ofNullable(tasks.poll()).ifPresent(Runnable::run);
            return thread.isDone();
          });
      assertThat(thread.join()).isSameAs(Thread.currentThread());
    }
  }

  @Test
  void deliversItsLastTellsWhenItIsClosedAndRefusesLaterMessages() throws Exception {
    KinetraClient client = createBuilder("close").start();
    assertThat(client.awaitConnection(Duration.ofSeconds(60))).isTrue();
    for (int index = 0; index < 20; index++) {
      assertThat(client.tell("counter/close", ADD, 1L)).isTrue();
    }
    client.close();

    assertThat(client.tell("counter/close", ADD, 1L)).isFalse();
    assertThat(client.sendInput("counter/close", ADD, 1L).join())
        .isEqualTo(new Outcome.Refused<>(Status.UNAVAILABLE, "the client was closed"));
    try (KinetraClient reader = createBuilder("reader").start()) {
      assertThat(getValue(reader.ask("counter/close", READ))).isEqualTo(new Sum(20));
    }
  }

  @Test
  void namesTheCauseWhileItCannotConnect() throws Exception {
    try (KinetraClient client =
        createBuilder("cause")
            .setRequestTimeout(Duration.ofMillis(200))
            .setTokenSupplier(
                () -> {
                  throw new IOException("shop.token is missing");
                })
            .start()) {
      waitUntil(
          () ->
              client.ask("counter/cause", READ).join() instanceof Outcome.Refused<Sum> refusal
                  && refusal.message().contains("shop.token is missing"));
    }
    assertThatThrownBy(KinetraClient.builder("game.example:7402")::start)
        .hasMessageContaining("url=game.example:7402");
  }
}
