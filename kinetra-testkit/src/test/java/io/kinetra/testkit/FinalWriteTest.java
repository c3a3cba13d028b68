package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.Checkpoints;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Neither a successor nor the process's exit overtakes the write of a stop callback. */
class FinalWriteTest {
  private final ActorKind<Long, Long> sessionKind =
      ActorKind.of("session", Codecs.LONG, Codecs.LONG, Session::new).withActivationOnDemand();

  private final ScriptedCluster actors = new ScriptedCluster();
  private byte[] movedState;

  private final class Session implements Actor<Long, Long> {
    private Checkpoints<Long> checkpoints;
    private long sum;

    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      checkpoints = new Checkpoints<>(context, Codecs.LONG);
      checkpoints.restore(stored -> sum = stored.orElse(0L));
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long amount, Reply<Long> reply) {
      sum += amount;
      reply.send(sum);
    }

    @Override
    public void onStop(ActorContext<Long, Long> context, StopReason reason, Owner winner) {
      checkpoints.save(sum, isDurable -> {});
    }

    @Override
    public byte[] saveState() {
      return movedState;
    }
  }

  @SimulationTest(seedCount = 2)
  void startsNoSuccessorBeforeTheWrite(SimulationRun run) {
    SimulatedCluster cluster =
        actors.start(run.buildCluster(3).addApplication(builder -> builder.addKind(sessionKind)));
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "s" + index).toList();
    for (String name : names) {
      cluster.create(1, sessionKind.getRef(name), Placement.LOCAL);
      cluster.runFor(Duration.ofMillis(100)).ask(0, sessionKind.getRef(name), 7L);
    }

    actors.store.isDown = true;
    cluster.leave(1).runFor(Duration.ofMillis(1_100));
    actors.store.isDown = false;
    cluster.execute(0, system -> names.forEach(name -> system.tell(sessionKind.getRef(name), 0L)));
    actors.runSeconds(3);

    assertThat(names)
        .map(name -> cluster.ask(0, sessionKind.getRef(name), 0L))
        .extracting("value")
        .containsOnly(7L);
  }

  @SimulationTest(seedCount = 2)
  void completesTheWriteAfterAnEviction(SimulationRun run) {
    SimulatedCluster cluster = actors.start(run.buildCluster(3));
    cluster.create(2, actors.kind.getRef("a"), Placement.LOCAL);
    actors.ask("a", context -> context.setState(new long[] {7}));
    for (int node = 0; node < 2; node++) {
      cluster.create(node, actors.kind.getRef("other" + node), Placement.LOCAL);
      actors.ask("other" + node, context -> context.setState(new long[] {1}));
    }

    actors.store.isDown = true;
    cluster.forceLeave(0, 1, 2).runFor(Duration.ofSeconds(2));
    cluster.pause(2).runFor(Duration.ofSeconds(10)).resume(2).runFor(Duration.ofSeconds(5));
    actors.store.isDown = false;
    actors.waitForExit(0, 1, 2);
    cluster
        .restart(0, 1, 2)
        .runUntilConverged(Duration.ofSeconds(60))
        .runFor(Duration.ofSeconds(5));

    assertThat(actors.readBalance("a")).isEqualTo(7);
  }

  @SimulationTest(seedCount = 2)
  void startsNoMovedSuccessorBeforeTheWrite(SimulationRun run) {
    movedState = new byte[0];
    startsNoSuccessorBeforeTheWrite(run);
  }

  @SimulationTest(seedCount = 2)
  void namesTheStoreIfADrainEndsBeforeAPersistedChangeIsDurable(SimulationRun run) {
    SimulatedCluster cluster = actors.start(run.buildCluster(3));
    cluster.create(1, actors.kind.getRef("a"), Placement.LOCAL);
    actors.readBalance("a");

    actors.store.isDown = true;
    actors.tell("a", ScriptedCluster.CREDIT);
    cluster.runFor(Duration.ofMillis(100)).forceLeave(1);
    actors.waitForExit(1);
    actors.store.isDown = false;
    actors.runSeconds(5);

    assertThat(actors.drainLosses).singleElement().asString().endsWith("the checkpoint store");
    assertThat(actors.readBalance("a")).isOne();
  }

  @SimulationTest(seedCount = 2)
  void releasesTheNameInALongOutageAndReportsAFencedWrite(SimulationRun run) {
    SimulatedCluster cluster =
        actors.start(run.buildCluster(3).addApplication(builder -> builder.addKind(sessionKind)));
    cluster.create(1, sessionKind.getRef("a"), Placement.LOCAL);
    actors.runSeconds(1);

    actors.store.isDown = true;
    cluster.forceLeave(1).runFor(Duration.ofSeconds(14));
    Outcome<Long> outcome = cluster.ask(0, sessionKind.getRef("a"), 0L);
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    actors.store.rows.load(
        new CheckpointStore.Writer("session", "a", ((Outcome.Ok<Long>) outcome).fencingToken()));
    actors.store.isDown = false;
    actors.waitForExit(1);

    assertThat(actors.drainLosses).singleElement().asString().contains("a successor had claimed");
  }
}
