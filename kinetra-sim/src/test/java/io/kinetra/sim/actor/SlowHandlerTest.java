package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Handlers that block the data loop for less than {@code actor.handler_timeout}. */
class SlowHandlerTest {
  private static final long MILLI = 1_000_000;

  /** Takes as many milliseconds as its message says. */
  private final ActorKind<Long, Long> kind =
      ActorKind.of("worker", Codecs.LONG, Codecs.LONG, () -> this::handleMessage);

  private SimulatedCluster cluster = startCluster(1);
  private ActorRef<Long, Long> bystander = createActors("bystander-", 1).get(0);
  private long handledMillis;

  private SimulatedCluster startCluster(long seed) {
    return SimulatedCluster.builder(seed, 4)
        .addApplication(builder -> builder.addKind(kind))
        .start();
  }

  private void handleMessage(ActorContext<Long, Long> context, Long millis, Reply<Long> reply) {
    handledMillis += millis;
    cluster.getProcess(cluster.findNode(context.getNodeAddress())).spendCpu(millis * MILLI);
    reply.send(millis);
  }

  private List<ActorRef<Long, Long>> createActors(String prefix, int count) {
    List<ActorRef<Long, Long>> refs =
        IntStream.range(0, count).mapToObj(index -> kind.getRef(prefix + index)).toList();
    refs.forEach(ref -> getValue(cluster.create(0, ref, Placement.LOCAL)));
    return refs;
  }

  /**
   * Creates actors on node 0, and asks them in turn from node 1; returns the growing list of
   * outcomes.
   */
  private List<Outcome<Long>> startRequests(int actorCount, long handlerMillis, long periodMillis) {
    List<ActorRef<Long, Long>> refs = createActors(handlerMillis + "-", actorCount);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    AtomicInteger requestCount = new AtomicInteger();
    cluster.execute(
        1,
        system ->
            system.scheduleAtFixedRate(
                periodMillis * MILLI,
                (skippedCount, latenessNanos) ->
                    system.ask(
                        refs.get(requestCount.getAndIncrement() % actorCount),
                        handlerMillis,
                        outcomes::add)));
    return outcomes;
  }

  @ParameterizedTest(name = "actorCount={0}, handlerMillis={1}, periodMillis={2}")
  @CsvSource({
    "1,500,500,95",
    "1,700,1000,95",
    "1,950,100,90",
    "1,1500,500,90",
    "1,3000,500,60",
    "1,4950,500,50",
    "3,3000,500,60",
    "200,500,500,95"
  })
  void keepsItsNodeAndAnswersOtherNames(
      int actorCount, long handlerMillis, long periodMillis, int minOkPercent) {
    List<Outcome<Long>> outcomes = startRequests(10, 0, 20);
    startRequests(actorCount, handlerMillis, periodMillis);

    cluster.runFor(Duration.ofSeconds(60));

    long okCount = outcomes.stream().filter(Outcome.Ok.class::isInstance).count();

    assertThat(cluster.finish().membership().evictionCount()).isZero();
    assertThat(100 * okCount / outcomes.size()).isGreaterThanOrEqualTo(minOkPercent);
    assertThat(handledMillis).isGreaterThan(20_000);
    assertThat(cluster.getViolations()).isEmpty();
  }

  @Test
  void evictsAHostThatEverNewNamesBlock() {
    List<ActorRef<Long, Long>> refs = createActors("slow-", 200);
    cluster.execute(1, system -> refs.forEach(ref -> system.tell(ref, 3_000L)));

    assertEvictedWithinFifteenSeconds();
  }

  @Test
  void evictsAHostWhoseHandlerDoesNotReturn() {
    startRequests(1, 60_000, 100);

    assertEvictedWithinFifteenSeconds();
  }

  @Test
  void defersAnActorForAtMostTheHandlerTimeoutAfterALongerTurn() {
    ActorRef<Long, Long> ref = createActors("starved-", 1).get(0);
    cluster.execute(0, system -> system.tell(ref, 40_000L));
    cluster.runFor(Duration.ofSeconds(55));
    List<Outcome<Long>> outcomes = new ArrayList<>();

    cluster.create(0, ref, Placement.LOCAL);
    cluster.execute(0, system -> system.ask(ref, 0L, outcomes::add));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
  }

  @Test
  void evictsAStarvedHostWhoseHandlersAreSlowToo() {
    startRequests(10, 1, 20);
    cluster.setCpuFactor(0, 3_000);

    assertEvictedWithinFifteenSeconds();
  }

  @Test
  void evictsAStarvedHostWithSlowHandlersUnderEachSeed() {
    evictStarvedHosts(2, 8);
  }

  @Test
  @ExpectedToFail(
      value = "the vouches for a starved leader can delay its fence beyond 15 s",
      withExceptions = AssertionError.class)
  void evictsAStarvedLeaderWithSlowHandlersUnderManySeeds() {
    evictStarvedHosts(9, 300);
  }

  private void evictStarvedHosts(long firstSeed, long lastSeed) {
    for (long seed = firstSeed; seed <= lastSeed; seed++) {
      cluster.close();
      cluster = startCluster(seed);
      bystander = createActors("bystander-", 1).get(0);
      evictsAStarvedHostWhoseHandlersAreSlowToo();
    }
  }

  private void assertEvictedWithinFifteenSeconds() {
    List<Outcome<Long>> outcomes = new ArrayList<>();
    cluster.execute(
        2,
        system ->
            system.scheduleAtFixedRate(
                100 * MILLI,
                (skippedCount, latenessNanos) -> system.ask(bystander, 0L, outcomes::add)));
    cluster.runUntil(
        "a free name",
        Duration.ofSeconds(15),
        () -> outcomes.contains(new Outcome.Refused<Long>(Refusal.NOT_FOUND)));
    assertThat(cluster.finish().membership().evictionCount()).isOne();
  }
}
