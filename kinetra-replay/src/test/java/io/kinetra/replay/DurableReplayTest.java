package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.data.stream.InputSender;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays the steps that a durable actor takes without a message. */
class DurableReplayTest {
  private static final String SCENARIO =
      """
      duration: 35s
      cluster: {nodes: 2, machines: 2}
      config: {recording.actor_kinds: visit, ownership.policy: available}
      faults:
        - {at: 3s, type: leave, nodes: [0], restart_after: 2s}
        - {at: 9s, type: leave, nodes: [1], restart_after: 2s}
      """;

  private static final ActorKind<Long, Long> KIND =
      DurableKind.of("visit", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, Visit::new).toKind();

  /** Confirms one tick in ten. */
  private static final class Clock implements DurableActor<Long, Long, Long> {
    @Override
    public void onStart(DurableContext<Long, Long, Long> context, StartReason reason) {
      context.scheduleAtFixedRate(
          Duration.ofMillis(100),
          (skippedCount, latenessNanos) -> {
            context.setState(context.getState() + 1);
            if (context.getState() % 10 == 0) {
              context.replicate(context.getState());
              context.publish(context.getState());
            }
          });
    }

    @Override
    public void onMessage(DurableContext<Long, Long, Long> context, Long value, Reply<Long> reply) {
      context.persist(context.getState() + value);
    }
  }

  private static final class Echo implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long value, Reply<Long> reply) {
      reply.send(value);
    }

    @Override
    public byte[] saveState() {
      return new byte[0];
    }

    @Override
    public void restoreState(byte[] state) {}
  }

  /** Sends three inputs a second, once it has a session. */
  private static final class InputSource implements InputSender.Listener {
    private final ActorSystem system;
    private final InputSender<Long> sender;

    InputSource(ActorSystem system, ActorRef<Long, Long> target) {
      this.system = system;
      sender =
          new InputSender<>(
              system,
              target,
              new InputSender.Position(system.getRandom().nextLong(), 0, 0, 1, 1),
              this);
    }

    @Override
    public void onOpened(long sessionId) {
      system.scheduleAtFixedRate(
          Duration.ofMillis(333),
          (skippedCount, latenessNanos) ->
              sender.addInput(
                  7L, new InputSender.Options(1, false, system.getNanoTime() + 1_000_000_000)));
    }

    @Override
    public void onOutcome(
        long sequence, boolean isReplyExpected, InputOutcome outcome, long fencingToken) {}

    @Override
    public void onEnded(long firstUnapplied, Outcome.Refused<?> refusal) {}
  }

  private static final class Visit implements DurableActor<Long, Long, Long> {
    @Override
    public void onMessage(DurableContext<Long, Long, Long> context, Long value, Reply<Long> reply) {
      context.setState(value);
    }

    @Override
    public void onStop(DurableContext<Long, Long, Long> context, StopReason reason) {
      context.persist(context.getState() + 1);
      context.publish(context.getState());
    }
  }

  @Test
  void replaysAReplicatedActorThroughItsTakeover(@TempDir Path directory) throws IOException {
    ActorKind<Long, Long> kind =
        DurableKind.of("clock", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, Clock::new)
            .withReplication()
            .toKind();
    Application application =
        builder ->
            builder
                .addKind(kind)
                .addStartTask(
                    system ->
                        system.schedule(
                            Duration.ofSeconds(1), () -> system.tell(kind.getRef("a"), 7L)));
    String scenario =
        """
        duration: 100s
        cluster: {nodes: 3, machines: 3}
        config: {recording.actor_kinds: clock}
        faults:
          - {at: 5s, type: crash, nodes: [0], restart_after: 8s}
          - {at: 25s, type: crash, nodes: [1], restart_after: 8s}
          - {at: 45s, type: crash, nodes: [2], restart_after: 8s}
        """;
    Recordings.record(directory, scenario, application, new InMemoryCheckpointStore());

    ActorReport report =
        new ActorReplay(List.of(application), new ActorSelector("clock/a"))
            .run(List.of(directory), Period.WHOLE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.toText()).contains("start (migrated)", "kinetra.checkpoint.replicate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sender", "receiver"})
  void replaysDurableMessagesAndKeysAlsoFromASnapshot(String name, @TempDir Path directory)
      throws IOException {
    ActorKind<Long, Long> kind =
        DurableKind.<Long, Long, Long>of(
                "wallet",
                Codecs.LONG,
                () -> 0L,
                Codecs.LONG,
                Codecs.LONG,
                () ->
                    (context, value, reply) -> {
                      context.persist(context.getState() + value);
                      if (context.getSelf().getName().equals("sender")) {
                        context.tellDurably(context.getSelf().kind().getRef("receiver"), value);
                      }
                      reply.send(value);
                    })
            .toKind();
    Application application =
        builder ->
            builder
                .addKind(kind)
                .addStartTask(
                    system ->
                        system.scheduleAtFixedRate(
                            Duration.ofMillis(700),
                            (skippedCount, latenessNanos) ->
                                system.askOnce(
                                    kind.getRef("sender"),
                                    "key-" + system.getRandom().nextInt(1_000),
                                    7L)));
    Recordings.record(
        directory,
        SCENARIO.replace("visit", "wallet, recording.segment_duration: 5s"),
        application,
        new InMemoryCheckpointStore());

    for (Period period : List.of(Period.WHOLE, new Period("28s", null))) {
      ActorReport report =
          new ActorReplay(List.of(application), new ActorSelector("wallet/" + name))
              .run(List.of(directory), period);
      assertThat(report.toText().contains("restored from a snapshot")).isEqualTo(!period.isWhole());
      assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysNumberedInputsThroughMoves(boolean isDurable, @TempDir Path directory)
      throws IOException {
    ActorKind<Long, Long> kind =
        isDurable
            ? KIND
            : ActorKind.of("visit", Codecs.LONG, Codecs.LONG, Echo::new).withActivationOnDemand();
    Application application =
        builder ->
            builder.addKind(kind).addStartTask(system -> new InputSource(system, kind.getRef("a")));
    Recordings.record(
        directory,
        SCENARIO.replace("config: {", "config: {recording.segment_duration: 5s, "),
        application,
        new InMemoryCheckpointStore());

    ActorReport report =
        new ActorReplay(List.of(application), new ActorSelector("visit/a"))
            .run(List.of(directory), Period.WHOLE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.toText())
        .contains("start (migrated)", "open an input session", "input 9 7", "acknowledgement");
    ActorReport fromSnapshot =
        new ActorReplay(List.of(application), new ActorSelector("visit/a"))
            .run(List.of(directory), new Period("28s", null));
    assertThat(fromSnapshot.getVerdict()).as(fromSnapshot.toText()).isEqualTo(Verdict.PASS);
    assertThat(fromSnapshot.toText())
        .contains("acknowledgement")
        .doesNotContain("open an input session");
  }

  @Test
  void replaysAPostponedStopAndTheChecksOfTheClaim(@TempDir Path directory) throws IOException {
    Application application =
        builder ->
            builder
                .addKind(KIND)
                .addStartTask(
                    system ->
                        system.schedule(
                            Duration.ofSeconds(1), () -> system.tell(KIND.getRef("a"), 7L)));
    Recordings.record(directory, SCENARIO, application, new InMemoryCheckpointStore());

    ActorReport report =
        new ActorReplay(List.of(application), new ActorSelector("visit/a"))
            .run(List.of(directory), Period.WHOLE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.toText())
        .containsSubsequence("stopping (migrated)", "publish", "stop (migrated)", "periodic");
  }
}
