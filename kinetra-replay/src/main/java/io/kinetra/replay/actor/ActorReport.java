package io.kinetra.replay.actor;

import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.Records;
import io.kinetra.trace.WallClock;
import io.kinetra.verify.report.ReportText;
import io.kinetra.verify.report.Verdict;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of re-executing actors.
 *
 * @param selector the chosen actor, or null for all
 * @param activations in the order of their names and fencing tokens
 * @param hasOnlyOldFormats whether the recordings are too old for any actor to be re-executed
 * @param hasGap whether records of the period are missing that may concern a selected actor
 */
public record ActorReport(
    @Nullable ActorSelector selector,
    List<ActivationResult> activations,
    boolean hasOnlyOldFormats,
    boolean hasGap,
    List<String> warnings) {
  private static final int MAX_LISTED_COUNT = 20;
  private static final WallClock UNIX_CLOCK = new WallClock(Instant.EPOCH, 0);

  /** Fails at a difference, and is inconclusive unless the recorded inputs could run. */
  public Verdict getVerdict() {
    if (countDifferences() > 0) {
      return Verdict.FAIL;
    }
    return hasGap
            || activations.isEmpty()
            || activations.stream().anyMatch(ActivationResult::isIncomplete)
        ? Verdict.INCONCLUSIVE
        : Verdict.PASS;
  }

  public long countReplayedInputs() {
    return activations.stream().mapToLong(result -> result.replayedCount).sum();
  }

  public long countSkippedInputs() {
    return activations.stream().mapToLong(result -> result.skippedCount).sum();
  }

  public long countDifferences() {
    return activations.stream().filter(result -> result.hasDifference).count();
  }

  public String toJson() {
    return EventFields.formatJson(toFields());
  }

  /** Returns the fields of the JSON report. */
  public Map<String, Object> toFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("verdict", Records.formatConstant(getVerdict()));
    fields.put("activation_count", activations.size());
    fields.put("replayed_event_count", countReplayedInputs());
    fields.put("skipped_event_count", countSkippedInputs());
    fields.put("divergence_count", countDifferences());
    fields.put("exception_count", countExceptions());
    fields.put(
        "activations", selectListed().stream().map(ActorReport::describeActivation).toList());
    fields.put(
        "warnings",
        activations.isEmpty()
            ? Stream.concat(Stream.of(describeAbsence()), warnings.stream()).toList()
            : warnings);
    return fields;
  }

  /** Returns each listed activation's steps, and then a summary, as lines for a terminal. */
  public String toText() {
    StringBuilder text = new StringBuilder();
    for (ActivationResult result : selectListed()) {
      appendLine(
          text,
          "",
          result.getActor()
              + " on "
              + result.getProcess().address()
              + ", with fencing token "
              + result.getFencingToken()
              + (result.getVersion().isEmpty() ? "" : ", in version " + result.getVersion()));
      result.listNotes().forEach(note -> appendLine(text, "  ", note));
      Map<String, String> state = new LinkedHashMap<>();
      for (ActivationResult.TimedStep timed : result.steps) {
        appendStep(text, timed, state);
      }
      text.append('\n');
    }
    warnings.forEach(warning -> appendLine(text, "Warning: ", warning));
    appendLine(
        text, "", activations.isEmpty() ? "INCONCLUSIVE: " + describeAbsence() : summarize());
    return text.toString();
  }

  private String summarize() {
    return String.format(
        Locale.ROOT,
        "%s: re-executed %,d inputs of %,d activations; %,d skipped; %,d exceptions; %,d differences from the recording.%s",
        getVerdict(),
        countReplayedInputs(),
        activations.size(),
        countSkippedInputs(),
        countExceptions(),
        countDifferences(),
        Stream.concat(
                activations.stream().flatMap(result -> result.uncomparedReasons.stream()),
                hasGap
                    ? Stream.of("A gap in the recordings may hide further inputs.")
                    : Stream.empty())
            .distinct()
            .map(reason -> " " + reason)
            .collect(Collectors.joining()));
  }

  private String describeAbsence() {
    if (hasOnlyOldFormats) {
      return "no actor was re-executed, because the recordings have format version 1 or 2, whose actors only the release that wrote them can run; 'replay --output DIR' without --app shows their events";
    }
    return "no actor was re-executed, because the recordings hold no input of "
        + (selector == null ? "any" : selector.text())
        + " in this period; a node records a kind only if recording.actor_kinds names it";
  }

  private long countExceptions() {
    return activations.stream()
        .flatMap(result -> result.steps.stream())
        .filter(timed -> !timed.step().exception().isEmpty())
        .count();
  }

  private List<ActivationResult> selectListed() {
    return selector != null
        ? activations
        : activations.stream()
            .filter(result -> !result.steps.isEmpty() || result.isIncomplete())
            .sorted(Comparator.comparing(result -> !result.hasDifference))
            .limit(MAX_LISTED_COUNT)
            .toList();
  }

  private static Map<String, Object> describeActivation(ActivationResult result) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("kind", result.getActor().kindName());
    fields.put("name", result.getActor().name());
    fields.put("address", result.getProcess().address().toString());
    fields.put("fencing_token", result.getFencingToken());
    fields.put("version", result.getVersion());
    fields.put("notes", result.listNotes());
    fields.put(
        "steps",
        result.steps.stream()
            .map(
                timed -> {
                  Map<String, Object> step =
                      new LinkedHashMap<>(
                          Map.of("wall_time", UNIX_CLOCK.format(timed.wallNanos())));
                  step.putAll(timed.step().toFields());
                  return step;
                })
            .toList());
    return fields;
  }

  private static void appendStep(
      StringBuilder text, ActivationResult.TimedStep timed, Map<String, String> state) {
    ActorStep step = timed.step();
    appendLine(
        text, "", UNIX_CLOCK.format(timed.wallNanos()) + " #" + step.index() + " " + step.input());
    step.outputs().forEach(output -> appendLine(text, "    out    ", output));
    Map<String, String> before = new LinkedHashMap<>(state);
    step.applyTo(state);
    if (before.isEmpty()) {
      state.forEach((path, value) -> appendLine(text, "    state  ", path + ": " + value));
    } else {
      StepText.compareFields(before, state)
          .forEach(change -> appendLine(text, "    state  ", change));
    }
    // The frames below the application's are those of the replay.
    step.exception()
        .lines()
        .takeWhile(line -> !line.contains("at io.kinetra.core.actor.Activation.handle"))
        .forEach(line -> appendLine(text, "    ", line.replace("\t", "    ")));
    if (!step.difference().isEmpty()) {
      appendLine(text, "    ", "FIRST DIFFERENCE");
      step.difference().lines().forEach(line -> appendLine(text, "      ", line));
    }
  }

  private static void appendLine(StringBuilder text, String indentation, String line) {
    text.append(indentation).append(ReportText.escape(line)).append('\n');
  }
}
