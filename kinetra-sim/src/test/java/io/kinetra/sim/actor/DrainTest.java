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
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drains and starts in a cluster whose nodes run different kinds, and drains of busy actors. */
class DrainTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long SAVE_NANOS = 20_000_000;

  /** Replies with its message count; a positive message delays the reply, one after another. */
  private static final class Counter implements Actor<Long, Long> {
    private final ArrayDeque<Runnable> saves = new ArrayDeque<>();
    private long count;
    private String name;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long delayNanos, Reply<Long> reply) {
      name = context.getSelf().getName();
      long result = ++count;
      if (delayNanos == 0) {
        reply.send(result);
      } else if (delayNanos > 0) {
        saves.add(
            () ->
                context.schedule(
                    delayNanos,
                    () -> {
                      reply.send(result);
                      saves.remove();
                      if (!saves.isEmpty()) {
                        saves.element().run();
                      }
                    }));
        if (saves.size() == 1) {
          saves.element().run();
        }
      }
    }

    @Override
    public byte[] saveState() {
      if ("oversized".equals(name)) {
        return new byte[257 << 20];
      }
      return "stateless".equals(name) ? null : Codecs.toBytes(Codecs.LONG, count);
    }

    @Override
    public void restoreState(byte[] state) {
      count = Codecs.fromBytes(Codecs.LONG, state);
    }
  }

  /** Replies once the rest of a chain of calls through three members has. */
  private static final class RingMember implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long hopCount, Reply<Long> reply) {
      if (hopCount == 0) {
        reply.send(0L);
      } else {
        ActorRef<Long, Long> next = context.getSelf().kind().getRef("member-" + (hopCount - 1) % 3);
        context.ask(next, hopCount - 1, outcome -> reply.send(getValue(outcome)));
      }
    }

    @Override
    public byte[] saveState() {
      return new byte[0];
    }
  }

  private final Ledger ledger = new Ledger();
  private final ActorKind<Long, Long> counterKind =
      ActorKind.of("counter", Codecs.LONG, Codecs.LONG, Counter::new).withActivationOnDemand();
  private final MoveLog moves = new MoveLog();
  private final List<String> lostNames = moves.lostNames;
  private final List<Outcome<Long>> outcomes = new ArrayList<>();
  private boolean isCalling = true;

  /** Every node runs the ledger's kinds, and those that pass {@code hasCounters} run counters. */
  private ClusterBuilder createBuilder(long seed, int nodeCount, IntPredicate hasCounters) {
    return ledger
        .createBuilder(seed, nodeCount)
        .addNodeApplication(
            node ->
                builder -> {
                  if (hasCounters.test(node)) {
                    builder.addKind(counterKind);
                  }
                })
        .addEventSink(node -> moves);
  }

  private List<ActorRef<Long, Long>> getCounters(int count) {
    return IntStream.range(0, count).mapToObj(i -> counterKind.getRef("counter-" + i)).toList();
  }

  private ActorRef<Long, Long> createCounter(SimulatedCluster cluster, int host, String name) {
    ActorRef<Long, Long> ref = counterKind.getRef(name);
    getValue(cluster.create(host, ref, Placement.LOCAL));
    getValue(cluster.ask(host, ref, 0L));
    return ref;
  }

  private void callRepeatedly(ActorSystem system, ActorRef<Long, Long> ref) {
    if (isCalling) {
      system.ask(
          ref,
          SAVE_NANOS,
          outcome -> {
            outcomes.add(outcome);
            callRepeatedly(system, ref);
          });
    }
  }

  private static void drain(SimulatedCluster cluster, int node, Duration timeout) {
    cluster
        .forceLeave(node)
        .runUntil("node=" + node + " to stop", timeout, () -> !cluster.isRunning(node));
  }

  @Test
  void startsActorsOnlyWhereTheirKindRuns() {
    try (SimulatedCluster cluster = createBuilder(1, 5, node -> node < 2).start()) {
      for (ActorRef<Long, Long> ref : getCounters(50)) {
        assertThat(cluster.lookup(3, ref)).isEqualTo(new Outcome.Refused<>(Refusal.NOT_FOUND));
        cluster.execute(4, system -> IntStream.range(0, 3).forEach(i -> system.tell(ref, 0L)));
        assertThat(getValue(cluster.ask(4, ref, 0L))).isEqualTo(4);
        assertThat(cluster.findNode(getValue(cluster.lookup(3, ref)).host())).isLessThan(2);
      }
      for (int i = 0; i < 20; i++) {
        ActorRef<Long, Long> ref = counterKind.getRef("created-" + i);
        String host = getValue(cluster.create(4, ref, Placement.values()[i % 2])).host();
        assertThat(cluster.findNode(host)).isLessThan(2);
        assertThat(cluster.create(3, ref, Placement.PRIMARY))
            .isEqualTo(new Outcome.Refused<>(Refusal.ALREADY_EXISTS));
      }
    }
  }

  @Test
  void refusesNothingBecauseOfANodeWithoutAnApplication() {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 4)
            .addNodeApplication(node -> node == 3 ? builder -> {} : b -> b.addKind(counterKind))
            .start()) {
      for (ActorRef<Long, Long> ref : getCounters(40)) {
        assertThat(getValue(cluster.ask(3, ref, 0L))).isEqualTo(1);
      }
      assertThat(cluster.getProcess(3).getDataLoop().getStatus().routing().bounceCount()).isZero();
    }
  }

  @Test
  void refusesAKindAsUnavailableWhileItsOnlyHostDrains() {
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> node == 0).start()) {
      ActorRef<Command, Long> busy = ledger.createOn(cluster, 0, "busy-", 1).get(0);
      getValue(cluster.ask(0, busy, ledger.createScript(ActorContext::holdMigration)));

      cluster.leave(0).runFor(Duration.ofSeconds(2));

      assertThat(cluster.ask(1, getCounters(1).get(0), 0L))
          .isEqualTo(new Outcome.Refused<>(Refusal.UNAVAILABLE));
    }
  }

  @Test
  void rollsBackAKindWithoutLosingOtherActors() {
    boolean[] hasCounters = {true, true, true};
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> hasCounters[node]).start()) {
      List<ActorRef<Command, Long>> sessions =
          IntStream.range(0, 600).mapToObj(i -> ledger.onDemandKind.getRef("s" + i)).toList();
      List<ActorRef<Long, Long>> counters = getCounters(300);
      cluster.execute(0, system -> sessions.forEach(ref -> system.tell(ref, new Append(7))));
      cluster.execute(0, system -> counters.forEach(ref -> system.tell(ref, 0L)));
      cluster.runFor(Duration.ofSeconds(1));

      for (int node = 0; node < 3; node++) {
        if (node == 2) {
          assertThat(lostNames).isEmpty();
          counters.forEach(ref -> assertThat(getValue(cluster.ask(0, ref, 0L))).isEqualTo(2));
        }
        drain(cluster, node, Duration.ofSeconds(3));
        hasCounters[node] = false;
        cluster.restart(node).runFor(Duration.ofMillis(10)).runUntilConverged(TIMEOUT);
      }

      assertThat(lostNames)
          .containsExactlyInAnyOrderElementsOf(counters.stream().map(ActorRef::getName).toList());
      assertThat(cluster.ask(0, counters.get(0), 0L))
          .isEqualTo(new Outcome.Refused<>(Refusal.UNKNOWN_KIND));
      sessions.forEach(
          ref -> assertThat(getValue(cluster.ask(0, ref, new Append(8)))).isEqualTo(2));
    }
  }

  @Test
  void reportsAStateThatIsTooLargeButNotAnActorWithoutState() {
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> true).start()) {
      createCounter(cluster, 1, "oversized");
      createCounter(cluster, 1, "stateless");
      ActorRef<Long, Long> ordinary = createCounter(cluster, 1, "ordinary");

      drain(cluster, 1, Duration.ofSeconds(3));

      assertThat(lostNames).containsExactly("oversized");
      assertThat(getValue(cluster.ask(0, ordinary, 0L))).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"busy", "stateless"})
  void answersEveryCallOfAnActorThatIsNeverIdle(String name) {
    try (SimulatedCluster cluster = createBuilder(1, 4, node -> true).start()) {
      ActorRef<Long, Long> ref = createCounter(cluster, 1, name);
      for (int client = 0; client < 18; client++) {
        cluster.execute(0, system -> callRepeatedly(system, ref));
      }

      for (int node = 1; node < 4; node++) {
        drain(cluster.runFor(Duration.ofSeconds(1)), node, Duration.ofSeconds(5));
        cluster.restart(node).runFor(Duration.ofMillis(10)).runUntilConverged(TIMEOUT);
      }
      isCalling = false;
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(outcomes).hasSizeGreaterThan(150).allMatch(Outcome.Ok.class::isInstance);
      assertThat(lostNames).isEmpty();
      if (name.equals("busy")) {
        assertThat(getValue(cluster.ask(0, ref, 0L))).isEqualTo(outcomes.size() + 2);
      }
    }
  }

  @Test
  void waitsForAReplyUntilItsCallersOwnTimeout() {
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> true).start()) {
      ActorRef<Long, Long> slow = createCounter(cluster, 1, "slow");
      ActorRef<Long, Long> silent = createCounter(cluster, 1, "silent");
      cluster.execute(0, system -> system.ask(slow, 8_000_000_000L, TIMEOUT, outcomes::add));
      cluster.execute(0, system -> system.ask(silent, -1L, outcome -> {}));

      drain(cluster, 1, Duration.ofSeconds(12));

      assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
      assertThat(lostNames).isEmpty();
    }
  }

  @Test
  void reportsARequestThatItCannotWaitFor() {
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> true).start()) {
      ActorRef<Long, Long> ref = createCounter(cluster, 1, "silent");
      cluster.execute(0, system -> system.ask(ref, -1L, Duration.ofMinutes(5), outcome -> {}));

      drain(cluster, 1, Duration.ofSeconds(20));

      assertThat(lostNames).containsExactly("silent");
      assertThat(getValue(cluster.ask(0, ref, 0L))).isEqualTo(3);
    }
  }

  @Test
  void keepsServingActorsThatNoMemberHasRoomFor() {
    try (SimulatedCluster cluster =
        createBuilder(1, 2, node -> true).setConfig("actor.max_count", "5").start()) {
      List<ActorRef<Long, Long>> refs =
          IntStream.range(0, 7).mapToObj(i -> createCounter(cluster, i / 4, "c" + i)).toList();

      cluster.forceLeave(1).runFor(Duration.ofSeconds(5));
      refs.forEach(ref -> assertThat(getValue(cluster.ask(0, ref, 0L))).isEqualTo(2));
      cluster.runUntil("node=1 to stop", TIMEOUT, () -> !cluster.isRunning(1));

      assertThat(lostNames).hasSize(2);
    }
  }

  @Test
  void keepsTheStateThatACrashedTargetNeverClaimed() {
    try (SimulatedCluster cluster = createBuilder(1, 7, node -> node < 3).start()) {
      List<ActorRef<Long, Long>> refs =
          IntStream.range(0, 60).mapToObj(i -> createCounter(cluster, 1, "c" + i)).toList();

      cluster.leave(1).runFor(Duration.ofMillis(90)).crash(2);
      cluster.runUntil("node=1 to stop", TIMEOUT, () -> !cluster.isRunning(1));
      cluster.runUntilConverged(TIMEOUT);

      // Only the names whose primary was the crashed target lack the proof that it never ran them.
      assertThat(lostNames).hasSizeLessThan(20);
      for (ActorRef<Long, Long> ref : refs) {
        assertThat(getValue(cluster.ask(0, ref, 0L)))
            .as("count of %s", ref)
            .isEqualTo(lostNames.contains(ref.getName()) ? 1 : 2);
      }
    }
  }

  @Test
  void movesAnActorOfACycleThatClientsKeepCalling() {
    ActorKind<Long, Long> kind = ActorKind.of("ring", Codecs.LONG, Codecs.LONG, RingMember::new);
    try (SimulatedCluster cluster =
        createBuilder(1, 4, node -> false)
            .addApplication(builder -> builder.addKind(kind))
            .setConfig("placement.enabled", "false")
            .start()) {
      for (int index = 0; index < 3; index++) {
        getValue(cluster.create(index + 1, kind.getRef("member-" + index), Placement.LOCAL));
      }
      cluster.execute(
          0,
          system ->
              system.scheduleAtFixedRate(
                  100_000,
                  (skippedCount, latenessNanos) -> {
                    if (isCalling) {
                      system.ask(kind.getRef("member-0"), 6L, outcomes::add);
                    }
                  }));

      drain(cluster.runFor(Duration.ofMillis(50)), 1, Duration.ofSeconds(2));

      isCalling = false;
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(outcomes).hasSizeGreaterThan(1_000).allMatch(Outcome.Ok.class::isInstance);
      assertThat(lostNames).isEmpty();
    }
  }

  @Test
  void movesAnActorElsewhereIfItFailsToStartOnItsTarget() {
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> false).start()) {
      List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 1, "actor-", 20);
      for (ActorRef<Command, Long> ref : refs) {
        getValue(cluster.ask(0, ref, new Append(1)));
        ledger.startScripts.put(
            ref.getName(),
            context -> {
              if (cluster.findNode(context.getNodeAddress()) == 2) {
                throw new IllegalStateException("expected by the test");
              }
            });
      }

      drain(cluster, 1, Duration.ofSeconds(3));

      assertThat(refs).anyMatch(ref -> ledger.findActors(ref).size() > 2);
      assertThat(lostNames).isEmpty();
      refs.forEach(ref -> assertThat(getValue(cluster.ask(0, ref, new Append(2)))).isEqualTo(2));
    }
  }

  @Test
  @ExpectedToFail(
      value = "F31: a drain loses a state of over 256 MiB",
      withExceptions = AssertionError.class)
  void movesAStateOfAnyLength() {
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> true).start()) {
      createCounter(cluster, 1, "oversized");

      drain(cluster, 1, Duration.ofSeconds(30));

      assertThat(lostNames).isEmpty();
    }
  }

  /** At this rate the default limit of 2 million actors moves within the default timeout. */
  @Test
  void movesAtLeast67000SmallStatesASecond() {
    try (SimulatedCluster cluster = createBuilder(1, 3, node -> true).start()) {
      List<ActorRef<Long, Long>> refs = getCounters(170_000);
      for (int index = 0; index < refs.size(); index += 1_000) {
        List<ActorRef<Long, Long>> batch = refs.subList(index, index + 1_000);
        cluster.execute(1, system -> batch.forEach(ref -> system.create(ref, Placement.LOCAL)));
        cluster.runFor(Duration.ofMillis(50));
      }
      moves.stoppedNames.clear(); // Rebalancing has already moved some.

      drain(cluster, 1, Duration.ofSeconds(2));

      assertThat(lostNames).isEmpty();
      assertThat(moves.stoppedNames.size()).isGreaterThanOrEqualTo(2 * 67_000);
    }
  }
}
