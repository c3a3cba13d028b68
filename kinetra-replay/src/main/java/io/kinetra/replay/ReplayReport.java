package io.kinetra.replay;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.kinetra.node.log.LogText;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.trace.Records;
import io.kinetra.trace.WallClock;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a replay.
 *
 * @param check the checkers' report on the merged trace
 * @param replayedEventCount the inputs that were re-executed and the outputs that were compared
 * @param skippedEventCount the entries that could not be re-executed, although they are in the
 *     trace
 * @param divergences those of the control loops, in time order
 * @param actors null unless the applications were given
 */
public record ReplayReport(
    Report check,
    WallClock wallClock,
    int processCount,
    long replayedEventCount,
    long skippedEventCount,
    List<Difference> divergences,
    @Nullable ActorReport actors,
    List<String> warnings) {
  private static final int MAX_LISTED_COUNT = 20;

  /**
   * One divergence, located in the merged trace.
   *
   * @param entryIndex the position of the recorded entry among all entries of that loop
   */
  public record Difference(
      @JsonProperty("time_ns") long timeNanos,
      int node,
      String address,
      String loop,
      long entryIndex,
      String input,
      String expected,
      String actual) {}

  /**
   * Fails at a divergence or a violation, and is inconclusive if the checks are or the given actors
   * could not run.
   */
  public Verdict getVerdict() {
    Verdict actorVerdict = actors == null ? Verdict.PASS : actors.getVerdict();
    if (!divergences.isEmpty() || actorVerdict == Verdict.FAIL) {
      return Verdict.FAIL;
    }
    return check.verdict() == Verdict.PASS ? actorVerdict : check.verdict();
  }

  /** Returns the report of {@code run} with the replay's fields added, as one line of JSON. */
  public String toJson() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("warnings", Stream.concat(warnings.stream(), check.warnings().stream()).toList());
    fields.put("wall_time", wallClock.format(0));
    fields.put("wall_time_error_ns", wallClock.errorNanos());
    fields.put(
        "not_recorded",
        List.of(
            "requests", "refusals", "lookups", "message_count", "latency_ms", "failover_max_s"));
    fields.put("unchecked_promises", List.of("S3", "S5", "S6", "S7", "S9", "S10", "S11", "S12"));
    fields.put("process_count", processCount);
    fields.put("verdict", Records.formatConstant(getVerdict()));
    fields.put(
        "replayed_event_count",
        replayedEventCount + (actors == null ? 0 : actors.countReplayedInputs()));
    fields.put(
        "skipped_event_count",
        skippedEventCount + (actors == null ? 0 : actors.countSkippedInputs()));
    fields.put(
        "divergence_count", divergences.size() + (actors == null ? 0 : actors.countDifferences()));
    if (actors != null) {
      fields.put("actor_replay", actors.toFields());
    }
    fields.put("divergences", divergences.stream().limit(MAX_LISTED_COUNT).toList());
    return check.toJson(fields);
  }

  /** Returns the report as lines for a terminal. */
  public String toText() {
    StringBuilder text =
        new StringBuilder(check.toText().replaceFirst("(?m)^verdict ", "checks  "));
    text.append(
        String.format(
            Locale.ROOT,
            "%nReplayed %,d events of the control loops of %d processes; %,d skipped; %d divergences.%n",
            replayedEventCount,
            processCount,
            skippedEventCount,
            divergences.size()));
    text.append(wallClock.describe()).append('\n');
    divergences.stream()
        .limit(MAX_LISTED_COUNT)
        .forEach(
            difference ->
                text.append(
                    String.format(
                        Locale.ROOT,
                        "Divergence at %.6f s on node %d (%s), %s loop, entry %d%n  after     %s%n  recorded  %s%n  replayed  %s%n",
                        difference.timeNanos() / 1e9,
                        difference.node(),
                        difference.address(),
                        difference.loop(),
                        difference.entryIndex(),
                        LogText.escapeInvisible(difference.input()),
                        LogText.escapeInvisible(difference.expected()),
                        LogText.escapeInvisible(difference.actual()))));
    warnings.forEach(
        warning -> text.append("Warning: ").append(LogText.escapeInvisible(warning)).append('\n'));
    if (actors != null) {
      text.append('\n').append(actors.toText());
    }
    return text.append("verdict     ").append(getVerdict()).append('\n').toString();
  }
}
