package io.kinetra.cli.trace;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceDifference;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code kinetra trace diff}. */
@Command(name = "diff", description = "Print the first event in which two traces differ.")
final class DiffCommand implements Callable<Integer> {
  private static final String END = "(end of trace)";

  @Spec CommandSpec spec;

  @Parameters(arity = "2", paramLabel = "DIR", description = "The output directories of two runs.")
  List<Path> directories = List.of();

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    TraceDifference difference =
        TraceDifference.find(
            Trace.open(directories.subList(0, 1)), Trace.open(directories.subList(1, 2)));
    if (difference == null) {
      out.println("The traces are identical.");
      return ExitStatus.SUCCESS;
    }
    out.println("The traces differ after " + difference.eventIndex() + " equal events:");
    out.println("< " + Objects.requireNonNullElse(difference.left(), END));
    out.println("> " + Objects.requireNonNullElse(difference.right(), END));
    return ExitStatus.VIOLATION;
  }
}
