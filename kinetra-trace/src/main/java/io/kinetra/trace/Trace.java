package io.kinetra.trace;

import io.kinetra.config.BadInputException;
import io.kinetra.core.codec.MalformedMessageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored streams of one run, from one directory or from one per machine. It is immutable. */
public final class Trace {
  /** A stream, and the index of its directory's manifest. */
  record Source(StreamFile file, int hostPosition, long clockOffsetNanos) {
    /** Every machine records the faults; only the first one's count. */
    boolean isCopy(TraceEvent event) {
      return hostPosition > 0
          && event.getNode() == NodeAddresses.NO_NODE
          && event.getType() != EventType.FAILURE;
    }

    /**
     * Refuses a damaged record, except in a tail, which after a power loss may hold pages of
     * different ages.
     */
    void requireTail(StreamFile.Block block, MalformedMessageException damage) {
      if (block.compressedLength() != 0) {
        throw new BadInputException(
            file.getPath() + " has a damaged record: " + damage.getMessage());
      }
    }
  }

  /** The file of a finished run that lacks the events from {@code timeNanos} on. */
  public record TornFile(Path path, long timeNanos) {}

  private record Part(RunDirectory directory, RunManifest manifest) {}

  private final List<RunDirectory> directories = new ArrayList<>();
  private final List<RunManifest> manifests = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();

  private final List<TornFile> tornFiles = new ArrayList<>();

  private @Nullable WallClock wallClock;

  private Trace() {}

  /**
   * Indexes the directories, and those of other machines that were gathered below their {@code
   * hosts/}. Throws {@link BadInputException} unless they are parts of one run.
   */
  public static Trace open(List<Path> paths) throws IOException {
    Map<Path, Part> partsByPath = new TreeMap<>();
    for (Path path : paths) {
      for (RunDirectory directory : new RunDirectory(path).listParts()) {
        RunManifest manifest = directory.readManifest();
        partsByPath.put(directory.path().toRealPath(), new Part(directory, manifest));
      }
    }
    // The first part supplies the faults, so it must be one that ran to the end.
    List<Part> parts = new ArrayList<>(partsByPath.values());
    parts.sort(
        Comparator.comparing((Part part) -> part.manifest().usage() == null)
            .thenComparing(part -> part.manifest().hostIndex()));
    Trace trace = new Trace();
    for (Part part : parts) {
      trace.addDirectory(part.directory(), part.manifest());
    }
    trace.wallClock =
        switch (trace.getManifest().transport()) {
          case RunManifest.SOCKETS ->
              StartTimes.measureWallClock(
                  trace.directories, trace.manifests, trace.findClockErrorNanos());
          case RunManifest.REPLAY -> trace.directories.get(0).readWallClock();
          default -> null;
        };
    return trace;
  }

  /** Returns the clock time of a real run or a replay; a simulated run has none. */
  public @Nullable WallClock getWallClock() {
    return wallClock;
  }

  /** Returns the most by which a machine's times may differ from the run's. */
  public long findClockErrorNanos() {
    return manifests.stream().mapToLong(RunManifest::clockErrorNanos).max().orElse(0);
  }

  /** Returns the manifest of the first machine. */
  public RunManifest getManifest() {
    return manifests.get(0);
  }

  /** Returns each machine's manifest, finished ones first. */
  public List<RunManifest> getManifests() {
    return Collections.unmodifiableList(manifests);
  }

  /** Returns each machine's directory, finished ones first. */
  public List<RunDirectory> getDirectories() {
    return Collections.unmodifiableList(directories);
  }

  /** Returns the stream files that were truncated or removed after their run had finished. */
  public List<TornFile> getTornFiles() {
    return Collections.unmodifiableList(tornFiles);
  }

  public int getSourceCount() {
    return sources.size();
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

  /**
   * Divides {@link #read} among about {@code groupCount} readers, which may run in parallel and
   * share the digest. Each has consecutive streams of one machine.
   */
  public List<TraceReader> readInGroups(int groupCount) {
    TraceDigest digest = new TraceDigest(sources.size());
    List<TraceReader> readers = new ArrayList<>();
    int first = 0;
    for (int limit = 1; limit <= sources.size(); limit++) {
      if (limit == sources.size()
          || sources.get(limit).hostPosition() != sources.get(first).hostPosition()
          || (long) (limit - first) * groupCount >= sources.size()) {
        readers.add(
            new TraceReader(sources, IntStream.range(first, limit), Long.MIN_VALUE / 2, digest));
        first = limit;
      }
    }
    return readers;
  }

  /** Returns a reader of the events at and after {@code timeNanos}. */
  public TraceReader readFrom(long timeNanos) {
    return readFrom(timeNanos, source -> true);
  }

  /** The same for the streams whose index {@code isSelected} accepts. */
  public TraceReader readFrom(long timeNanos, IntPredicate isSelected) {
    return new TraceReader(selectSources(isSelected), timeNanos, null);
  }

  /** Prepares a parallel search of those streams from {@code fromNanos} up to {@code toNanos}. */
  public BlockScan scan(long fromNanos, long toNanos, IntPredicate isSelected) {
    return new BlockScan(selectSources(isSelected), fromNanos, toNanos);
  }

  /**
   * The same for all streams but those of real processes' control loops, which no actor appears in.
   */
  public BlockScan scanActorStreams(long fromNanos, long toNanos) {
    return scan(
        fromNanos,
        toNanos,
        source -> !RunDirectory.isControlStream(sources.get(source).file().getPath()));
  }

  private List<Source> selectSources(IntPredicate isSelected) {
    return IntStream.range(0, sources.size()).filter(isSelected).mapToObj(sources::get).toList();
  }

  private void addDirectory(RunDirectory directory, RunManifest manifest) throws IOException {
    // A machine that rejoins a run has one directory for each attempt, of which only the last
    // finishes.
    for (int i = 0; manifest.usage() != null && i < manifests.size(); i++) {
      if (manifests.get(i).hostIndex() == manifest.hostIndex()) {
        throw new BadInputException(
            directories.get(i).path()
                + " and "
                + directory.path()
                + " both have host_index="
                + manifest.hostIndex()
                + "; expected one directory for each machine of one run");
      }
    }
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
    Map<String, Long> lengths = directory.readStreamLengths();
    List<String> streamNames = directory.listStreamNames();
    for (String streamName : streamNames) {
      StreamFile file = new StreamFile(directory, streamName, lengths.getOrDefault(streamName, 0L));
      sources.add(new Source(file, manifests.size(), manifest.clockOffsetNanos()));
      if (file.isTorn() && manifest.usage() != null) {
        long lastNanos =
            file.getBlocks().stream()
                .mapToLong(StreamFile.Block::lastNanos)
                .filter(nanos -> nanos != Long.MAX_VALUE)
                .max()
                .orElse(0);
        tornFiles.add(new TornFile(file.getPath(), lastNanos + manifest.clockOffsetNanos()));
      }
    }
    for (String streamName : lengths.keySet()) {
      if (!streamNames.contains(streamName)) {
        tornFiles.add(new TornFile(directory.getStreamPath(streamName), 0));
      }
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
