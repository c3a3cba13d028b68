package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.recording.ActorSegment;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replay blames the code only for a difference that the recording proves. */
class SnapshotReplayTest {
  private static final String SCENARIO =
      "{duration: 12s, cluster: {nodes: 1}, config: {recording.actor_kinds: game, recording.segment_duration: 2s}}";
  private static final Period LATE_PERIOD = new Period("7s", null);

  @TempDir Path directory;

  private abstract static class StatelessActor implements Actor<Long, Long> {
    @Override
    public byte[] saveState() {
      return new byte[] {1};
    }

    @Override
    public void restoreState(byte[] state) {}
  }

  /** The timer that is started first in onStart is the later one in each snapshot. */
  private static final class TwoTimers extends StatelessActor {
    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      scheduleTurn(context);
      context.schedule(Duration.ofHours(1), () -> publishIdle(context));
    }

    private void scheduleTurn(ActorContext<Long, Long> context) {
      context.schedule(
          Duration.ofMillis(700),
          () -> {
            context.publish(1L);
            scheduleTurn(context);
          });
    }

    private void publishIdle(ActorContext<Long, Long> context) {
      context.publish((long) getClass().getSimpleName().length());
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      reply.send(message);
    }
  }

  private static final class ListField extends StatelessActor {
    private final List<Long> history = new ArrayList<>();
    private final List<long[]> teams = List.of(new long[1]);
    private final Random dice = new Random(1);

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      history.add(message);
      reply.send(history.size() + teams.get(0)[0]++ + dice.nextInt(6));
    }
  }

  private static final class SavedList implements Actor<Long, Long> {
    private final List<Long> history = new ArrayList<>();
    private final long bonus;

    SavedList(long bonus) {
      this.bonus = bonus;
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      history.add(message);
      reply.send(history.size() + bonus);
    }

    @Override
    public byte[] saveState() {
      return new byte[history.size()];
    }

    @Override
    public void restoreState(byte[] state) {
      history.clear();
      for (byte unused : state) {
        history.add(10L);
      }
    }
  }

  private static Application createApplication(Supplier<Actor<Long, Long>> factory) {
    return createApplication(
        ActorKind.of("game", Codecs.LONG, Codecs.LONG, factory).withActivationOnDemand());
  }

  private static Application createApplication(ActorKind<Long, Long> kind) {
    return builder ->
        builder
            .addKind(kind)
            .addStartTask(
                system ->
                    system.scheduleAtFixedRate(
                        Duration.ofMillis(500),
                        (skippedCount, latenessNanos) ->
                            system.ask(kind.getRef("g"), 10L, outcome -> {})));
  }

  private ActorReport replay(Supplier<Actor<Long, Long>> factory, Period period)
      throws IOException {
    return new ActorReplay(List.of(createApplication(factory)), new ActorSelector("g"))
        .run(List.of(directory), period);
  }

  private void deleteEarlySegments() throws IOException {
    for (Path file : RecordingSet.listFiles(List.of(directory), ActorSegment.EXTENSION)) {
      if (ActorSegment.open(file).header().startEpochMillis()
          < Recordings.ORIGIN.plusSeconds(4).toEpochMilli()) {
        Files.delete(file);
      }
    }
  }

  @Test
  void showsNoStepOfATimerThatMayBeAnotherOne() throws IOException {
    Recordings.record(directory, SCENARIO, createApplication(TwoTimers::new));

    assertThat(replay(TwoTimers::new, LATE_PERIOD).getVerdict()).isEqualTo(Verdict.PASS);
    deleteEarlySegments();

    ActorReport report = replay(TwoTimers::new, LATE_PERIOD);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("which callback").doesNotContain("FIRST DIFFERENCE");
  }

  @Test
  void namesAFieldThatTheSnapshotLacks() throws IOException {
    Recordings.record(directory, SCENARIO, createApplication(ListField::new));

    deleteEarlySegments();

    ActorReport report = replay(ListField::new, LATE_PERIOD);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("fields [dice, history, teams]");
  }

  private static final class DurableListField implements DurableActor<Long, Long, Long> {
    private final List<Long> history = new ArrayList<>();

    @Override
    public void onMessage(
        DurableContext<Long, Long, Long> context, Long message, Reply<Long> reply) {
      history.add(message);
      reply.send((long) history.size());
    }
  }

  @Test
  void namesAFieldOfADurableActor() throws IOException {
    Application application =
        createApplication(
            DurableKind.of(
                    "game", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, DurableListField::new)
                .toKind());
    Recordings.record(directory, SCENARIO, application, new InMemoryCheckpointStore());
    deleteEarlySegments();

    ActorReport report =
        new ActorReplay(List.of(application), new ActorSelector("g"))
            .run(List.of(directory), LATE_PERIOD);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("fields [history]");
  }

  @Test
  void blamesTheCodeIfTheSavedStateHasTheField() throws IOException {
    Recordings.record(directory, SCENARIO, createApplication(() -> new SavedList(0)));
    deleteEarlySegments();

    assertThat(replay(() -> new SavedList(0), LATE_PERIOD).getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(replay(() -> new SavedList(1), LATE_PERIOD).getVerdict()).isEqualTo(Verdict.FAIL);
  }

  private static Actor<Long, Long> createPayer(String key) {
    ActorKind<Long, Long> wallet = ActorKind.of("wallet", Codecs.LONG, Codecs.LONG, ListField::new);
    return (context, amount, reply) -> {
      context.askOnce(wallet.getRef("ann"), key, amount, outcome -> {});
      reply.send(amount);
    };
  }

  @Test
  void comparesIdempotencyKeys() throws IOException {
    Recordings.record(directory, SCENARIO, createApplication(() -> createPayer("order-1")));

    ActorReport changed = replay(() -> createPayer("order-2"), Period.WHOLE);

    assertThat(replay(() -> createPayer("order-1"), Period.WHOLE).countDifferences()).isZero();
    assertThat(changed.getVerdict()).isEqualTo(Verdict.FAIL);
    assertThat(changed.toText()).containsPattern("recorded: .*\\(key #\\p{XDigit}{16}\\)");
  }
}
