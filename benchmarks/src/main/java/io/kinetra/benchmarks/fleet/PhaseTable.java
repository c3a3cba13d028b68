package io.kinetra.benchmarks.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Prints when the machines of a socket run completed a phase, and what their cores did. */
public final class PhaseTable {
  private static final List<String> BUSY_COLUMNS =
      List.of("user_ms", "nice_ms", "system_ms", "irq_ms", "softirq_ms");
  private static final List<String> THREAD_COLUMNS =
      List.of(
          "data_run_ms", "control_run_ms", "compiler_run_ms", "collector_run_ms", "other_run_ms");
  private static final List<String> UNUSED_COLUMNS = List.of("iowait_ms", "steal_ms", "idle_ms");

  private final String column;
  private final double fromSeconds;
  private final double toSeconds;

  PhaseTable(String column, double fromSeconds, double toSeconds) {
    this.column = column;
    this.fromSeconds = fromSeconds;
    this.toSeconds = toSeconds;
  }

  /**
   * Arguments: the column of machine-profile.csv that measures the progress, the scenario times in
   * seconds before and after the phase, and the output directories of the machines that take part.
   */
  public static void main(String[] arguments) throws IOException {
    List<MachineSamples> machines = new ArrayList<>();
    for (int index = 3; index < arguments.length; index++) {
      machines.add(new MachineSamples(Path.of(arguments[index])));
    }
    System.out.print(
        new PhaseTable(
                arguments[0], Double.parseDouble(arguments[1]), Double.parseDouble(arguments[2]))
            .formatPhase(machines));
  }

  String formatPhase(List<MachineSamples> machines) {
    List<MachineSamples> ordered =
        machines.stream().sorted(Comparator.comparingDouble(this::findDuration)).toList();
    int count = ordered.size();
    int tailIndex = (9 * count + 9) / 10;
    double bulkSeconds = findDuration(ordered.get(tailIndex - 1));
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "half %.1f s, 90%% %.1f s, last %.1f s%nall until 90%%: %s%n",
                findDuration(ordered.get((count - 1) / 2)),
                bulkSeconds,
                findDuration(ordered.get(count - 1)),
                formatUsage(ordered, bulkSeconds)));
    for (MachineSamples machine : ordered.subList(Math.min(tailIndex, count - 1), count)) {
      double seconds = findDuration(machine);
      text.append(
          String.format(
              Locale.ROOT,
              "%s until %.1f s: %s%n",
              machine.name,
              seconds,
              formatUsage(List.of(machine), seconds)));
    }
    return text.toString();
  }

  private double findDuration(MachineSamples machine) {
    return machine.findCompletionSeconds(column, fromSeconds, toSeconds) - fromSeconds;
  }

  /** "outside" is the busy time of no node's thread: interrupts, tunnels and the harness. */
  private String formatUsage(List<MachineSamples> machines, double seconds) {
    ToDoubleFunction<String> sumColumn =
        name ->
            machines.stream()
                .mapToLong(each -> each.computeChange(name, fromSeconds, fromSeconds + seconds))
                .sum();
    double busyMillis = BUSY_COLUMNS.stream().mapToDouble(sumColumn).sum();
    double totalMillis = busyMillis + UNUSED_COLUMNS.stream().mapToDouble(sumColumn).sum();
    List<String> parts = new ArrayList<>();
    Stream.concat(THREAD_COLUMNS.stream(), UNUSED_COLUMNS.stream())
        .forEach(
            name ->
                parts.add(
                    formatShare(
                        name.split("_", -1)[0], sumColumn.applyAsDouble(name) / totalMillis)));
    double threadMillis = THREAD_COLUMNS.stream().mapToDouble(sumColumn).sum();
    parts.add(formatShare("outside", (busyMillis - threadMillis) / totalMillis));
    return String.format(
        Locale.ROOT,
        "%s; data loops waited for a core %.2f times as long as they ran; %s changed by %.0f each",
        String.join(", ", parts),
        sumColumn.applyAsDouble("data_wait_ms") / sumColumn.applyAsDouble("data_run_ms"),
        column,
        machines.stream()
            .mapToLong(each -> each.computeChange(column, fromSeconds, toSeconds))
            .average()
            .orElseThrow());
  }

  private static String formatShare(String name, double share) {
    return String.format(Locale.ROOT, "%s %.0f%%", name, 100 * share);
  }
}
