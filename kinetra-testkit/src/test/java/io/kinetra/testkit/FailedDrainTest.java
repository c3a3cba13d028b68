package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** After a commanded drain has failed, its node's actors serve as before. */
class FailedDrainTest {
  private enum Command {
    READ,
    ADD,
    SAVE,
    AWAIT_OUTCOME,
    HOLD
  }

  private final class Worker implements Actor<Command, Long> {
    private long coins;

    @Override
    public void onStart(ActorContext<Command, Long> context, StartReason reason) {
      if (isStartFailing) {
        throw new IllegalStateException("expected by the test");
      }
      scheduleTick(context);
    }

    private void scheduleTick(ActorContext<Command, Long> context) {
      context.schedule(
          Duration.ofMillis(100),
          () -> {
            tickCount++;
            scheduleTick(context);
          });
    }

    @Override
    public void onMessage(ActorContext<Command, Long> context, Command command, Reply<Long> reply) {
      switch (command) {
        case ADD -> coins += 100;
        case SAVE -> new Checkpoints<>(context, Codecs.LONG).save(++coins, isDurable -> {});
        case AWAIT_OUTCOME ->
            context.ask(SILENT.getRef("a"), 0L, Duration.ofSeconds(20), outcome -> {});
        case HOLD ->
            context.schedule(Duration.ofSeconds(14), context.holdOneWayMessages("busy")::cancel);
        default -> {}
      }
      reply.send(coins);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.LONG, coins);
    }

    @Override
    public void restoreState(byte[] state) {
      coins = Codecs.fromBytes(Codecs.LONG, state);
    }
  }

  private static final ActorKind<Long, Long> SILENT =
      ActorKind.of("silent", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});

  private final ActorRef<Command, Long> worker =
      ActorKind.of("worker", Codecs.forType(Command.class), Codecs.LONG, Worker::new).getRef("a");
  private SimulatedCluster cluster;
  private boolean isStartFailing;
  private int tickCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void startWorker(int nodeCount, Command... commands) {
    cluster =
        SimulatedCluster.builder(1, nodeCount)
            .addApplication(new InMemoryCheckpointStore())
            .addApplication(builder -> builder.addKind(worker.kind()).addKind(SILENT))
            .setConfig("placement.enabled", "false")
            .start()
            .runFor(Duration.ofSeconds(3));
    cluster.create(0, SILENT.getRef("a"), Placement.LOCAL);
    cluster.create(1, worker, Placement.LOCAL);
    for (Command command : commands) {
      assertThat(cluster.ask(1, worker, command)).isInstanceOf(Outcome.Ok.class);
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private void waitForDrainFailure() {
    cluster.runUntil(
        "the drain to fail", Duration.ofSeconds(31), () -> cluster.findDrainFailure(1).isPresent());
  }

  private void assertCoins(long expected) {
    assertThat(cluster.ask(1, worker, Command.READ))
        .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(expected));
  }

  @Test
  void runsTimersAgainAlthoughTheNodeWasEvictedDuringTheDrain() {
    startWorker(3, Command.AWAIT_OUTCOME);
    cluster.leave(1).runFor(Duration.ofSeconds(11));
    Cancellable loss =
        cluster.inject(new FaultEffect.Loss(1, 1, 0, Selection.ofNodes(1), Selection.ALL));
    waitForDrainFailure();
    loss.cancel();
    cluster.runFor(Duration.ofSeconds(15));

    tickCount = 0;
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(tickCount).isGreaterThan(25);
  }

  @Test
  void runsTheTimerThatEndsAHoldOfMessages() {
    startWorker(2, Command.AWAIT_OUTCOME);
    cluster.leave(1).runFor(Duration.ofSeconds(1));
    cluster.ask(1, worker, Command.HOLD);
    cluster.runFor(Duration.ofSeconds(10)).forceLeave(0);
    waitForDrainFailure();

    cluster.runFor(Duration.ofSeconds(15));

    assertCoins(0);
  }

  @Test
  void keepsAStateThatIsAheadOfItsCheckpointAndStartsOnNoMember() {
    startWorker(2, Command.SAVE, Command.ADD);
    isStartFailing = true;
    cluster.leave(1);
    waitForDrainFailure();

    isStartFailing = false;
    cluster.runFor(Duration.ofSeconds(35));

    assertCoins(101);
  }
}
