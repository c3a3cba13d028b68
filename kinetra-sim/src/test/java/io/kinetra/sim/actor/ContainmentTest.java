package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.DataLoop;
import io.kinetra.core.data.hosting.EffectStatus;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One actor, or one burst of work, costs the others a bounded delay and costs no node its
 * membership.
 */
class ContainmentTest {
  private static final long MILLI = 1_000_000;
  private static final Effect<Long, Long> HANG =
      new Effect<>("hang", Codecs.LONG, Codecs.LONG)
          .withMaxConcurrency(2)
          .withTimeout(Duration.ofSeconds(5));
  private static final Effect<Long, Long> DOUBLE = new Effect<>("double", Codecs.LONG, Codecs.LONG);

  /** A message that makes its actor send itself two more. */
  private static final long SELF_FEEDING = -1;

  private final List<Long> probeLatencies = new ArrayList<>();
  private final List<Outcome<Long>> probeFailures = new ArrayList<>();
  private SimulatedCluster cluster;
  private ActorKind<Long, Long> kind;
  private long handledCount;

  /** Takes as many nanoseconds as its message says. */
  private final class Worker implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long nanos, Reply<Long> reply) {
      handledCount++;
      if (nanos == SELF_FEEDING) {
        context.tell(context.getSelf(), nanos);
        context.tell(context.getSelf(), nanos);
      }
      cluster
          .getProcess(cluster.findNode(context.getNodeAddress()))
          .spendCpu(nanos == SELF_FEEDING ? 20_000 : nanos);
      reply.send(nanos);
    }
  }

  private void startCluster(boolean isParallel) {
    kind = ActorKind.of("worker", Codecs.LONG, Codecs.LONG, Worker::new);
    kind = isParallel ? kind.withParallelExecution() : kind;
    cluster =
        SimulatedCluster.builder(1, 3)
            .setConfig("actor.max_mailbox_size", "16MiB")
            .addApplication(
                builder ->
                    builder
                        .addKind(kind)
                        .addEffect(HANG, EffectHandler.ofAsync(input -> new CompletableFuture<>()))
                        .addEffect(
                            DOUBLE,
                            EffectHandler.ofAsync(
                                input -> CompletableFuture.completedFuture(2 * input))))
            .start();
  }

  @AfterEach
  void checkThatNoNodeWasEvicted() {
    assertThat(cluster.finish().membership().evictionCount()).isZero();
    assertThat(cluster.getViolations()).isEmpty();
  }

  private List<ActorRef<Long, Long>> createOnFirstNode(String prefix, int count) {
    List<ActorRef<Long, Long>> refs =
        IntStream.range(0, count).mapToObj(index -> kind.getRef(prefix + index)).toList();
    List<Outcome<Owner>> outcomes = new ArrayList<>();
    cluster.execute(
        0, system -> refs.forEach(ref -> system.create(ref, Placement.LOCAL, outcomes::add)));
    cluster.runUntil("all creations", Duration.ofSeconds(2), () -> outcomes.size() == count);
    outcomes.forEach(Ledger::getValue);
    return refs;
  }

  /** Asks cheap actors on the first node, from the second, every 10 ms. */
  private void startProbes() {
    List<ActorRef<Long, Long>> probes = createOnFirstNode("probe-", 10);
    probes.forEach(probe -> getValue(cluster.ask(1, probe, 0L)));
    cluster.execute(
        1,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(10),
                (skippedCount, latenessNanos) -> {
                  long startNanos = system.getNanoTime();
                  system.ask(
                      probes.get(probeLatencies.size() % probes.size()),
                      0L,
                      outcome -> {
                        probeLatencies.add(system.getNanoTime() - startNanos);
                        if (!(outcome instanceof Outcome.Ok)) {
                          probeFailures.add(outcome);
                        }
                      });
                }));
  }

  /** Checks the probes after the first ten, during which the node learns which actors are slow. */
  private void assertProbesAnsweredWithin(long maxNanos) {
    assertThat(probeFailures).isEmpty();
    assertThat(probeLatencies.subList(10, probeLatencies.size()))
        .hasSizeGreaterThan(100)
        .allMatch(nanos -> nanos <= maxNanos, "at most " + maxNanos + " ns");
  }

  @ParameterizedTest(name = "isParallel={0}, handlerMicros={1}")
  @CsvSource({"true,50", "true,1000", "true,50000", "false,50", "false,1000", "false,50000"})
  void servesOtherNamesBesideOneWithThreeTimesTheLoadOfACore(
      boolean isParallel, long handlerMicros) {
    startCluster(isParallel);
    ActorRef<Long, Long> hot = createOnFirstNode("hot-", 1).get(0);
    long handlerNanos = handlerMicros * 1_000;
    int[] counts = new int[3];
    startProbes();
    for (int node = 0; node < 3; node++) {
      cluster.execute(
          node,
          system ->
              system.scheduleAtFixedRate(
                  handlerNanos,
                  (skippedCount, latenessNanos) -> {
                    for (long index = 0; index <= skippedCount; index++) {
                      system.ask(
                          hot,
                          handlerNanos,
                          outcome ->
                              counts[
                                  outcome instanceof Outcome.Ok
                                      ? 0
                                      : outcome instanceof Outcome.Refused ? 1 : 2]++);
                    }
                  }));
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertProbesAnsweredWithin(5 * MILLI + (isParallel ? 0 : 2 * handlerNanos));
    assertThat(counts[0] * handlerNanos)
        .as("handler time of the answered requests")
        .isGreaterThan(2_000 * MILLI);
    assertThat(counts[1]).as("refused").isPositive();
    assertThat(counts[2]).as("unknown").isZero();
  }

  @ParameterizedTest(name = "isParallel={0}")
  @ValueSource(booleans = {true, false})
  void handlesEveryMessageOfABroadcastThatTakesThirtySeconds(boolean isParallel) {
    startCluster(isParallel);
    List<ActorRef<Long, Long>> targets = createOnFirstNode("target-", 10_000);
    startProbes();
    long handledBefore = handledCount;

    cluster.execute(0, system -> targets.forEach(target -> system.tell(target, 3 * MILLI)));
    cluster.runFor(Duration.ofSeconds(isParallel ? 11 : 32)); // Three workers share the load.

    assertProbesAnsweredWithin(15 * MILLI);
    assertThat(handledCount - handledBefore)
        .isGreaterThanOrEqualTo(targets.size() + probeLatencies.size());
  }

  @ParameterizedTest(name = "isParallel={0}")
  @ValueSource(booleans = {true, false})
  void answersOrRefusesEachOfNineHundredLocalCallersOfASlowActor(boolean isParallel) {
    startCluster(isParallel);
    ActorRef<Long, Long> slow = createOnFirstNode("slow-", 1).get(0);
    startProbes();
    List<Outcome<Long>> outcomes = new ArrayList<>();

    cluster.execute(
        0,
        system ->
            IntStream.range(0, 900).forEach(index -> system.ask(slow, 50 * MILLI, outcomes::add)));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(outcomes).hasSize(900).noneMatch(Outcome.Unknown.class::isInstance);
    assertThat(outcomes).filteredOn(Outcome.Ok.class::isInstance).hasSizeBetween(18, 22);
    assertProbesAnsweredWithin(isParallel ? 5 * MILLI : 105 * MILLI);
  }

  @Test
  void answersSomeRequestsOfAnActorThatOneWayMessagesOverload() {
    startCluster(true);
    ActorRef<Long, Long> busy = createOnFirstNode("busy-", 1).get(0);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    cluster.execute(
        1,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(5),
                (skippedCount, latenessNanos) -> system.tell(busy, 10 * MILLI)));
    cluster.runFor(Duration.ofSeconds(3));

    cluster.execute(
        2,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(97),
                (skippedCount, latenessNanos) -> system.ask(busy, 0L, outcomes::add)));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(outcomes)
        .filteredOn(Outcome.Ok.class::isInstance)
        .hasSizeGreaterThan(outcomes.size() / 5);
  }

  @ParameterizedTest(name = "isParallel={0}")
  @ValueSource(booleans = {true, false})
  void dropsNoCheapMessageAfterOneHandlerHasStalled(boolean isParallel) {
    startCluster(isParallel);
    ActorRef<Long, Long> cheap = createOnFirstNode("cheap-", 1).get(0);
    List<Integer> acceptedIndexes = new ArrayList<>();

    for (int burstIndex = 0; burstIndex < 200; burstIndex++) {
      long firstNanos = burstIndex == 10 ? 1_500 * MILLI : 5_000;
      cluster.execute(
          1,
          system ->
              IntStream.range(0, 100)
                  .filter(index -> system.tell(cheap, index == 0 ? firstNanos : 5_000))
                  .forEach(acceptedIndexes::add));
      cluster.runFor(Duration.ofMillis(20));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(handledCount).isGreaterThan(10_000).isEqualTo(acceptedIndexes.size());
  }

  @Test
  void letsARequestWithALongTimeoutWaitLonger() {
    startCluster(true);
    ActorRef<Long, Long> slow = createOnFirstNode("slow-", 1).get(0);
    List<Outcome<Long>> outcomes = new ArrayList<>();

    cluster.execute(
        1,
        system ->
            IntStream.range(0, 100)
                .forEach(
                    index -> system.ask(slow, 50 * MILLI, Duration.ofSeconds(20), outcomes::add)));
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(outcomes).hasSize(100).allMatch(Outcome.Ok.class::isInstance);
  }

  @ParameterizedTest(name = "isParallel={0}")
  @ValueSource(booleans = {true, false})
  void boundsTheMailboxOfAnActorThatFeedsItself(boolean isParallel) {
    startCluster(isParallel);
    ActorRef<Long, Long> feeder = createOnFirstNode("feeder-", 1).get(0);
    startProbes();

    cluster.execute(0, system -> system.tell(feeder, SELF_FEEDING));
    cluster.runFor(Duration.ofSeconds(3));

    assertProbesAnsweredWithin(5 * MILLI);
    DataLoop loop = cluster.getProcess(0).getDataLoop();
    assertThat(loop.getStatus().executors().mailboxBytes()).isBetween(1L << 20, 5L << 20);
    assertThat(loop.getStatus().executors().kinds().get(0).overloadedCount()).isPositive();
    assertThat(loop.startActorScan().findHottestActors(1))
        .singleElement()
        .satisfies(
            load -> {
              assertThat(load.name()).isEqualTo("feeder-0");
              assertThat(load.coreShare()).isBetween(0.4, 1.0);
            });
  }

  @Test
  void endsTheCallsOfAHangingEffectByTheirDeadlineAndRunsOthersMeanwhile() {
    startCluster(true);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    cluster.execute(
        0,
        system ->
            IntStream.range(0, 100).forEach(index -> system.runEffect(HANG, 0L, outcomes::add)));

    Outcome<Long> other =
        cluster.call(0, (system, callback) -> system.runEffect(DOUBLE, 21L, callback));
    assertThat(getValue(other)).isEqualTo(42);
    assertThat(cluster.getProcess(0).getDataLoop().getStatus().executors().effects())
        .filteredOn(effect -> effect.name().equals("hang"))
        .singleElement()
        .extracting(EffectStatus::startedCount)
        .isEqualTo(2L);
    assertThat(outcomes).isEmpty();

    cluster.runFor(Duration.ofSeconds(5));
    assertThat(outcomes).hasSize(100).noneMatch(Outcome.Ok.class::isInstance);
    assertThat(outcomes).filteredOn(Outcome.Unknown.class::isInstance).hasSize(2);
  }
}
