package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.core.model.ClusterState;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The ways in which other replicated systems have lost or forked confirmed writes. */
class ReplicationHazardTest {
  private static final int NODE_COUNT = 7;
  private static final int HOST = NODE_COUNT - 1;
  private static final String NAME = "match";
  private static final Effect<Long, Long> PAY = new Effect<>("pay", Codecs.LONG, Codecs.LONG);

  private final ReplicatedCluster counters = new ReplicatedCluster();

  /** The state in each reply to an increment, and in each call of {@link #PAY}. */
  private final List<Long> confirmedStates = new ArrayList<>();

  private final List<Long> paidStates = new ArrayList<>();
  private SimulatedCluster cluster;

  private void startMatch(SimulationRun run) {
    cluster =
        counters.start(
            run.buildCluster(NODE_COUNT)
                .addApplication(
                    builder ->
                        builder.addEffect(
                            PAY,
                            state -> {
                              paidStates.add(state);
                              return state;
                            })));
    cluster.create(HOST, counters.kind.getRef(NAME), Placement.LOCAL);
    confirmedStates.add(counters.ask(NAME, REPLICATE));
    counters.runSeconds(1);
  }

  private int getHost() {
    return counters.hostsByName.get(NAME);
  }

  private int[] listHolders() {
    ClusterState state = cluster.getProcess(getHost()).getClusterState();
    return state.view().getPair(state.selfSlot()).holders().stream()
        .mapToInt(holder -> cluster.findNode(state.view().getHostName(holder.slot())))
        .toArray();
  }

  private int[] listOtherNodes(int... nodes) {
    return IntStream.range(0, NODE_COUNT)
        .filter(node -> IntStream.of(nodes).noneMatch(other -> other == node))
        .toArray();
  }

  /** Keeps increments in flight from {@code node}, one every 5 ms. */
  private Cancellable startWrites(int node) {
    int message = counters.createMessage(REPLICATE);
    List<Cancellable> timers = new ArrayList<>();
    cluster.execute(
        node,
        system ->
            timers.add(
                system.scheduleAtFixedRate(
                    5_000_000,
                    (skippedCount, latenessNanos) ->
                        system.ask(
                            counters.kind.getRef(NAME),
                            message,
                            outcome -> {
                              if (outcome instanceof Outcome.Ok<Long> ok) {
                                confirmedStates.add(ok.value());
                              }
                            }))));
    cluster.runFor(Duration.ofMillis(100));
    return () -> cluster.execute(node, system -> timers.get(0).cancel());
  }

  private void waitForSuccessor() {
    int host = getHost();
    cluster.runUntil("a successor", Duration.ofSeconds(15), () -> getHost() != host);
  }

  /** A lost write would let a later one confirm the same state again. */
  private void assertNothingLostOrForked(int node) {
    Outcome<Long> outcome = counters.tryAsk(node, NAME, REPLICATE);
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    confirmedStates.add(((Outcome.Ok<Long>) outcome).value());
    assertThat(confirmedStates).doesNotHaveDuplicates();
    assertThat(confirmedStates).allMatch(state -> state <= ((Outcome.Ok<Long>) outcome).value());
  }

  @SimulationTest(seedCount = 3)
  void promotesNoBackupOnTheSmallerSideOfASplit(SimulationRun run) {
    startMatch(run);
    int[] holders = listHolders();
    Cancellable minorityWrites = startWrites(holders[0]);
    Cancellable majorityWrites = startWrites(HOST);

    cluster.partition(holders, listOtherNodes(holders));
    counters.runSeconds(12);
    assertThat(getHost()).isEqualTo(HOST);
    cluster.heal();
    counters.runSeconds(5);

    List.of(minorityWrites, majorityWrites).forEach(Cancellable::cancel);
    assertNothingLostOrForked(HOST);
  }

  @SimulationTest(seedCount = 3)
  void confirmsNothingOnAThawedOwner(SimulationRun run) {
    startMatch(run);
    Cancellable staleWrites = startWrites(HOST);
    Cancellable writes = startWrites(0);

    cluster.pause(HOST);
    waitForSuccessor();
    counters.runSeconds(1);
    cluster.resume(HOST);
    counters.runSeconds(5);

    List.of(staleWrites, writes).forEach(Cancellable::cancel);
    assertNothingLostOrForked(0);
  }

  @SimulationTest(seedCount = 5)
  void failsTwiceWithWritesInFlight(SimulationRun run) {
    startMatch(run);
    int[] holders = listHolders();
    int caller = listOtherNodes(HOST, holders[0], holders[1])[0];
    Cancellable writes = startWrites(caller);

    for (int count = 0; count < 2; count++) {
      cluster.runFor(Duration.ofNanos(run.getRandom().nextInt(5_000_000))).crash(getHost());
      waitForSuccessor();
      counters.runSeconds(1);
    }

    writes.cancel();
    assertNothingLostOrForked(caller);
  }

  @SimulationTest(seedCount = 3)
  void trustsNoBackupThatHasForgottenItsAcks(SimulationRun run) {
    startMatch(run);
    int[] holders = listHolders();
    cluster.pause(holders[1]);
    counters.tryAsk(HOST, NAME, REPLICATE);
    assertThat(counters.tryAsk(HOST, NAME, READ)).isInstanceOf(Outcome.Ok.class);

    cluster.crash(holders[0], HOST).restart(holders[0]).resume(holders[1]);
    counters.runSeconds(10);

    assertThat(counters.tryAsk(holders[0], NAME, READ))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Refusal.STATE_LOST));
  }

  /** The taker fails at some moment of its first milliseconds. */
  @SimulationTest(seedCount = 10)
  void takesNothingBackWhenFailoversOverlap(SimulationRun run) {
    startMatch(run);
    int[] holders = listHolders();
    int caller = listOtherNodes(HOST, holders[0], holders[1])[0];
    Cancellable writes = startWrites(caller);

    cluster.crash(HOST);
    waitForSuccessor();
    cluster.runFor(Duration.ofNanos(run.getRandom().nextInt(10_000_000))).crash(getHost());
    counters.runSeconds(10);

    writes.cancel();
    assertNothingLostOrForked(caller);
  }

  @SimulationTest(seedCount = 3)
  void firesAReminderAndItsEffectOnlyOnTheSuccessor(SimulationRun run) {
    startMatch(run);
    counters.ask(NAME, context -> context.setReminder("end", context.getWallTime().plusSeconds(8)));
    cluster.isolate(HOST);
    ReplicatedCluster.Script pay =
        context -> {
          context.replicate(context.getState() + 1);
          context.runEffect(PAY, context.getState(), outcome -> {});
        };

    assertThat(counters.tryAsk(HOST, NAME, pay)).isNotInstanceOf(Outcome.Ok.class);
    counters.runSeconds(10);
    cluster.heal();
    counters.runSeconds(5);

    assertThat(paidStates).isEmpty();
    assertThat(counters.firedReminders).containsExactly("end");
    assertThat(counters.ask(NAME, READ)).isOne();
  }

  @SimulationTest(seedCount = 3)
  void answersNoReadOnAReplacedOwner(SimulationRun run) {
    startMatch(run);
    cluster.isolate(HOST);
    waitForSuccessor();

    assertThat(counters.tryAsk(HOST, NAME, READ)).isNotInstanceOf(Outcome.Ok.class);
  }
}
