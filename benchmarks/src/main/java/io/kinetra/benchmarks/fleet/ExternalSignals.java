package io.kinetra.benchmarks.fleet;

import io.kinetra.node.witness.ExitWitness;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.TimelineEvent;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs beside a socket run, and signals this machine's node processes for the scenario's external
 * pauses and crashes. It leaves the crash of a whole machine to the operator.
 */
public final class ExternalSignals {
  private static final long POLL_MILLIS = 100;

  private final Path outputDirectory;
  private final Scenario scenario;
  private final List<TimelineEvent> events;
  private final Map<Integer, ProcessHandle> processesByNode = new HashMap<>();

  private ExternalSignals(Path outputDirectory) throws IOException {
    this.outputDirectory = outputDirectory.toRealPath();
    scenario = ScenarioReader.readText(Files.readString(outputDirectory.resolve("scenario.yaml")));
    events = FaultTimeline.resolve(scenario).events();
  }

  /** Argument: the run's output directory, which must not hold an earlier run. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path outputDirectory = Path.of(arguments[0]);
    Path startTimeFile = outputDirectory.resolve("start-time");
    while (startTimeFile.toFile().length() == 0) {
      Thread.sleep(POLL_MILLIS);
    }
    long startMillis = Math.round(Double.parseDouble(Files.readString(startTimeFile)) * 1000);
    new ExternalSignals(outputDirectory).sendSignals(startMillis);
  }

  /** One shell sends all signals, because starting a process on a busy machine delays them. */
  private void sendSignals(long startMillis) throws IOException, InterruptedException {
    long fromMillis = System.currentTimeMillis();
    Process shell = new ProcessBuilder("sh").redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (Writer commands = shell.outputWriter(StandardCharsets.UTF_8)) {
      for (TimelineEvent event : events) {
        long dueMillis = startMillis + event.timeNanos() / 1_000_000;
        String signal = findSignal(event);
        if (signal != null && dueMillis >= fromMillis) {
          Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
          sendSignal(commands, signal, (TimelineEvent.OnNode) event, startMillis);
        }
      }
    }
  }

  private void sendSignal(
      Writer commands, String signal, TimelineEvent.OnNode step, long startMillis)
      throws IOException {
    int node = step.node();
    ProcessHandle process =
        processesByNode.compute(
            node, (key, known) -> known != null && known.isAlive() ? known : findProcess(key));
    if (process != null) {
      if (step instanceof TimelineEvent.Crash crash && !crash.isWitnessed()) {
        ExitWitness.killWitnesses(process);
      }
      commands.append("kill -" + signal + " " + process.pid() + "\n").flush();
      double seconds = (System.currentTimeMillis() - startMillis) / 1e3;
      System.out.printf(Locale.ROOT, "%.3f %d %s%n", seconds, node, signal);
    }
  }

  private @Nullable String findSignal(TimelineEvent event) {
    if (event instanceof TimelineEvent.Crash crash) {
      return crash.isExternal() && !isMachineCrash(crash) ? "KILL" : null;
    } else if (event instanceof TimelineEvent.Pause pause) {
      return pause.isExternal() ? "STOP" : null;
    }
    return event instanceof TimelineEvent.Resume resume && resume.isExternal() ? "CONT" : null;
  }

  private boolean isMachineCrash(TimelineEvent.Crash crash) {
    long crashCount =
        events.stream()
            .filter(event -> event instanceof TimelineEvent.Crash)
            .filter(event -> event.timeNanos() == crash.timeNanos())
            .count();
    return crashCount >= scenario.cluster().nodeCount() / scenario.cluster().machineCount();
  }

  /** Returns the process whose stderr is the log of {@code node}, or null if it is not local. */
  private @Nullable ProcessHandle findProcess(int node) {
    Path logFile = outputDirectory.resolve(String.format(Locale.ROOT, "logs/node-%04d.log", node));
    return Files.exists(logFile)
        ? ProcessHandle.allProcesses()
            .filter(process -> hasErrorFile(process, logFile))
            .findFirst()
            .orElse(null)
        : null;
  }

  private static boolean hasErrorFile(ProcessHandle process, Path file) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/fd/2")).equals(file);
    } catch (IOException e) {
      return false; // The process has ended, or belongs to another user.
    }
  }
}
