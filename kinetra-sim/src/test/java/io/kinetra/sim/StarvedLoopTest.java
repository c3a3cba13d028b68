package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.sim.fabric.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A data loop that lacks the time for its actors' timers answers requests, or else is replaced. */
class StarvedLoopTest {
  private static final int STARVED_NODE = 3;
  private static final int MATCH_COUNT = 2_000;
  private static final int SEAT_COUNT = 3;
  private static final int CALLED_COUNT = 20;
  private static final long MILLISECOND = 1_000_000;
  private static final long PERIOD_NANOS = 100 * MILLISECOND;

  /** The time of a tick and its messages at normal speed. */
  private static final long TICK_NANOS = (1 + SEAT_COUNT) * 200;

  /** Asks for a reply from a timer. */
  private static final long DEFERRED = 1;

  /** Asks for three timers, of which the second is cancelled while it is overdue. */
  private static final long SEQUENCE = 2;

  private final ActorKind<Long, Long> seatKind =
      ActorKind.of("seat", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});
  private final ActorKind<Long, Long> matchKind =
      ActorKind.of("match", Codecs.LONG, Codecs.LONG, Match::new).withActivationOnDemand();
  private final ActorKind<Long, Long> clockKind =
      ActorKind.of("clock", Codecs.LONG, Codecs.LONG, Clock::new);
  private final int[] tickCounts = new int[MATCH_COUNT];
  private final List<String> expiries = new ArrayList<>();
  private final List<Long> latencies = new ArrayList<>();
  private long maxClockLatenessNanos;
  private SimulatedCluster cluster;

  private final class Match implements Actor<Long, Long> {
    private Runnable cancelSecond = () -> {};

    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      String name = context.getSelf().getName();
      List<ActorRef<Long, Long>> seats = listSeats(name);
      context.scheduleAtFixedRate(
          PERIOD_NANOS,
          (skippedCount, latenessNanos) -> {
            tickCounts[Integer.parseInt(name)]++;
            seats.forEach(seat -> context.tell(seat, 0L));
          });
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      if (message == SEQUENCE) {
        context.schedule(MILLISECOND, () -> expiries.add("first"));
        var second = context.schedule(2 * MILLISECOND, () -> expiries.add("second"));
        context.schedule(3 * MILLISECOND, () -> expiries.add("third"));
        cancelSecond = second::cancel;
      } else if (message == DEFERRED) {
        cancelSecond.run();
        context.schedule(
            MILLISECOND,
            () -> {
              expiries.add("reply");
              reply.send(0L);
            });
      } else {
        reply.send(0L);
      }
    }
  }

  private final class Clock implements Actor<Long, Long> {
    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      context.scheduleAtFixedRate(
          PERIOD_NANOS,
          (skippedCount, latenessNanos) ->
              maxClockLatenessNanos = Math.max(maxClockLatenessNanos, latenessNanos));
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {}
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "factor={0} stallMillis={1} isCold={2}")
  @CsvSource({"500, 0, false", "2000, 0, false", "500, 50, false", "100, 0, true"})
  void answersEveryRequestBesideLateTicks(int factor, int stallMillis, boolean isCold) {
    startMatches(MATCH_COUNT);
    getStarvedProcess().slowDataLoop(factor, stallMillis * MILLISECOND);
    if (isCold) {
      getStarvedProcess().discardCompiledCode();
    }

    int requestCount = callMatches(20);

    assertThat(latencies).hasSize(requestCount);
    assertThat(latencies).allMatch(nanos -> nanos < 500 * MILLISECOND);
    assertThat(countEvictions()).isZero();
  }

  @Test
  void spendsItsTimeOnTicksAndSharesThemEqually() {
    startMatches(MATCH_COUNT);
    getStarvedProcess().slowDataLoop(200, 0);
    Arrays.fill(tickCounts, 0);

    callMatches(10);

    long capacity = 12_000 * MILLISECOND / (200 * TICK_NANOS);
    var statistics = IntStream.of(tickCounts).summaryStatistics();
    assertThat(statistics.getSum()).isBetween(capacity * 6 / 10, capacity);
    assertThat((double) statistics.getMin()).isGreaterThan(0.8 * statistics.getAverage());
  }

  @Test
  void keepsTheTimersOfAnotherKindOnTime() {
    startMatches(MATCH_COUNT);
    cluster.create(STARVED_NODE, clockKind.getRef("clock"), Placement.LOCAL);
    getStarvedProcess().slowDataLoop(500, 0);

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(maxClockLatenessNanos).isBetween(1L, 20 * MILLISECOND);
  }

  @Test
  void runsTheTimerOfARequestAtOnceAfterTheActorsEarlierOnes() {
    startMatches(MATCH_COUNT);
    getStarvedProcess().slowDataLoop(2_000, 0);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.execute(0, system -> system.tell(matchKind.getRef("7"), SEQUENCE));
    cluster.runFor(Duration.ofMillis(500));
    assertThat(expiries).as("the timers wait behind the ticks").isEmpty();

    assertThat(cluster.ask(0, matchKind.getRef("7"), DEFERRED)).isInstanceOf(Outcome.Ok.class);

    cluster.runFor(Duration.ofSeconds(10));
    assertThat(expiries).containsExactly("first", "third", "reply");
  }

  @ParameterizedTest(name = "turnMillis={0}")
  @ValueSource(ints = {450, 600, 800})
  void staysWhileItsTurnsLeaveTimeForAnswers(int turnMillis) {
    startMatches(CALLED_COUNT);
    getStarvedProcess().slowDataLoop(1, turnMillis * MILLISECOND);

    int requestCount = callMatches(20);

    assertThat(latencies).hasSizeGreaterThan(requestCount * 7 / 10);
    assertThat(countEvictions()).isZero();
  }

  @ParameterizedTest(name = "factor={0} turnMillis={1}")
  @CsvSource({"1, 1200", "1, 3000", "100000, 0"})
  void isRoutedAroundOnceItCannotAnswer(int factor, int turnMillis) {
    startMatches(CALLED_COUNT);
    getStarvedProcess().slowDataLoop(factor, turnMillis * MILLISECOND);

    callMatches(12);

    for (int index = 0; index < CALLED_COUNT; index++) {
      assertThat(cluster.ask(0, matchKind.getRef(Integer.toString(index)), 0L))
          .isInstanceOfSatisfying(
              Outcome.Ok.class,
              ok -> assertThat(cluster.findNode(ok.host())).isNotEqualTo(STARVED_NODE));
    }
  }

  /** Each change of the view makes the host scan its names. */
  @Test
  void answersWhileItScansItsNamesForNewViews() {
    startMatches(MATCH_COUNT);
    getStarvedProcess().slowDataLoop(150, 0);
    cluster.runFor(Duration.ofSeconds(1)).kill(2);

    int requestCount = callMatches(20);

    assertThat(latencies).hasSizeGreaterThan(requestCount * 8 / 10);
    assertThat(countEvictions()).isOne();
  }

  private void startMatches(int matchCount) {
    cluster =
        SimulatedCluster.builder(1, 5)
            .setConfig("placement.enabled", "false")
            .addApplication(
                builder -> builder.addKind(matchKind).addKind(seatKind).addKind(clockKind))
            .start();
    for (int index = 0; index < matchCount; index++) {
      String name = Integer.toString(index);
      cluster.execute(
          STARVED_NODE,
          system -> {
            listSeats(name).forEach(seat -> system.create(seat, Placement.LOCAL, outcome -> {}));
            system.create(matchKind.getRef(name), Placement.LOCAL, outcome -> {});
          });
      cluster.runFor(Duration.ofNanos(PERIOD_NANOS / matchCount));
    }
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getStarvedProcess().getDataLoop().getActorCount())
        .isEqualTo(matchCount * (1 + SEAT_COUNT));
  }

  private List<ActorRef<Long, Long>> listSeats(String matchName) {
    return IntStream.range(0, SEAT_COUNT)
        .mapToObj(seat -> seatKind.getRef(matchName + "-" + seat))
        .toList();
  }

  /** Returns the number of requests, and adds those that succeed to {@link #latencies}. */
  private int callMatches(int seconds) {
    int requestCount = 10 * seconds;
    for (int index = 0; index < requestCount; index++) {
      ActorRef<Long, Long> target = matchKind.getRef(Integer.toString(index % CALLED_COUNT));
      cluster.execute(
          0,
          system -> {
            long startNanos = system.getNanoTime();
            system.ask(
                target,
                0L,
                outcome -> {
                  if (outcome instanceof Outcome.Ok) {
                    latencies.add(system.getNanoTime() - startNanos);
                  }
                });
          });
      cluster.runFor(Duration.ofMillis(100));
    }
    cluster.runFor(Duration.ofSeconds(2));
    return requestCount;
  }

  private SimulatedProcess getStarvedProcess() {
    return cluster.getProcess(STARVED_NODE);
  }

  private long countEvictions() {
    return cluster.finish().membership().evictionCount();
  }
}
