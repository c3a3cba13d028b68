package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One breach of a promise.
 *
 * @param invariant {@code P2} to {@code P5}, {@code S1} to {@code S10}, or {@code run} if the run
 *     itself failed
 * @param part the part of an invariant that has several, such as {@code order} of S3
 * @param timeNanos the run time of the breach
 * @param node the node at which it showed, or -1
 * @param name the actor that it concerns, if any
 */
public record Violation(
    String invariant,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String part,
    @JsonProperty("time_ns") long timeNanos,
    String message,
    int node,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String name) {
  /** A report lists this many violations of each label. */
  public static final int MAX_LISTED_COUNT = 20;

  public static final Comparator<Violation> ORDER =
      Comparator.comparingLong(Violation::timeNanos).thenComparing(Violation::message);

  /** Creates a violation; {@code label} is an invariant, perhaps with a space and a part. */
  public Violation(String label, long timeNanos, String message, int node, @Nullable String name) {
    this(
        label.contains(" ") ? label.substring(0, label.indexOf(' ')) : label,
        label.contains(" ") ? label.substring(label.indexOf(' ') + 1) : null,
        timeNanos,
        message,
        node,
        name);
  }

  /** Returns the invariant and, after a space, its part if it has one. */
  public String formatLabel() {
    return part == null ? invariant : invariant + " " + part;
  }

  /** Returns the earliest violations of each label, in time order. */
  public static List<Violation> selectEarliest(Stream<Violation> violations) {
    Object2IntOpenHashMap<String> counts = new Object2IntOpenHashMap<>();
    return violations
        .sorted(ORDER)
        .filter(violation -> counts.addTo(violation.formatLabel(), 1) < MAX_LISTED_COUNT)
        .toList();
  }
}
