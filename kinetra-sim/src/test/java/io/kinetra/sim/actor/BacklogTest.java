package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One-way messages are dropped if their backlog keeps growing, and not because they have waited.
 */
class BacklogTest {
  private static final long MILLI = 1_000_000;

  /** Takes 1 ms. A positive message holds the later ones for that many seconds. */
  private static final long WORK = 0;

  private static final long READ = -1;
  private static final long STOP = -2;

  private final ActorKind<Long, Long> kind =
      ActorKind.<Long, Long>of("worker", Codecs.LONG, Codecs.LONG, () -> this::handleMessage)
          .withActivationOnDemand();
  private final ActorRef<Long, Long> worker = kind.getRef("a");
  private final List<DeadLetter> deadLetters = new ArrayList<>();
  private final List<Outcome<Long>> outcomes = new ArrayList<>();
  private SimulatedCluster cluster = startCluster("32MiB");
  private int burstSize;
  private int sentCount;
  private int handledCount;

  private SimulatedCluster startCluster(String maxHeldSize) {
    return SimulatedCluster.builder(1, 3)
        .setConfig("routing.max_held_size", maxHeldSize)
        .addApplication(
            builder ->
                builder
                    .addKind(kind)
                    .addDeadLetterHandler((system, letter) -> deadLetters.add(letter)))
        .start();
  }

  private void handleMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
    if (message == WORK) {
      handledCount++;
      cluster.getProcess(cluster.findNode(context.getNodeAddress())).spendCpu(MILLI);
    } else if (message == STOP) {
      context.stop();
    } else if (message > 0) {
      context.schedule(Duration.ofSeconds(message), context.holdMessages()::cancel);
    }
    reply.send(message);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Sends one-way messages in bursts, and 20 requests a second, from node 1 to node 0. */
  private void startLoad(int messagesPerSecond, int periodMillis) {
    getValue(cluster.create(0, worker, Placement.LOCAL));
    burstSize = messagesPerSecond * periodMillis / 1_000;
    cluster.execute(
        1,
        system -> {
          system.scheduleAtFixedRate(
              periodMillis * MILLI,
              (skippedCount, latenessNanos) -> {
                for (int index = 0; index < burstSize; index++) {
                  sentCount += system.tell(worker, WORK) ? 1 : 0;
                }
              });
          system.scheduleAtFixedRate(
              50 * MILLI, (skippedCount, latenessNanos) -> system.ask(worker, READ, outcomes::add));
        });
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void tell(long message, int count) {
    for (int index = 0; index < count; index++) {
      cluster.execute(1, system -> system.tell(worker, message));
    }
  }

  private void assertAllHandledAfter(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
    burstSize = 0;
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(deadLetters.size()).isZero();
    assertThat(handledCount).isEqualTo(sentCount);
  }

  @Test
  void dropsNothingAfterPauses() {
    startLoad(200, 50);

    for (int round = 0; round < 5; round++) {
      cluster.runFor(Duration.ofMillis(6_051)).pause(0).runFor(Duration.ofMillis(1_900)).resume(0);
    }

    assertAllHandledAfter(5);
  }

  @Test
  void answersWithin5SecondsAfterAPauseAt90PercentLoad() {
    assertAnswersAfterPause(900, /* periodMillis= */ 10);
  }

  @Test
  void answersWithin5SecondsAfterAPauseAt90PercentLoadInBursts() {
    assertAnswersAfterPause(900, /* periodMillis= */ 100);
  }

  @Test
  void answersWithin5SecondsAfterAPauseAt80PercentLoadInLongBursts() {
    assertAnswersAfterPause(800, /* periodMillis= */ 500);
  }

  @Test
  void answersWithin5SecondsAfterAPauseAt95PercentLoad() {
    assertAnswersAfterPause(950, /* periodMillis= */ 100);
  }

  private void assertAnswersAfterPause(int messagesPerSecond, int periodMillis) {
    startLoad(messagesPerSecond, periodMillis);

    cluster.pause(0).runFor(Duration.ofMillis(1_800)).resume(0).runFor(Duration.ofSeconds(5));
    outcomes.clear();

    assertAllHandledAfter(messagesPerSecond > 900 ? 50 : 25);
    assertThat(outcomes).isNotEmpty().allMatch(Outcome.Ok.class::isInstance);
  }

  @Test
  void dropsNothingAfterAHoldOf12Seconds() {
    startLoad(200, 50);

    tell(12, 1);
    tell(STOP, 1);

    assertAllHandledAfter(20);
  }

  @Test
  void dropsNothingOfABurstThatNeedsRestartsFor25Seconds() {
    getValue(cluster.create(0, worker, Placement.LOCAL));

    for (int index = 0; index < 25; index++) {
      tell(1, 1);
      tell(STOP, 3);
    }
    tell(WORK, 1);
    sentCount++;

    assertAllHandledAfter(30);
  }

  @Test
  void dropsNoAcceptedMessageOfARedirectThatFillsTheHeldLimit() {
    cluster.close();
    cluster = startCluster("1KiB");
    List<ActorRef<Long, Long>> refs =
        IntStream.range(0, 10).mapToObj(index -> kind.getRef("b" + index)).toList();
    refs.forEach(ref -> getValue(cluster.create(0, ref, Placement.LOCAL)));

    cluster.execute(
        1,
        system -> {
          for (int index = 0; index < 500; index++) {
            sentCount += system.tell(refs.get(index % refs.size()), WORK) ? 1 : 0;
          }
        });

    assertAllHandledAfter(2);
  }

  @ParameterizedTest(name = "messagesPerSecond={0}, periodMillis={1}")
  @CsvSource({"1200,10", "3000,10", "10000,10", "3000,1000"})
  void keepsAnsweringUnderOverloadAndRecovers(int messagesPerSecond, int periodMillis) {
    startLoad(messagesPerSecond, periodMillis);
    cluster.runFor(Duration.ofSeconds(17));

    assertThat(handledCount).isGreaterThan(14_000);
    assertThat(deadLetters).map(DeadLetter::reason).containsOnly(Refusal.OVERLOADED);
    burstSize = 0;
    cluster.runFor(Duration.ofSeconds(5));
    outcomes.clear();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(outcomes).isNotEmpty().allMatch(Outcome.Ok.class::isInstance);
    assertThat(handledCount + deadLetters.size()).isEqualTo(sentCount);
  }
}
