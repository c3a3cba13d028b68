package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StopReason;
import io.kinetra.api.Watcher;
import io.kinetra.core.DataLoop;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain keeps its actors' states through evictions and slow links, or reports their loss. */
class DrainStateTest {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final ActorKind<Long, Long> BUFFER =
      ActorKind.of("buffer", Codecs.LONG, Codecs.LONG, Buffer::new);

  /** Grows its state by the number of bytes in a message, and replies with the new length. */
  private static final class Buffer implements Actor<Long, Long> {
    private long length;

    /** How often it sends itself one more byte when it stops; a negative message adds to it. */
    private long finalMessageCount;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long byteCount, Reply<Long> reply) {
      length += Math.max(0, byteCount);
      finalMessageCount += Math.max(0, -byteCount);
      reply.send(length);
    }

    @Override
    public void onStop(ActorContext<Long, Long> context, StopReason reason, Owner winner) {
      for (int index = 0; index < finalMessageCount; index++) {
        context.tellOrDrop(context.getSelf(), 1L);
      }
    }

    @Override
    public byte[] saveState() {
      byte[] state = new byte[(int) length];
      new SplittableRandom(length).nextBytes(state);
      return state;
    }

    @Override
    public void restoreState(byte[] state) {
      length = state.length;
      assertThat(Arrays.mismatch(state, saveState())).isEqualTo(-1);
    }
  }

  private final Ledger ledger = new Ledger();
  private final MoveLog moves = new MoveLog();

  private ClusterBuilder createBuilder() {
    return ledger
        .createBuilder(1, 3)
        .addApplication(builder -> builder.addKind(BUFFER))
        .addEventSink(node -> moves);
  }

  /** Creates actors with one value on node 1, which a drain leaves alone for five seconds. */
  private List<ActorRef<Command, Long>> createActors(SimulatedCluster cluster) {
    List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "actor-", 10);
    Command grace =
        ledger.createScript(context -> context.setDrainGracePeriod(Duration.ofSeconds(5)));
    for (ActorRef<Command, Long> ref : refs) {
      getValue(cluster.ask(1, ref, new Append(1)));
      getValue(cluster.ask(1, ref, grace));
    }
    return refs;
  }

  private static void waitForExit(SimulatedCluster cluster) {
    cluster.runUntil("node=1 to stop", DRAIN_TIMEOUT, () -> !cluster.isRunning(1));
  }

  private void assertStatesKept(SimulatedCluster cluster, List<ActorRef<Command, Long>> refs) {
    assertThat(moves.lostNames).isEmpty();
    refs.forEach(ref -> assertThat(getValue(cluster.ask(0, ref, new Append(2)))).isEqualTo(2));
  }

  @ParameterizedTest(name = "pauseDelayMillis={0}")
  @ValueSource(ints = {0, 1_000})
  void rejoinsToMoveItsActorsAfterAnEviction(int pauseDelayMillis) {
    try (SimulatedCluster cluster = createBuilder().start()) {
      List<ActorRef<Command, Long>> refs = createActors(cluster);

      cluster.leave(1).runFor(Duration.ofMillis(pauseDelayMillis));
      waitForExit(cluster.pause(1).runFor(Duration.ofSeconds(8)).resume(1));

      assertStatesKept(cluster, refs);
    }
  }

  @Test
  void exitsWithoutRejoiningIfItHasNoActors() {
    try (SimulatedCluster cluster = createBuilder().start()) {
      cluster.pause(1).leave(1).runFor(Duration.ofSeconds(8)).resume(1);

      assertThat(cluster.runFor(Duration.ofSeconds(1)).isRunning(1)).isFalse();
    }
  }

  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {false, true})
  void doesNotTakeTheCrashOfItsLastTargetForAStopOfTheCluster(boolean isRestarted) {
    try (SimulatedCluster cluster = createBuilder().start()) {
      List<ActorRef<Command, Long>> refs = createActors(cluster);
      ActorRef<Command, Long> voter = ledger.createOn(cluster, 2, "immovable-", 1).get(0);
      getValue(
          cluster.ask(
              2,
              voter,
              ledger.createScript(context -> context.setDrainGracePeriod(Duration.ofSeconds(5)))));

      cluster.forceLeave(1, 2).runFor(Duration.ofSeconds(1)).crash(0).runFor(Duration.ofSeconds(8));
      waitForExit(isRestarted ? cluster.restart(0) : cluster);

      if (isRestarted) {
        assertStatesKept(cluster, refs);
      } else {
        assertThat(moves.lostNames).hasSameSizeAs(refs);
      }
    }
  }

  @Test
  void waitsForASlowLinkAndStopsEachActorOnce() {
    try (SimulatedCluster cluster =
        createBuilder().setConfig("placement.enabled", "false").start()) {
      List<ActorRef<Long, Long>> refs = createBuffers(cluster, 120, 1_000_000);

      cluster.inject(new FaultEffect.Bandwidth(40_000_000));
      waitForExit(cluster.leave(1));

      assertThat(moves.lostNames).isEmpty();
      assertThat(moves.stoppedNames).doesNotHaveDuplicates();
      cluster.heal().runFor(Duration.ofSeconds(5));
      refs.forEach(ref -> assertThat(getValue(cluster.ask(0, ref, 0L))).isEqualTo(1_000_000));
    }
  }

  @Test
  void exitsIfTheClusterNoLongerAdmitsItsRelease() {
    try (SimulatedCluster cluster =
        createBuilder()
            .setConfig(Config.DEFAULT.with(ControlConfig.MAX_WIRE_VERSION, "6"))
            .start()) {
      for (int node : new int[] {0, 2}) {
        cluster
            .perform(new TimelineEvent.SetWireVersion(0, node, 7, false))
            .leave(node)
            .restart(node)
            .runFor(Duration.ofSeconds(3));
      }
      createActors(cluster);

      cluster.pause(1).leave(1).runFor(Duration.ofSeconds(8));
      cluster
          .perform(new TimelineEvent.SetWireVersion(0, 0, 7, true))
          .runFor(Duration.ofSeconds(2));

      assertThat(cluster.resume(1).runFor(Duration.ofSeconds(5)).isRunning(1)).isFalse();
    }
  }

  @Test
  void movesAStateThatExceedsTheMessageSize() {
    try (SimulatedCluster cluster = createBuilder().start()) {
      ActorRef<Long, Long> ref = BUFFER.getRef("large");
      getValue(cluster.create(1, ref, Placement.LOCAL));
      getValue(cluster.ask(1, ref, 16L << 20));

      waitForExit(cluster.leave(1));

      assertThat(moves.lostNames).isEmpty();
      assertThat(getValue(cluster.runFor(Duration.ofSeconds(5)).ask(0, ref, 0L)))
          .isEqualTo(16 << 20);
    }
  }

  @ParameterizedTest(name = "isDrain={0}")
  @ValueSource(booleans = {false, true})
  void offersNoStateToATargetWhoseCrashIsNotYetKnown(boolean isDrain) {
    try (SimulatedCluster cluster = createBuilder().start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "actor-", 12);
      refs.forEach(ref -> getValue(cluster.ask(1, ref, new Append(1))));
      NodeAddress target =
          NodeAddress.parse(
              cluster.call(2, (system, callback) -> callback.accept(system.getNodeAddress())));
      cluster.runFor(Duration.ofSeconds(1)).crash(2);

      if (isDrain) {
        cluster.leave(1);
      } else {
        DataLoop loop = cluster.getProcess(1).getDataLoop();
        boolean hasStarted =
            cluster.call(
                1,
                (system, callback) ->
                    callback.accept(
                        loop.tryMoveCanaries(system.getNanoTime(), target, refs.size())));
        assertThat(hasStarted).isTrue();
      }

      assertStatesKept(cluster.runFor(DRAIN_TIMEOUT), refs);
    }
  }

  @Test
  void rebalancesNoActorThatAnotherActorWatches() {
    try (SimulatedCluster cluster = createBuilder().setSpareNodeCount(1).start()) {
      List<ActorRef<Command, Long>> refs =
          IntStream.range(0, 600).mapToObj(i -> ledger.onDemandKind.getRef("match-" + i)).toList();
      refs.forEach(ref -> getValue(cluster.ask(0, ref, new Append(1))));
      List<String> terminatedNames = new ArrayList<>();
      for (ActorRef<Command, Long> ref : refs.subList(0, 300)) {
        Watcher<Long> watcher =
            new Watcher<>() {
              @Override
              public void onUpdate(long fencingToken, long sequence, Long update) {}

              @Override
              public void onTerminated() {
                terminatedNames.add(ref.getName());
              }
            };
        getValue(
            cluster.ask(
                0,
                ledger.onDemandKind.getRef("lobby"),
                ledger.createScript(context -> context.watch(ref, watcher))));
      }

      cluster.restart(cluster.getNodeCount() - 1).runFor(Duration.ofSeconds(30));

      assertThat(moves.stoppedNames).isNotEmpty();
      assertThat(terminatedNames).isEmpty();
    }
  }

  @Test
  void movesItsActorsOverLinksWithALongRoundTrip() {
    try (SimulatedCluster cluster = createBuilder().start()) {
      List<ActorRef<Command, Long>> refs = createActors(cluster);

      cluster.inject(new FaultEffect.Delay(300_000_000, 0, Selection.ALL, Selection.ALL));
      waitForExit(cluster.leave(1));

      assertStatesKept(cluster.heal().runFor(Duration.ofSeconds(1)), refs);
    }
  }

  /** The longer state and the backlog together exceed what one offer can carry. */
  @ParameterizedTest(name = "stateLength={0}")
  @ValueSource(longs = {0, 16_000_000})
  void movesAnActorWhoseLargeBacklogIsAddressedToItself(long stateLength) {
    long messageCount = 20_000;
    try (SimulatedCluster cluster = createBuilder().start()) {
      ActorRef<Long, Long> ref = BUFFER.getRef("worker");
      getValue(cluster.create(1, ref, Placement.LOCAL));
      getValue(cluster.ask(1, ref, stateLength));
      getValue(cluster.ask(1, ref, -messageCount));

      cluster
          .leave(1)
          .runUntil("node=1 to stop", Duration.ofSeconds(3), () -> !cluster.isRunning(1));

      assertThat(moves.lostNames).isEmpty();
      assertThat(ledger.deadLetters).isEmpty();
      assertThat(getValue(cluster.runFor(Duration.ofSeconds(5)).ask(0, ref, 0L)))
          .isEqualTo(stateLength + messageCount);
    }
  }

  @Test
  void movesAnActorWhoseMessagesAlwaysAwaitARedirect() {
    try (SimulatedCluster cluster = createBuilder().start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "actor-", 1);
      Iterator<ActorRef<Command, Long>> tasks =
          ledger.createOn(cluster, 2, "immovable-", 4_000).iterator();
      getValue(cluster.ask(1, refs.get(0), new Append(1)));
      Command dispatch =
          ledger.createScript(
              context ->
                  context.scheduleAtFixedRate(
                      1_000_000,
                      (skippedCount, latenessNanos) -> {
                        ActorRef<Command, Long> task = tasks.next();
                        IntStream.range(0, 2).forEach(i -> context.tell(task, new Append(i)));
                      }));
      cluster.inject(new FaultEffect.Delay(20_000_000, 0, Selection.ALL, Selection.ALL));
      getValue(cluster.ask(1, refs.get(0), dispatch));

      cluster
          .leave(1)
          .runUntil("node=1 to stop", Duration.ofSeconds(3), () -> !cluster.isRunning(1));

      assertStatesKept(cluster, refs);
    }
  }

  @Test
  void waitsForThePeersFromWhichItWasCutOffJustBeforeItsDrain() {
    try (SimulatedCluster cluster =
        createBuilder().setConfig("ownership.policy", "available").start()) {
      List<ActorRef<Command, Long>> refs = createActors(cluster);

      cluster.isolate(1);
      waitForExit(
          cluster.runFor(Duration.ofSeconds(8)).leave(1).runFor(Duration.ofSeconds(2)).heal());

      assertStatesKept(cluster, refs);
    }
  }

  @Test
  void fillsADelayedLinkWithMediumStates() {
    drainMediumStates(10_000_000, Duration.ofSeconds(5));
  }

  /** The time is simulated, so this tests the pacing and not a machine's speed. */
  @Test
  void movesOver100000SmallActorsASecond() {
    try (SimulatedCluster cluster =
        createBuilder().setConfig("placement.enabled", "false").start()) {
      for (int batch = 0; batch < 20; batch++) {
        String prefix = "buffer-" + batch + "-";
        cluster
            .execute(
                1,
                system ->
                    IntStream.range(0, 1_000)
                        .forEach(
                            index ->
                                system.create(
                                    BUFFER.getRef(prefix + index), Placement.LOCAL, outcome -> {})))
            .runFor(Duration.ofMillis(50));
      }
      DataLoop loop = cluster.getProcess(1).getDataLoop();
      assertThat(loop.getActorCount()).isEqualTo(20_000);

      cluster
          .leave(1)
          .runUntil("the first move", DRAIN_TIMEOUT, () -> loop.getActorCount() < 20_000);
      cluster.runFor(Duration.ofMillis(200));

      assertThat(loop.getActorCount()).isZero();
      assertThat(moves.lostNames).isEmpty();
    }
  }

  @Test
  void fillsALinkWhoseDelayHasGrown() {
    drainMediumStates(25_000_000, Duration.ofSeconds(10));
  }

  @ParameterizedTest(name = "delayMillis={0}, periodMillis={1}")
  @CsvSource({"30,200", "15,100", "30,500"})
  void fillsALinkWhoseDelayComesAndGoes(long delayMillis, long periodMillis) {
    try (SimulatedCluster cluster =
        createBuilder().setConfig("placement.enabled", "false").start()) {
      createBuffers(cluster, 300, 200_000);

      cluster.leave(1);
      for (long millis = 0; millis < 12_000; millis += periodMillis) {
        cluster.inject(
            new FaultEffect.Delay(delayMillis * 1_000_000, 0, Selection.ALL, Selection.ALL));
        cluster.runFor(Duration.ofMillis(periodMillis)).heal();
        cluster.inject(new FaultEffect.Delay(3_000_000, 0, Selection.ALL, Selection.ALL));
        cluster.runFor(Duration.ofMillis(30)).heal();
      }

      assertThat(cluster.isRunning(1)).isFalse();
      assertThat(moves.lostNames).isEmpty();
    }
  }

  private void drainMediumStates(long delayNanos, Duration timeout) {
    try (SimulatedCluster cluster =
        createBuilder().setConfig("placement.enabled", "false").start()) {
      createBuffers(cluster, 300, 200_000);

      cluster.inject(new FaultEffect.Delay(delayNanos, 0, Selection.ALL, Selection.ALL));
      cluster.leave(1).runUntil("node=1 to stop", timeout, () -> !cluster.isRunning(1));

      assertThat(moves.lostNames).isEmpty();
    }
  }

  @ParameterizedTest(name = "actorCount={0}, stateLength={1}")
  @CsvSource({"200, 50000", "50, 200000"})
  void endsNoRequestAsUnknownOnADelayedLinkWithLoss(int actorCount, long stateLength) {
    List<Outcome<Long>> outcomes = new ArrayList<>();
    try (SimulatedCluster cluster = createBuilder().start()) {
      List<ActorRef<Long, Long>> refs = createBuffers(cluster, actorCount, stateLength);
      cluster.inject(new FaultEffect.Delay(50_000_000, 0, Selection.ALL, Selection.ALL));
      cluster.inject(new FaultEffect.Loss(0.02, 1, 0, Selection.ALL, Selection.ALL));

      cluster.leave(1);
      for (int index = 0; index < 2_000; index++) {
        ActorRef<Long, Long> ref = refs.get(index % refs.size());
        cluster.execute(0, system -> system.ask(ref, 0L, outcomes::add));
        cluster.runFor(Duration.ofMillis(10));
      }
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count()).isZero();
    }
  }

  private static List<ActorRef<Long, Long>> createBuffers(
      SimulatedCluster cluster, int count, long length) {
    List<ActorRef<Long, Long>> refs =
        IntStream.range(0, count).mapToObj(i -> BUFFER.getRef("buffer-" + i)).toList();
    for (ActorRef<Long, Long> ref : refs) {
      getValue(cluster.create(1, ref, Placement.LOCAL));
      getValue(cluster.ask(1, ref, length));
    }
    return refs;
  }

  @Test
  void movesAStateThatExceedsWhatALinkCarries() {
    try (SimulatedCluster cluster = createBuilder().start()) {
      createBuffers(cluster, 1, 17L << 20);

      waitForExit(cluster.leave(1));

      assertThat(moves.lostNames).isEmpty();
    }
  }

  /** One of the two peers is the first target. */
  @ParameterizedTest(name = "crashedNode={0}")
  @ValueSource(ints = {0, 2})
  void keepsLargeStatesWhoseTargetCrashesDuringTheTransfer(int crashedNode) {
    try (SimulatedCluster cluster = createBuilder().start()) {
      List<ActorRef<Long, Long>> refs = createBuffers(cluster, 3, 40_000_001);
      cluster.inject(new FaultEffect.Bandwidth(400_000_000));

      waitForExit(cluster.leave(1).runFor(Duration.ofMillis(500)).crash(crashedNode));

      assertThat(moves.lostNames).isEmpty();
      refs.forEach(
          ref -> assertThat(getValue(cluster.ask(2 - crashedNode, ref, 0L))).isEqualTo(40_000_001));
    }
  }

  @Test
  void movesOtherActorsAndEndsNoRequestAsUnknownWhileALargeStateIsInTransit() {
    try (SimulatedCluster cluster = createBuilder().start()) {
      ActorRef<Long, Long> large = createBuffers(cluster, 1, 100_000_000).get(0);
      List<ActorRef<Command, Long>> refs = createActors(cluster);
      List<Outcome<Long>> outcomes = new ArrayList<>();
      cluster.execute(
          0,
          system ->
              system.scheduleAtFixedRate(
                  Duration.ofMillis(20),
                  (skippedCount, latenessNanos) -> system.ask(large, 0L, outcomes::add)));
      cluster.inject(new FaultEffect.Bandwidth(80_000_000));

      cluster.leave(1).runFor(Duration.ofSeconds(8));
      assertThat(cluster.getProcess(1).getDataLoop().getActorCount()).isOne();
      waitForExit(cluster);

      assertStatesKept(cluster.runFor(Duration.ofSeconds(3)), refs);
      assertThat(outcomes).noneMatch(Outcome.Unknown.class::isInstance);
      assertThat(getValue(cluster.ask(0, large, 0L))).isEqualTo(100_000_000);
    }
  }
}
