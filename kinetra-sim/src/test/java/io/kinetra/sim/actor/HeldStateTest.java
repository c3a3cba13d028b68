package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move that placement starts keeps a state that starts neither on its target nor its source. */
class HeldStateTest {
  private static final long ADD = 1;
  private static final long FOLLOW = 2;

  private final class Counter implements Actor<Long, Long> {
    private long count;

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long command, Reply<Long> reply) {
      if (command == FOLLOW) {
        context.placeNear(kind.getRef("anchor"));
      }
      reply.send(command == ADD ? ++count : count);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.LONG, count);
    }

    @Override
    public void restoreState(byte[] state) {
      failIn("restoreState");
      count = Codecs.fromBytes(Codecs.LONG, state);
    }

    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      failIn("onStart");
    }
  }

  private final ActorKind<Long, Long> kind =
      ActorKind.of("counter", Codecs.LONG, Codecs.LONG, Counter::new);
  private final MoveLog moves = new MoveLog();
  private String failingCallback = "";

  private void failIn(String callback) {
    if (callback.equals(failingCallback)) {
      throw new IllegalStateException("expected by the test");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"restoreState", "onStart"})
  void holdsOneStateAndMovesNoOtherUntilItStarts(String callback) {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3)
            .addApplication(builder -> builder.addKind(kind))
            .addEventSink(node -> moves)
            .start()) {
      cluster.runUntilConverged(Duration.ofSeconds(10));
      getValue(cluster.create(0, kind.getRef("anchor"), Placement.LOCAL));
      List<ActorRef<Long, Long>> refs =
          IntStream.range(0, 3).mapToObj(index -> kind.getRef("n" + index)).toList();
      for (ActorRef<Long, Long> ref : refs) {
        getValue(cluster.create(1, ref, Placement.LOCAL));
        getValue(cluster.ask(2, ref, ADD));
      }
      failingCallback = callback;

      for (ActorRef<Long, Long> ref : refs) {
        getValue(cluster.ask(2, ref, FOLLOW));
        cluster.runFor(Duration.ofSeconds(20));
      }

      assertThat(cluster.ask(2, refs.get(0), ADD))
          .isInstanceOfSatisfying(
              Outcome.Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(Refusal.START_FAILED));
      assertThat(getValue(cluster.ask(2, refs.get(1), 0L))).isOne();
      failingCallback = "";
      cluster.runFor(Duration.ofSeconds(9));
      refs.forEach(ref -> assertThat(getValue(cluster.ask(2, ref, ADD))).isEqualTo(2));
      assertThat(moves.lostNames).isEmpty();
    }
  }
}
