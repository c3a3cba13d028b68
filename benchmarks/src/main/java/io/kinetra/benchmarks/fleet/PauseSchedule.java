package io.kinetra.benchmarks.fleet;

import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.TimelineEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Lists the pauses that a scenario draws, for an operator who applies them from outside. */
public final class PauseSchedule {
  private PauseSchedule() {}

  /** Argument: SCENARIO. Each line holds the scenario time in seconds, a node and a signal. */
  public static void main(String[] arguments) throws IOException {
    String scenarioText = Files.readString(Path.of(arguments[0]));
    for (TimelineEvent event :
        FaultTimeline.resolve(ScenarioReader.readText(scenarioText)).events()) {
      if (event instanceof TimelineEvent.Pause pause) {
        printSignal(pause.timeNanos(), pause.node(), "STOP");
      } else if (event instanceof TimelineEvent.Resume resume) {
        printSignal(resume.timeNanos(), resume.node(), "CONT");
      }
    }
  }

  private static void printSignal(long timeNanos, int node, String signal) {
    System.out.printf(Locale.ROOT, "%.3f %d %s%n", timeNanos / 1e9, node, signal);
  }
}
