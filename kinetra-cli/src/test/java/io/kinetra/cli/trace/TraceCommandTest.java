package io.kinetra.cli.trace;

import static io.kinetra.cli.trace.Commands.execute;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.cli.trace.Commands.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceCommandTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir Path directory;

  @Test
  void checkRepeatsTheReportOfTheRun() throws IOException {
    JsonNode expected = MAPPER.readTree(run("a", 1).out());
    Result check = execute("check", getOutput("a"), "--json");
    assertThat(check.status()).isZero();
    for (String key :
        List.of(
            "violations",
            "trace_digest",
            "duration_s",
            "message_count",
            "requests",
            "latency_ms",
            "detection_max_s",
            "failover_max_s",
            "convergence_max_s",
            "false_death_count",
            "overlap_count")) {
      assertThat(MAPPER.readTree(check.out()).required(key)).as(key).isEqualTo(expected.get(key));
    }
  }

  @Test
  void exportsEachTypeWithItsFieldsInTimeOrder() throws IOException {
    run("a", 1);
    Map<String, Set<String>> fieldsByType = new TreeMap<>();
    long previousNanos = 0;
    for (String line : execute("trace", "export", getOutput("a")).out().lines().toList()) {
      assertThat(line).doesNotContain("malformed");
      JsonNode event = MAPPER.readTree(line);
      assertThat(event.required("time_ns").asLong()).isGreaterThanOrEqualTo(previousNanos);
      previousNanos = event.get("time_ns").asLong();
      event
          .fieldNames()
          .forEachRemaining(
              fieldsByType.computeIfAbsent(event.get("type").asText(), unused -> new TreeSet<>())
                  ::add);
    }
    assertThat(fieldsByType.get("process")).contains("node", "event");
    assertThat(fieldsByType.get("fault")).contains("event", "index").doesNotContain("node");
    assertThat(fieldsByType.get("member")).contains("member", "generation", "refutation", "status");
    assertThat(fieldsByType.get("view"))
        .contains("id", "number", "member_count", "added", "removed");
    assertThat(fieldsByType.get("lease")).contains("view", "expiry_ns");
    assertThat(fieldsByType.get("actor"))
        .contains("name", "activation", "generation", "fencing_token", "event");
    assertThat(fieldsByType.get("lookup"))
        .contains("name", "start_ns", "result", "owner", "generation", "refutation", "activation");
    assertThat(fieldsByType.get("handled"))
        .contains("request_id", "activation", "sender", "sequence");
    assertThat(fieldsByType.get("request"))
        .contains("request_id", "name", "start_ns", "result", "activation", "counter");
    assertThat(fieldsByType.get("datagram"))
        .contains("event", "from", "to", "generation", "refutation", "size", "messages", "reason");
    assertThat(execute("trace", "export", getOutput("a"), "--types", "fault,process").out().lines())
        .hasSize(6);
  }

  @Test
  void exportsOneActorInTheSameOrderWithoutBuildingAnIndex() throws IOException {
    run("a", 1);
    Object[] command = {"trace", "export", getOutput("a"), "--actor", "session-1"};
    List<String> expected =
        execute("trace", "export", getOutput("a"))
            .out()
            .lines()
            .filter(line -> line.contains("\"name\":\"session-1\""))
            .toList();
    String indexed = execute(command).out();
    assertThat(
            execute("trace", "export", getOutput("a"), "--actor=session-1", "--types=actor")
                .out()
                .lines())
        .isNotEmpty()
        .isEqualTo(expected.stream().filter(line -> line.contains("\"type\":\"actor\"")).toList());
    Path index = directory.resolve("a/history.index");
    Files.delete(index);

    assertThat(expected).anyMatch(line -> line.contains("\"datagram\""));
    assertThat(indexed.lines().filter(line -> line.contains("\"name\":"))).isEqualTo(expected);
    assertThat(execute(command).out()).isEqualTo(indexed);
    assertThat(index).doesNotExist();
  }

  @Test
  void checkWindowMayStartAtZero() throws IOException {
    run("a", 1);
    assertThat(execute("check", getOutput("a"), "--from", "0s").status()).isZero();
    assertThat(execute("check", getOutput("a"), "--from", "-1s").status()).isEqualTo(2);
  }

  @Test
  void diffTellsSeedsApart() throws IOException {
    run("a", 1);
    run("b", 1);
    run("c", 2);
    assertThat(execute("trace", "diff", getOutput("a"), getOutput("b")).status()).isZero();
    Result difference = execute("trace", "diff", getOutput("a"), getOutput("c"));
    assertThat(difference.status()).isEqualTo(1);
    assertThat(difference.out()).contains("< {\"time_ns\"", "> {\"time_ns\"");
  }

  @Test
  void refusesBadInputWithOneMessage() throws IOException {
    run("a", 1);
    assertThat(execute("trace", "explain", getOutput("a"), "--node", "2").out())
        .contains("node 2 crashes");
    for (Result result :
        List.of(
            execute("check", getOutput("absent")),
            execute("check", getOutput("a"), directory.toString()),
            execute("trace", "export", getOutput("a"), "--types", "members"),
            execute("trace", "explain", getOutput("a"), "--node", "3"),
            execute("trace", "explain", getOutput("a"), "--actor", "nobody"),
            execute("trace", "view", getOutput("a"), "--port", "70000"))) {
      assertThat(result.status()).as(result.err()).isEqualTo(2);
      assertThat(result.err().lines()).hasSize(1);
    }
  }

  private Result run(String name, int seed) throws IOException {
    Path scenario = directory.resolve("scenario.yaml");
    Files.writeString(
        scenario,
        """
        duration: 12s
        cluster: {nodes: 3}
        workload: {actors: 10, rate: 10, lookup_rate: 2}
        faults: [{at: 1s, type: crash, nodes: [2]}]
        """);
    return execute(
        "run",
        scenario.toString(),
        "--seed",
        Integer.toString(seed),
        "--output",
        getOutput(name),
        "--json");
  }

  private String getOutput(String name) {
    return directory.resolve(name).toString();
  }
}
