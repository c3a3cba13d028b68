package io.kinetra.replay.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.recording.actor.RecordedOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a replayed output differs from the recorded one.
 *
 * @param isInEncoding whether they differ only in bytes that are not decoded, such as a checkpoint
 *     with its schema, or a field that the replayed version lacks
 */
record OutputDifference(String text, boolean isInEncoding) {
  /** Describes two outputs that do not match; null stands for no output. */
  static OutputDifference describe(
      StepText text,
      ActorKind<?, ?> kind,
      @Nullable RecordedOutput recorded,
      @Nullable RecordedOutput replayed,
      long nowNanos) {
    String recordedLine =
        recorded == null ? "no further output" : text.describeOutput(kind, recorded, nowNanos);
    String replayedLine =
        replayed == null ? "no further output" : text.describeOutput(kind, replayed, nowNanos);
    boolean looksEqual = recordedLine.equals(replayedLine);
    List<String> lines =
        new ArrayList<>(
            looksEqual
                ? List.of("within (recorded -> replayed): " + recordedLine)
                : List.of("recorded: " + recordedLine, "replayed: " + replayedLine));
    boolean isInEncoding = false;
    if (recorded != null && replayed != null) {
      if (recorded.matchesExceptPayload(replayed)) {
        Map<String, String> before = text.decodeFields(kind, recorded);
        Map<String, String> after = text.decodeFields(kind, replayed);
        lines.addAll(
            before.equals(after)
                ? List.of(compareEncodings(recorded.payload(), replayed.payload()))
                : StepText.compareFields(before, after));
        isInEncoding =
            StepText.findChanges(before, after).values().stream().allMatch(ValueText::isByteArray);
      } else if (looksEqual) {
        lines.add(describeAttributes(recorded) + " -> " + describeAttributes(replayed));
      }
    }
    return new OutputDifference(String.join("\n", lines), isInEncoding);
  }

  private static String compareEncodings(byte[] recorded, byte[] replayed) {
    return String.format(
        Locale.ROOT,
        "the encoding: %d bytes -> %d bytes, different from offset %d",
        recorded.length,
        replayed.length,
        Arrays.mismatch(recorded, replayed));
  }

  /** Returns what an output's line rounds or leaves out, such as a timer's exact due time. */
  private static String describeAttributes(RecordedOutput output) {
    return "(time or token=" + output.number() + ", label=" + output.label() + ")";
  }
}
