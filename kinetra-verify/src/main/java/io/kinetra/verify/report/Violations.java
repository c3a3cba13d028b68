package io.kinetra.verify.report;

import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the violations of one task, and formats only those that the report can list. */
public final class Violations {

  private final List<Violation> listed = new ArrayList<>();
  private final SortedMap<String, Long> countsByLabel = new TreeMap<>();
  private final SortedSet<String> undecidedChecks = new TreeSet<>();

  @SuppressWarnings("AnnotateFormatMethod")
  public void add(String label, long timeNanos, int node, String format, Object... values) {
    addForName(label, timeNanos, node, null, format, values);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  public void addForName(
      String label,
      long timeNanos,
      int node,
      @Nullable String name,
      String format,
      Object... values) {
    if (countsByLabel.merge(label, 1L, Long::sum) <= Violation.MAX_LISTED_COUNT) {
      listed.add(
          new Violation(label, timeNanos, String.format(Locale.ROOT, format, values), node, name));
    }
  }

  public void add(Violation violation) {
    addForName(
        violation.formatLabel(),
        violation.timeNanos(),
        violation.node(),
        violation.name(),
        "%s",
        violation.message());
  }

  /** Adds a {@link EventType#FAILURE} event. */
  public void addFailure(TraceEvent event) {
    add("run", event.getTimeNanos(), event.getNode(), "%s", Records.readNote(event));
  }

  /** Notes a check that lacks its evidence, which makes the verdict inconclusive. */
  public void addUndecidedCheck(String reason) {
    if (undecidedChecks.size() < Violation.MAX_LISTED_COUNT) {
      undecidedChecks.add(reason);
    }
  }

  public SortedSet<String> getUndecidedChecks() {
    return undecidedChecks;
  }

  public long getCount() {
    return countsByLabel.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the count of each {@link Violation#formatLabel label}. */
  public Map<String, Long> getCountsByLabel() {
    return countsByLabel;
  }

  /** Adds up the {@code counts} of each label. */
  public static Map<String, Long> sumCounts(Stream<Map<String, Long>> counts) {
    SortedMap<String, Long> sums = new TreeMap<>();
    counts.forEach(part -> part.forEach((label, count) -> sums.merge(label, count, Long::sum)));
    return sums;
  }

  /** Returns the earliest violations of each label among {@code parts}, in time order. */
  public static List<Violation> merge(List<Violations> parts) {
    return Violation.selectEarliest(parts.stream().flatMap(part -> part.listed.stream()));
  }
}
