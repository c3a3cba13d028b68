package io.kinetra.viewer.explain;

import io.kinetra.verify.report.ReportText;
import io.kinetra.verify.trace.Records;
import java.util.List;
import java.util.Locale;

/** The steps, in time order, that led to one change of status or owner. */
public record Chain(String title, List<Step> steps) {
  /** Returns the chains as lines for a terminal. */
  public static String format(List<Chain> chains) {
    StringBuilder text = new StringBuilder();
    for (Chain chain : chains) {
      text.append(text.isEmpty() ? "" : "\n").append(ReportText.escape(chain.title)).append('\n');
      for (Step step : chain.steps) {
        text.append(
            String.format(
                Locale.ROOT,
                "  %13.6f s  %-10s  %s%s\n",
                step.timeNanos() / 1e9,
                Records.formatConstant(step.kind()),
                ReportText.escape(step.text()),
                step.isInferred() ? " [inferred]" : ""));
      }
    }
    return text.toString();
  }

  boolean has(Step.Kind kind) {
    return steps.stream().anyMatch(step -> step.kind() == kind);
  }
}
