package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.scenario.NetworkSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small requests ask one host for three times the replies that its network carries. */
class LargeReplyOverloadTest {
  private static final long BYTES_PER_SECOND = 5_000_000;
  private static final ActorKind<Long, byte[]> KIND =
      ActorKind.of(
          "download",
          Codecs.LONG,
          Codecs.BYTES,
          () -> (context, length, reply) -> reply.send(new byte[length.intValue()]));

  private static ClusterBuilder createBuilder(long seed) {
    return SimulatedCluster.builder(seed, 4)
        .setMachineCount(4)
        .setNetwork(
            new NetworkSpec(
                500_000, 200_000, 0, 8 * BYTES_PER_SECOND, 512 << 10, 1_500, 0, List.of()))
        .addApplication(builder -> builder.addKind(KIND));
  }

  @Test
  @ExpectedToFail(
      value = "F58: the interface's queue lowers the admit share",
      withExceptions = AssertionError.class)
  void answersSmallRequestsBesideAPublisherThatExceedsTheNetwork() {
    ActorKind<Long, byte[]> publisherKind =
        ActorKind.of(
            "publisher",
            Codecs.LONG,
            Codecs.BYTES,
            () ->
                (context, length, reply) ->
                    context.scheduleAtFixedRate(
                        Duration.ofMillis(20),
                        (skippedCount, latenessNanos) ->
                            context.publish(new byte[length.intValue()])));
    SimulatedCluster cluster =
        createBuilder(1).addApplication(builder -> builder.addKind(publisherKind)).start();
    ActorRef<Long, byte[]> publisher = publisherKind.getRef("match");
    ActorRef<Long, byte[]> target = KIND.getRef("file");
    Stream.of(publisher, target).forEach(ref -> cluster.create(0, ref, Placement.LOCAL));
    List<Outcome<byte[]>> outcomes = new ArrayList<>();

    cluster.execute(
        1,
        system -> {
          system.watch(publisher, () -> {});
          system.tell(publisher, 200_000L);
          system.scheduleAtFixedRate(
              Duration.ofMillis(20),
              (skippedCount, latenessNanos) -> system.ask(target, 1L, outcomes::add));
        });
    cluster.runFor(Duration.ofSeconds(5));
    outcomes.clear();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(outcomes).hasSizeGreaterThan(400).allMatch(Outcome.Ok.class::isInstance);
  }

  @Test
  @ExpectedToFail(
      value = "F58: the interface's queue starves single links",
      withExceptions = AssertionError.class)
  void answersAtCapacityAndRefusesTheRestWithEverySeed() {
    for (long seed = 1; seed <= 20; seed++) {
      for (long replyBytes : List.of(20_000, 80_000, 400_000)) {
        answersAtCapacityAndRefusesTheRest(replyBytes, seed);
      }
    }
  }

  /** These cases pass, and show that an overloaded host does not stop answering altogether. */
  @ParameterizedTest(name = "replyBytes={0}, seed={1}")
  @CsvSource({"20000,1", "400000,1", "400000,4"})
  void answersAtCapacityAndRefusesTheRest(long replyBytes, long seed) {
    SimulatedCluster cluster = createBuilder(seed).start();
    ActorRef<Long, byte[]> target = KIND.getRef("file");
    assertThat(cluster.create(0, target, Placement.LOCAL)).isInstanceOf(Outcome.Ok.class);
    long capacityPerSecond = BYTES_PER_SECOND / replyBytes;
    List<Class<?>> outcomeTypes = new ArrayList<>();
    for (int node = 1; node <= 3; node++) {
      cluster.execute(
          node,
          system ->
              system.scheduleAtFixedRate(
                  1_000_000_000 / capacityPerSecond,
                  (skippedCount, latenessNanos) ->
                      system.ask(
                          target, replyBytes, outcome -> outcomeTypes.add(outcome.getClass()))));
    }
    cluster.runFor(Duration.ofSeconds(5));
    outcomeTypes.clear();

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(Collections.frequency(outcomeTypes, Outcome.Ok.class) / 15.0)
        .isGreaterThan(0.7 * capacityPerSecond);
    assertThat(Collections.frequency(outcomeTypes, Outcome.Unknown.class)).isZero();
  }
}
