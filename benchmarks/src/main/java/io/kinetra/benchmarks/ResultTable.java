package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Every run's figures, and the ratio of Kinetra's median to Pekko's best run. */
final class ResultTable {
  /** Which values of a metric are better. */
  enum Goal {
    HIGH,
    LOW
  }

  private record Metric(String name, Goal goal) {}

  private final Map<Metric, Map<SystemName, List<Double>>> samples = new LinkedHashMap<>();

  void addSample(SystemName system, String name, Goal goal, double value) {
    samples
        .computeIfAbsent(new Metric(name, goal), metric -> new EnumMap<>(SystemName.class))
        .computeIfAbsent(system, unused -> new ArrayList<>())
        .add(value);
    System.err.println(
        system.name().toLowerCase(Locale.ROOT) + ": " + name + ": " + formatValue(value));
  }

  /** Returns Kinetra's median for {@code name}, or NaN if it was not measured. */
  double getKinetraMedian(String name, Goal goal) {
    return computeMedian(
        samples
            .getOrDefault(new Metric(name, goal), Map.of())
            .getOrDefault(SystemName.KINETRA, List.of()));
  }

  void printMarkdown(PrintStream output) {
    output.println(
        "| Figure | Pekko, each run | Kinetra, each run | Kinetra's median is better than Pekko's best by |");
    output.println("|---|---|---|---|");
    samples.forEach(
        (metric, values) -> {
          printRow(
              output,
              metric,
              "",
              values.getOrDefault(SystemName.PEKKO, List.of()),
              values.getOrDefault(SystemName.KINETRA, List.of()));
          printRow(
              output,
              metric,
              " (tuned code)",
              values.getOrDefault(SystemName.PEKKO_TUNED, List.of()),
              values.getOrDefault(SystemName.KINETRA_TUNED, List.of()));
        });
  }

  private static void printRow(
      PrintStream output, Metric metric, String suffix, List<Double> pekko, List<Double> kinetra) {
    if (!pekko.isEmpty() || !kinetra.isEmpty()) {
      output.println(
          String.join(
              " | ",
              "| " + metric.name() + suffix,
              formatValues(pekko),
              formatValues(kinetra),
              formatRatio(metric.goal(), pekko, computeMedian(kinetra)) + " |"));
    }
  }

  private static String formatRatio(Goal goal, List<Double> pekko, double kinetraMedian) {
    if (pekko.isEmpty()) {
      return "";
    }
    double ratio =
        goal == Goal.HIGH
            ? kinetraMedian / Collections.max(pekko)
            : Collections.min(pekko) / kinetraMedian;
    return Double.isFinite(ratio) ? String.format(Locale.ROOT, "%.1fx", ratio) : "";
  }

  private static double computeMedian(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return sorted.isEmpty()
        ? Double.NaN
        : (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  private static String formatValues(List<Double> values) {
    return values.stream().map(ResultTable::formatValue).collect(Collectors.joining(" / "));
  }

  private static String formatValue(double value) {
    if (!Double.isFinite(value)) {
      return "none";
    }
    // Shares just below 100% need more digits.
    MathContext precision = new MathContext(value > 99 && value < 100 ? 5 : 3);
    return NumberFormat.getInstance(Locale.ROOT).format(BigDecimal.valueOf(value).round(precision));
  }
}
