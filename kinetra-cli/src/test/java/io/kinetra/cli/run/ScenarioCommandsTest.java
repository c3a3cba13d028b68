package io.kinetra.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.support.ExitStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioCommandsTest {
  /** A healthy node may pause for 2 s, so this timeout makes the scenario's pause violate S2. */
  private static final String SHORT_TIMEOUT = "--set config.view.eviction_timeout=500ms";

  private record Result(int status, String out, String err) {
    JsonNode readJson() throws IOException {
      return new ObjectMapper().readTree(out);
    }
  }

  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void writeScenario() throws IOException {
    file =
        Files.writeString(
            directory.resolve("pause.yaml"),
            """
        duration: 20s
        cluster: {nodes: 4}
        workload: {actors: 50, rate: 10, lookup_rate: 1}
        faults:
          - {at: 1s, for: 2s, type: duplicate, rate: 0.1}
          - {at: 15s, type: pause, nodes: [2], length: 2s}
        """);
  }

  @Test
  void runPrintsOneReportWhoseTraceCheckAccepts() throws IOException {
    Result run = execute("run FILE --json --output DIR/out");
    assertThat(run.status()).isEqualTo(ExitStatus.SUCCESS);
    assertThat(run.out()).hasLineCount(1);
    assertThat(run.readJson().at("/requests/ok").asInt()).isBetween(750, 800);
    String digest = run.readJson().get("trace_digest").asText();
    assertThat(execute("check DIR/out --json").readJson().get("trace_digest").asText())
        .isEqualTo(digest);
    assertThat(execute("run DIR/out/run.yaml --json --threads 2").out()).contains(digest);
    assertThat(execute("run FILE --json --seed 2").out())
        .contains("trace_digest")
        .doesNotContain(digest);
  }

  @Test
  void commandsEndWithStatusFourIfNoPromiseCouldBeTested() throws IOException {
    Files.writeString(file, "{duration: 5s, cluster: {nodes: 3}, faults: [{type: loss, rate: 1}]}");
    Result run = execute("run FILE --json --output DIR/out");
    assertThat(run.status()).isEqualTo(4);
    assertThat(run.readJson().get("verdict").asText()).isEqualTo("inconclusive");
    assertThat(execute("check DIR/out").status()).isEqualTo(4);
    Result search = execute("search FILE --own-faults --seeds 1..2 --json");
    assertThat(search.status()).isEqualTo(4);
    assertThat(search.readJson().get("inconclusive_count").asInt()).isEqualTo(2);
  }

  @Test
  void checkRefusesAnIncompleteReport() throws IOException {
    Files.writeString(directory.resolve("report.json"), "{\"format_version\": 1, \"report\": {}}");
    Result check = execute("check --reports DIR");
    assertThat(check.status()).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(check.err()).contains("report.name is missing");
  }

  @Test
  void runEndsWithStatusOneOnAViolation() throws IOException {
    Result run = execute("run FILE --json " + SHORT_TIMEOUT);
    assertThat(run.status()).isEqualTo(ExitStatus.VIOLATION);
    assertThat(run.readJson().at("/violations/0/invariant").asText()).isEqualTo("S2");
  }

  @Test
  void searchWritesFailuresThatShrinkReduces() throws IOException {
    Result search =
        execute(
            "search FILE --own-faults --seeds 1..3 --json --output DIR/failures " + SHORT_TIMEOUT);
    assertThat(search.status()).isEqualTo(ExitStatus.VIOLATION);
    assertThat(search.readJson().at("/failure_counts/S2").asInt()).isEqualTo(3);

    Result shrink =
        execute("shrink DIR/failures/seed-2.yaml --threads 2 --output DIR/minimal.yaml");

    assertThat(shrink.status()).isEqualTo(ExitStatus.VIOLATION);
    assertThat(shrink.out()).contains("type: pause").doesNotContain("duplicate");
    assertThat(directory.resolve("minimal.yaml")).hasContent(shrink.out());
    assertThat(execute("run DIR/minimal.yaml").status()).isEqualTo(ExitStatus.VIOLATION);
  }

  @Test
  void searchAndShrinkEndWithStatusZeroIfNothingFails() throws IOException {
    Result search = execute("search FILE --own-faults --seeds 5..6 --json");
    assertThat(search.status()).isEqualTo(ExitStatus.SUCCESS);
    assertThat(search.readJson().at("/figures/latency_p99_ms/max_seed").asInt()).isBetween(5, 6);
    assertThat(execute("shrink FILE --own-faults --seed 5"))
        .extracting(Result::status, Result::out)
        .containsExactly(ExitStatus.SUCCESS, "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      run DIR/missing.yaml                  | missing.yaml: no such file
      run FILE --set cluster.nodes=2        | pause.yaml:6: faults.1.nodes.0: value '2' must be an index
      run FILE --set duration               | must have the form KEY=VALUE
      run FILE --set config.ownership.policy=x | must be one of exclusive, available
      run FILE --transport tcp              | --transport
      run FILE --threads 0                  | --threads: value '0' must be between 1 and
      run FILE --app DIR/missing.jar        | missing.jar
      run FILE --output FILE                | --output: cannot create the directory
      run FILE --host-index 1               | --host-index needs --transport sockets
      search FILE                           | --seeds
      search FILE --seeds 9..1              | --seeds: value '9..1' must be an ascending range
      search FILE --seeds 1 --nodes 3..5    | --nodes needs a scenario without faults
      shrink FILE --output DIR              | is a directory
      """)
  void refusesBadInputWithOneMessage(String commandLine, String expectedMessage) {
    Result result = execute(commandLine);
    assertThat(result.status()).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(result.out()).isEmpty();
    assertThat(result.err()).hasLineCount(1).contains(expectedMessage);
  }

  private Result execute(String commandLine) {
    String[] arguments =
        Stream.of(commandLine.split(" "))
            .map(
                word ->
                    word.equals("FILE")
                        ? file.toString()
                        : word.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status = KinetraCommand.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    return new Result(status, out.toString(), err.toString());
  }
}
