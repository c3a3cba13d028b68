package io.kinetra.recording;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The period for which a collector asks a node, in terms that need no common clock. */
public record SegmentQuery(Limit from, Limit to) {
  /**
   * A time that is {@code nanos} after the present, or else after the start of the oldest segment.
   */
  public record Limit(long nanos, boolean isFromNow) {
    private long toEpochMillis(long nowMillis, long startMillis) {
      return (isFromNow ? nowMillis : startMillis) + TimeUnit.NANOSECONDS.toMillis(nanos);
    }
  }

  /** Returns the argument of {@link Recorder#ADMIN_COMMAND}. */
  public String format() {
    return from.nanos + " " + from.isFromNow + " " + to.nanos + " " + to.isFromNow;
  }

  static SegmentQuery parse(String text) throws IOException {
    if (!text.matches("-?\\d{1,19} (true|false) -?\\d{1,19} (true|false)")) {
      throw new IOException(
          "argument=" + text + " is not a period; use the same version of kinetra as the node");
    }
    String[] words = text.split(" ", -1);
    return new SegmentQuery(
        new Limit(Long.parseLong(words[0]), Boolean.parseBoolean(words[1])),
        new Limit(Long.parseLong(words[2]), Boolean.parseBoolean(words[3])));
  }

  /**
   * Returns the segments that reach into the period, and the files that belong to them.
   *
   * @param startTimes dates the segments of one ring
   */
  List<Path> selectFiles(
      Map<Ring, Map<Path, SegmentHeader>> headersByRing,
      Function<Map<Path, SegmentHeader>, Map<Path, Long>> startTimes,
      long nowMillis) {
    long startMillis =
        headersByRing.values().stream()
            .flatMap(headers -> startTimes.apply(headers).values().stream())
            .min(Long::compare)
            .orElse(0L);
    List<Path> files = new ArrayList<>();
    headersByRing.forEach(
        (ring, headers) ->
            selectSegments(startTimes.apply(headers), nowMillis, startMillis)
                .forEach(file -> files.addAll(ring.listFiles(file))));
    return files;
  }

  /**
   * Returns the files of one ring that reach into the period.
   *
   * @param startsByFile the wall time at which each began, oldest first
   */
  private List<Path> selectSegments(
      Map<Path, Long> startsByFile, long nowMillis, long startMillis) {
    List<Path> selected = new ArrayList<>();
    startsByFile.forEach(
        (file, fileStartMillis) -> {
          if (fileStartMillis <= from.toEpochMillis(nowMillis, startMillis)) {
            selected.clear();
          }
          if (fileStartMillis <= to.toEpochMillis(nowMillis, startMillis)) {
            selected.add(file);
          }
        });
    // An undated segment may belong to any period.
    startsByFile.keySet().stream()
        .filter(file -> startsByFile.getOrDefault(file, 0L) == SegmentTimes.UNDATED)
        .forEach(selected::add);
    return selected;
  }
}
