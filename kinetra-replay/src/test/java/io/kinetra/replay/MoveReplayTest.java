package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.trace.Period;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MoveReplayTest {
  @TempDir Path directory;

  @Test
  void keepsTheTargetAndTheCauseOfEachMove() throws IOException {
    Path recordings = directory.resolve("recordings");
    Path output = directory.resolve("output");
    // The delay makes the node flush its moves before it exits.
    Recordings.record(
        recordings,
        "{duration: 10s, cluster: {nodes: 3}, workload: {actors: 30, rate: 10}, faults: [{at: 2s, for: 6s, type: delay, latency: 100ms}, {at: 3s, type: leave, nodes: [2]}]}");

    new Replay(List.of(recordings), Period.WHOLE, message -> {}).run(output, List.of());

    assertThat(Recordings.exportEvents(output, "move"))
        .isNotEmpty()
        .allSatisfy(
            move -> assertThat(move).containsEntry("node", 2).containsEntry("cause", "drain"))
        .extracting(move -> move.get("to"))
        .containsOnly(0, 1);
  }
}
