package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Watcher;
import io.kinetra.core.data.routing.DeadLetterCount;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops and moves keep every one-way message, in order, and wait for no bystander. */
class EndingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private final Ledger ledger = new Ledger();
  private final List<Long> sentValues = new ArrayList<>();
  private boolean isSending = true;

  private List<ActorRef<Command, Long>> getOnDemandRefs(int count) {
    return IntStream.range(0, count).mapToObj(i -> ledger.onDemandKind.getRef("s" + i)).toList();
  }

  /**
   * Tells every name the next number from node 0, and with every seventh to stop if {@code stops}.
   */
  private void startSender(
      SimulatedCluster cluster,
      List<ActorRef<Command, Long>> refs,
      long periodMillis,
      boolean stops) {
    Command stop = ledger.createScript(ActorContext::stop);
    cluster.execute(
        0,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(periodMillis),
                (skippedCount, latenessNanos) -> {
                  if (isSending) {
                    long value = sentValues.size();
                    sentValues.add(value);
                    for (ActorRef<Command, Long> ref : refs) {
                      if (stops && value % 7 == 3) {
                        system.tell(ref, stop);
                      }
                      system.tell(ref, new Append(value));
                    }
                  }
                }));
  }

  private void assertAllHandledInOrder(
      SimulatedCluster cluster, List<ActorRef<Command, Long>> refs) {
    isSending = false;
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(sentValues).hasSizeGreaterThan(10);
    assertThat(ledger.deadLetters).isEmpty();
    for (ActorRef<Command, Long> ref : refs) {
      assertThat(
              ledger.findActors(ref).stream()
                  .filter(actor -> !actor.callbacks.contains("stop MIGRATED"))
                  .flatMap(actor -> actor.values.stream())
                  .toList())
          .as("values of %s", ref)
          .isEqualTo(sentValues);
    }
  }

  private static int findHost(SimulatedCluster cluster, ActorRef<?, ?> ref) {
    return cluster.findNode(getValue(cluster.lookup(0, ref)).host());
  }

  /** Creates an explicit actor on {@code host} whose primary is {@code primary}. */
  private ActorRef<Command, Long> createActor(
      SimulatedCluster cluster, String prefix, int primary, int host) {
    for (int index = 0; ; index++) {
      ActorRef<Command, Long> ref = ledger.explicitKind.getRef(prefix + index);
      int node = cluster.findNode(getValue(cluster.create(host, ref, Placement.PRIMARY)).host());
      getValue(cluster.ask(host, ref, ledger.createScript(ActorContext::stop)));
      if (node == primary) {
        getValue(cluster.runFor(Duration.ofMillis(20)).create(host, ref, Placement.LOCAL));
        return ref;
      }
    }
  }

  private void runUntilStopped(SimulatedCluster cluster, ActorRef<Command, Long> ref) {
    Ledger.LedgerActor actor = ledger.getLatestActor(ref);
    cluster.runUntil("the move", TIMEOUT, () -> actor.callbacks.contains("stop MIGRATED"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restartsAStoppedActorWithItsRemainingMessagesThroughADrain(long seed) {
    try (SimulatedCluster cluster = ledger.createBuilder(seed, 4).start()) {
      List<ActorRef<Command, Long>> refs = getOnDemandRefs(30);
      cluster.addLoss(0.01 * (seed - 1));
      startSender(cluster, refs, 2, true);

      cluster.runFor(Duration.ofMillis(100)).leave(1);
      cluster.runUntil("the drain", TIMEOUT, () -> !cluster.isRunning(1));

      assertAllHandledInOrder(cluster, refs);
      assertThat(ledger.findActors(refs.get(0))).hasSizeGreaterThan(5);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 2_000})
  void keepsTheMessagesThatAPausedPrimaryReturnsLate(long pauseMillis) {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      List<ActorRef<Command, Long>> refs = List.of(createActor(cluster, "actor-", 2, 1));
      startSender(cluster.pause(2), refs, 20, false);

      cluster.runFor(Duration.ofMillis(pauseMillis)).resume(2).runFor(Duration.ofSeconds(1));

      assertAllHandledInOrder(cluster, refs);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsMessagesWhileTheTargetOfAMoveDoesNotConfirm(boolean crashes) {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      ActorRef<Command, Long> ref = createActor(cluster, "actor-", 3, 1);
      ActorRef<Command, Long> anchor = createActor(cluster, "anchor-", 3, 2);
      cluster.inject(
          new FaultEffect.Delay(20_000_000, 0, Selection.ofNodes(1), Selection.ofNodes(2)));

      getValue(cluster.ask(0, ref, ledger.createScript(context -> context.placeNear(anchor))));
      startSender(cluster, List.of(ref), 10, false);
      runUntilStopped(cluster, ref);

      cluster.pause(2).runFor(Duration.ofSeconds(2));
      (crashes ? cluster.crash(2) : cluster.resume(2)).runFor(Duration.ofSeconds(10));

      isSending = false;
      cluster.runFor(Duration.ofSeconds(5));
      assertThat(ledger.deadLetters).isEmpty();
      assertThat(ledger.getLatestActor(ref).values).isEqualTo(sentValues);
      assertThat(findHost(cluster, ref)).isEqualTo(crashes ? 1 : 2);
    }
  }

  @Test
  void holdsAcceptedMessagesWhileTheirHostIsEvicted() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      List<ActorRef<Command, Long>> refs = getOnDemandRefs(40);
      refs.forEach(ref -> getValue(cluster.create(1, ref, Placement.LOCAL)));
      startSender(cluster.pause(1), refs, 20, false);

      cluster.runUntil(
          "the eviction",
          TIMEOUT,
          () -> cluster.getProcess(0).getClusterState().view().getMemberCount() == 4);
      List<Long> earlierValues = List.copyOf(sentValues);
      cluster.pause(3).runFor(Duration.ofSeconds(2)).resume(3).runFor(Duration.ofSeconds(3));
      isSending = false;
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(ledger.deadLetters).isEmpty();
      sentValues.removeAll(earlierValues);
      refs.forEach(
          ref -> assertThat(ledger.getLatestActor(ref).values).containsSequence(sentValues));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void routesThroughTheLeaderUntilTheOtherMembersHaveDrained(int host) {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = createActor(cluster, "actor-", 0, host);
      getValue(cluster.ask(host, ref, ledger.createScript(ActorContext::holdMessages)));

      cluster.forceLeave(0, 1, 2).runFor(Duration.ofSeconds(1));

      assertThat(findHost(cluster, ref)).isEqualTo(host);
      cluster.runUntil("all nodes to stop", TIMEOUT, () -> cluster.getProcesses().isEmpty());
    }
  }

  @Test
  void releasesAndMovesWhileAnotherActorsPeerIsPaused() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 5).start()) {
      ActorRef<Command, Long> bystander = createActor(cluster, "bystander-", 4, 4);
      ActorRef<Command, Long> sender = createActor(cluster, "sender-", 1, 1);
      ActorRef<Command, Long> stopping = createActor(cluster, "stopping-", 1, 1);
      ActorRef<Command, Long> moving = createActor(cluster, "moving-", 1, 1);
      ActorRef<Command, Long> anchor = createActor(cluster, "anchor-", 2, 2);
      getValue(
          cluster
              .pause(4)
              .ask(
                  0,
                  sender,
                  ledger.createScript(
                      context -> {
                        context.tell(bystander, new Append(1));
                        context.stop();
                      })));
      getValue(cluster.ask(0, stopping, ledger.createScript(ActorContext::stop)));
      getValue(cluster.ask(0, moving, ledger.createScript(context -> context.placeNear(anchor))));

      assertThat(cluster.lookup(0, stopping)).isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND));
      assertThat(cluster.create(0, sender, Placement.PRIMARY))
          .isEqualTo(new Outcome.Refused<>(Refusal.UNAVAILABLE));
      assertThat(findHost(cluster.runFor(Duration.ofMillis(800)), moving)).isEqualTo(2);
      getValue(
          cluster.resume(4).runFor(Duration.ofSeconds(1)).create(0, sender, Placement.PRIMARY));
      assertThat(ledger.getLatestActor(bystander).values).containsExactly(1L);
    }
  }

  @Test
  void movesAnActorOnlyAfterTheTimerOfAMessageHasRun() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 1, "actor-", 1).get(0);
      ActorRef<Command, Long> anchor = ledger.createOn(cluster, 2, "anchor-", 1).get(0);
      getValue(
          cluster.ask(
              0,
              ref,
              ledger.createScript(
                  context -> {
                    context.schedule(
                        Duration.ofSeconds(20), () -> context.tell(anchor, new Append(1)));
                    context.placeNear(anchor);
                  })));

      assertThat(findHost(cluster.runFor(Duration.ofSeconds(19)), ref)).isEqualTo(1);
      assertThat(findHost(cluster.runFor(Duration.ofSeconds(40)), ref)).isEqualTo(2);
      assertThat(ledger.getLatestActor(anchor).values).containsExactly(1L);
    }
  }

  @Test
  void movesAnActorOnlyAfterTheWatchOfAMessageHasEnded() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 1, "actor-", 1).get(0);
      List<ActorRef<Command, Long>> peers = ledger.createOn(cluster, 2, "peer-", 2);
      getValue(
          cluster.ask(
              0,
              ref,
              ledger.createScript(
                  context -> {
                    context.watch(
                        peers.get(0),
                        new Watcher<>() {
                          @Override
                          public void onTerminated() {}
                        });
                    context.placeNear(peers.get(1));
                  })));

      assertThat(findHost(cluster.runFor(Duration.ofSeconds(10)), ref)).isEqualTo(1);
      getValue(cluster.ask(0, peers.get(0), ledger.createScript(ActorContext::stop)));
      assertThat(findHost(cluster.runFor(Duration.ofSeconds(40)), ref)).isEqualTo(2);
    }
  }

  @Test
  void countsAndReportsAMessageThatNoActorCanHandle() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 1, "actor-", 1).get(0);
      Command stop = ledger.createScript(ActorContext::stop);
      getValue(cluster.ask(0, ref, new Append(1)));

      cluster
          .execute(
              0,
              system -> List.of(stop, new Append(7)).forEach(message -> system.tell(ref, message)))
          .runFor(Duration.ofSeconds(1));

      assertThat(ledger.deadLetters).singleElement().hasToString("explicit/actor-0: NOT_FOUND");
      assertThat(ledger.deadLetters.get(0).decodeMessage(ledger.explicitKind))
          .isEqualTo(new Append(7));
      assertThat(ledger.deadLetters.get(0).decodeMessage(ledger.onDemandKind)).isNull();
      assertThat(cluster.getProcess(1).getDataLoop().getStatus().deadLetters())
          .containsExactly(new DeadLetterCount("explicit", Refusal.NOT_FOUND, 1));
    }
  }

  @Test
  void dropsTheMessagesOfAnActorThatFailsToStartAwayFromItsPrimary() {
    for (int host = 1; host < 3; host++) {
      int hostNode = host;
      ledger.deadLetters.clear();
      try (SimulatedCluster cluster =
          SimulatedCluster.builder(1, 3)
              .addNodeApplication(node -> node == hostNode ? ledger : builder -> {})
              .start()) {
        cluster
            .execute(
                0,
                system -> system.tell(ledger.onDemandKind.getRef("fails-to-start"), new Append(1)))
            .runFor(Duration.ofSeconds(1));

        assertThat(ledger.deadLetters)
            .extracting(DeadLetter::reason)
            .containsExactly(Refusal.START_FAILED);
      }
    }
  }

  @Test
  void movesTheMessagesThatAnActorStillHolds() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = ledger.createOn(cluster, 1, "actor-", 1).get(0);
      getValue(cluster.ask(0, ref, ledger.createScript(ActorContext::holdMessages)));
      startSender(cluster, List.of(ref), 100, false);

      cluster.forceLeave(1).runUntil("the drain", TIMEOUT, () -> !cluster.isRunning(1));

      assertAllHandledInOrder(cluster, List.of(ref));
    }
  }

  @Test
  void stopsRestartingAnActorThatNeverTakesItsMessage() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = ledger.onDemandKind.getRef("holding");
      ledger.startScripts.put(
          ref.getName(),
          context -> {
            context.holdMessages();
            context.schedule(Duration.ofMillis(1), context::stop);
          });

      cluster.execute(0, system -> system.tell(ref, new Append(1))).runFor(Duration.ofSeconds(1));
      assertThat(ledger.findActors(ref)).hasSizeLessThan(60);
      cluster.runFor(Duration.ofSeconds(20));

      assertThat(ledger.deadLetters)
          .extracting(DeadLetter::reason)
          .containsExactly(Refusal.START_FAILED);
      assertThat(cluster.lookup(0, ref)).isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND));
    }
  }

  @Test
  void boundsTheBacklogOfAnActorThatStopsTooOften() {
    try (SimulatedCluster cluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Command, Long> ref = ledger.onDemandKind.getRef("slow-start");
      ledger.startScripts.put(
          ref.getName(),
          context -> context.schedule(Duration.ofMillis(700), context.holdMessages()::cancel));
      startSender(cluster, List.of(ref), 10, true);

      cluster.runFor(Duration.ofSeconds(8));
      assertThat(ledger.deadLetters).isEmpty();
      cluster.runFor(Duration.ofSeconds(22));

      assertThat(ledger.deadLetters)
          .extracting(DeadLetter::reason)
          .containsOnly(Refusal.OVERLOADED);
      assertThat(ledger.findActors(ref).stream().flatMap(actor -> actor.values.stream()))
          .anyMatch(value -> value > 2_000);
    }
  }
}
