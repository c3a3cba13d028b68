package io.kinetra.verify.report;

import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the violations of one task, and formats only those that the report can list. */
public final class Violations {

  private final List<Violation> listed = new ArrayList<>();
  private final Object2IntOpenHashMap<String> listedCounts = new Object2IntOpenHashMap<>();
  private final SortedSet<String> undecidedChecks = new TreeSet<>();
  private long count;

  @SuppressWarnings("AnnotateFormatMethod")
  public void add(String invariant, long timeNanos, int node, String format, Object... values) {
    addForName(invariant, timeNanos, node, null, format, values);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  public void addForName(
      String invariant,
      long timeNanos,
      int node,
      @Nullable String name,
      String format,
      Object... values) {
    count++;
    if (listedCounts.getInt(invariant) < Violation.MAX_LISTED_COUNT) {
      listedCounts.addTo(invariant, 1);
      listed.add(
          new Violation(
              invariant, timeNanos, String.format(Locale.ROOT, format, values), node, name));
    }
  }

  public void add(Violation violation) {
    addForName(
        violation.invariant(),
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
    return count;
  }

  /** Returns the earliest violations of each invariant among {@code parts}, in time order. */
  public static List<Violation> merge(List<Violations> parts) {
    return Violation.selectEarliest(parts.stream().flatMap(part -> part.listed.stream()));
  }
}
