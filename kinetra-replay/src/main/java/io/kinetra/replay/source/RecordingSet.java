package io.kinetra.replay.source;

import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.recording.ProcessHeader;
import io.kinetra.recording.SegmentReader;
import io.kinetra.recording.SegmentWriter;
import io.kinetra.trace.Period;
import io.kinetra.trace.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All recorded processes below some directories, however the files are arranged there. */
public record RecordingSet(List<RecordedProcess> processes, Warnings warnings) {
  private record ProcessKey(NodeAddress address, long id) {}

  /** Reads every header; throws {@link BadInputException} if no segment is readable. */
  public static RecordingSet scan(List<Path> directories) throws IOException {
    return readHeaders(directories, listFiles(directories, SegmentWriter.EXTENSION));
  }

  /**
   * Reads only the header of the oldest segment in each directory, which shows when a node's
   * recording begins.
   */
  public static RecordingSet scanOldest(List<Path> directories) throws IOException {
    Map<Path, Path> oldestByDirectory = new LinkedHashMap<>();
    for (Path file : listFiles(directories, SegmentWriter.EXTENSION)) {
      oldestByDirectory.merge(
          file.getParent(), file, BinaryOperator.minBy(Comparator.naturalOrder()));
    }
    return readHeaders(directories, List.copyOf(oldestByDirectory.values()));
  }

  /** Reads the headers of the data rings alone; there may be none. */
  public static RecordingSet scanDataRings(List<Path> directories) throws IOException {
    return readHeaders(listFiles(directories, "-data" + SegmentWriter.EXTENSION));
  }

  private static RecordingSet readHeaders(List<Path> directories, List<Path> files) {
    RecordingSet recordings = readHeaders(files);
    if (recordings.processes.isEmpty()) {
      throw new BadInputException(
          "no readable "
              + SegmentWriter.EXTENSION
              + " recording in "
              + directories
              + recordings.warnings.toList().stream()
                  .limit(1)
                  .map(warning -> "; " + warning)
                  .collect(Collectors.joining()));
    }
    return recordings;
  }

  private static RecordingSet readHeaders(List<Path> files) {
    Warnings warnings = new Warnings();
    Map<ProcessKey, List<Segment>> segmentsByProcess = new LinkedHashMap<>();
    files.parallelStream()
        .flatMap(file -> Stream.ofNullable(readSegment(file, warnings)))
        .forEachOrdered(
            segment -> {
              ProcessHeader process = segment.header().process();
              segmentsByProcess
                  .computeIfAbsent(
                      new ProcessKey(process.address(), process.id()), unused -> new ArrayList<>())
                  .add(segment);
            });
    List<RecordedProcess> processes = new ArrayList<>();
    segmentsByProcess
        .values()
        .forEach(
            segments ->
                processes.add(new RecordedProcess(processes.size(), sortAndDeduplicate(segments))));
    return new RecordingSet(List.copyOf(processes), warnings);
  }

  /** Returns the files with {@code extension} at any depth below {@code directories}. */
  public static List<Path> listFiles(List<Path> directories, String extension) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path directory : directories) {
      if (!Files.isDirectory(directory)) {
        throw new BadInputException(directory + " is not a directory");
      }
      FileTrees.listFiles(directory.toRealPath()).stream()
          .filter(file -> file.toString().endsWith(extension))
          .forEach(files::add);
    }
    return files;
  }

  /**
   * Returns the Unix time of the earliest entry; {@code offsetNanos} is as for {@link
   * #selectPeriod}.
   */
  public long findOriginNanos(ToLongFunction<RecordedProcess> offsetNanos) {
    return processes.stream()
        .mapToLong(process -> process.getHeader().startNanos() + offsetNanos.applyAsLong(process))
        .min()
        .orElseThrow();
  }

  /**
   * Returns only what a period needs, without reading any entry.
   *
   * @param offsetNanos gives the amount to add to a process's monotonic clock for Unix time
   */
  public RecordingSet selectPeriod(Period period, ToLongFunction<RecordedProcess> offsetNanos) {
    long originNanos = findOriginNanos(offsetNanos);
    WallClock clock = new WallClock(WallClock.toInstant(originNanos), 0);
    long fromNanos = period.resolveFrom(clock);
    long toNanos = period.resolveTo(clock);
    List<RecordedProcess> selected = new ArrayList<>();
    for (RecordedProcess process : processes) {
      long offset = offsetNanos.applyAsLong(process) - originNanos;
      selected.add(
          process.selectPeriod(
              selected.size(),
              fromNanos == Long.MIN_VALUE ? fromNanos : fromNanos - offset,
              toNanos == Long.MAX_VALUE ? toNanos : toNanos - offset));
    }
    return new RecordingSet(selected, warnings);
  }

  /** Returns the end of each control loop's recording; those of running nodes are simultaneous. */
  public RecordingSet selectLastSegments() {
    List<RecordedProcess> selected = new ArrayList<>();
    for (RecordedProcess process : processes) {
      List<Segment> segments = process.getSegments(Channel.CONTROL);
      int first = segments.size() - 1;
      // A segment that has only just begun may share no instant with the other nodes' last ones.
      if (first > 0 && segments.get(first).length() < segments.get(first - 1).length() / 2) {
        first--;
      }
      if (first >= 0) {
        selected.add(
            new RecordedProcess(selected.size(), segments.subList(first, segments.size())));
      }
    }
    return new RecordingSet(selected, new Warnings());
  }

  private static @Nullable Segment readSegment(Path file, Warnings warnings) {
    try (SegmentReader reader = SegmentReader.open(file)) {
      if (reader.readEntry() == null) {
        warnings.add("torn file " + file + ": it holds no entry");
        return null;
      }
      return new Segment(file, Files.size(file), reader.getBuildId(), reader.getHeader());
    } catch (IOException e) {
      warnings.add("unreadable file " + file + ": " + e.getMessage());
      return null;
    }
  }

  /** Of two copies of one segment, collected at different times, keeps the longer. */
  private static List<Segment> sortAndDeduplicate(List<Segment> segments) {
    Set<Segment> sorted =
        new TreeSet<>(
            Comparator.comparing((Segment segment) -> segment.header().channel())
                .thenComparingLong(segment -> segment.header().firstEntryIndex()));
    segments.stream()
        .sorted(Comparator.comparingLong(segment -> -segment.length()))
        .forEach(sorted::add);
    return List.copyOf(sorted);
  }
}
