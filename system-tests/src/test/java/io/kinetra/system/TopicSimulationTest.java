package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.actor.ReplicaEffects.LossDecision;
import io.kinetra.core.model.ClusterState;
import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import io.kinetra.events.Revocations;
import io.kinetra.events.TopicKind;
import io.kinetra.events.TopicMessage;
import io.kinetra.events.follow.ActorFollower;
import io.kinetra.events.follow.RevocationFollower;
import io.kinetra.events.follow.StateFollower;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.testkit.SimulationRun;
import io.kinetra.testkit.SimulationTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The lifetimes of topics and revocations, which are too long for real nodes and the search. */
class TopicSimulationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final TopicKind<Long> STORED = defineKind("stored").withPersistence();
  private static final TopicKind<Long> REPLICATED = defineKind("replicated").withReplication();
  private static final List<TopicKind<Long>> KINDS =
      List.of(defineKind("memory"), STORED, REPLICATED);
  private static final ActorKind<Long, Long> SENDER =
      DurableKind.<Long, Long, Long>of(
              "sender",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, event, reply) -> {
                    context.tellDurably(STORED.getRef("a"), STORED.createAppend(event));
                    reply.send(event);
                  })
          .toKind();

  private static TopicKind<Long> defineKind(String name) {
    return TopicKind.of(name, Codecs.LONG).withIdleTimeout(IDLE_TIMEOUT);
  }

  private static SimulatedCluster startCluster(SimulationRun run) {
    return run.startCluster(
        3,
        new InMemoryCheckpointStore(),
        builder -> {
          KINDS.forEach(kind -> kind.configure(builder));
          Revocations.configure(builder.addKind(SENDER));
        });
  }

  private static <M, R> R ask(
      SimulatedCluster cluster, int node, ActorRef<M, R> target, M message) {
    Outcome<R> outcome = cluster.ask(node, target, message);
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<R>) outcome).value();
  }

  private static Cursor appendEvent(SimulatedCluster cluster, TopicKind<Long> kind, String name) {
    return ask(cluster, 0, kind.getRef(name), kind.createAppend(1L)).start();
  }

  private static EventPage readAfter(
      SimulatedCluster cluster, TopicKind<Long> kind, String name, Cursor cursor) {
    return ask(cluster, 0, kind.getRef(name), new TopicMessage.Read(cursor, false));
  }

  private static int findHost(SimulatedCluster cluster, ActorRef<?, ?> actor) {
    return cluster.findNode(((Outcome.Ok<?>) cluster.lookup(0, actor)).host());
  }

  /** The copy of the revocations that a gateway on one node has. */
  private static final class GatewayCopy implements StateFollower.Listener<Revocations.Entries> {
    final List<Revocations.Entry> entries = new ArrayList<>();
    private final SimulatedCluster cluster;
    private final int node;
    private RevocationFollower follower;

    GatewayCopy(SimulatedCluster cluster, int node) {
      this.cluster = cluster;
      this.node = node;
      cluster.execute(
          node, system -> follower = new RevocationFollower(system, this::getState, this));
      cluster.runUntil("node=" + node + " serves", TIMEOUT, this::isServing);
    }

    private ClusterState getState() {
      return cluster.getProcess(node).getClusterState();
    }

    boolean isServing() {
      return cluster.isRunning(node)
          && follower != null
          && follower.isCurrent()
          && cluster.getProcess(node).isLeased();
    }

    @Override
    public void replaceState(Revocations.Entries state) {
      entries.clear();
      applyChange(state);
    }

    @Override
    public void applyChange(Revocations.Entries change) {
      entries.addAll(change.entries());
    }
  }

  /** Each node is cut off in turn, so once it is the host, which still reaches the store. */
  @SimulationTest(seedCount = 3)
  void answersARevocationOnlyOnceEveryServingGatewayHasIt(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);
    List<GatewayCopy> copies =
        IntStream.range(0, 3).mapToObj(node -> new GatewayCopy(cluster, node)).toList();
    List<Revocations.Revocation> answered = new ArrayList<>();
    cluster.addInvariant(
        "every serving gateway has the last answered revocation",
        () ->
            answered.isEmpty()
                || copies.stream()
                    .filter(GatewayCopy::isServing)
                    .allMatch(
                        copy ->
                            copy.entries.stream()
                                .map(Revocations.Entry::revocation)
                                .anyMatch(answered.get(answered.size() - 1)::equals)));

    for (int victim = 0; victim < 3; victim++) {
      cluster.isolate(victim);
      sendRevocations(cluster, answered, Duration.ofSeconds(8));
      int answeredCount = answered.size();
      sendRevocations(cluster, answered, Duration.ofSeconds(2));
      assertThat(answered).as("without node=%d", victim).hasSizeGreaterThan(answeredCount);
      // The invariant exempts a gateway that does not serve.
      for (int node : List.of((victim + 1) % 3, (victim + 2) % 3)) {
        assertThat(copies.get(node).isServing())
            .as("node=%d serves without node=%d", node, victim)
            .isTrue();
      }
      cluster.heal();
      sendRevocations(cluster, answered, Duration.ofSeconds(3));
      cluster.runUntil(
          "all gateways serve", TIMEOUT, () -> copies.stream().allMatch(GatewayCopy::isServing));
    }
  }

  /** Sends one from each node every 250 ms. */
  private static void sendRevocations(
      SimulatedCluster cluster, List<Revocations.Revocation> answered, Duration duration) {
    for (int step = 0; step < duration.toMillis() / 250; step++) {
      for (int node = 0; node < 3; node++) {
        Revocations.Revocation revocation =
            new Revocations.RevokeGrant(node + " at " + cluster.getNowNanos(), "");
        cluster.execute(
            node,
            system ->
                system.ask(
                    Revocations.REF,
                    revocation,
                    outcome -> {
                      if (outcome instanceof Outcome.Ok) {
                        answered.add(revocation);
                      }
                    }));
      }
      cluster.runFor(Duration.ofMillis(250));
    }
  }

  @SimulationTest(seedCount = 1)
  void deletesAnIdleTopicAndKeepsOneWithASubscriber(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);
    List<Cursor> idleCursors =
        KINDS.stream().map(kind -> appendEvent(cluster, kind, "idle")).toList();
    List<Cursor> usedCursors =
        KINDS.stream().map(kind -> appendEvent(cluster, kind, "used")).toList();
    ActorFollower.Listener<EventPage> listener =
        new ActorFollower.Listener<>() {
          @Override
          public void handleAttach() {}

          @Override
          public void handleUpdate(EventPage update) {}
        };
    for (TopicKind<Long> kind : KINDS) {
      cluster.execute(
          1,
          system -> {
            var unused =
                new ActorFollower<>(system, kind.getRef("used"), TopicMessage.Read.END, listener);
          });
    }

    cluster.runFor(IDLE_TIMEOUT.multipliedBy(2).plusSeconds(20));

    for (int index = 0; index < KINDS.size(); index++) {
      EventPage idle = readAfter(cluster, KINDS.get(index), "idle", idleCursors.get(index));
      assertThat(idle.isGap()).as("index=%d", index).isTrue();
      assertThat(idle.start()).isGreaterThan(idleCursors.get(index));
      assertThat(readAfter(cluster, KINDS.get(index), "used", usedCursors.get(index)).isGap())
          .isFalse();
    }
  }

  @SimulationTest(seedCount = 2)
  void showsAPowerCutAsAGapOfAReplicatedTopicOnly(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(5));
    Cursor storedCursor = appendEvent(cluster, STORED, "a");
    Cursor replicatedCursor = appendEvent(cluster, REPLICATED, "a");
    appendEvent(cluster, STORED, "a");
    appendEvent(cluster, REPLICATED, "a");

    cluster
        .crash(0, 1, 2)
        .restart(0, 1, 2)
        .runUntilConverged(TIMEOUT)
        .runFor(Duration.ofSeconds(20));

    assertThat(readAfter(cluster, STORED, "a", storedCursor))
        .matches(page -> !page.isGap() && page.entries().size() == 1);
    assertThat(readAfter(cluster, REPLICATED, "a", replicatedCursor))
        .matches(
            page ->
                page.isGap() || page.entries().stream().anyMatch(entry -> entry.event() == null));
  }

  @SimulationTest(seedCount = 2)
  void showsALossThatAnOperatorHasAcceptedAsAGap(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(5));
    Cursor cursor = appendEvent(cluster, REPLICATED, "a");
    cluster.runFor(IDLE_TIMEOUT.plusSeconds(5)); // The row gets the first event.
    appendEvent(cluster, REPLICATED, "a");
    cluster.runFor(Duration.ofSeconds(1));
    appendEvent(cluster, REPLICATED, "a");
    cluster.crash(0, 1, 2).restart(0, 1, 2).runFor(Duration.ofSeconds(20));

    LossDecision decision = new LossDecision("replicated", "a", true);
    Outcome<DecisionResult> result =
        cluster.call(
            0,
            (system, callback) -> system.runEffect(ReplicaEffects.DECIDE_LOSS, decision, callback));
    appendEvent(cluster, REPLICATED, "a");

    assertThat(((Outcome.Ok<DecisionResult>) result).value()).isEqualTo(DecisionResult.APPLIED);
    assertThat(readAfter(cluster, REPLICATED, "a", cursor))
        .matches(
            page ->
                page.isGap() || page.entries().stream().anyMatch(entry -> entry.event() == null));
  }

  @SimulationTest(seedCount = 2)
  void appendsEachDurableMessageOnceThroughACrashOfTheTopic(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);
    Cursor cursor = appendEvent(cluster, STORED, "a");
    int host = findHost(cluster, STORED.getRef("a"));
    for (long event = 0; event < 10; event++) {
      ask(cluster, 0, SENDER.getRef("a"), event);
    }

    cluster.crash(host).restart(host).runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(30));

    assertThat(readAfter(cluster, STORED, "a", cursor).entries())
        .extracting(entry -> Codecs.fromBytes(Codecs.LONG, entry.event()).intValue())
        .isEqualTo(IntStream.range(0, 10).boxed().toList());
  }

  @SimulationTest(seedCount = 2)
  void followsRevocationsThroughACrashAndKeepsOnlyTheBans(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);
    ask(cluster, 0, Revocations.REF, new Revocations.Disconnect("banned", "", Duration.ofDays(1)));
    int host = findHost(cluster, Revocations.REF);
    int node = (host + 1) % 3;
    List<Revocations.Entry> copy = new GatewayCopy(cluster, node).entries;
    ask(cluster, node, Revocations.REF, new Revocations.RevokeGrant("before", ""));

    cluster.crash(host).runUntilConverged(TIMEOUT);
    ask(cluster, node, Revocations.REF, new Revocations.RevokeGrant("after", ""));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(copy)
        .extracting(entry -> entry.revocation().player())
        .containsExactly("banned", "before", "after");

    cluster.runFor(Duration.ofMinutes(3));
    ask(cluster, node, Revocations.REF, new Revocations.RevokeGrant("last", ""));
    assertThat(ask(cluster, node, Revocations.REF, new Revocations.Read(true)).entries())
        .extracting(entry -> entry.revocation().player())
        .containsExactly("banned", "last");
  }
}
