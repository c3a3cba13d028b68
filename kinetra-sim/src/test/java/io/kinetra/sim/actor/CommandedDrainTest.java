package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.data.migration.DrainFailure;
import io.kinetra.core.data.migration.DrainFailure.RemainingActor;
import io.kinetra.core.model.ClusterState;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commanded drain leaves an actor that cannot move running, fails, and names that actor. */
class CommandedDrainTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(31);

  /** Replies with the number of its messages; {@link #stateSupplier} gives its saved state. */
  private final class Archive implements Actor<Long, Long> {
    private long messageCount;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      reply.send(++messageCount);
    }

    @Override
    public byte[] saveState() {
      return stateSupplier.get();
    }

    @Override
    public void restoreState(byte[] state) {
      failIn("restoreState");
      restoredState = state;
    }

    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      failIn("onStart");
    }

    private void failIn(String callback) {
      if (callback.equals(failingCallback)) {
        if (failureNanos > 0) {
          IntStream.range(0, cluster.getNodeCount())
              .filter(cluster::isRunning)
              .forEach(node -> cluster.getProcess(node).spendCpu(failureNanos));
        }
        throw new IllegalStateException("expected by the test");
      }
    }
  }

  private final Ledger ledger = new Ledger();
  private final MoveLog moves = new MoveLog();
  private final ActorKind<Long, Long> archiveKind =
      ActorKind.of("archive", Codecs.LONG, Codecs.LONG, Archive::new);
  private final ActorRef<Long, Long> archive = archiveKind.getRef("a");
  private Supplier<byte[]> stateSupplier = () -> new byte[1];
  private SimulatedCluster cluster;
  private int callCount;
  private long failureNanos;
  private String failingCallback = "";
  private byte[] restoredState = new byte[0];

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private ClusterBuilder createBuilder(int nodeCount) {
    return ledger
        .createBuilder(1, nodeCount)
        .addApplication(builder -> builder.addKind(archiveKind))
        .addEventSink(node -> moves)
        .setConfig("placement.enabled", "false");
  }

  private void createArchive(int host) {
    getValue(cluster.create(host, archive, Placement.LOCAL));
    getValue(cluster.ask(0, archive, 0L));
  }

  private DrainFailure failDrain(int node, Duration timeout) {
    cluster
        .leave(node)
        .runUntil("the drain to fail", timeout, () -> cluster.findDrainFailure(node).isPresent());
    assertThat(moves.lostNames).isEmpty();
    return cluster.findDrainFailure(node).orElseThrow();
  }

  private boolean isDraining(int node) {
    ClusterState state = cluster.getProcess(node).getClusterState();
    return state.view().isDraining(state.selfSlot());
  }

  private void callForEver(ActorSystem system) {
    system.ask(
        archive,
        0L,
        outcome -> {
          callCount++;
          callForEver(system);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"exceeds 268435456", "saveState threw"})
  void keepsAnActorWhoseStateCannotMoveAndMovesTheOthers(String reason) {
    cluster = createBuilder(3).start();
    createArchive(1);
    ActorRef<Command, Long> stateless = ledger.createOn(cluster, 1, "immovable-", 1).get(0);
    ActorRef<Command, Long> ordinary = ledger.createOn(cluster, 1, "actor-", 1).get(0);
    stateSupplier =
        () -> {
          if (reason.equals("saveState threw")) {
            throw new IllegalStateException("expected by the test");
          }
          return new byte[257 << 20];
        };

    DrainFailure failure = failDrain(1, Duration.ofSeconds(2));

    assertThat(failure.actors()).extracting(RemainingActor::name).containsExactly("archive/a");
    assertThat(failure.actors().get(0).reason()).contains(reason);
    assertThat(getValue(cluster.ask(0, archive, 0L))).isEqualTo(2);
    assertThat(ledger.getLatestActor(stateless).callbacks).endsWith("stop SHUTDOWN");
    assertThat(ledger.getLatestActor(ordinary).callbacks).containsExactly("start MIGRATED");
  }

  @ParameterizedTest
  @CsvSource({"restoreState, 6", "onStart, 6", "restoreState, 7"})
  void keepsAStateThatStartsOnNoMemberUntilARepair(String callback, String wireVersion) {
    cluster = createBuilder(3).setConfig("wire.max_version", wireVersion).start();
    createArchive(1);
    stateSupplier = () -> new byte[] {42};
    failingCallback = callback;

    DrainFailure failure = failDrain(1, TIMEOUT);

    assertThat(failure.actors()).extracting(RemainingActor::name).containsExactly("archive/a");
    assertThat(cluster.ask(0, archive, 0L))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> {
              assertThat(refused.reason()).isEqualTo(Refusal.START_FAILED);
              assertThat(refused.detail()).contains("expected by the test");
            });

    failingCallback = "";
    restoredState = new byte[0];
    stateSupplier = () -> new byte[1];
    cluster.leave(1).runUntil("node=1 to stop", TIMEOUT, () -> !cluster.isRunning(1));
    assertThat(restoredState).containsExactly(42);
    assertThat(moves.lostNames).isEmpty();
  }

  /** The starts queue up, so the drain begins to move returned actors that have yet to fail. */
  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {false, true})
  void keepsManyStatesThatStartOnNoMember(boolean isForced) {
    cluster = createBuilder(3).setConfig("placement.enabled", "false").start();
    createArchive(1);
    for (int index = 0; index < 300; index++) {
      getValue(cluster.create(1, archive.kind().getRef("archive-" + index), Placement.LOCAL));
    }
    stateSupplier = () -> new byte[] {42};
    failingCallback = "restoreState";
    failureNanos = 1_000_000;

    (isForced ? cluster.forceLeave(1) : cluster.leave(1)).runFor(Duration.ofSeconds(31));

    assertThat(moves.lostNames).isEmpty();
    assertThat(cluster.isRunning(1)).isEqualTo(!isForced);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restoreState", "onStart"})
  void leavesAStateThatStartsOnNoMemberWithAnotherOneInAForcedDrain(String callback) {
    cluster = createBuilder(3).start();
    createArchive(1);
    stateSupplier = () -> new byte[] {42};
    failingCallback = callback;

    cluster.forceLeave(1).runUntil("node=1 to stop", TIMEOUT, () -> !cluster.isRunning(1));

    assertThat(moves.lostNames).isEmpty();
    Outcome<Long> refusal =
        cluster.call(0, (system, done) -> system.askOnce(archive, "key", 0L, done));
    assertThat(refusal).asString().contains("START_FAILED");
    failingCallback = "";
    restoredState = new byte[0];
    cluster.runFor(Duration.ofSeconds(9));
    assertThat(restoredState).containsExactly(42);
    Outcome<Long> repeat =
        cluster.call(0, (system, done) -> system.askOnce(archive, "key", 0L, done));
    assertThat(repeat).isInstanceOf(Outcome.Ok.class);
  }

  @ParameterizedTest(name = "delayMillis={0}, hasBusyActor={1}")
  @CsvSource({"0, true", "0, false", "500, true", "5000, true"})
  void movesTheActorsOfTheLastStayingMemberToOneWhoseDrainFails(
      int delayMillis, boolean hasBusyActor) {
    cluster = createBuilder(3).start();
    createArchive(0);
    for (int node = 1; node <= 2 && hasBusyActor; node++) {
      ActorRef<Command, Long> busy = ledger.createOn(cluster, node, "busy-" + node + "-", 1).get(0);
      getValue(cluster.ask(0, busy, ledger.createScript(ActorContext::holdMigration)));
    }
    stateSupplier = () -> new byte[] {42};

    cluster.leave(1, 2).runFor(Duration.ofMillis(delayMillis)).forceLeave(0);
    cluster.runUntil("node=0 to stop", TIMEOUT, () -> !cluster.isRunning(0));

    assertThat(restoredState).containsExactly(42);
    assertThat(moves.lostNames).isEmpty();
  }

  @Test
  void takesNewActorsAgainAndDrainsAfterARepair() {
    cluster = createBuilder(3).start();
    createArchive(1);
    stateSupplier = () -> new byte[257 << 20];
    failDrain(1, TIMEOUT);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(isDraining(1)).isFalse();
    List<ActorRef<Command, Long>> refs =
        IntStream.range(0, 30).mapToObj(index -> ledger.onDemandKind.getRef("n" + index)).toList();
    refs.forEach(ref -> getValue(cluster.ask(0, ref, new Append(1))));
    assertThat(cluster.getProcess(1).getDataLoop().getActorCount()).isGreaterThan(1);

    stateSupplier = () -> new byte[1];
    cluster.leave(1).runUntil("node=1 to stop", TIMEOUT, () -> !cluster.isRunning(1));
    refs.forEach(ref -> assertThat(getValue(cluster.ask(0, ref, new Append(2)))).isEqualTo(2));
    assertThat(moves.lostNames).isEmpty();
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 1, 20, 60, 150})
  void endsTheActorInAForcedDrainThatFollowsAtOnce(int delayMillis) {
    cluster = createBuilder(3).start();
    createArchive(1);
    stateSupplier =
        () -> {
          throw new IllegalStateException("expected by the test");
        };
    failDrain(1, TIMEOUT);

    cluster.runFor(Duration.ofMillis(delayMillis)).forceLeave(1);

    cluster.runUntil("node=1 to stop", Duration.ofSeconds(5), () -> !cluster.isRunning(1));
    assertThat(moves.lostNames).containsExactly("a");
  }

  @Test
  void keepsTheStatesOfTheLastMember() {
    cluster = createBuilder(1).start();
    createArchive(0);

    assertThat(failDrain(0, TIMEOUT).actors().get(0).reason()).contains("no other member");
    assertThat(getValue(cluster.ask(0, archive, 0L))).isEqualTo(2);
  }

  @Test
  void keepsTheActorsThatNoMemberHasRoomFor() {
    cluster = createBuilder(2).setConfig("actor.max_count", "5").start();
    List<ActorRef<Command, Long>> refs = new ArrayList<>(ledger.createOn(cluster, 0, "first-", 4));
    refs.addAll(ledger.createOn(cluster, 1, "second-", 3));
    refs.forEach(ref -> getValue(cluster.ask(0, ref, new Append(1))));

    assertThat(failDrain(1, TIMEOUT).actorCount()).isEqualTo(2);
    cluster.runFor(Duration.ofSeconds(2));
    refs.forEach(ref -> assertThat(getValue(cluster.ask(0, ref, new Append(2)))).isEqualTo(2));
  }

  @Test
  void neverCutsAnEndlessChainThatAMessageHasStarted() {
    cluster = createBuilder(3).start();
    createArchive(0);
    ActorRef<Command, Long> poller = ledger.createOn(cluster, 1, "poller-", 1).get(0);
    getValue(cluster.ask(0, poller, ledger.createScript(this::callForEver)));

    assertThat(failDrain(1, TIMEOUT).actors())
        .containsExactly(
            new RemainingActor("explicit/poller-0", "it awaited the outcomes of calls"));
    int earlierCount = callCount;
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(callCount).isGreaterThan(earlierCount);
    assertThat(ledger.findActors(poller)).hasSize(1);
  }

  @Test
  void resumesTheTimersOfABusyActorAfterATimeoutWithoutAQuorum() {
    cluster = createBuilder(3).start();
    createArchive(1);
    ActorRef<Command, Long> ticker = ledger.createOn(cluster, 1, "ticker-", 1).get(0);
    getValue(
        cluster.ask(
            0,
            ticker,
            ledger.createScript(
                context -> {
                  callForEver(context);
                  context.scheduleAtFixedRate(
                      Duration.ofMillis(100),
                      (skippedCount, latenessNanos) -> context.tell(ticker, new Append(1)));
                })));

    cluster.leave(1).runFor(Duration.ofSeconds(10)).pause(0, 2).runFor(Duration.ofSeconds(21));
    assertThat(cluster.findDrainFailure(1).orElseThrow().cause()).contains("without a quorum");
    cluster.resume(0, 2).runFor(Duration.ofSeconds(10));

    int earlierCount = ledger.getLatestActor(ticker).values.size();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(ledger.getLatestActor(ticker).values).hasSizeGreaterThan(earlierCount + 5);
    assertThat(ledger.findActors(ticker)).hasSize(1);
    assertThat(isDraining(1)).isFalse();
  }

  @Test
  void keepsAnActorWhoseCallerStillWaits() {
    ActorKind<Long, Long> slowKind =
        ActorKind.of(
            "slow",
            Codecs.LONG,
            Codecs.LONG,
            () ->
                (context, message, reply) ->
                    context.schedule(Duration.ofMinutes(1), () -> reply.send(message)));
    cluster = createBuilder(3).addApplication(builder -> builder.addKind(slowKind)).start();
    getValue(cluster.create(1, slowKind.getRef("s"), Placement.LOCAL));
    List<Outcome<Long>> outcomes = new ArrayList<>();
    cluster.execute(
        0, system -> system.ask(slowKind.getRef("s"), 7L, Duration.ofMinutes(2), outcomes::add));

    assertThat(failDrain(1, TIMEOUT).actors().get(0).reason()).contains("callers waited");
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
  }

  @Test
  void keepsTheStatesThatASlowLinkHasNotCarriedByTheTimeout() {
    cluster = createBuilder(3).start();
    List<ActorRef<Long, Long>> refs =
        IntStream.range(0, 100).mapToObj(index -> archiveKind.getRef("a" + index)).toList();
    refs.forEach(ref -> getValue(cluster.create(1, ref, Placement.LOCAL)));
    stateSupplier = () -> new byte[1_000_000];
    cluster.inject(new FaultEffect.Bandwidth(16_000_000));

    assertThat(failDrain(1, TIMEOUT).cause()).contains("node.drain_timeout=30000ms");
    cluster.heal().runFor(Duration.ofSeconds(5));

    refs.forEach(ref -> getValue(cluster.ask(0, ref, 0L)));
    assertThat(moves.lostNames).isEmpty();
  }
}
