package io.kinetra.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Sums how long the threads of some processes have run, and have waited for a core, by role. */
final class ThreadTimes {
  private enum Role {
    DATA("kinetra-data", "kinetra-actor"),
    CONTROL("kinetra-control"),
    COMPILER("C1 Compiler", "C2 Compiler"),
    COLLECTOR("VM Thread", "GC Thread", "G1 "),
    OTHER("");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> namePrefixes;

    Role(String... namePrefixes) {
      this.namePrefixes = List.of(namePrefixes);
    }

    static Role findByThreadName(String name) {
      return Stream.of(values())
          .filter(role -> role.namePrefixes.stream().anyMatch(name::startsWith))
          .findFirst()
          .orElseThrow();
    }
  }

  private record Reading(Role role, long runNanos, long waitNanos) {}

  private static final long NANOS_PER_MILLI = 1_000_000;

  private final long[] runNanosByRole = new long[Role.values().length];
  private final long[] waitNanosByRole = new long[Role.values().length];
  private Map<Path, Reading> readingsByThread = Map.of();

  static List<String> listColumns() {
    return Stream.of(Role.values())
        .map(role -> role.name().toLowerCase(Locale.ROOT))
        .flatMap(name -> Stream.of(name + "_run_ms", name + "_wait_ms"))
        .toList();
  }

  /** Returns the totals, which keep the last reading of each thread that has ended. */
  List<Long> readTotals(List<Long> processIds) {
    Map<Path, Reading> readings = new HashMap<>();
    for (long processId : processIds) {
      for (Path thread : listThreads(processId)) {
        try {
          readings.put(thread, addThread(thread));
        } catch (IOException expected) {
          // The thread has just ended.
        }
      }
    }
    readingsByThread = readings;
    List<Long> totals = new ArrayList<>();
    for (int index = 0; index < runNanosByRole.length; index++) {
      totals.add(runNanosByRole[index] / NANOS_PER_MILLI);
      totals.add(waitNanosByRole[index] / NANOS_PER_MILLI);
    }
    return totals;
  }

  private static List<Path> listThreads(long processId) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(processId), "task"))) {
      return threads.toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of(); // The process has just ended.
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private Reading addThread(Path thread) throws IOException {
    Reading previous = readingsByThread.getOrDefault(thread, new Reading(Role.OTHER, 0, 0));
    String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
    long runNanos = Long.parseLong(fields[0]);
    // A new thread has its parent's name until it has run.
    Role role =
        previous.runNanos() < NANOS_PER_MILLI && runNanos > previous.runNanos()
            ? Role.findByThreadName(Files.readString(thread.resolve("comm")))
            : previous.role();
    Reading reading = new Reading(role, runNanos, Long.parseLong(fields[1]));
    runNanosByRole[role.ordinal()] += reading.runNanos() - previous.runNanos();
    waitNanosByRole[role.ordinal()] += reading.waitNanos() - previous.waitNanos();
    return reading;
  }
}
