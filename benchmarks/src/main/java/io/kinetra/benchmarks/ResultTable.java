package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every run's figures, with a column for each system. */
final class ResultTable {
  private final Map<String, Map<SystemName, List<Double>>> samples = new LinkedHashMap<>();

  void addSample(SystemName system, String name, double value) {
    samples
        .computeIfAbsent(name, unused -> new EnumMap<>(SystemName.class))
        .computeIfAbsent(system, unused -> new ArrayList<>())
        .add(value);
    System.err.println(
        system.name().toLowerCase(Locale.ROOT) + ": " + name + ": " + formatValue(value));
  }

  /** Returns Kinetra's median for {@code name}, or NaN if it was not measured. */
  double getKinetraMedian(String name) {
    return computeMedian(
        samples.getOrDefault(name, Map.of()).getOrDefault(SystemName.KINETRA, List.of()));
  }

  void printMarkdown(PrintStream output) {
    List<SystemName> systems =
        samples.values().stream()
            .flatMap(values -> values.keySet().stream())
            .distinct()
            .sorted()
            .toList();
    printRow(
        output,
        "Figure, in each run",
        systems.stream().map(system -> system.name().toLowerCase(Locale.ROOT)));
    printRow(output, "---", systems.stream().map(system -> "---"));
    samples.forEach(
        (name, values) ->
            printRow(
                output,
                name,
                systems.stream()
                    .map(system -> formatValues(values.getOrDefault(system, List.of())))));
  }

  private static void printRow(PrintStream output, String label, Stream<String> cells) {
    output.println(cells.collect(Collectors.joining(" | ", "| " + label + " | ", " |")));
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
