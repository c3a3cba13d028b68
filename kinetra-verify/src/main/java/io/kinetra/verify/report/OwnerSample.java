package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.kinetra.trace.Records;
import io.kinetra.trace.WorkloadNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When one machine ran the activations of a sample of names, which is the same on all machines.
 *
 * @param clockErrorNanos the bound on the error of this machine's times
 */
public record OwnerSample(long clockErrorNanos, List<Interval> intervals) {
  public static final OwnerSample NONE = new OwnerSample(0, List.of());

  /** A period of run time in which one activation ran. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Interval(
      long nameId, int node, long fencingToken, long startNanos, long endNanos) {}

  private record Entry(Interval interval, int sampleIndex, long clockErrorNanos) {}

  /** Returns the violations of S1 between activations of different samples. */
  static List<Violation> findViolations(List<OwnerSample> samples) {
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      for (Interval interval : samples.get(index).intervals) {
        entries.add(new Entry(interval, index, samples.get(index).clockErrorNanos));
      }
    }
    entries.sort(
        Comparator.comparing(
            Entry::interval,
            Comparator.comparingLong(Interval::nameId).thenComparingLong(Interval::startNanos)));
    List<Violation> violations = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Entry later = entries.get(index);
      for (int other = index - 1;
          other >= 0 && entries.get(other).interval.nameId == later.interval.nameId;
          other--) {
        if (entries.get(other).sampleIndex != later.sampleIndex) {
          compareEntries(entries.get(other), later, violations);
        }
      }
    }
    return violations;
  }

  private static void compareEntries(Entry first, Entry second, List<Violation> violations) {
    Interval earlier = first.interval;
    Interval later = second.interval;
    long errorNanos = first.clockErrorNanos + second.clockErrorNanos;
    boolean isOverlap = earlier.endNanos - later.startNanos > errorNanos;
    if (later.endNanos - earlier.startNanos > errorNanos
        && (isOverlap || later.fencingToken <= earlier.fencingToken)) {
      String name = WorkloadNames.format(later.nameId);
      String message =
          ("activation=" + Records.formatActivation(later.node, later.fencingToken))
              + (" of name=" + name)
              + (isOverlap ? " ran at the same time as" : " ran with no higher token after")
              + (" activation=" + Records.formatActivation(earlier.node, earlier.fencingToken))
              + " on another machine";
      violations.add(new Violation("S1", later.startNanos, message, later.node, name));
    }
  }
}
