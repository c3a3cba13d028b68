package io.kinetra.cli.trace;

import io.kinetra.cli.support.Durations;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.model.FigureWindow;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.ReportFile;
import io.kinetra.verify.report.ReportMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--from",
      paramLabel = "DURATION",
      description =
          "Leave this much of the load, such as 120s, out of its figures. The invariants and cpu_s still cover all.")
  @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "DURATION",
      description = "End the figures this long after the load began.")
  @Nullable String to;

  @Option(
      names = "--reports",
      description =
          "Merge the report.json that each machine wrote of its own nodes, and read no trace.")
  boolean isMergingReports;

  @Override
  public Integer call() throws IOException {
    Report report =
        isMergingReports ? mergeReports() : RunChecker.check(input.directories, parseWindow());
    spec.commandLine().getOut().print(isJson ? report.toJson() + "\n" : report.toText());
    return ExitStatus.of(report.verdict());
  }

  private Report mergeReports() throws IOException {
    if (from != null || to != null) {
      throw new BadInputException(
          "--reports cannot be combined with --from or --to, which need the traces");
    }
    List<Report> parts = new ArrayList<>();
    for (Path path : input.directories) {
      parts.add(ReportFile.read(path));
    }
    return ReportMerger.merge(parts);
  }

  private FigureWindow parseWindow() {
    long fromNanos = from == null ? 0 : Durations.parseOffsetOption("--from", from).toNanos();
    long toNanos = to == null ? Long.MAX_VALUE : Durations.parseOption("--to", to).toNanos();
    if (fromNanos >= toNanos) {
      throw new BadInputException("--from=" + from + " must be less than --to=" + to);
    }
    return new FigureWindow(fromNanos, toNanos);
  }
}
