package io.kinetra.replay.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.recording.actor.RecordedOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a replayed output differs from the recorded one. */
record OutputDifference(String text, Extent extent) {
  /** What differs. */
  enum Extent {
    /** Only the order of a map's entries, which can change with each JVM. */
    MAP_ORDER,
    /** Only the order of bytes that are not decoded, such as a checkpoint's. */
    BYTE_ORDER,
    /**
     * Only bytes that are not decoded, such as a checkpoint with its schema, or a field that the
     * replayed version lacks.
     */
    ENCODING,
    CONTENT
  }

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
    Extent extent = Extent.CONTENT;
    if (recorded != null && replayed != null) {
      if (recorded.matchesExceptPayload(replayed)) {
        ValueComparison fields = text.comparePayloads(kind, recorded, replayed);
        lines.addAll(
            fields == null || fields.getDifferences().isEmpty()
                ? List.of(compareEncodings(recorded.payload(), replayed.payload()))
                : fields.getDifferences());
        extent =
            findExtent(
                fields, ValueComparison.isPermutation(recorded.payload(), replayed.payload()));
      } else if (looksEqual) {
        lines.add(describeAttributes(recorded) + " -> " + describeAttributes(replayed));
      }
    }
    return new OutputDifference(String.join("\n", lines), extent);
  }

  private static Extent findExtent(@Nullable ValueComparison fields, boolean isPermutation) {
    if (fields != null && !fields.isInByteArraysOnly()) {
      return Extent.CONTENT;
    }
    if (fields == null || !isPermutation) {
      return Extent.ENCODING;
    }
    return fields.isComplete() && fields.getDifferences().isEmpty()
        ? Extent.MAP_ORDER
        : Extent.BYTE_ORDER;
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
