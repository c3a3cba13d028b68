package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Watcher;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
  void admitsSmallCallsToOtherHostsWhileLargeRepliesOverloadTheCaller() {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 8)
            .setNetwork(
                new NetworkSpec(100_000, 0, 0, 10_000_000_000L, 8 << 20, 1_500, 0, List.of()))
            .setConfig("placement.enabled", "false")
            .addApplication(builder -> builder.addKind(KIND))
            .start()) {
      List<ActorRef<Long, byte[]>> refs = new ArrayList<>();
      for (int node = 1; node < 8; node++) {
        refs.add(KIND.getRef("file-" + node));
        cluster.create(node, refs.get(node - 1), Placement.LOCAL);
        cluster.ask(0, refs.get(node - 1), 1L);
      }
      cluster.getProcess(0).slowDataLoop(15, 0);
      List<Outcome<byte[]>> largeOutcomes = new ArrayList<>();
      List<Outcome<byte[]>> smallOutcomes = new ArrayList<>();
      for (int round = 0; round < 400; round++) {
        ActorRef<Long, byte[]> file = refs.get(1 + round % 6);
        cluster.execute(
            0,
            system -> {
              system.ask(file, 4_000_000L, largeOutcomes::add);
              system.ask(refs.get(0), 100L, smallOutcomes::add);
            });
        cluster.runFor(Duration.ofMillis(20));
      }
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(largeOutcomes).anyMatch(Outcome.Refused.class::isInstance);
      assertThat(smallOutcomes.stream().filter(Outcome.Ok.class::isInstance).count())
          .isGreaterThan(390);
    }
  }

  @Test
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
  void answersAtCapacityAndRefusesTheRestWithEverySeed() {
    for (long seed = 1; seed <= 20; seed++) {
      for (long replyBytes : List.of(20_000, 80_000, 400_000)) {
        answersAtCapacityAndRefusesTheRest(replyBytes, seed);
      }
    }
  }

  @Test
  void deliversAllWatchesBehindALargeUpdateOnABusyLink() {
    ActorKind<Long, byte[]> publisherKind =
        ActorKind.of(
            "publisher",
            Codecs.LONG,
            Codecs.BYTES,
            () -> (context, length, reply) -> context.publish(new byte[length.intValue()]));
    SimulatedCluster cluster =
        createBuilder(1).addApplication(builder -> builder.addKind(publisherKind)).start();
    ActorRef<Long, byte[]> match = publisherKind.getRef("match");
    ActorRef<Long, byte[]> world = publisherKind.getRef("world");
    Stream.of(match, world, KIND.getRef("file"))
        .forEach(ref -> cluster.create(0, ref, Placement.LOCAL));
    List<Integer> updateLengths = new ArrayList<>();
    Watcher<byte[]> watcher =
        new Watcher<>() {
          @Override
          public void onUpdate(long fencingToken, long sequence, byte[] update) {
            updateLengths.add(update.length);
          }

          @Override
          public void onTerminated() {}
        };
    cluster.execute(
        1,
        system -> {
          Stream.of(match, world).forEach(ref -> system.watch(ref, watcher));
          IntStream.range(0, 3).forEach(index -> downloadRepeatedly(system));
          system.scheduleAtFixedRate(
              Duration.ofMillis(50), (skippedCount, latenessNanos) -> system.tell(match, 100L));
          system.schedule(Duration.ofSeconds(1), () -> system.tell(world, 3_800_000L));
        });

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(updateLengths).contains(3_800_000).hasSizeGreaterThan(170);
  }

  @Test
  void fillsALinkWhoseDelayComesAndGoes() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 2).addApplication(builder -> builder.addKind(KIND)).start();
    cluster.create(0, KIND.getRef("file"), Placement.LOCAL);
    List<Outcome<byte[]>> outcomes = new ArrayList<>();
    cluster.execute(
        1,
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(50),
                (skippedCount, latenessNanos) ->
                    system.ask(KIND.getRef("file"), 200_000L, outcomes::add)));

    for (int period = 0; period < 20; period++) {
      cluster.inject(new FaultEffect.Delay(30_000_000, 0, Selection.ALL, Selection.ALL));
      cluster.runFor(Duration.ofMillis(500)).heal();
      cluster.inject(new FaultEffect.Delay(3_000_000, 0, Selection.ALL, Selection.ALL));
      cluster.runFor(Duration.ofMillis(30)).heal();
    }

    assertThat(outcomes.stream().filter(Outcome.Ok.class::isInstance).count())
        .isGreaterThan(outcomes.size() * 7L / 10);
  }

  @Test
  void refusesAdmittedRequestsWhoseRepliesWouldBeDropped() {
    assertThat(requestLargeReplies(KIND))
        .hasSize(16)
        .containsOnly(Outcome.Ok.class, Outcome.Refused.class);
  }

  @Test
  void dropsNoDeferredReply() {
    ActorKind<Long, byte[]> kind =
        ActorKind.of(
            "deferring",
            Codecs.LONG,
            Codecs.BYTES,
            () ->
                (context, length, reply) ->
                    context.schedule(
                        Duration.ofMillis(10), () -> reply.send(new byte[length.intValue()])));

    assertThat(requestLargeReplies(kind)).hasSize(16).doesNotContain(Outcome.Unknown.class);
  }

  private static List<Class<?>> requestLargeReplies(ActorKind<Long, byte[]> kind) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 2).addApplication(builder -> builder.addKind(kind)).start();
    List<ActorRef<Long, byte[]>> targets =
        IntStream.range(0, 16).mapToObj(index -> kind.getRef("file" + index)).toList();
    List<Class<?>> outcomeTypes = new ArrayList<>();
    for (ActorRef<Long, byte[]> target : targets) {
      cluster.create(0, target, Placement.LOCAL);
      cluster.execute(1, system -> system.ask(target, 1L, outcome -> {}));
    }
    cluster.runFor(Duration.ofMillis(100));

    // All are admitted before the first reply, and the replies exceed the link's 32 MiB.
    cluster.execute(
        1,
        system ->
            targets.forEach(
                target ->
                    system.ask(
                        target, 4_000_000L, outcome -> outcomeTypes.add(outcome.getClass()))));
    cluster.runFor(Duration.ofSeconds(3));
    return outcomeTypes;
  }

  private static void downloadRepeatedly(ActorSystem system) {
    system.ask(KIND.getRef("file"), 30_000L, outcome -> downloadRepeatedly(system));
  }

  private static void answersAtCapacityAndRefusesTheRest(long replyBytes, long seed) {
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
