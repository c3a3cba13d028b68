package io.kinetra.verify.trace;

import io.kinetra.config.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored streams of one run, from one directory or from one per machine. It is immutable. */
public final class Trace {
  /** A stream, and the index of its directory's manifest. */
  record Source(StreamFile file, int hostPosition, long clockOffsetNanos) {}

  private final List<RunDirectory> directories = new ArrayList<>();
  private final List<RunManifest> manifests = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();

  private Trace() {}

  /** Indexes the directories; throws {@link BadInputException} unless they are parts of one run. */
  public static Trace open(List<Path> paths) throws IOException {
    Trace trace = new Trace();
    Map<Integer, RunDirectory> directoriesByHost = new TreeMap<>();
    for (Path path : paths) {
      RunDirectory directory = new RunDirectory(path);
      int hostIndex = directory.readManifest().hostIndex();
      RunDirectory other = directoriesByHost.put(hostIndex, directory);
      if (other != null) {
        throw new BadInputException(
            other.path()
                + " and "
                + path
                + " both have host_index="
                + hostIndex
                + "; expected one directory for each machine of one run");
      }
    }
    for (RunDirectory directory : directoriesByHost.values()) {
      trace.addDirectory(directory);
    }
    return trace;
  }

  /** Returns the manifest of the first machine. */
  public RunManifest getManifest() {
    return manifests.get(0);
  }

  /** Returns each machine's manifest, by ascending host index. */
  public List<RunManifest> getManifests() {
    return Collections.unmodifiableList(manifests);
  }

  /** Returns each machine's directory, by ascending host index. */
  public List<RunDirectory> getDirectories() {
    return Collections.unmodifiableList(directories);
  }

  /** Returns the uncompressed length of all streams. */
  public long computeLength() {
    return sources.stream()
        .flatMap(source -> source.file().getBlocks().stream())
        .mapToLong(StreamFile.Block::length)
        .sum();
  }

  /** Returns the time of the last event in the directory at {@code hostPosition}, or 0. */
  public long findLastNanos(int hostPosition) {
    long lastNanos = 0;
    for (Source source : sources) {
      List<StreamFile.Block> blocks = source.file().getBlocks();
      if (source.hostPosition() == hostPosition && !blocks.isEmpty()) {
        long startNanos = blocks.get(blocks.size() - 1).baseNanos() + source.clockOffsetNanos();
        TraceReader reader = new TraceReader(List.of(source), startNanos, null);
        for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
          lastNanos = Math.max(lastNanos, event.getTimeNanos());
        }
      }
    }
    return lastNanos;
  }

  /** Returns a reader of all events, which also computes the digest. */
  public TraceReader read() {
    return new TraceReader(sources, Long.MIN_VALUE / 2, new TraceDigest(sources.size()));
  }

  /** Returns a reader of the events at and after {@code timeNanos}. */
  public TraceReader readFrom(long timeNanos) {
    return new TraceReader(sources, timeNanos, null);
  }

  private void addDirectory(RunDirectory directory) throws IOException {
    RunManifest manifest = directory.readManifest();
    if (!manifests.isEmpty() && !describe(manifest).equals(describe(getManifest()))) {
      throw new BadInputException(
          directory.path()
              + " ("
              + describe(manifest)
              + ") and "
              + directories.get(0).path()
              + " ("
              + describe(getManifest())
              + ") are not parts of one run");
    }
    for (String streamName : directory.listStreamNames()) {
      sources.add(
          new Source(
              new StreamFile(directory, streamName),
              manifests.size(),
              manifest.clockOffsetNanos()));
    }
    directories.add(directory);
    manifests.add(manifest);
  }

  private static String describe(RunManifest manifest) {
    return "name="
        + manifest.name()
        + ", seed="
        + manifest.seed()
        + ", node_count="
        + manifest.nodeCount()
        + ", transport="
        + manifest.transport();
  }
}
