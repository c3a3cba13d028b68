package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.RenamedFrom;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.events.EventPage;
import io.kinetra.events.TopicKind;
import io.kinetra.events.TopicMessage;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys change the event type of a topic that has events, or an undelivered append. */
class TopicDeployTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String GIFT = "[Gift[coins=500, gems=0]]";

  record Gift(long coins, long gems) {}

  record Swapped(long gems, long coins) {}

  record Renamed(@RenamedFrom("coins") long gold, long gems) {}

  record Unannotated(long gold, long gems) {}

  record WithKeys(long coins, long gems, long keys) {}

  record WithDebt(long coins, long gems, long debt) {}

  /** Its schema has more than 256 bytes, a full outbox's share of each message. */
  record LongNamedGift(
      long coins,
      long gems,
      long firstComponentWithAVeryLongNameThatMakesTheEncodedSchemaLarger,
      long secondComponentWithAVeryLongNameThatMakesTheEncodedSchemaLarger,
      long thirdComponentWithAVeryLongNameThatMakesTheEncodedSchemaLarger,
      long fourthComponentWithAVeryLongNameThatMakesTheEncodedSchemaLarger) {}

  enum Storage {
    MEMORY,
    PERSISTENT,
    REPLICATED
  }

  /** Answers whether an append has arrived with a schema. */
  private static final ActorKind<TopicMessage, Boolean> PROBE =
      ActorKind.<TopicMessage, Boolean>of(
              "probe",
              TopicKind.of("inbox", Codecs.forType(Gift.class)).getActorKind().messageCodec(),
              Codecs.BOOLEAN,
              () ->
                  (context, message, reply) ->
                      reply.send(((TopicMessage.Append) message).schema() != null))
          .withActivationOnDemand();

  private Storage storage = Storage.PERSISTENT;
  private Class<?>[] typesByNode;
  private SimulatedCluster cluster;
  private List<?> durableEvents = List.of(new Gift(500, 0));
  private int maxWireVersion = WireVersions.NEWEST;

  /** While false, no node has the topic, so a durable append stays in its outbox. */
  private boolean hasTopic = true;

  private <E> TopicKind<E> createTopicKind(Class<E> type) {
    TopicKind<E> kind = TopicKind.of("inbox", Codecs.forType(type));
    return switch (storage) {
      case MEMORY -> kind;
      case PERSISTENT -> kind.withPersistence();
      case REPLICATED -> kind.withReplication();
    };
  }

  private <E> ActorKind<Boolean, Boolean> createSenderKind(Class<E> type) {
    TopicKind<E> topic = createTopicKind(type);
    return DurableKind.<Boolean, Boolean, Boolean>of(
            "sender",
            Codecs.BOOLEAN,
            () -> true,
            Codecs.BOOLEAN,
            Codecs.BOOLEAN,
            () ->
                (context, message, reply) -> {
                  for (Object event : durableEvents) {
                    context.tellDurably(topic.getRef("ann"), topic.createAppend(type.cast(event)));
                  }
                  reply.send(true);
                })
        .toKind();
  }

  private void configureNode(int node, ApplicationBuilder builder) {
    builder.addKind(createSenderKind(typesByNode[node]));
    builder.addKind(PROBE);
    if (hasTopic) {
      createTopicKind(typesByNode[node]).configure(builder);
    }
  }

  private void startCluster(Class<?>... types) {
    typesByNode = types;
    cluster =
        SimulatedCluster.builder(1, types.length)
            .setConfig("wire.max_version", Integer.toString(maxWireVersion))
            .addApplication(new InMemoryCheckpointStore())
            .addNodeApplication(node -> builder -> configureNode(node, builder))
            .start()
            .runUntilConverged(TIMEOUT)
            .runFor(Duration.ofSeconds(2));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Returns false if the node's drain fails. */
  private boolean tryRestartNode(int node, Class<?> type) {
    cluster
        .leave(node)
        .runUntil(
            "the drain",
            TIMEOUT,
            () -> !cluster.isRunning(node) || cluster.findDrainFailure(node).isPresent());
    boolean isDrained = !cluster.isRunning(node);
    if (isDrained) {
      typesByNode[node] = type;
      cluster.restart(node).runUntilConverged(TIMEOUT);
    }
    cluster.runFor(Duration.ofSeconds(3));
    return isDrained;
  }

  private boolean tryRollOut(Class<?> type) {
    return tryRestartNode(0, type) && tryRestartNode(1, type);
  }

  private void restartCluster(Class<?>... types) {
    int[] nodes = new int[types.length];
    Arrays.setAll(nodes, node -> node);
    cluster.forceLeave(nodes);
    cluster.runUntil("the stop", TIMEOUT, () -> Arrays.stream(nodes).noneMatch(cluster::isRunning));
    typesByNode = types;
    cluster.restart(nodes).runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(70));
  }

  private <E> void appendEvent(int node, Class<E> type, E event) {
    TopicKind<E> kind = createTopicKind(type);
    assertThat(cluster.ask(node, kind.getRef("ann"), kind.createAppend(event)))
        .isInstanceOf(Outcome.Ok.class);
  }

  /** Returns the events as {@code node} decodes them, or the outcome of a failed read. */
  private String readEvents(int node) {
    TopicKind<?> kind = createTopicKind(typesByNode[node]);
    Outcome<EventPage> outcome =
        cluster.ask(node, kind.getRef("ann"), new TopicMessage.Read(null, true));
    return outcome instanceof Outcome.Ok<EventPage> ok
        ? ok.value().entries().stream()
            .map(entry -> Codecs.fromBytes(kind.getEventCodec(), entry.event()))
            .toList()
            .toString()
        : outcome.toString();
  }

  @ParameterizedTest
  @EnumSource(names = {"PERSISTENT", "REPLICATED"})
  void keepsItsEventsThroughAConflictingRelease(Storage tested) {
    storage = tested;
    startCluster(Gift.class, Gift.class);
    appendEvent(0, Gift.class, new Gift(500, 0));

    restartCluster(Swapped.class, Swapped.class);
    String refusal = readEvents(0);
    restartCluster(Gift.class, Gift.class);

    assertThat(readEvents(0)).isEqualTo(GIFT);
    assertThat(refusal).contains("START_FAILED", "'coins'");
  }

  @ParameterizedTest
  @EnumSource
  void keepsItsEventsIfARollingDeployDropsAFormerName(Storage tested) {
    storage = tested;
    startCluster(Gift.class, Gift.class);
    appendEvent(0, Gift.class, new Gift(500, 0));
    assertThat(tryRollOut(Renamed.class)).isTrue();

    boolean isDeployed = tryRollOut(Unannotated.class);
    String refusal = readEvents(0);
    for (int node = 0; node < typesByNode.length; node++) {
      assertThat(typesByNode[node] == Renamed.class || tryRestartNode(node, Renamed.class))
          .isTrue();
    }

    assertThat(readEvents(0)).isEqualTo("[Renamed[gold=500, gems=0]]");
    assertThat(refusal).contains("would misread", "'coins'");
    assertThat(isDeployed && storage == Storage.MEMORY).isFalse();
  }

  @Test
  void keepsADurableAppendThatAReleaseWouldMisread() {
    hasTopic = false;
    startCluster(Gift.class);
    cluster.ask(0, createSenderKind(Gift.class).getRef("match"), true);
    hasTopic = true;

    restartCluster(Swapped.class);
    assertThat(readEvents(0)).isEqualTo("[]");
    restartCluster(Gift.class);

    assertThat(readEvents(0)).isEqualTo(GIFT);
  }

  @Test
  void recordsTheSchemaOfTheSenderInsteadOfTheHosts() {
    startCluster(Gift.class);
    appendEvent(0, WithKeys.class, new WithKeys(500, 0, 7));

    restartCluster(WithDebt.class);

    assertThat(readEvents(0)).contains("START_FAILED", "'keys'");
  }

  @Test
  void refusesAPageThatOnlyItsHostCanRead() {
    startCluster(Gift.class, Gift.class);
    appendEvent(0, WithKeys.class, new WithKeys(500, 0, 7));
    assertThat(tryRestartNode(1, Gift.class)).isTrue();
    assertThat(readEvents(0)).isEqualTo(GIFT);

    assertThat(tryRestartNode(1, WithDebt.class)).isTrue();

    assertThat(readEvents(1)).contains("would misread", "'keys'");
  }

  @ParameterizedTest
  @ValueSource(ints = {WireVersions.V6, WireVersions.V7})
  void sendsAKeyedAppendWithoutItsSchemaWhileAHostMayBeOfRelease040(int wireVersion) {
    maxWireVersion = wireVersion;
    startCluster(Gift.class, Gift.class);
    TopicMessage append = createTopicKind(Gift.class).createAppend(new Gift(500, 0));

    for (int node = 0; node < 2; node++) {
      String key = "key" + node;
      Outcome<Boolean> outcome =
          cluster.call(
              node, (system, callback) -> system.askOnce(PROBE.getRef("a"), key, append, callback));
      assertThat(((Outcome.Ok<Boolean>) outcome).value()).isEqualTo(wireVersion == WireVersions.V7);
    }
  }

  @Test
  void countsTheSchemaOfNoDurableAppendAgainstTheOutboxLimit() {
    durableEvents = Collections.nCopies(1_000, new LongNamedGift(500, 0, 0, 0, 0, 0));
    hasTopic = false;
    startCluster(LongNamedGift.class);

    assertThat(cluster.ask(0, createSenderKind(LongNamedGift.class).getRef("match"), true))
        .isInstanceOf(Outcome.Ok.class);
    hasTopic = true;
    restartCluster(LongNamedGift.class);

    TopicKind<?> kind = createTopicKind(LongNamedGift.class);
    var end = (Outcome.Ok<EventPage>) cluster.ask(0, kind.getRef("ann"), TopicMessage.Read.END);
    assertThat(end.value().start().offset()).isEqualTo(1_000);
  }
}
