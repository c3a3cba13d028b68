package io.kinetra.demo;

import io.kinetra.cli.ExtraCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.harness.SocketRun;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra demo}. */
@Command(
    name = "demo",
    description =
        "Play matches on a real local cluster while one node is killed and one is frozen.")
public final class DemoCommand implements ExtraCommand {
  @Spec CommandSpec spec;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "Where to keep the trace and the recordings (default: a new temporary directory).")
  @Nullable Path outputDirectory;

  @Option(
      names = "--split",
      description = "Cause the tutorial's incident instead: two players see different games.")
  boolean isSplit;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("kinetra-demo-");
    PrintWriter out = spec.commandLine().getOut();
    if (isSplit) {
      List<String> failures = SplitIncident.run(directory, out).failures();
      failures.forEach(failure -> spec.commandLine().getErr().println("kinetra: " + failure));
      out.println("The nodes' recordings are in " + directory.resolve("recordings"));
      return failures.isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }
    SocketRun.Result result = Demo.run(directory, out, CommandLine.Help.Ansi.AUTO.enabled());
    out.println("Checking every recorded request, activation and membership change...\n");
    Report report = RunChecker.check(result.directories());
    out.print(report.toText());
    result
        .failures()
        .forEach(failure -> spec.commandLine().getErr().println("kinetra: " + failure));
    out.printf(
        Locale.ROOT,
        "%nStep through what happened:%n  ./kinetra trace explain %s --actor bravo%n  ./kinetra trace view %s%n",
        directory,
        directory);
    return report.verdict() != Verdict.FAIL && !result.failures().isEmpty()
        ? ExitStatus.FAILURE
        : ExitStatus.of(report.verdict());
  }
}
