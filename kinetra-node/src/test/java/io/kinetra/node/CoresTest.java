package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.core.actor.CoreCatalogs;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.data.hosting.KindStatus;
import io.kinetra.core.data.placement.PlacementConfig;
import io.kinetra.core.data.routing.DeadLetterCount;
import io.kinetra.core.model.View;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CoresTest {
  private static final int CORE_COUNT = 3;
  private static final int NAME_COUNT = 90;
  private static final Config CONFIG = Config.DEFAULT.with(NodeConfig.CORES, "" + CORE_COUNT);
  private static final String REFUSE = "refuse";
  private static final String PIN = "pin";
  private static final ActorKind<String, String> PARALLEL =
      ActorKind.of("parallel", Codecs.STRING, Codecs.STRING, Journal::new)
          .withActivationOnDemand()
          .withParallelExecution();

  /** Answers with its messages so far, between which it notes each move. */
  private static final class Journal implements Actor<String, String> {
    private String text = "";

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      if (message.equals(REFUSE)) {
        reply.refuse(Refusal.UNAVAILABLE, "refused by the test");
      } else {
        text += message;
        reply.send(text);
      }
    }

    @Override
    public byte[] saveState() {
      if (text.contains(PIN)) {
        throw new IllegalStateException("the actor is pinned");
      }
      return text.getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void restoreState(byte[] state) {
      text = new String(state, StandardCharsets.UTF_8) + ">";
    }
  }

  private static Outcome.Ok<String> ask(
      KinetraNode node, ActorRef<String, String> ref, String message) throws Exception {
    AtomicReference<Outcome<String>> outcome = new AtomicReference<>();
    waitUntil(
        () -> {
          outcome.set(node.ask(ref, message).get(10, TimeUnit.SECONDS));
          return !(outcome.get() instanceof Outcome.Refused);
        });
    return (Outcome.Ok<String>) outcome.get();
  }

  private static List<Outcome.Ok<String>> askAll(
      KinetraNode node, ActorKind<String, String> kind, String message) throws Exception {
    List<Outcome.Ok<String>> replies = new ArrayList<>();
    for (int index = 0; index < NAME_COUNT; index++) {
      replies.add(ask(node, kind.getRef("name-" + index), message));
    }
    return replies;
  }

  private static List<String> listCoreAddresses(KinetraNode node) {
    return node.getStatus().cores().stream().map(NodeStatus.CoreInfo::address).toList();
  }

  /** A new core takes its shards in steps. */
  private static void waitForShards(KinetraNode node) throws Exception {
    waitUntil(
        () -> {
          View view = node.runtime.firstCore.clusterState.view();
          return view.listSlots(view::isStarting).isEmpty();
        });
  }

  @Test
  void runsParallelKindsOnAllCoresAndOtherCodeOnTheFirst() throws Exception {
    Set<Thread> serialThreads = ConcurrentHashMap.newKeySet();
    AtomicInteger configureCount = new AtomicInteger();
    AtomicInteger startTaskCount = new AtomicInteger();
    List<String> deadLetterCores = new CopyOnWriteArrayList<>();
    ActorKind<String, String> serial =
        ActorKind.<String, String>of(
                "serial",
                Codecs.STRING,
                Codecs.STRING,
                () ->
                    (context, message, reply) -> {
                      serialThreads.add(Thread.currentThread());
                      reply.send(message);
                    })
            .withActivationOnDemand();
    Application application =
        builder -> {
          configureCount.incrementAndGet();
          builder
              .addKind(PARALLEL)
              .addKind(serial)
              .addStartTask(system -> startTaskCount.incrementAndGet())
              .addDeadLetterHandler(
                  (system, letter) -> deadLetterCores.add(system.getNodeAddress()));
        };
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, CORE_COUNT, application)) {
      KinetraNode node = cluster.startAll(builder -> builder.config(CONFIG)).get(0);
      waitForShards(node);

      assertThat(askAll(node, serial, "a"))
          .extracting(Outcome.Ok::host)
          .containsOnly(cluster.getAddress(0));
      assertThat(askAll(node, PARALLEL, ""))
          .extracting(Outcome.Ok::host)
          .containsAll(listCoreAddresses(node));
      for (int index = 0; index < NAME_COUNT; index++) {
        for (String message : List.of("a", "b", REFUSE, "c")) {
          var unused = node.tell(PARALLEL.getRef("name-" + index), message);
        }
      }
      assertThat(askAll(node, PARALLEL, "d")).extracting(Outcome.Ok::value).containsOnly("abcd");
      waitUntil(() -> deadLetterCores.size() == NAME_COUNT);

      assertThat(serialThreads).hasSize(1);
      assertThat(deadLetterCores).containsOnly(cluster.getAddress(0));
      assertThat(List.of(configureCount.get(), startTaskCount.get())).containsOnly(1);
      NodeStatus status = node.getStatus();
      assertThat(status.members())
          .extracting(NodeStatus.MemberInfo::coreCount)
          .containsExactly(CORE_COUNT);
      assertThat(status.data().actorCount()).isEqualTo(2 * NAME_COUNT);
      assertThat(status.data().executors().kinds())
          .extracting(KindStatus::actorCount)
          .containsExactly(NAME_COUNT, NAME_COUNT);
      assertThat(status.data().deadLetters())
          .extracting(DeadLetterCount::count)
          .containsExactly((long) NAME_COUNT);
    }
  }

  @Test
  void createsASerialActorOnTheNodeOfTheCallingCore() throws Exception {
    ActorKind<String, String> serial =
        ActorKind.of("serial", Codecs.STRING, Codecs.STRING, Journal::new);
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(2, CORE_COUNT, builder -> builder.addKind(serial))) {
      KinetraNode node = cluster.startAll(builder -> builder.config(CONFIG)).get(0);
      waitForShards(node);

      for (int index = 0; index < 30; index++) {
        ActorRef<String, String> ref = serial.getRef("name-" + index);
        CompletableFuture<Outcome<Owner>> creation = new CompletableFuture<>();
        waitUntil(
            () ->
                node.lookup(ref).get() instanceof Outcome.Refused<?> refused
                    && refused.reason() == Refusal.NOT_FOUND);
        node.execute(1, system -> system.create(ref, Placement.LOCAL, creation::complete));

        assertThat(((Outcome.Ok<Owner>) creation.get()).host()).isEqualTo(cluster.getAddress(0));
      }
    }
  }

  @Test
  void runsEveryStopHandlerOfAFurtherCoreWhileTheFirstOneIsBusy() throws Exception {
    int actorCount = 600;
    CountDownLatch stops = new CountDownLatch(actorCount);
    CountDownLatch handlers = new CountDownLatch(actorCount);
    ActorKind<String, String> kind =
        ActorKind.<String, String>of(
                "job",
                Codecs.STRING,
                Codecs.STRING,
                () ->
                    (context, message, reply) -> {
                      context.stop();
                      stops.countDown();
                    })
            .withParallelExecution();
    Application application =
        builder ->
            builder.addKind(kind).addStopHandler(kind, (system, ref) -> handlers.countDown());
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, CORE_COUNT, application)) {
      Config config =
          CONFIG
              .with(NodeConfig.TASK_QUEUE_CAPACITY, "512")
              .with(PlacementConfig.IS_ENABLED, "false");
      KinetraNode node = cluster.startAll(builder -> builder.config(config)).get(0);
      waitForShards(node);
      List<ActorRef<String, String>> refs =
          IntStream.range(0, actorCount).mapToObj(index -> kind.getRef("job-" + index)).toList();
      for (ActorRef<String, String> ref : refs) {
        waitUntil(
            () -> {
              CompletableFuture<Outcome<Owner>> creation = new CompletableFuture<>();
              node.execute(1, system -> system.create(ref, Placement.LOCAL, creation::complete));
              return creation.get() instanceof Outcome.Ok;
            });
      }

      node.execute(
          0,
          first -> {
            while (node.execute(0, filler -> {})) {
              Thread.onSpinWait();
            }
            node.execute(1, system -> refs.forEach(ref -> system.tell(ref, "")));
            LockSupport.parkNanos(50_000_000);
          });

      stops.await();
      assertThat(handlers.await(20, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void keepsAnEffectWithinItsConcurrencyOnAllCoresTogether() throws Exception {
    Effect<String, String> effect =
        new Effect<>("slow", Codecs.STRING, Codecs.STRING).withMaxConcurrency(1);
    AtomicInteger runningCount = new AtomicInteger();
    Application application =
        builder ->
            builder.addEffect(
                effect,
                input -> {
                  int count = runningCount.incrementAndGet();
                  Thread.sleep(5);
                  runningCount.decrementAndGet();
                  return "" + count;
                });
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, CORE_COUNT, application)) {
      KinetraNode node = cluster.startAll(builder -> builder.config(CONFIG)).get(0);
      List<Outcome<String>> outcomes = new CopyOnWriteArrayList<>();

      for (int index = 0; index < 10 * CORE_COUNT; index++) {
        node.execute(index % CORE_COUNT, system -> system.runEffect(effect, "", outcomes::add));
      }

      waitUntil(() -> outcomes.size() == 10 * CORE_COUNT);
      assertThat(outcomes)
          .extracting(outcome -> ((Outcome.Ok<String>) outcome).value())
          .containsOnly("1");
    }
  }

  @Test
  void refusesACallWhoseTimeoutEndsWhileAnotherCoreHasAllPermits() throws Exception {
    Effect<String, String> effect =
        new Effect<>("slow", Codecs.STRING, Codecs.STRING)
            .withMaxConcurrency(1)
            .withTimeout(Duration.ofSeconds(2));
    Semaphore release = new Semaphore(0);
    List<String> startedInputs = new CopyOnWriteArrayList<>();
    Application application =
        builder ->
            builder.addEffect(
                effect,
                input -> {
                  startedInputs.add(input);
                  release.acquire();
                  return input;
                });
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, CORE_COUNT, application)) {
      KinetraNode node = cluster.startAll(builder -> builder.config(CONFIG)).get(0);
      node.execute(0, system -> system.runEffect(effect, "first", outcome -> {}));
      waitUntil(() -> !startedInputs.isEmpty());
      CompletableFuture<Outcome<String>> expired = new CompletableFuture<>();
      CompletableFuture<Outcome<String>> last = new CompletableFuture<>();

      node.execute(1, system -> system.runEffect(effect, "expired", expired::complete));
      expired.get();
      release.release(3);
      node.execute(2, system -> system.runEffect(effect, "last", last::complete));
      last.get();

      assertThat(expired.get()).isInstanceOf(Outcome.Refused.class);
      assertThat(startedInputs).containsExactly("first", "last");
    }
  }

  @Test
  void keepsAllCoresAfterAFailedDrainAndMovesNoActorBetweenThem() throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(2, CORE_COUNT, builder -> builder.addKind(PARALLEL))) {
      List<KinetraNode> nodes =
          cluster.startAll(
              builder -> builder.config(CONFIG.with(PlacementConfig.IS_ENABLED, "false")));
      KinetraNode drained = nodes.get(1);
      waitForShards(drained);
      List<String> coreAddresses = listCoreAddresses(drained);
      List<Outcome.Ok<String>> before = askAll(nodes.get(0), PARALLEL, "a");
      CompletableFuture<Outcome<Owner>> creation = new CompletableFuture<>();
      drained.execute(
          2, system -> system.create(PARALLEL.getRef(PIN), Placement.LOCAL, creation::complete));
      assertThat(creation.get()).isInstanceOf(Outcome.Ok.class);
      assertThat(ask(drained, PARALLEL.getRef(PIN), PIN).host()).isEqualTo(coreAddresses.get(2));
      List<Integer> generations = listGenerations(drained);

      assertThatThrownBy(drained.drain()::get)
          .hasCauseInstanceOf(DrainFailedException.class)
          .hasMessageContainingAll("keeps running with 1 actor", "parallel/pin");

      waitUntil(drained::isReady);
      assertThat(listGenerations(drained)).isEqualTo(generations);
      List<Outcome.Ok<String>> after = askAll(drained, PARALLEL, "b");
      assertThat(after).extracting(Outcome.Ok::host).doesNotContainAnyElementsOf(coreAddresses);
      assertThat(after)
          .extracting(Outcome.Ok::value)
          .containsExactlyElementsOf(
              before.stream()
                  .map(reply -> coreAddresses.contains(reply.host()) ? "a>b" : "ab")
                  .toList());

      assertThatThrownBy(drained.forceDrain()::get)
          .hasCauseInstanceOf(IncompleteDrainException.class);
      waitUntil(
          () -> nodes.get(0).runtime.firstCore.clusterState.view().getMemberCount() == CORE_COUNT);
      nodes.get(0).forceDrain().exceptionally(failure -> null).get();
      assertThat(nodes).allMatch(node -> node.runtime.hasLeft());
    }
  }

  private static List<Integer> listGenerations(KinetraNode node) {
    return node.getStatus().cores().stream().map(NodeStatus.CoreInfo::generation).toList();
  }

  @Test
  void readmitsACoreThatWasEvictedAlone() throws Exception {
    AtomicBoolean isCutOff = new AtomicBoolean();
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(1, CORE_COUNT, builder -> builder.addKind(PARALLEL))) {
      KinetraNode node =
          cluster
              .startAll(
                  builder -> {
                    builder
                        .getHooks(1)
                        .setOutboundDecorator(
                            (channel, next) ->
                                (destination, buffer, offset, length) -> {
                                  if (!isCutOff.get()) {
                                    next.send(destination, buffer, offset, length);
                                  }
                                });
                    return builder.config(CONFIG);
                  })
              .get(0);
      List<Integer> generations = listGenerations(node);

      isCutOff.set(true);
      waitUntil(
          () -> node.getStatus().members().get(0).coreCount() == CORE_COUNT - 1 && !node.isReady());
      assertThat(node.getStatus().blocker()).contains(listCoreAddresses(node).get(1));
      isCutOff.set(false);

      waitUntil(node::isReady);
      assertThat(listGenerations(node).get(0)).isEqualTo(generations.get(0));
      assertThat(listGenerations(node).get(1)).isGreaterThan(generations.get(1));
      node.forceDrain().get();
    }
  }

  @Test
  void continuesByItselfWithAnotherNumberOfCores(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(1, CORE_COUNT, builder -> builder.addKind(PARALLEL))) {
      KinetraNode node =
          cluster.startAll(builder -> builder.dataDirectory(directory).config(CONFIG)).get(0);
      long firstToken = ask(node, PARALLEL.getRef("a"), "a").fencingToken();

      node.abort();
      KinetraNode restarted =
          cluster.startNode(
              0,
              builder ->
                  builder.dataDirectory(directory).config(CONFIG.with(NodeConfig.CORES, "2")));

      waitUntil(restarted::isReady);
      assertThat(ask(restarted, PARALLEL.getRef("a"), "b").fencingToken())
          .isGreaterThan(firstToken);
    }
  }

  @Test
  void outlivesAStuckParallelActorButEndsWholeForASerialOne() throws Exception {
    Semaphore release = new Semaphore(0);
    ActorKind<String, String> serial =
        ActorKind.of(
            "serial",
            Codecs.STRING,
            Codecs.STRING,
            () -> (context, message, reply) -> release.acquireUninterruptibly());
    ActorKind<String, String> parallel =
        ActorKind.of("stuck", Codecs.STRING, Codecs.STRING, serial.factory())
            .withParallelExecution();
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(1, CORE_COUNT, builder -> builder.addKind(serial).addKind(parallel))) {
      Config config = CONFIG.with(ExecutorConfig.HANDLER_TIMEOUT, "500ms");
      KinetraNode node = cluster.startAll(builder -> builder.config(config)).get(0);

      node.execute(1, system -> createAndTell(system, parallel.getRef("a")));
      waitUntil(() -> node.getStatus().data().executors().quarantinedCount() == 1);
      assertThat(node.isLive()).isTrue();

      node.execute(system -> createAndTell(system, serial.getRef("a")));
      assertThatThrownBy(node.getTermination()::get).hasMessageContaining("is stuck");
      assertThat(node.execute(1, system -> {})).isFalse();
    } finally {
      release.release(2);
    }
  }

  private static void createAndTell(ActorSystem system, ActorRef<String, String> ref) {
    system.create(ref, Placement.LOCAL, outcome -> system.tell(ref, ""));
  }

  @Test
  void drainsANodeThatHasNeverJoined() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, CORE_COUNT, builder -> {})) {
      KinetraNode node = cluster.startNode(0, builder -> builder.config(CONFIG));

      node.drain().get();

      assertThat(node.runtime.hasLeft()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "65", "-1", "many", ""})
  void rejectsAnInvalidCoreCount(String text) {
    assertThatThrownBy(() -> Config.DEFAULT.with(NodeConfig.CORES, text))
        .hasMessageContainingAll("auto", "64");
  }

  @Test
  void passesEveryPartOfAnApplicationToTheCores() {
    assertThat(Stream.of(ApplicationBuilder.class.getMethods()).map(Method::getName))
        .filteredOn(name -> !name.equals("addStore"))
        .isSubsetOf(
            Stream.of(CoreCatalogs.class.getDeclaredMethods()).map(Method::getName).toList());
  }
}
