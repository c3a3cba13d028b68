package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.Watcher;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watcher outside the actors, such as a gateway, follows an actor that moves. */
class WatchAcrossMoveTest {
  private static final long RESULT = 42;
  private static final ActorKind<Long, Long> MATCH =
      ActorKind.of("match", Codecs.LONG, Codecs.LONG, Match::new);

  /** Publishes its result and stops at its first message after a move. */
  private static final class Match implements Actor<Long, Long> {
    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      if (reason == StartReason.MIGRATED) {
        context.tell(context.getSelf(), RESULT);
      }
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long result, Reply<Long> reply) {
      context.publish(result);
      context.stop();
    }

    @Override
    public byte[] saveState() {
      return new byte[0];
    }
  }

  /** Publishes each message, and runs {@link #movedStartCallback} when it starts after a move. */
  private final class Room implements Actor<Long, Long> {
    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      if (reason == StartReason.MIGRATED) {
        moveCount++;
        movedStartCallback.accept(context);
      }
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long value, Reply<Long> reply) {
      context.publish(value);
      reply.send(value);
    }

    @Override
    public byte[] saveState() {
      return new byte[stateLength];
    }
  }

  private final ActorKind<Long, Long> roomKind =
      ActorKind.of("room", Codecs.LONG, Codecs.LONG, Room::new);
  private final ActorRef<Long, Long> room = roomKind.getRef("a");
  private Consumer<ActorContext<Long, Long>> movedStartCallback = context -> {};
  private int moveCount;
  private int stateLength;
  private final List<Owner> owners = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(1, 3)
          .addApplication(builder -> builder.addKind(MATCH).addKind(roomKind))
          .start();
  private final List<Long> updates = new ArrayList<>();
  private int terminationCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void deliversTheResultToAWatcherThatRenewsAtOnce() {
    assertResultArrives(0);
  }

  @Test
  void deliversTheResultToAWatcherThatLags() {
    assertResultArrives(5_000_000);
  }

  @Test
  void endsNoWatchForARebalancingMove() {
    for (int index = 0; index < 3_000; index++) {
      ActorRef<Long, Long> match = roomKind.getRef("m" + index);
      cluster.create(1, match, Placement.LOCAL);
      cluster.execute(0, system -> watchMatch(system, match, Duration.ofHours(1).toNanos()));
    }

    cluster.runFor(Duration.ofSeconds(90));

    assertThat(terminationCount).isZero();
    assertThat(moveCount).isGreaterThan(1_000);
    for (int index = 0; index < 3_000; index++) {
      cluster.ask(2, roomKind.getRef("m" + index), (long) index);
    }
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(updates).hasSize(3_000).doesNotHaveDuplicates();
  }

  /** The source passes a renewal on to the target, so the target's eviction does not end it. */
  @Test
  void endsAWatchSoonAfterTheTargetOfItsMoveIsEvicted() {
    cluster.inject(new FaultEffect.Delay(20_000_000, 0, Selection.ALL, Selection.ALL));
    stateLength = 100_000;
    List<ActorRef<Long, Long>> rooms =
        IntStream.range(0, 20).mapToObj(index -> roomKind.getRef("m" + index)).toList();
    rooms.forEach(this::startWatchedRoom);
    List<Integer> targets = new ArrayList<>();
    movedStartCallback = context -> targets.add(cluster.findNode(context.getNodeAddress()));
    cluster.leave(1).runUntil("a move to node 2", Duration.ofSeconds(9), () -> targets.contains(2));

    cluster.kill(2).runFor(Duration.ofSeconds(5));

    int endedCount = terminationCount;
    long lostCount =
        rooms.stream().filter(match -> !(cluster.lookup(0, match) instanceof Outcome.Ok)).count();
    assertThat(endedCount).isPositive().isEqualTo(lostCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void deliversWhatEachSuccessorPublishesAsItStartsAndStops(double lossRate) {
    movedStartCallback =
        context -> {
          context.publish(RESULT);
          context.stop();
        };
    for (int index = 0; index < 200; index++) {
      startWatchedRoom(roomKind.getRef("m" + index));
    }

    cluster.addLoss(lossRate);
    cluster.leave(1).runFor(Duration.ofSeconds(10));

    assertThat(updates).hasSize(200);
    assertThat(terminationCount).isEqualTo(200);
  }

  @Test
  void reportsASuccessorThatPublishesNothing() {
    startWatchedRoom(room);

    cluster.leave(1).runFor(Duration.ofSeconds(3));

    assertThat(terminationCount).isZero();
    assertThat(owners).hasSize(2);
    assertThat(owners.get(1).fencingToken()).isGreaterThan(owners.get(0).fencingToken());
  }

  @Test
  void followsAnActorThatReturnsAfterAFailedStart() {
    movedStartCallback =
        context -> {
          if (moveCount == 1) {
            throw new IllegalStateException("the first start after a move fails");
          }
        };
    startWatchedRoom(room);

    cluster.leave(1).runFor(Duration.ofSeconds(10)).ask(2, room, RESULT);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(moveCount).isGreaterThan(1);
    assertThat(updates).containsExactly(RESULT);
    assertThat(terminationCount).isZero();
  }

  @Test
  void followsAMoveThatTakesLongerThanSeveralRequestTimeouts() {
    stateLength = 30_000_000;
    startWatchedRoom(room);
    cluster.inject(new FaultEffect.Bandwidth(20_000_000));

    cluster
        .leave(1)
        .runUntil("node=1 to stop", Duration.ofSeconds(29), () -> !cluster.isRunning(1));
    cluster.heal().runFor(Duration.ofSeconds(3)).ask(2, room, RESULT);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(terminationCount).isZero();
    assertThat(updates).containsExactly(RESULT);
  }

  @Test
  void endsThePinnedWatchOfAnActorThatMoves() {
    movedStartCallback = context -> context.publish(RESULT);
    startWatchedRoom(room);
    ActorRef<Long, Long> pinned = room.pinTo(owners.get(0).fencingToken());
    cluster.execute(0, system -> watchMatch(system, pinned, Duration.ofHours(1).toNanos()));

    cluster.runFor(Duration.ofSeconds(1)).leave(1).runFor(Duration.ofSeconds(3));

    assertThat(updates).containsExactly(RESULT);
    assertThat(terminationCount).isOne();
  }

  private void startWatchedRoom(ActorRef<Long, Long> target) {
    int ownerCount = owners.size();
    cluster.create(1, target, Placement.LOCAL);
    cluster.execute(0, system -> watchMatch(system, target, Duration.ofHours(1).toNanos()));
    cluster.runUntil(
        "the watch is attached", Duration.ofSeconds(1), () -> owners.size() > ownerCount);
  }

  private void assertResultArrives(long renewalDelayNanos) {
    cluster.create(1, MATCH.getRef("a"), Placement.LOCAL);
    cluster.execute(0, system -> watchMatch(system, MATCH.getRef("a"), renewalDelayNanos));

    cluster.runFor(Duration.ofSeconds(1)).leave(1).runFor(Duration.ofSeconds(3));

    assertThat(updates).containsExactly(RESULT);
  }

  private void watchMatch(ActorSystem system, ActorRef<Long, Long> match, long renewalDelayNanos) {
    system.watch(
        match,
        new Watcher<>() {
          @Override
          public void onAttached(Owner owner) {
            owners.add(owner);
          }

          @Override
          public void onUpdate(long fencingToken, long sequence, Long value) {
            updates.add(value);
          }

          @Override
          public void onTerminated() {
            terminationCount++;
            Runnable renewal = () -> watchMatch(system, match, Duration.ofHours(1).toNanos());
            if (renewalDelayNanos == 0) {
              renewal.run();
            } else {
              system.schedule(renewalDelayNanos, renewal);
            }
          }
        });
  }
}
