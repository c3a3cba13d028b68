package io.kinetra.cli.trace;

import io.kinetra.config.BadInputException;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.verify.report.ReportText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Spec.Target;

/** The directories that a trace command reads. */
final class TraceInput {
  @Spec(Target.MIXEE)
  CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "The output directory of each machine.")
  List<Path> directories = List.of();

  TraceIndex openIndex() throws IOException {
    return RunChecker.openIndex(
        directories, () -> spec.commandLine().getErr().println("kinetra: indexing the trace"));
  }

  /** Throws {@link BadInputException} if the actor has no {@code events}. */
  static void requireActor(List<TraceEvent> events, String name) {
    if (events.isEmpty()) {
      throw new BadInputException(
          "the trace has no actor with name="
              + ReportText.escape(name)
              + "; 'trace export --types actor' lists the names");
    }
  }
}
