package io.kinetra.replay;

import static io.kinetra.replay.Recordings.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.storage.FileTrees;
import io.kinetra.recording.ActorSegment;
import io.kinetra.replay.BankApplication.Release;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records actors through a rolling restart, a crash and an exception, and re-executes them. */
class ActorReplayTest {
  private static final String SCENARIO =
      """
      duration: 75s
      cluster: {nodes: 3, machines: 3}
      config: {recording.actor_kinds: "account, vault", recording.segment_duration: 3s}
      workload: {actors: 6, rate: 2}
      faults:
        - {at: 5s, type: leave, nodes: [0], restart_after: 2s}
        - {at: 12s, type: leave, nodes: [1], restart_after: 2s}
        - {at: 19s, type: leave, nodes: [2], restart_after: 2s}
        - {at: 55s, type: crash, nodes: [0, 1, 2], restart_after: 1s}
      """;

  @TempDir static Path recorded;
  @TempDir Path directory;

  @BeforeAll
  static void recordRun() {
    Recordings.record(
        recorded, SCENARIO, new BankApplication(Release.FAULTY), new InMemoryCheckpointStore());
  }

  private static ActorReport replay(Path input, Release release, String actor, Period period)
      throws IOException {
    return new ActorReplay(List.of(new BankApplication(release)), new ActorSelector(actor))
        .run(List.of(input), period);
  }

  @Test
  void followsAnActorThroughItsMovesItsExceptionAndACrash() throws IOException {
    ActorReport report = replay(recorded, Release.FAULTY, "account/ada", Period.WHOLE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.countSkippedInputs()).isZero();
    assertThat(report.toText())
        .containsSubsequence(
            "start (on_demand)",
            "ask Deposit(payer=",
            "reply Balance(total=1,",
            "total: 1 -> 2",
            "stop (migrated)",
            "start (migrated)",
            "total: 599 -> 600",
            "java.lang.ArithmeticException",
            "BankApplication$Account.onMessage(BankApplication.java:",
            "start (on_demand)",
            "start (on_demand)")
        .doesNotContain("vault/", "snapshot");
  }

  @Test
  void replaysEverySegmentAlone() throws IOException {
    long replayedCount = 0;
    List<Path> files = RecordingSet.listFiles(List.of(recorded), ActorSegment.EXTENSION);
    for (int i = 0; i < files.size(); i++) {
      Path input = Files.createDirectory(directory.resolve("segment-" + i));
      Files.copy(files.get(i), input.resolve("only.kact"));

      ActorReport report = replay(input, Release.FAULTY, "ada", Period.WHOLE);

      assertThat(report.countDifferences()).as("%s: %s", files.get(i), report.toText()).isZero();
      replayedCount += report.countReplayedInputs();
    }
    // Only the inputs between a segment's start and the actor's first idle moment cannot run.
    assertThat((double) replayedCount)
        .isGreaterThan(
            0.98 * replay(recorded, Release.FAULTY, "ada", Period.WHOLE).countReplayedInputs());
  }

  @Test
  void reproducesTheExceptionAfterTheRingHasWrapped() throws IOException {
    FileTrees.copy(recorded, directory.resolve("input"));
    for (Path file : RecordingSet.listFiles(List.of(directory), ActorSegment.EXTENSION)) {
      if (ActorSegment.open(file).header().startEpochMillis()
          < ORIGIN.plusSeconds(30).toEpochMilli()) {
        Files.delete(file);
      }
    }

    ReplayReport report =
        new Replay(List.of(directory.resolve("input")), message -> {})
            .run(directory.resolve("output"), List.of(new BankApplication(Release.FAULTY)));

    // The data rings show earlier activations, which the replay cannot run.
    assertThat(report.actors().getVerdict()).as(report.toText()).isEqualTo(Verdict.INCONCLUSIVE);
    ActorReport retained =
        new ActorReplay(List.of(new BankApplication(Release.FAULTY)), null)
            .run(List.of(directory.resolve("input")), new Period("33s", null));
    assertThat(retained.getVerdict()).as(retained.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.actors().countSkippedInputs()).isZero();
    assertThat(report.toText())
        .contains(
            "restored from a snapshot",
            "ask Deposit(",
            "total: 600",
            "java.lang.ArithmeticException");
    assertThat(Recordings.exportEvents(directory.resolve("output"), "exception"))
        .singleElement()
        .satisfies(
            event ->
                assertThat((String) event.get("stack_trace"))
                    .contains("BankApplication$Account.onMessage"));
  }

  @Test
  void showsTheFirstDifferenceOfChangedCodeDecoded() throws IOException {
    ActorReport fixed = replay(recorded, Release.FIXED, "account/ada", Period.WHOLE);
    ActorReport changed =
        replay(recorded, Release.CHANGED, "account/ada", new Period("30s", "50s"));

    assertThat(fixed.getVerdict()).isEqualTo(Verdict.FAIL);
    assertThat(fixed.countDifferences()).isOne();
    assertThat(fixed.toText())
        .containsSubsequence(
            "FIRST DIFFERENCE",
            "recorded: throw java.lang.ArithmeticException",
            "replayed: reply Balance(total=600,");
    assertThat(changed.toText())
        .containsPattern(
            "recorded: reply Balance\\(total=500,.*\n.*replayed: .*\n *bonus: \\d+ -> 10\\d\\d");
  }

  @Test
  void showsTheStateOfADurableActorWithoutItsStore() throws IOException {
    ActorReport report = replay(recorded, Release.FAULTY, "vault/ada", new Period("40s", "42s"));

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.toText())
        .contains("restored from a snapshot", "effect kinetra.checkpoint.save")
        .containsPattern("state.total: \\d+ -> \\d+");
  }

  @Test
  void isInconclusiveIfItCannotRunWhatWasAskedFor() throws IOException {
    ActorReport otherJar =
        new ActorReplay(List.of(new CounterApplication()), new ActorSelector("ada"))
            .run(List.of(recorded), Period.WHOLE);
    ActorReport unrecorded = replay(recorded, Release.FAULTY, "session-1", Period.WHOLE);

    assertThat(otherJar.toText()).contains("no --app jar has the kind account");
    assertThat(unrecorded.toText()).contains("recording.actor_kinds");
    assertThat(List.of(otherJar.getVerdict(), unrecorded.getVerdict()))
        .containsOnly(Verdict.INCONCLUSIVE);
  }

  @Test
  void usesTheIntactPartOfATornFile() throws IOException {
    FileTrees.copy(recorded, directory.resolve("input"));
    Path file =
        RecordingSet.listFiles(List.of(directory), ActorSegment.EXTENSION).stream()
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));

    ActorReport report = replay(directory, Release.FAULTY, "ada", Period.WHOLE);

    assertThat(report.warnings()).singleElement().asString().startsWith("torn file");
    assertThat(report.countDifferences()).isZero();
    assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }
}
