package io.kinetra.viewer.explain;

import io.kinetra.trace.Records;
import io.kinetra.trace.WallClock;
import io.kinetra.verify.report.ReportText;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The steps, in time order, that led to one change of status or owner. */
public record Chain(String title, List<Step> steps) {
  /** Returns the chains as lines for a terminal, with clock times unless {@code clock} is null. */
  public static String format(List<Chain> chains, @Nullable WallClock clock) {
    StringBuilder text = new StringBuilder(clock == null ? "" : clock.describe() + "\n");
    for (Chain chain : chains) {
      text.append(text.isEmpty() ? "" : "\n").append(ReportText.escape(chain.title)).append('\n');
      for (Step step : chain.steps) {
        text.append(
            String.format(
                Locale.ROOT,
                "  %s%13.6f s  %-10s  %s%s\n",
                clock == null ? "" : clock.format(step.timeNanos()),
                step.timeNanos() / 1e9,
                Records.formatConstant(step.kind()),
                formatText(step),
                step.isInferred() ? " [inferred]" : ""));
      }
    }
    return text.toString();
  }

  private static String formatText(Step step) {
    return step.kind() == Step.Kind.EXCEPTION
        ? step.text()
            .lines()
            .map(line -> ReportText.escape(line.strip()))
            .collect(Collectors.joining("\n          "))
        : ReportText.escape(step.text());
  }

  boolean has(Step.Kind kind) {
    return steps.stream().anyMatch(step -> step.kind() == kind);
  }
}
