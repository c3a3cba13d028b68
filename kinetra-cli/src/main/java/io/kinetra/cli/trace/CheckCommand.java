package io.kinetra.cli.trace;

import io.kinetra.cli.ExitStatus;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra check}. */
@Command(
    name = "check",
    description = "Check the output of a finished run, merging that of several machines.")
public final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin TraceInput input;

  @Option(names = "--json", description = "Print the report as one JSON object.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    Report report = RunChecker.check(input.directories);
    spec.commandLine().getOut().print(isJson ? report.toJson() + "\n" : report.toText());
    return report.violationCount() == 0 ? ExitStatus.SUCCESS : ExitStatus.VIOLATION;
  }
}
