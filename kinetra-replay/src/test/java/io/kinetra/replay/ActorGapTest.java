package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replay of actors does not pass if their ring lacks the beginning or the end of the period. */
class ActorGapTest {
  private static final ActorKind<Long, Long> DIVIDER =
      ActorKind.<Long, Long>of(
              "divider",
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, divisor, reply) -> reply.send(100 / divisor))
          .withActivationOnDemand();

  /** Calls the actor once in each of the segments 0 to 4, and makes it fail in 0 and 3. */
  private static final Application APPLICATION =
      builder ->
          builder
              .addKind(DIVIDER)
              .addStartTask(
                  system -> {
                    for (int index = 0; index < 5; index++) {
                      long divisor = index % 3;
                      system.schedule(
                          Duration.ofSeconds(1 + 2L * index),
                          () -> system.ask(DIVIDER.getRef("d"), divisor, outcome -> {}));
                    }
                  });

  @TempDir static Path recorded;
  @TempDir Path directory;

  @BeforeAll
  static void recordRun() {
    Recordings.record(
        recorded,
        "{duration: 12s, cluster: {nodes: 1}, config: {recording.actor_kinds: divider, recording.segment_duration: 2s}}",
        APPLICATION);
  }

  @BeforeEach
  void copyRecordings() throws IOException {
    FileTrees.copy(recorded, directory.resolve("input"));
  }

  private Path getSegmentPath(int number) {
    return directory.resolve(
        String.format(Locale.ROOT, "input/node-0000/%010d-actors.kact", number));
  }

  private void deleteSegments(int firstNumber, int lastNumber) throws IOException {
    for (int number = firstNumber; number <= lastNumber; number++) {
      Files.deleteIfExists(getSegmentPath(number));
    }
  }

  private String replayPeriod(String from, String to, Verdict expected) throws IOException {
    ActorReport report =
        new ActorReplay(List.of(APPLICATION), new ActorSelector("d"))
            .run(List.of(directory), new Period(from, to));
    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(expected);
    return report.toText();
  }

  @Test
  void completeRingPasses() throws IOException {
    assertThat(replayPeriod("0s", null, Verdict.PASS))
        .contains("2 exceptions")
        .doesNotContain("Warning");
  }

  @Test
  void wrappedRingNamesTheHiddenFailure() throws IOException {
    deleteSegments(0, 0);
    assertThat(replayPeriod(null, null, Verdict.INCONCLUSIVE))
        .contains("ring has wrapped", "the failure of divider/d");
    assertThat(replayPeriod("2500ms", null, Verdict.PASS)).doesNotContain("Warning");
  }

  @Test
  void periodThatBeginsBeforeTheRingIsInconclusive() throws IOException {
    deleteSegments(0, 0);
    assertThat(replayPeriod("1800ms", null, Verdict.INCONCLUSIVE)).contains("ring has wrapped");
  }

  @Test
  void ringThatEndsEarlyNamesTheHiddenFailure() throws IOException {
    deleteSegments(3, 99);
    assertThat(replayPeriod(null, "8s", Verdict.INCONCLUSIVE)).contains("the failure of divider/d");
    replayPeriod(null, "5500ms", Verdict.PASS);
  }

  @Test
  void tornLastSegmentIsInconclusive() throws IOException {
    deleteSegments(3, 99);
    byte[] bytes = Files.readAllBytes(getSegmentPath(2));
    Files.write(getSegmentPath(2), Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(replayPeriod(null, "5500ms", Verdict.INCONCLUSIVE)).contains("torn file");
    replayPeriod(null, "3500ms", Verdict.PASS);
  }

  @Test
  void liveNodeWhoseRingsAllEndEarlyIsInconclusive() throws IOException {
    Path input = directory.resolve("three-nodes");
    Recordings.record(
        input,
        "{duration: 12s, cluster: {nodes: 3}, config: {recording.actor_kinds: divider, recording.segment_duration: 2s}}",
        APPLICATION);
    for (Path file : FileTrees.listFiles(input.resolve("node-0000"))) {
      if (!file.getFileName().toString().matches("0+[0-2]-.*")) {
        Files.delete(file);
      }
    }
    assertThat(
            new ActorReplay(List.of(APPLICATION), null)
                .run(List.of(input), Period.WHOLE)
                .getVerdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void crashedNodeWhoseRingsEndEarlyPasses() throws IOException {
    Path input = directory.resolve("three-nodes");
    Recordings.record(
        input,
        "{duration: 12s, cluster: {nodes: 3}, config: {recording.actor_kinds: divider, recording.segment_duration: 2s}, faults: [{at: 4s, type: crash, nodes: [0]}]}",
        APPLICATION);
    ActorReport report =
        new ActorReplay(List.of(APPLICATION), null).run(List.of(input), Period.WHOLE);
    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
  }
}
