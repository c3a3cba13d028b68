package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.kinetra.trace.Records;
import io.kinetra.trace.WorkloadNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * When one machine ran the activations of a sample of names, which is the same on all machines.
 *
 * @param clockErrorNanos the bound on the error of this machine's times
 */
public record OwnerSample(long clockErrorNanos, List<Interval> intervals) {
  public static final OwnerSample NONE = new OwnerSample(0, List.of());

  /**
   * A period of run time in which one activation ran. Reports up to release 0.3.0 lack the last two
   * components.
   *
   * @param predecessorToken the token whose release this machine had received before the start, or
   *     0
   * @param isReleased whether its host released the name after its stop
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Interval(
      long nameId,
      int node,
      long fencingToken,
      long startNanos,
      long endNanos,
      long predecessorToken,
      boolean isReleased) {}

  private record Entry(Interval interval, int sampleIndex, long clockErrorNanos) {}

  /** Returns the violations of S1 between activations of different samples. */
  static List<Violation> findViolations(List<OwnerSample> samples) {
    List<Violation> violations = new ArrayList<>();
    forEachPair(samples, (first, second) -> compareEntries(first, second, violations));
    return violations;
  }

  /** Describes the activations of different samples that neither the clocks nor a release order. */
  static List<String> findUndecidedChecks(List<OwnerSample> samples) {
    List<String> reasons = new ArrayList<>();
    forEachPair(
        samples,
        (first, second) -> {
          Interval earlier = first.interval;
          Interval later = second.interval;
          long errorNanos = first.clockErrorNanos + second.clockErrorNanos;
          if (earlier.endNanos - later.startNanos > -errorNanos
              && !isViolation(first, second)
              && !isOrdered(earlier, later)
              && !isOrdered(later, earlier)) {
            reasons.add(
                ("activation=" + Records.formatActivation(later.node, later.fencingToken))
                    + (" of name=" + WorkloadNames.format(later.nameId))
                    + (" may overlap activation="
                        + Records.formatActivation(earlier.node, earlier.fencingToken))
                    + (" (S1) within error_ns=" + errorNanos + "; check the traces together"));
          }
        });
    return reasons;
  }

  private static boolean isOrdered(Interval earlier, Interval later) {
    return earlier.isReleased && later.predecessorToken == earlier.fencingToken;
  }

  private static void forEachPair(List<OwnerSample> samples, BiConsumer<Entry, Entry> consumer) {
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
    for (int index = 0; index < entries.size(); index++) {
      Entry later = entries.get(index);
      for (int other = index - 1;
          other >= 0 && entries.get(other).interval.nameId == later.interval.nameId;
          other--) {
        if (entries.get(other).sampleIndex != later.sampleIndex) {
          consumer.accept(entries.get(other), later);
        }
      }
    }
  }

  private static boolean isOverlap(Entry first, Entry second) {
    return first.interval.endNanos - second.interval.startNanos
        > first.clockErrorNanos + second.clockErrorNanos;
  }

  private static boolean isViolation(Entry first, Entry second) {
    return isOverlap(second, first)
        && (isOverlap(first, second)
            || second.interval.fencingToken <= first.interval.fencingToken);
  }

  private static void compareEntries(Entry first, Entry second, List<Violation> violations) {
    Interval earlier = first.interval;
    Interval later = second.interval;
    if (isViolation(first, second)) {
      String name = WorkloadNames.format(later.nameId);
      String message =
          ("activation=" + Records.formatActivation(later.node, later.fencingToken))
              + (" of name=" + name)
              + (isOverlap(first, second)
                  ? " ran at the same time as"
                  : " ran with no higher token after")
              + (" activation=" + Records.formatActivation(earlier.node, earlier.fencingToken))
              + " on another machine";
      violations.add(new Violation("S1", later.startNanos, message, later.node, name));
    }
  }
}
