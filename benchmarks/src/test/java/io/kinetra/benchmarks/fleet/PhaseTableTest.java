package io.kinetra.benchmarks.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PhaseTableTest {
  @TempDir Path directory;

  @Test
  void reportsPercentilesAndTheLastMachine() throws IOException {
    List<MachineSamples> machines = new ArrayList<>();
    for (int seconds : new int[] {20, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
      machines.add(createMachine(seconds));
    }

    assertThat(new PhaseTable("actors", 0, 30).formatPhase(machines))
        .startsWith("half 5.0 s, 90% 9.0 s, last 20.0 s")
        .contains("data 30%", "steal 10%", "idle 50%", "outside 10%", "2.00 times")
        .contains("machine-20 until 20.0 s");
  }

  private MachineSamples createMachine(int completionSeconds) throws IOException {
    Path output = Files.createDirectory(directory.resolve("machine-" + completionSeconds));
    List<String> lines = new ArrayList<>();
    lines.add(
        "unix_ms,actors,user_ms,steal_ms,idle_ms,data_run_ms,data_wait_ms,nice_ms,system_ms,irq_ms,"
            + "softirq_ms,iowait_ms,control_run_ms,compiler_run_ms,collector_run_ms,other_run_ms");
    for (int time = 0; time <= 30; time++) {
      lines.add(
          "%d,%d,%d,%d,%d,%d,%d,0,0,0,0,0,0,0,0,0"
              .formatted(
                  100_000 + 1_000 * time,
                  time < completionSeconds ? 500 : 600,
                  400 * time,
                  100 * time,
                  500 * time,
                  300 * time,
                  600 * time));
    }
    Files.write(output.resolve("machine-profile.csv"), lines);
    Files.writeString(output.resolve("start-time"), "100.0\n");
    return new MachineSamples(output);
  }
}
