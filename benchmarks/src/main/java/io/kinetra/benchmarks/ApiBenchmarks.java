package io.kinetra.benchmarks;

import io.kinetra.api.ActorDirectory;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares forms of the actor API on nodes in this JVM. The forms of a case alternate, and each
 * round prints their rates and ratios. The argument is {@code calls}, {@code messages} or {@code
 * listing}.
 */
public final class ApiBenchmarks {
  private static final int ROUND_COUNT = 5;
  private static final int ACTOR_COUNT = 2_000;
  private static final int LISTED_COUNT = 1_000_000;
  private static final int PAYOUT_SIZE = 10;
  private static final int MAX_UNDELIVERED_COUNT = 2;
  private static final long CREDIT = -1;

  private enum Form {
    CALLBACK,
    COMPOSED,
    SAVE,
    /** Each write sends one message to the same receiver. */
    MESSAGE,
    /** Each actor pays ten wallets once, and deletes itself. */
    PAYOUT
  }

  private static final LongAdder COUNT = new LongAdder();
  private static final AtomicLong PAYOUT_COUNT = new AtomicLong();
  private static final ActorKind<Long, Long> ECHO =
      ActorKind.<Long, Long>of(
              "echo",
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, message, reply) -> reply.send(message))
          .withActivationOnDemand();
  private static final ActorKind<Long, Long> CALLER =
      ActorKind.<Long, Long>of(
              "caller",
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, message, reply) -> callEcho(context, ECHO.getRef("echo-" + message)))
          .withActivationOnDemand();
  private static final ActorKind<Long, Long> WALLET =
      DurableKind.<byte[], Long, Long>of(
              "wallet",
              Codecs.BYTES,
              () -> new byte[100],
              Codecs.LONG,
              Codecs.LONG,
              () -> ApiBenchmarks::runWallet)
          .toKind();

  private static volatile Form form = Form.CALLBACK;

  private ApiBenchmarks() {}

  public static void main(String[] arguments) throws Exception {
    switch (arguments[0]) {
      case "calls" -> measureCalls();
      case "messages" -> measureMessages();
      case "listing" -> measureListing();
      default ->
          throw new IllegalArgumentException(
              "case=" + arguments[0] + " must be calls, messages or listing");
    }
  }

  /** On one node, where the call itself costs least. */
  private static void measureCalls() throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(1, builder -> builder.addKind(ECHO).addKind(CALLER))) {
      startActors(cluster.startAll(builder -> builder).get(0), CALLER);
      compareForms(List.of(Form.CALLBACK, Form.COMPOSED), 20, 25);
    }
  }

  private static void callEcho(ActorSystem system, ActorRef<Long, Long> echo) {
    if (form == Form.CALLBACK) {
      system.ask(
          echo,
          1L,
          outcome ->
              finishCall(system, echo, outcome instanceof Outcome.Ok<Long> ok && ok.value() == 1));
    } else {
      system
          .ask(echo, 1L)
          .map(value -> value == 1)
          .onComplete(
              outcome ->
                  finishCall(
                      system, echo, outcome instanceof Outcome.Ok<Boolean> ok && ok.value()));
    }
  }

  private static void finishCall(ActorSystem system, ActorRef<Long, Long> echo, boolean isCorrect) {
    COUNT.add(isCorrect ? 1 : 0);
    callEcho(system, echo);
  }

  private static void measureMessages() throws Exception {
    form = Form.SAVE;
    try (DatabaseServer database = DatabaseServer.start();
        EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(WALLET))) {
      startActors(
          cluster
              .startAll(
                  builder -> builder.addApplication(JdbcCheckpointStore.open(database.getUrl())))
              .get(0),
          WALLET);
      compareForms(List.of(Form.SAVE, Form.MESSAGE, Form.PAYOUT), 4_000, 1);
    }
  }

  /** The message to itself leaves after the write, so each step is a write of its own. */
  private static void runWallet(
      DurableContext<byte[], Long, Long> context, Long index, Reply<Long> reply) {
    ActorRef<Long, Long> self = context.getSelf();
    if (index == CREDIT) {
      context.persist(context.getState());
      COUNT.increment();
    } else if (self.getName().startsWith("payer-")) {
      for (int offset = 0; offset < PAYOUT_SIZE; offset++) {
        context.tellDurably(WALLET.getRef("receiver-" + (index + offset)), CREDIT);
      }
      context.deleteState();
      context.stop();
      reply.send(index);
    } else if (form == Form.SAVE) {
      context.persist(context.getState());
      COUNT.increment();
      context.tell(self, index);
    } else if (form == Form.PAYOUT && index % PAYOUT_SIZE == 0) {
      context.ask(
          WALLET.getRef("payer-" + PAYOUT_COUNT.incrementAndGet()),
          index,
          unused -> context.tell(self, index));
    } else if (form == Form.MESSAGE
        && context.getUndeliveredCount(WALLET.getRef("receiver-" + index))
            < MAX_UNDELIVERED_COUNT) {
      context.persist(context.getState());
      context.tellDurably(WALLET.getRef("receiver-" + index), CREDIT);
      context.tell(self, index);
    } else {
      context.schedule(
          Duration.ofMillis(form == Form.MESSAGE ? 20 : 500), () -> context.tell(self, index));
    }
  }

  private static void startActors(KinetraNode node, ActorKind<Long, Long> kind) {
    for (long index = 0; index < ACTOR_COUNT; index++) {
      node.tell(kind.getRef("actor-" + index), index).join();
    }
  }

  /**
   * The first round only warms up. In a round, each form has {@code sliceCount} turns, in which it
   * runs for {@code millis} and is then measured for as long.
   */
  private static void compareForms(List<Form> forms, long millis, int sliceCount)
      throws InterruptedException {
    for (int round = 0; round <= ROUND_COUNT; round++) {
      double[] rates = new double[forms.size()];
      double[] cpuRates = new double[forms.size()];
      for (int slice = 0; slice < sliceCount * forms.size(); slice++) {
        form = forms.get(slice % forms.size());
        Thread.sleep(millis);
        long startCount = COUNT.sum();
        long startNanos = System.nanoTime();
        long startCpuNanos = readCpuNanos();
        Thread.sleep(millis);
        cpuRates[slice % forms.size()] +=
            (COUNT.sum() - startCount)
                * 1e9
                / Math.max(1, readCpuNanos() - startCpuNanos)
                / sliceCount;
        rates[slice % forms.size()] +=
            (COUNT.sum() - startCount) * 1e9 / (System.nanoTime() - startNanos) / sliceCount;
      }
      StringBuilder line = new StringBuilder(round == 0 ? "warm-up:" : "round " + round + ":");
      for (int index = 0; index < forms.size(); index++) {
        line.append(
            String.format(
                Locale.ROOT,
                "  %s %.0f/s (%.2f), %.0f/CPU-s",
                forms.get(index),
                rates[index],
                rates[index] / rates[0],
                cpuRates[index]));
      }
      System.out.println(line);
    }
  }

  /**
   * Returns the CPU time of the Java threads, without the compilers, the collector and the
   * database.
   */
  private static long readCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return LongStream.of(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static void measureListing() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(ECHO))) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      for (int first = 0; first < LISTED_COUNT; ) {
        List<CompletableFuture<Outcome<Long>>> calls =
            IntStream.range(first, first + ACTOR_COUNT)
                .mapToObj(index -> node.ask(ECHO.getRef("session-" + index), 0L))
                .toList();
        first +=
            calls.stream().allMatch(call -> call.join() instanceof Outcome.Ok) ? ACTOR_COUNT : 0;
      }
      System.gc();
      for (int round = 0; round <= ROUND_COUNT; round++) {
        long idleEndNanos = System.nanoTime() + 1_000_000_000;
        double idleMillis = measureWorstLatency(node, () -> System.nanoTime() > idleEndNanos);
        long startNanos = System.nanoTime();
        FutureTask<Long> listing =
            new FutureTask<>(
                () ->
                    node
                        .getActorDirectory()
                        .listRunning(new ActorDirectory.Query(ECHO, "", LISTED_COUNT))
                        .entries()
                        .stream()
                        .filter(entry -> entry.name().startsWith("session-"))
                        .count());
        new Thread(listing).start();
        double listingMillis = measureWorstLatency(node, listing::isDone);
        System.out.printf(
            Locale.ROOT,
            "round %d: %d names in %.2f s; worst request %.1f ms, and %.1f ms in the second before%n",
            round,
            listing.get(),
            (System.nanoTime() - startNanos) / 1e9,
            listingMillis,
            idleMillis);
      }
    }
  }

  private static double measureWorstLatency(KinetraNode node, BooleanSupplier isDone)
      throws InterruptedException {
    long worstNanos = 0;
    for (int index = 0; !isDone.getAsBoolean(); index++) {
      long startNanos = System.nanoTime();
      Thread.sleep(1); // A pause of the JVM during this would have delayed a request too.
      node.ask(ECHO.getRef("session-" + index), 0L).join();
      worstNanos = Math.max(worstNanos, System.nanoTime() - startNanos - 1_000_000);
    }
    return worstNanos / 1e6;
  }
}
