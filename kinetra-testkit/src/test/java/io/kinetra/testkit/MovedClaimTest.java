package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A state that has moved is written only if its source still holds the claim. */
class MovedClaimTest {
  /** Adds a positive message and saves the sum. A negative one is added only in memory. */
  private static final ActorKind<Long, Long> DURABLE =
      DurableKind.<Long, Long, Long>of(
              "durable",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, amount, reply) -> {
                    context.setState(context.getState() + amount);
                    if (amount > 0) {
                      context.persist(context.getState());
                    }
                    reply.send(context.getState());
                  })
          .toKind();

  /** The same with {@link Checkpoints}; it does not restore after a move. */
  private static final ActorKind<Long, Long> PLAIN =
      ActorKind.of("plain", Codecs.LONG, Codecs.LONG, PlainCounter::new).withActivationOnDemand();

  private static final ActorKind<Long, Long> SAVING_ON_STOP =
      ActorKind.of("saving", Codecs.LONG, Codecs.LONG, PlainCounter::new).withActivationOnDemand();

  /** Counts the messages of 1 durably, and changes its state in memory on each of its peer's. */
  private static final ActorKind<Long, Long> CHATTY =
      DurableKind.of("chatty", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, ChattyCounter::new)
          .toKind();

  private final FailingStore store = new FailingStore();
  private SimulatedCluster cluster;

  private static final class PlainCounter implements Actor<Long, Long> {
    private Long sum;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long amount, Reply<Long> reply) {
      Checkpoints<Long> checkpoints = new Checkpoints<>(context, Codecs.LONG);
      if (sum == null) {
        checkpoints.restore(
            stored -> {
              sum = stored.orElse(0L);
              onMessage(context, amount, reply);
            });
        return;
      }
      sum += amount;
      if (amount > 0) {
        checkpoints.save(sum, isDurable -> reply.send(sum));
      } else {
        reply.send(sum);
      }
    }

    @Override
    public void onStop(ActorContext<Long, Long> context, StopReason reason, Owner winner) {
      if (context.getSelf().kind().name().equals(SAVING_ON_STOP.name())) {
        new Checkpoints<>(context, Codecs.LONG).save(sum, isDurable -> {});
      }
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.LONG, sum == null ? 0L : sum);
    }

    @Override
    public void restoreState(byte[] state) {
      sum = Codecs.fromBytes(Codecs.LONG, state);
    }
  }

  private static final class ChattyCounter implements DurableActor<Long, Long, Long> {
    @Override
    public void onStart(DurableContext<Long, Long, Long> context, StartReason reason) {
      ActorRef<Long, Long> peer =
          CHATTY.getRef("" + (Integer.parseInt(context.getSelf().getName()) ^ 1));
      context.scheduleAtFixedRate(
          Duration.ofMillis(50), (skippedCount, latenessNanos) -> context.tell(peer, 0L));
    }

    @Override
    public void onMessage(
        DurableContext<Long, Long, Long> context, Long amount, Reply<Long> reply) {
      context.setState(context.getState() + amount);
      if (amount > 0) {
        context.persist(context.getState());
      }
      reply.send(context.getState());
    }
  }

  private Outcome<Long> add(ActorKind<Long, Long> kind, long amount) {
    return cluster.ask(
        cluster.getProcesses().get(0).getNode().getIndex(), kind.getRef("a"), amount);
  }

  private Outcome.Ok<Long> read(ActorKind<Long, Long> kind) {
    return (Outcome.Ok<Long>) add(kind, 0);
  }

  /** Saves 10, subtracts 1 in memory, moves twice, adds 100 and returns the sum. */
  private long moveTwiceAndSave(ActorKind<Long, Long> kind, boolean hasRival) {
    add(kind, 10);
    add(kind, -1);
    if (hasRival) {
      // The other side of a split, whose token is below that of the move's target.
      Writer rival = new Writer(kind.name(), "a", read(kind).fencingToken() + 1);
      store.rows.save(new Write(rival, 1, Codecs.toBytes(Codecs.LONG, 5_000L)));
    }
    for (int move = 0; move < 2; move++) {
      int host = cluster.findNode(read(kind).host());
      cluster
          .leave(host)
          .runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(host));
      cluster.restart(host).runUntilConverged(Duration.ofSeconds(20));
    }
    add(kind, 100);
    return read(kind).value();
  }

  @SimulationTest(seedCount = 3)
  void keepsAnotherActivationsSave(SimulationRun run) {
    cluster = run.startCluster(3, store, builder -> builder.addKind(DURABLE).addKind(PLAIN));

    assertThat(moveTwiceAndSave(DURABLE, true)).isEqualTo(5_100);
    assertThat(moveTwiceAndSave(PLAIN, true))
        .as("the rejected save stops the actor")
        .isEqualTo(5_000);
  }

  @SimulationTest(seedCount = 3)
  void keepsTheMovedStateWithoutARival(SimulationRun run) {
    cluster = run.startCluster(3, store, builder -> builder.addKind(DURABLE).addKind(PLAIN));

    assertThat(moveTwiceAndSave(DURABLE, false)).isEqualTo(109);
    assertThat(moveTwiceAndSave(PLAIN, false)).isEqualTo(109);
  }

  @SimulationTest(seedCount = 3)
  void takesOverAClaimThatItsSourceMadeWhileStopping(SimulationRun run) {
    cluster = run.startCluster(3, store, builder -> builder.addKind(SAVING_ON_STOP));

    assertThat(moveTwiceAndSave(SAVING_ON_STOP, false)).isEqualTo(109);
  }

  @SimulationTest(seedCount = 2)
  void savesNoStateThatMovedBeforeItsRestoreEnded(SimulationRun run) {
    cluster = run.startCluster(3, store, builder -> builder.addKind(PLAIN));
    store.rows.save(
        new Write(new Writer(PLAIN.name(), "a", 1), 1, Codecs.toBytes(Codecs.LONG, 100L)));
    cluster.create(2, PLAIN.getRef("a"), Placement.LOCAL);

    store.isDown = true;
    add(PLAIN, 0);
    cluster.leave(2).runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(2));
    store.isDown = false;

    assertThat(add(PLAIN, 1)).isInstanceOf(Outcome.Unknown.class);
    assertThat(read(PLAIN).value()).isEqualTo(100);
  }

  @SimulationTest(seedCount = 2)
  void stopsAFencedMovedActorWhenAMemberJoins(SimulationRun run) {
    assertJoinStopsFencedMovedActor(run.buildCluster(3), true);
  }

  @Test
  void stopsAFencedMovedActorThatCreatesItsCheckpointsLater() {
    assertJoinStopsFencedMovedActor(SimulatedCluster.builder(1, 3), false);
  }

  private void assertJoinStopsFencedMovedActor(
      ClusterBuilder clusterBuilder, boolean isCalledAfterMove) {
    cluster =
        clusterBuilder
            .setConfig("ownership.policy", "available")
            .addApplication(store)
            .addApplication(builder -> builder.addKind(PLAIN))
            .start();
    cluster.runFor(Duration.ofSeconds(2)).create(2, PLAIN.getRef("a"), Placement.LOCAL);
    add(PLAIN, 10);
    Writer rival = new Writer(PLAIN.name(), "a", read(PLAIN).fencingToken() + 1);
    cluster.leave(2).runUntil("the drain", Duration.ofSeconds(20), () -> !cluster.isRunning(2));
    var changes = cluster.getEvents().getActorChanges();
    int bystander = 1 - changes.get(changes.size() - 1).node();
    if (isCalledAfterMove) {
      read(PLAIN);
    }

    assertThat(store.rows.save(new Write(rival, 1, Codecs.toBytes(Codecs.LONG, 5_000L)))).isTrue();
    cluster
        .crash(bystander)
        .restart(bystander)
        .runUntilConverged(Duration.ofSeconds(30))
        .runFor(Duration.ofSeconds(5));

    assertThat(read(PLAIN).value()).isEqualTo(5_000);
  }

  @SimulationTest(seedCount = 2)
  void losesNoConfirmedWriteToMovesDuringAndAfterASplit(SimulationRun run) {
    cluster =
        run.buildCluster(4)
            .setConfig("ownership.policy", "available")
            .addApplication(store.rows)
            .addApplication(builder -> builder.addKind(CHATTY))
            .start();
    List<String> confirmedWrites = new ArrayList<>();
    for (int node = 0; node < 4; node++) {
      cluster.execute(
          node,
          system ->
              system.scheduleAtFixedRate(
                  Duration.ofMillis(200),
                  (skippedCount, latenessNanos) -> {
                    String name = "" + system.getRandom().nextInt(40);
                    system.ask(
                        CHATTY.getRef(name),
                        1L,
                        outcome -> {
                          if (outcome instanceof Outcome.Ok<Long> ok) {
                            confirmedWrites.add(name + "=" + ok.value());
                          }
                        });
                  }));
    }

    cluster.runFor(Duration.ofSeconds(5)).partition(new int[] {0, 1}, new int[] {2, 3});
    cluster.runFor(Duration.ofSeconds(25)).heal().runFor(Duration.ofSeconds(20));

    assertThat(cluster.getEvents().getActorChanges().toString()).contains("MIGRATED");
    assertThat(confirmedWrites).hasSizeGreaterThan(500).doesNotHaveDuplicates();
  }

  @Test
  void holdsAPlainActorsFirstMessageAfterAJoinForItsCheck() {
    cluster =
        SimulatedCluster.builder(1, 3)
            .setConfig("ownership.policy", "available")
            .setConfig("placement.enabled", "false")
            .addApplication(store)
            .addApplication(builder -> builder.addKind(PLAIN))
            .start();
    cluster.runFor(Duration.ofSeconds(2)).crash(2).runFor(Duration.ofSeconds(8));
    List<String> names = IntStream.range(0, 3_000).mapToObj(index -> "n" + index).toList();
    cluster.execute(0, system -> names.forEach(name -> system.tell(PLAIN.getRef(name), 1L)));
    cluster.runFor(Duration.ofSeconds(2));
    for (String name : names) {
      long token = store.rows.load(new Writer("plain", name, 0)).fencingToken();
      store.rows.save(
          new Write(new Writer("plain", name, token + 1), 1, Codecs.toBytes(Codecs.LONG, 2L)));
    }

    cluster.restart(2).runUntil("a check", Duration.ofSeconds(5), () -> store.transferCount > 0);
    cluster.runFor(Duration.ofMillis(200));

    assertThat(names.subList(0, 20))
        .map(name -> ((Outcome.Ok<Long>) cluster.ask(0, PLAIN.getRef(name), 0L)).value())
        .containsOnly(2L);
  }
}
