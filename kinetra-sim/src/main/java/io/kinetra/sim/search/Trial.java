package io.kinetra.sim.search;

import io.kinetra.api.Application;
import io.kinetra.config.BadInputException;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.sim.ViewObserver;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import io.kinetra.verify.report.Violation;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One checked run.
 *
 * @param report null if the simulator or a checker threw an exception
 * @param violation the earliest violation, or null if the run passed
 */
public record Trial(Scenario scenario, @Nullable Report report, @Nullable Violation violation) {
  /** The {@code invariant} of a run that ended in an exception. */
  public static final String EXCEPTION = "exception";

  /** Runs {@code scenario} on the calling thread without storing its trace. */
  public static Trial run(Scenario scenario, List<Application> applications) {
    return run(scenario, applications, ViewObserver.NONE);
  }

  static Trial run(Scenario scenario, List<Application> applications, ViewObserver observer) {
    try {
      Report report =
          ScenarioRunner.run(
              scenario, new SimulationOptions(1, null, applications, line -> {}), observer);
      return new Trial(
          scenario,
          report,
          report.violations().stream()
              .min(Comparator.comparingLong(Violation::timeNanos))
              .orElse(null));
    } catch (BadInputException e) {
      throw e;
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      StackTraceElement[] frames = e.getStackTrace();
      String message = e + (frames.length == 0 ? "" : " at " + frames[0]);
      return new Trial(scenario, null, new Violation(EXCEPTION, 0, message, -1, null));
    }
  }

  public Verdict getVerdict() {
    return report == null ? Verdict.FAIL : report.verdict();
  }

  /** Returns whether this run has a violation that differs from {@code other} only in numbers. */
  boolean reproduces(Violation other) {
    Stream<Violation> listed =
        report == null ? Stream.ofNullable(violation) : report.violations().stream();
    return listed.map(Trial::getSymptom).anyMatch(getSymptom(other)::equals);
  }

  private static String getSymptom(Violation violation) {
    return violation.invariant() + violation.message().replaceAll("id=\\w+|[\\d.]+", "");
  }

  /** Returns the scenario as a file whose first line is a comment with the violation. */
  public String toScenarioFile() {
    String comment =
        violation == null
            ? ""
            : "# "
                + violation.invariant()
                + ": "
                + violation.message().replaceAll("[^\\x20-\\x7e]", " ")
                + "\n";
    return comment + ScenarioWriter.write(scenario);
  }
}
