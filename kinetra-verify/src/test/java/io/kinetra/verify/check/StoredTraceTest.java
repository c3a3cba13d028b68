package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.config.BadInputException;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.trace.DurableStream;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.RunPhase;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceDifference;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.verify.model.FigureWindow;
import io.kinetra.verify.report.LoadFigures;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredTraceTest {
  @TempDir Path directory;

  @Test
  void givesOneReportForAnyThreadCountAndFromDisk() throws IOException {
    Report inMemory = createHistory(9).check(40);
    Report stored = createHistory(9).check(40, 4, directory);
    Report reread = RunChecker.check(List.of(directory));
    assertThat(inMemory.violations()).hasSize(1);
    for (Report report : List.of(stored, reread)) {
      assertThat(report)
          .usingRecursiveComparison()
          .withEqualsForType(LoadFigures::equals, LoadFigures.class)
          .ignoringFields("wallSeconds", "durationSeconds", "coverage", "ledger")
          .isEqualTo(inMemory);
    }
    assertThat(createHistory(9.001).check(40).traceDigest()).isNotEqualTo(inMemory.traceDigest());
  }

  @Test
  void findsTheFirstDifference() throws IOException {
    createHistory(9).check(40, 1, directory.resolve("left"));
    createHistory(9.001).check(40, 1, directory.resolve("right"));
    Trace left = Trace.open(List.of(directory.resolve("left")));
    assertThat(TraceDifference.find(left, left)).isNull();
    TraceDifference difference =
        Objects.requireNonNull(
            TraceDifference.find(left, Trace.open(List.of(directory.resolve("right")))));
    assertThat(difference.left())
        .isEqualTo(
            "{\"time_ns\":9000000000,\"type\":\"member\",\"node\":0,\"member\":3,\"generation\":1,\"refutation\":0,"
                + "\"status\":\"dead\",\"cause\":\"suspicion_timeout\"}");
  }

  @Test
  void takesFiguresFromAWindowAndViolationsFromTheWholeRun() throws IOException {
    createHistory(9).check(40, 1, directory);
    Report report =
        RunChecker.check(
            List.of(directory),
            new FigureWindow(ScriptedHistory.toNanos(12), ScriptedHistory.toNanos(15)));
    assertThat(report.durationSeconds()).isEqualTo(3);
    assertThat(report.requests().ok()).isEqualTo(3_000);
    assertThat(report.violations()).hasSize(1);
  }

  @Test
  void seeksToAnyTime() throws IOException {
    createHistory(9).check(40, 1, directory);
    TraceEvent event =
        Trace.open(List.of(directory)).readFrom(ScriptedHistory.toNanos(17.0001)).readNext();
    assertThat(EventFields.describe(Objects.requireNonNull(event)))
        .containsEntry("time_ns", ScriptedHistory.toNanos(17.0005))
        .containsEntry("request_id", "0-0-15000")
        .containsEntry("activation", "4:1");
  }

  @Test
  void readsAStreamThatWasNeverClosed() throws IOException {
    RunDirectory run =
        RunDirectory.create(
            directory, RunManifest.of("killed", RunManifest.SOCKETS, 1, 1, 1, true));
    DurableStream stream = new DurableStream(run, "node-0");
    try {
      stream.getWriter().recordNote(1, 0, "only in the tail");
      assertThat(countEvents()).isEqualTo(1);
      for (int i = 0; i < 50_000; i++) {
        stream.getWriter().recordNote(2 + i, 0, "several segments");
      }
    } finally {
      stream.close();
    }
    assertThat(countEvents()).isEqualTo(50_001);
  }

  @Test
  void ignoresATornBlockAndRefusesADamagedOne() throws IOException {
    createHistory(9).check(40, 1, directory);
    long eventCount = countEvents();
    Path file = directory.resolve("trace/partition-0000.ktr");
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(countEvents()).isBetween(eventCount / 2, eventCount - 1);
    bytes[100] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(this::countEvents)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is damaged");
  }

  @ParameterizedTest
  @CsvSource({"0.5, true", "0.5, false", "0, true"})
  void namesATruncatedFileAndReportsNoViolationOfItsMissingEvents(
      double keptShare, boolean hasLengths) throws IOException {
    ScriptedHistory history = new ScriptedHistory().actor(1, 3, 1, ActorEvent.STARTED);
    for (int i = 0; i < 20_000; i++) {
      history.handle(2 + i / 1e3, 3, 1, i).reply(2.0005 + i / 1e3, 3, 1, i, i + 1);
    }
    assertThat(history.check(25, 1, directory).verdict()).isEqualTo(Verdict.PASS);
    Path file = directory.resolve("trace/partition-0001.ktr");
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, (int) (bytes.length * keptShare)));
    if (!hasLengths) {
      Files.delete(directory.resolve("trace/lengths.json"));
    }
    Report report = RunChecker.check(List.of(directory));
    assertThat(report.violations()).isEmpty();
    assertThat(report.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(report.toText()).contains("partition-0001.ktr is truncated");
  }

  @Test
  void mergesMachinesOnOneClockAndMarksAnAbsentOne() throws IOException {
    for (int host = 0; host < 2; host++) {
      RunManifest manifest =
          RunManifest.of("fleet", RunManifest.SOCKETS, 1, 3, 3, true)
              .withHost(host, -500L * host, 10)
              .withUsage(1, 2);
      RunDirectory run = RunDirectory.create(directory.resolve("host-" + host), manifest);
      try (DurableStream stream = new DurableStream(run, "driver")) {
        stream.getWriter().recordProcess(1_000 + 400L * host, host, ProcessEvent.START);
        stream.getWriter().recordPhase(2_000, RunPhase.MEASUREMENT_START);
      }
    }
    List<Path> paths = List.of(directory.resolve("host-1"), directory.resolve("host-0"));
    assertThat(EventFields.describe(Objects.requireNonNull(Trace.open(paths).read().readNext())))
        .containsEntry("time_ns", 900L)
        .containsEntry("node", 1);
    Report report = RunChecker.check(paths);
    assertThat(report.cpuSeconds()).isEqualTo(4);
    assertThat(report.warnings())
        .anyMatch(text -> text.startsWith("events of nodes 2 are missing"));
    assertThatThrownBy(() -> RunChecker.check(List.of(directory)))
        .isInstanceOf(BadInputException.class);
  }

  private long countEvents() throws IOException {
    TraceReader reader = Trace.open(List.of(directory)).read();
    long count = 0;
    while (reader.readNext() != null) {
      count++;
    }
    return count;
  }

  private static ScriptedHistory createHistory(double verdictSeconds) {
    ScriptedHistory history =
        new ScriptedHistory().actor(1, 4, 1, ActorEvent.STARTED).markDead(verdictSeconds, 0, 3);
    history.member(10, 0, 3, 1, 1, MemberStatus.ALIVE, MemberCause.GOSSIP);
    for (int i = 0; i < 20_000; i++) {
      history.handle(2 + i / 1e3, 4, 1, i).reply(2.0005 + i / 1e3, 4, 1, i, i + 1);
    }
    return history;
  }
}
