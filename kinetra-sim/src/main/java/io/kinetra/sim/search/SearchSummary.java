package io.kinetra.sim.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import io.kinetra.verify.report.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The failures, worst figures and coverage of a search, in memory that does not grow with it. */
public final class SearchSummary {
  private static final int MAX_LISTED_FAILURE_COUNT = 100;
  private static final int MAX_PRINTED_FAILURE_COUNT = 10;
  private static final double MAX_INCONCLUSIVE_SHARE = 0.02;

  private static final class Distribution {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    double sum;
    long count;
    long worstSeed;

    void add(double value, long seed) {
      if (value > max || (value == max && seed < worstSeed)) {
        max = value;
        worstSeed = seed;
      }
      min = Math.min(min, value);
      sum += value;
      count++;
    }
  }

  private final TreeMap<Long, Violation> failuresBySeed = new TreeMap<>();
  private final Map<String, Long> failureCounts = new TreeMap<>();
  private final Map<String, Long> faultCounts = new TreeMap<>();
  private final Map<String, Long> coverage = new LinkedHashMap<>();
  private final Map<Figure, Distribution> figures = new EnumMap<>(Figure.class);
  private final TreeSet<Long> inconclusiveSeeds = new TreeSet<>();
  private final TreeSet<Long> runningSeeds = new TreeSet<>();
  private long seedCount;
  private long runCount;
  private long inconclusiveCount;

  SearchSummary() {}

  public long getSeedCount() {
    return seedCount;
  }

  public long getFailureCount() {
    return failureCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public long getInconclusiveCount() {
    return inconclusiveCount;
  }

  /** A search is inconclusive if more than 2% of its seeds are. */
  public Verdict getVerdict() {
    if (getFailureCount() > 0) {
      return Verdict.FAIL;
    }
    return inconclusiveCount > MAX_INCONCLUSIVE_SHARE * seedCount
        ? Verdict.INCONCLUSIVE
        : Verdict.PASS;
  }

  /** Returns the first violation of each of the lowest 100 failed seeds. */
  public SortedMap<Long, Violation> getFailures() {
    return Collections.unmodifiableSortedMap(failuresBySeed);
  }

  /** Returns the lowest seed that has started and not ended, which identifies a run that hangs. */
  public @Nullable Long findOldestRunningSeed() {
    return runningSeeds.isEmpty() ? null : runningSeeds.first();
  }

  void startSeed(long seed) {
    runningSeeds.add(seed);
  }

  /** Counts a seed by its last run, whose schedule contains those of the earlier runs. */
  void addSeed(List<Trial> trials) {
    Trial last = trials.get(trials.size() - 1);
    long seed = last.scenario().seed();
    runningSeeds.remove(seed);
    seedCount++;
    runCount += trials.size();
    last.scenario()
        .faults()
        .forEach(fault -> faultCounts.merge(fault.effect().getType(), 1L, Long::sum));
    Report report = last.report();
    if (report != null) {
      addCoverage(report);
      for (Figure figure : Figure.values()) {
        figures
            .computeIfAbsent(figure, unused -> new Distribution())
            .add(figure.read(report), seed);
      }
    }
    if (last.getVerdict() == Verdict.INCONCLUSIVE) {
      inconclusiveCount++;
      inconclusiveSeeds.add(seed);
      if (inconclusiveSeeds.size() > MAX_PRINTED_FAILURE_COUNT) {
        inconclusiveSeeds.pollLast();
      }
    }
    Violation violation = last.violation();
    if (violation != null) {
      failureCounts.merge(violation.invariant(), 1L, Long::sum);
      failuresBySeed.put(seed, violation);
      if (failuresBySeed.size() > MAX_LISTED_FAILURE_COUNT) {
        failuresBySeed.pollLastEntry();
      }
    }
  }

  /** Returns the summary as one line of JSON. */
  public String toJson() {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.put("seed_count", seedCount)
        .put("run_count", runCount)
        .put("verdict", getVerdict().format())
        .put("failure_count", getFailureCount())
        .put("inconclusive_count", inconclusiveCount);
    inconclusiveSeeds.forEach(root.putArray("inconclusive_seeds")::add);
    failureCounts.forEach(root.putObject("failure_counts")::put);
    ArrayNode failures = root.putArray("failures");
    failuresBySeed.forEach(
        (seed, violation) ->
            failures
                .addObject()
                .put("seed", seed)
                .put("invariant", violation.invariant())
                .put("time_ns", violation.timeNanos())
                .put("message", violation.message()));
    ObjectNode figureNodes = root.putObject("figures");
    figures.forEach(
        (figure, values) ->
            figureNodes
                .putObject(figure.getKey())
                .put("min", values.min)
                .put("mean", values.sum / values.count)
                .put("max", values.max)
                .put("max_seed", values.worstSeed));
    faultCounts.forEach(root.putObject("fault_counts")::put);
    coverage.forEach(root.putObject("coverage")::put);
    return root.toString();
  }

  /** Returns the summary as lines for a terminal. */
  public String toText() {
    List<String> lines = new ArrayList<>();
    lines.add(
        seedCount
            + " seeds in "
            + runCount
            + " runs: "
            + (failureCounts.isEmpty()
                ? "no violation"
                : getFailureCount() + " failed " + failureCounts)
            + ", "
            + inconclusiveCount
            + " inconclusive"
            + (inconclusiveCount == 0 ? "" : ", such as " + inconclusiveSeeds));
    failuresBySeed.entrySet().stream()
        .limit(MAX_PRINTED_FAILURE_COUNT)
        .forEach(
            entry ->
                lines.add(
                    "  seed "
                        + entry.getKey()
                        + ": "
                        + entry.getValue().invariant()
                        + ": "
                        + entry.getValue().message()));
    lines.add(
        String.format(
            Locale.ROOT,
            "%-38s %12s %12s %12s  %s",
            "figure",
            "best",
            "mean",
            "worst",
            "worst seed"));
    figures.forEach(
        (figure, values) ->
            lines.add(
                String.format(
                    Locale.ROOT,
                    "%-38s %12.3f %12.3f %12.3f  %d",
                    figure.getKey(),
                    values.min,
                    values.sum / values.count,
                    values.max,
                    values.worstSeed)));
    lines.add("faults: " + faultCounts);
    lines.add("coverage: " + coverage);
    return String.join("\n", lines);
  }

  private void addCoverage(Report report) {
    coverage.merge("simulated_s", Math.round(report.durationSeconds()), Long::sum);
    coverage.merge("settled_s", Math.round(report.coverage().settledSeconds()), Long::sum);
    coverage.merge("requests_ok", report.requests().ok(), Long::sum);
    coverage.merge("detections", report.coverage().detectionCount(), Long::sum);
    coverage.merge(
        "quorum_s",
        Math.round(report.coverage().quorumShare() * report.durationSeconds()),
        Long::sum);
    coverage.merge("settled_calls", report.coverage().settledCallCount(), Long::sum);
    coverage.merge("restores", report.coverage().restoreCount(), Long::sum);
    coverage.merge("moves", report.coverage().moveCount(), Long::sum);
    coverage.merge("views", (long) report.membership().viewCount(), Long::sum);
    coverage.merge("evictions", report.membership().evictionCount(), Long::sum);
    coverage.merge("actors_resumed", report.actors().resumedCount(), Long::sum);
    coverage.merge(
        "actors_lost",
        report.actors().lostTakenCount() + report.actors().lostUntakenCount(),
        Long::sum);
  }
}
