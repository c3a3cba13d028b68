package io.kinetra.benchmarks.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The machine-profile.csv of one host of a socket run, by scenario time in seconds. */
final class MachineSamples {
  /** Churn keeps changing a count, so a change is complete at this share. */
  private static final double COMPLETE_SHARE = 0.95;

  final String name;
  private final List<String> columns;
  private final List<long[]> rows;
  private final double startSeconds;

  MachineSamples(Path outputDirectory) throws IOException {
    name = outputDirectory.toString();
    List<String> lines = Files.readAllLines(outputDirectory.resolve("machine-profile.csv"));
    columns = List.of(lines.get(0).split(",", -1));
    rows =
        lines.stream()
            .skip(1)
            .map(line -> Stream.of(line.split(",", -1)).mapToLong(Long::parseLong).toArray())
            .toList();
    startSeconds = Double.parseDouble(Files.readString(outputDirectory.resolve("start-time")));
  }

  /** Returns the value of {@code column} in the first sample from {@code seconds} on. */
  long getValue(String column, double seconds) {
    return getValue(
        column,
        rows.stream()
            .filter(row -> getSeconds(row) >= seconds)
            .findFirst()
            .orElse(rows.get(rows.size() - 1)));
  }

  long computeChange(String column, double fromSeconds, double toSeconds) {
    return getValue(column, toSeconds) - getValue(column, fromSeconds);
  }

  /** Returns when {@code column} first had completed its change between the two times. */
  double findCompletionSeconds(String column, double fromSeconds, double toSeconds) {
    long initialValue = getValue(column, fromSeconds);
    double change = (double) computeChange(column, fromSeconds, toSeconds);
    return rows.stream()
        .filter(row -> getSeconds(row) >= fromSeconds)
        .filter(row -> (getValue(column, row) - initialValue) / change >= COMPLETE_SHARE)
        .mapToDouble(this::getSeconds)
        .findFirst()
        .orElse(fromSeconds);
  }

  private long getValue(String column, long[] row) {
    if (!columns.contains(column)) {
      throw new IllegalArgumentException("column=" + column + " must be one of " + columns);
    }
    return row[columns.indexOf(column)];
  }

  private double getSeconds(long[] row) {
    return getValue("unix_ms", row) / 1e3 - startSeconds;
  }
}
