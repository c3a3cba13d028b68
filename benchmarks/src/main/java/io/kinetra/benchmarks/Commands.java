package io.kinetra.benchmarks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs system utilities. */
final class Commands {
  private static final int MAX_PIN_ATTEMPT_COUNT = 5;

  private Commands() {}

  /** Restricts all threads of a process to {@code cores}, such as {@code 0-3}. */
  static void pinProcess(long processId, String cores) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        runCommand(
            "taskset", "--all-tasks", "--cpu-list", "--pid", cores, Long.toString(processId));
        return;
      } catch (IOException e) {
        // It fails if a thread ends meanwhile.
        if (attempt == MAX_PIN_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Blocks until {@code command} ends, and throws with its output if it fails. */
  static void runCommand(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("'" + String.join(" ", command) + "' failed: " + output.strip());
    }
  }
}
