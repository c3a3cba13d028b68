package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays a wallet through version 1, a version 2 that adds a field, and the rollback. */
class DeployReplayTest {
  /** Puts the other fields behind the part of a checkpoint that a step shows. */
  private static final String OWNER = "ada".repeat(40);

  record OldWallet(String owner, long coins) {}

  record NewWallet(String owner, long coins, long gems) {}

  private static final UnaryOperator<OldWallet> OLD_RULE =
      wallet -> new OldWallet(OWNER, wallet.coins() + 1);

  @TempDir static Path recorded;
  @TempDir Path directory;

  @BeforeAll
  static void recordDeploys() {
    InMemoryCheckpointStore store = new InMemoryCheckpointStore();
    List<Application> releases =
        List.of(
            createRelease("1", new OldWallet(OWNER, 0), OLD_RULE),
            createRelease(
                "2",
                new NewWallet(OWNER, 0, 0),
                wallet -> new NewWallet(OWNER, wallet.coins() + 1, 7)),
            createRelease("1", new OldWallet(OWNER, 0), OLD_RULE));
    for (int index = 0; index < releases.size(); index++) {
      Recordings.record(
          recorded.resolve("release-" + index),
          "{duration: 5s, cluster: {nodes: 1}, config: {recording.actor_kinds: wallet, recording.segment_duration: 2s}, seed: "
              + index
              + "}",
          releases.get(index),
          store);
    }
  }

  @SuppressWarnings("unchecked")
  private static <S> Application createRelease(
      String version, S initialState, UnaryOperator<S> rule) {
    DurableActor<S, Long, Long> wallet =
        (context, amount, reply) -> {
          context.persist(rule.apply(context.getState()));
          reply.send(amount);
        };
    ActorKind<Long, Long> kind =
        DurableKind.of(
                "wallet",
                Codecs.forType((Class<S>) initialState.getClass()),
                () -> initialState,
                Codecs.LONG,
                Codecs.LONG,
                () -> wallet)
            .toKind();
    return builder ->
        builder
            .setVersion(version)
            .addKind(kind)
            .addStartTask(
                system ->
                    system.scheduleAtFixedRate(
                        Duration.ofMillis(500),
                        (skippedCount, latenessNanos) ->
                            system.ask(kind.getRef("ada"), 1L, outcome -> {})));
  }

  private static ActorReport replayWithVersion1(Path input, UnaryOperator<OldWallet> rule)
      throws IOException {
    return new ActorReplay(
            List.of(createRelease("1", new OldWallet(OWNER, 0), rule)), new ActorSelector("ada"))
        .run(List.of(input), Period.WHOLE);
  }

  @Test
  void namesEachVersionAndDoesNotFailForTheEncodingOfAnother() throws IOException {
    ActorReport report = replayWithVersion1(recorded, OLD_RULE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.countSkippedInputs()).isZero();
    assertThat(report.toText())
        .containsSubsequence(
            "in version 1",
            "in version 2",
            "needs those of version 2",
            "in version 1",
            "another version wrote them");
    assertThat(report.toJson()).contains("\"version\":\"2\"");
  }

  @Test
  void keepsTheNewFieldWhenTheRollbackReplaysFromASnapshot() throws IOException {
    FileTrees.copy(recorded.resolve("release-2"), directory.resolve("input"));
    Files.delete(directory.resolve("input/node-0000/0000000000-actors.kact"));

    ActorReport report = replayWithVersion1(directory, OLD_RULE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.toText())
        .contains("restored from a snapshot", "Steps #0 to #", "ring has wrapped");
  }

  @Test
  void showsADifferenceThatLiesBeyondTheShownText() throws IOException {
    ActorReport report =
        replayWithVersion1(
            recorded.resolve("release-0"), wallet -> new OldWallet(OWNER, wallet.coins() + 2));

    assertThat(report.getVerdict()).isEqualTo(Verdict.FAIL);
    assertThat(report.toText())
        .containsPattern("state: \\d+ bytes .*\\(hash (\\w+)\\) -> .*\\(hash (?!\\1)")
        .doesNotContainPattern("recorded: (.*)\n *replayed: \\1\n");
  }

  @Test
  void saysThatOldRecordingsAreTooOld() throws IOException {
    ActorReport report =
        replayWithVersion1(Path.of("src/test/resources/format-2-data-inputs"), OLD_RULE);

    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("format version 1 or 2").doesNotContain("hold no input");
  }
}
