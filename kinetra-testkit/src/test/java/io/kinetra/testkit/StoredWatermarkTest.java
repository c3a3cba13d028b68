package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client's stale message follows no write, even when no node has a copy of its watermark. */
class StoredWatermarkTest {
  private static final String ABSENT = "absent";

  private static final class CheckpointedWord implements Actor<String, String> {
    private Checkpoints<String> checkpoints;
    private String word;

    @Override
    public void onStart(ActorContext<String, String> context, StartReason reason) {
      Cancellable hold = context.holdMessages();
      checkpoints = new Checkpoints<>(context, Codecs.STRING);
      checkpoints.restore(
          saved -> {
            word = saved.orElse(ABSENT);
            hold.cancel();
          });
    }

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      switch (message) {
        case "?" -> reply.send(word);
        case ABSENT -> checkpoints.delete(isDurable -> reply.send(message));
        default -> checkpoints.save(message, isDurable -> reply.send(message));
      }
    }
  }

  private static void handleDurably(
      DurableContext<String, String, String> context, String message, Reply<String> reply) {
    if (message.equals(ABSENT)) {
      context.deleteState();
    } else if (!message.equals("?")) {
      context.persist(message);
    }
    reply.send(context.getState());
  }

  @ParameterizedTest
  @CsvSource({"plain, new", "plain, absent", "durable, absent", "replicated, absent"})
  void refusesAStaleMessageAfterEveryNodeHasCrashed(String mode, String newWord) {
    var durable =
        DurableKind.<String, String, String>of(
                "word",
                Codecs.STRING,
                () -> ABSENT,
                Codecs.STRING,
                Codecs.STRING,
                () -> StoredWatermarkTest::handleDurably)
            .withIdleTimeout(Duration.ofSeconds(1));
    ActorKind<String, String> kind =
        switch (mode) {
          case "plain" ->
              ActorKind.of("word", Codecs.STRING, Codecs.STRING, CheckpointedWord::new)
                  .withActivationOnDemand();
          case "durable" -> durable.toKind();
          default -> durable.withReplication().toKind();
        };
    ActorRef<String, String> ref = kind.getRef("a");
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3)
            .addApplication(new InMemoryCheckpointStore())
            .addApplication(builder -> builder.addKind(kind))
            .start()
            .runFor(Duration.ofSeconds(5))) {
      cluster.ask(0, ref, "first");
      assertThat(sendStamped(cluster, ref, newWord, new StreamStamp(9, 1, 300)))
          .isInstanceOf(Outcome.Ok.class);

      cluster
          .runFor(Duration.ofSeconds(3))
          .crash(0, 1, 2)
          .restart(0, 1, 2)
          .runUntilConverged(Duration.ofSeconds(60))
          .runFor(Duration.ofSeconds(20));

      assertThat(sendStamped(cluster, ref, "old", new StreamStamp(9, 0, 0)).toString())
          .contains(StreamStamp.SUPERSEDED_DETAIL);
      assertThat(((Outcome.Ok<String>) cluster.ask(1, ref, "?")).value()).isEqualTo(newWord);
    }
  }

  private static Outcome<String> sendStamped(
      SimulatedCluster cluster, ActorRef<String, String> ref, String word, StreamStamp stamp) {
    return cluster.call(
        0, (system, callback) -> ((NodeScope) system).sendRequest(ref, word, stamp, callback));
  }
}
