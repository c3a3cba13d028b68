package io.kinetra.replay.source;

import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.recording.ProcessHeader;
import io.kinetra.node.recording.SegmentReader;
import io.kinetra.node.recording.SegmentWriter;
import io.kinetra.node.storage.FileTrees;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All recorded processes below some directories, however the files are arranged there. */
public record RecordingSet(List<RecordedProcess> processes, Warnings warnings) {
  private record ProcessKey(NodeAddress address, long id) {}

  /** Reads every header; throws {@link BadInputException} if no segment is readable. */
  public static RecordingSet scan(List<Path> directories) throws IOException {
    Warnings warnings = new Warnings();
    Map<ProcessKey, List<Segment>> segmentsByProcess = new LinkedHashMap<>();
    for (Path directory : directories) {
      if (!Files.isDirectory(directory)) {
        throw new BadInputException(directory + " is not a directory");
      }
      for (Path file : FileTrees.listFiles(directory.toRealPath())) {
        Segment segment =
            file.toString().endsWith(SegmentWriter.EXTENSION) ? readSegment(file, warnings) : null;
        if (segment != null) {
          ProcessHeader process = segment.header().process();
          segmentsByProcess
              .computeIfAbsent(
                  new ProcessKey(process.address(), process.id()), unused -> new ArrayList<>())
              .add(segment);
        }
      }
    }
    if (segmentsByProcess.isEmpty()) {
      throw new BadInputException(
          "no readable "
              + SegmentWriter.EXTENSION
              + " recording in "
              + directories
              + warnings.toList().stream()
                  .limit(1)
                  .map(warning -> "; " + warning)
                  .collect(Collectors.joining()));
    }
    List<RecordedProcess> processes = new ArrayList<>();
    segmentsByProcess
        .values()
        .forEach(
            segments ->
                processes.add(new RecordedProcess(processes.size(), sortAndDeduplicate(segments))));
    return new RecordingSet(List.copyOf(processes), warnings);
  }

  private static @Nullable Segment readSegment(Path file, Warnings warnings) {
    try (SegmentReader reader = SegmentReader.open(file)) {
      if (reader.readEntry() == null) {
        warnings.add("torn file " + file + ": it holds no entry");
        return null;
      }
      return new Segment(file, reader.getBuildId(), reader.getHeader());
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
        .sorted(Comparator.comparingLong(segment -> -segment.file().toFile().length()))
        .forEach(sorted::add);
    return List.copyOf(sorted);
  }
}
