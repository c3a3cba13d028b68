package io.kinetra.demo;

import io.kinetra.scenario.WorkloadSpec;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Prints the demo. On a terminal a live table stays below the scrolling events; elsewhere the table
 * is printed among them at intervals.
 */
final class DemoScreen {
  private static final long PLAIN_TABLE_INTERVAL_NANOS = 9_300_000_000L;
  private static final long FIRST_PLAIN_TABLE_NANOS = 2_500_000_000L;
  private static final int BAR_LENGTH = 6;
  private static final int MAX_TABLE_WIDTH = 79;

  /** One node's line in the table; {@code featured} lists its featured matches and their ticks. */
  record NodeRow(
      Tone tone,
      String process,
      String membership,
      long actorCount,
      long messageRate,
      String featured) {}

  private final PrintWriter out;
  private final boolean isTerminal;
  private List<String> visibleTable = List.of();
  private long nextPlainTableNanos = FIRST_PLAIN_TABLE_NANOS;

  DemoScreen(PrintWriter out, boolean isTerminal) {
    this.out = out;
    this.isTerminal = isTerminal;
  }

  void printIntroduction() {
    WorkloadSpec workload = Demo.SCENARIO.workload();
    int nodeCount = Demo.SCENARIO.cluster().nodeCount();
    out.println(
        paint(Tone.ACTION, "Kinetra: a match goes on from the same tick when its node fails"));
    out.printf(
        Locale.ROOT,
        "%d real processes host %,d sessions and take %,.0f requests a second over%n"
            + "encrypted UDP. Bots play %d matches of 8 at 30 Hz, each tick replicated,%n"
            + "while one node is killed and another is frozen.%n%n",
        nodeCount,
        workload.actorCount(),
        workload.requestRate() * nodeCount,
        Demo.MATCH_NAMES.size());
  }

  void printSetupStep(String text) {
    printAboveTable(paint(Tone.DETAIL, " ".repeat(11) + text));
  }

  void printEvent(long scenarioNanos, Tone tone, String text) {
    printAboveTable(
        paint(Tone.DETAIL, String.format(Locale.ROOT, "%5.1f s ", scenarioNanos / 1e9))
            + paint(tone, tone.getMark() + " " + text));
  }

  void showState(long scenarioNanos, List<NodeRow> rows) {
    if (isTerminal) {
      String erasure = eraseTable();
      visibleTable = formatTable(scenarioNanos, rows);
      printLines(erasure, visibleTable);
    } else if (scenarioNanos >= nextPlainTableNanos) {
      nextPlainTableNanos += PLAIN_TABLE_INTERVAL_NANOS;
      printLines("", formatTable(scenarioNanos, rows));
    }
  }

  private void printAboveTable(String line) {
    printLines(eraseTable() + line + "\n", visibleTable);
  }

  private String eraseTable() {
    return visibleTable.isEmpty() ? "" : "\033[" + visibleTable.size() + "F\033[J";
  }

  private void printLines(String prefix, List<String> lines) {
    out.print(lines.stream().map(line -> line + "\n").collect(Collectors.joining("", prefix, "")));
    out.flush();
  }

  private List<String> formatTable(long scenarioNanos, List<NodeRow> rows) {
    List<String> lines = new ArrayList<>();
    lines.add("");
    lines.add(
        paint(
            Tone.DETAIL,
            String.format(
                Locale.ROOT,
                "%5.1f s  process seen as actors  messages/s   match:tick",
                scenarioNanos / 1e9)));
    for (int node = 0; node < rows.size(); node++) {
      NodeRow row = rows.get(node);
      int barLength =
          (int)
              Math.min(
                  BAR_LENGTH,
                  Math.ceil(
                      row.messageRate()
                          * BAR_LENGTH
                          / (2 * Demo.SCENARIO.workload().requestRate())));
      String line =
          String.format(
                  Locale.ROOT,
                  " node %d  %-7s %-7s %,6d  %,5d %-6s %s",
                  node,
                  row.process(),
                  row.membership(),
                  row.actorCount(),
                  row.messageRate(),
                  (isTerminal ? "\u2588" : "#").repeat(barLength),
                  row.featured())
              .stripTrailing();
      // A line that wraps would break the redrawing.
      lines.add(
          paint(
              row.tone(),
              isTerminal && line.length() > MAX_TABLE_WIDTH
                  ? line.substring(0, MAX_TABLE_WIDTH - 3) + "..."
                  : line));
    }
    lines.add("");
    return lines;
  }

  private String paint(Tone tone, String text) {
    return isTerminal ? tone.colorize(text) : text;
  }
}
