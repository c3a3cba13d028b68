package io.kinetra.core.data.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.random.SeededRandom;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PairTrackerTest {
  private static final long ROUND_NANOS = 250_000_000;

  private final SeededRandom random = new SeededRandom(1);
  private final List<TestActor> actors =
      IntStream.range(0, 1_000).mapToObj(i -> new TestActor("local-" + i)).toList();
  private final Map<ActorKey, TestActor> actorsByKey =
      actors.stream().collect(Collectors.toMap(TestActor::getKey, actor -> actor));
  private PairTracker tracker = new PairTracker(random, 100_000, 0);
  private long nowNanos;

  private void send(TestActor sender, ActorKey target) {
    if (tracker.isSampleDue()) {
      Traffic.Edge edge = tracker.addSample(sender, target, nowNanos);
      if (edge != null && actorsByKey.containsKey(target)) {
        tracker.addLocalReceipt(sender, edge, actorsByKey.get(target), nowNanos);
      }
    }
  }

  private void runRounds(int roundCount, Runnable round) {
    for (int i = 0; i < roundCount; i++) {
      round.run();
      nowNanos += ROUND_NANOS;
      tracker.maintain(nowNanos, actors.size(), IncrementalTask.STEP_SIZE);
    }
  }

  private void sendToRandomNames() {
    for (int i = 0; i < 10; i++) {
      actors.forEach(actor -> send(actor, ActorKey.of("test", "n" + random.nextInt(3_000_000))));
    }
  }

  @Test
  void keepsNothingOfRandomTraffic() {
    runRounds(40, this::sendToRandomNames);

    assertThat(tracker.getEdgeCount()).isZero();
    assertThat(tracker.getTracked()).isEmpty();
  }

  @Test
  void estimatesTheRateOfAHeavyPairAmidRandomTrafficAndForgetsItAfterwards() {
    TestActor sender = actors.get(0);
    ActorKey peer = ActorKey.of("test", "peer");
    runRounds(
        80,
        () -> {
          sendToRandomNames();
          IntStream.range(0, 100).forEach(i -> send(sender, peer));
        });

    assertThat(sender.traffic.edges)
        .singleElement()
        .satisfies(
            edge ->
                assertThat(sender.traffic.toRate(edge.messageCount, nowNanos))
                    .isCloseTo(400, withinPercentage(20)));

    runRounds(600, () -> {});
    assertThat(sender.traffic).isNull();
    assertThat(tracker.getEdgeCount()).isZero();
  }

  @Test
  void neverExceedsItsLimit() {
    tracker = new PairTracker(random, 100, 0);

    runRounds(20, () -> actors.forEach(actor -> send(actor, ActorKey.of("test", "peer"))));

    assertThat(tracker.getEdgeCount()).isEqualTo(100);
    assertThat(tracker.getTracked()).hasSize(100);
  }

  @Test
  void groupsAMatchWithItsSessionsButNotAcrossALightEdge() {
    runRounds(
        40,
        () -> {
          for (int member = 1; member <= 8; member++) {
            for (int match : new int[] {0, 10}) {
              for (int i = 0; i < 30; i++) {
                send(actors.get(match + member), actors.get(match).getKey());
              }
            }
          }
          send(actors.get(1), actors.get(11).getKey());
        });

    Groups groups = new Groups(actorsByKey::get, nowNanos);
    assertThat(
            actors.subList(1, 19).stream().map(groups::takeGroup).filter(group -> !group.isEmpty()))
        .extracting(group -> group.get(0).getKey().getName() + ":" + group.size())
        .containsExactly("local-0:9", "local-9:1", "local-10:9");
  }
}
