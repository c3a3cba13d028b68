package io.kinetra.sim.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.Watcher;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(1, 3).addApplication(builder -> builder.addKind(MATCH)).start();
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
  @ExpectedToFail(
      value = "A watch does not move with its actor",
      withExceptions = AssertionError.class)
  void deliversTheResultToAWatcherThatLags() {
    assertResultArrives(5_000_000);
  }

  @Test
  @ExpectedToFail(
      value = "F39: only an actor's watch prevents a rebalancing move",
      withExceptions = AssertionError.class)
  void endsNoWatchForARebalancingMove() {
    for (int index = 0; index < 3_000; index++) {
      ActorRef<Long, Long> match = MATCH.getRef("m" + index);
      cluster.create(1, match, Placement.LOCAL);
      cluster.execute(0, system -> watchMatch(system, match, Duration.ofHours(1).toNanos()));
    }

    cluster.runFor(Duration.ofSeconds(90));

    assertThat(terminationCount).isZero();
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
