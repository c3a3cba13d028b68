package io.kinetra.trace;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a run's output: {@code manifest.json}, and under {@code trace/} one {@code .ktr}
 * file per stream, with a {@code .tail} file beside it if its writer did not close it.
 */
public record RunDirectory(Path path) {
  private static final String STREAM_SUFFIX = ".ktr";
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private record StoredWallClock(String origin, long errorNanos) {}

  /** Creates the directory with its manifest, and removes the trace of an earlier run from it. */
  public static RunDirectory create(Path path, RunManifest manifest) throws IOException {
    RunDirectory directory = new RunDirectory(path);
    Files.createDirectories(directory.getTracePath());
    if (Files.exists(directory.getManifestPath())) {
      for (String streamName : directory.listStreamNames()) {
        Files.delete(directory.getStreamPath(streamName));
        Files.deleteIfExists(directory.getTailPath(streamName));
      }
    }
    Files.deleteIfExists(directory.getHistoryPath());
    Files.deleteIfExists(directory.getWallClockPath());
    Files.deleteIfExists(directory.getAddressesPath());
    Files.deleteIfExists(directory.getReplayedActorPath());
    directory.writeManifest(manifest);
    return directory;
  }

  /** Replaces the manifest atomically. For a finished run it also lists the streams' lengths. */
  public void writeManifest(RunManifest manifest) throws IOException {
    Files.deleteIfExists(getLengthsPath());
    if (manifest.usage() != null) {
      Map<String, Long> lengths = new TreeMap<>();
      for (String streamName : listStreamNames()) {
        lengths.put(streamName, Files.size(getStreamPath(streamName)));
      }
      MAPPER.writeValue(getLengthsPath().toFile(), lengths);
    }
    Path temporary = path.resolve("manifest.json.tmp");
    MAPPER.writeValue(temporary.toFile(), manifest);
    Files.move(temporary, getManifestPath(), StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Reads the manifest; throws {@link BadInputException} unless this is a run of a known format.
   */
  public RunManifest readManifest() throws IOException {
    if (!Files.isRegularFile(getManifestPath()) || !Files.isDirectory(getTracePath())) {
      throw new BadInputException(
          path + " is not the output directory of a run: manifest.json or trace/ is missing");
    }
    RunManifest manifest;
    try {
      manifest = MAPPER.readValue(getManifestPath().toFile(), RunManifest.class);
    } catch (JsonProcessingException e) {
      throw new BadInputException(getManifestPath() + " is malformed: " + e.getOriginalMessage());
    }
    int version = manifest == null ? 0 : manifest.formatVersion();
    if (manifest == null || version != RunManifest.FORMAT_VERSION) {
      throw new BadInputException(
          getManifestPath()
              + ": format_version="
              + version
              + " must be "
              + RunManifest.FORMAT_VERSION);
    }
    if (manifest.nodeCount() < 1 || manifest.nodeCount() > View.MAX_SLOT_COUNT) {
      throw new BadInputException(
          getManifestPath()
              + ": node_count="
              + manifest.nodeCount()
              + " must be between 1 and "
              + View.MAX_SLOT_COUNT);
    }
    return manifest;
  }

  /**
   * Returns the streams in the order in which they are hashed and their simultaneous events sort.
   */
  public List<String> listStreamNames() throws IOException {
    try (Stream<Path> files = Files.list(getTracePath())) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.endsWith(STREAM_SUFFIX))
          .map(name -> name.substring(0, name.length() - STREAM_SUFFIX.length()))
          .sorted()
          .toList();
    }
  }

  /** Stores the clock time of a replay. */
  public void writeWallClock(WallClock clock) throws IOException {
    MAPPER.writeValue(
        getWallClockPath().toFile(),
        new StoredWallClock(clock.origin().toString(), clock.errorNanos()));
  }

  /** Returns null for a replay by release 0.1.0. */
  @Nullable WallClock readWallClock() throws IOException {
    if (!Files.exists(getWallClockPath())) {
      return null;
    }
    try {
      StoredWallClock stored = MAPPER.readValue(getWallClockPath().toFile(), StoredWallClock.class);
      return new WallClock(Instant.parse(String.valueOf(stored.origin())), stored.errorNanos());
    } catch (JsonProcessingException | DateTimeParseException e) {
      throw new BadInputException(getWallClockPath() + " is malformed", e);
    }
  }

  public Path getWallClockPath() {
    return path.resolve("wall-clock.json");
  }

  /** Stores the address of each node of a replay. */
  public void writeAddresses(List<String> addresses) throws IOException {
    MAPPER.writeValue(getAddressesPath().toFile(), addresses);
  }

  /** Returns an empty list unless this is a replay by release 0.4.0 or later. */
  public List<String> readAddresses() {
    try {
      return Files.exists(getAddressesPath())
          ? MAPPER.readValue(getAddressesPath().toFile(), new TypeReference<List<String>>() {})
          : List.of();
    } catch (IOException e) {
      throw new BadInputException(getAddressesPath() + " cannot be read: " + e.getMessage(), e);
    }
  }

  public Path getAddressesPath() {
    return path.resolve("addresses.json");
  }

  public void writeReplayedActor(ReplayedActor actor) throws IOException {
    MAPPER.writeValue(getReplayedActorPath().toFile(), actor);
  }

  /** Returns null unless this is the output of a replay with {@code --actor} and {@code --app}. */
  public @Nullable ReplayedActor readReplayedActor() {
    try {
      return Files.exists(getReplayedActorPath())
          ? MAPPER.readValue(getReplayedActorPath().toFile(), ReplayedActor.class)
          : null;
    } catch (IOException e) {
      throw new BadInputException(getReplayedActorPath() + " cannot be read: " + e.getMessage(), e);
    }
  }

  public Path getReplayedActorPath() {
    return path.resolve("actor-replay.json");
  }

  /** Returns the file of the derived index that the viewer and {@code trace explain} read. */
  public Path getHistoryPath() {
    return path.resolve("history.index");
  }

  /** Returns this directory and each run directory below its {@code hosts/}. */
  List<RunDirectory> listParts() throws IOException {
    Path hostsPath = path.resolve("hosts");
    if (!Files.isDirectory(hostsPath)) {
      return List.of(this);
    }
    try (Stream<Path> descendants = Files.walk(hostsPath)) {
      return Stream.concat(
              Stream.of(this),
              descendants
                  .map(RunDirectory::new)
                  .filter(part -> Files.isRegularFile(part.getManifestPath())))
          .toList();
    }
  }

  /** Returns the length of each stream's file at the end of the run, if that was noted. */
  Map<String, Long> readStreamLengths() throws IOException {
    try {
      return Files.exists(getLengthsPath())
          ? MAPPER.readValue(
              getLengthsPath().toFile(), new TypeReference<TreeMap<String, Long>>() {})
          : Collections.emptyMap();
    } catch (JsonProcessingException e) {
      throw new BadInputException(getLengthsPath() + " is malformed: " + e.getOriginalMessage());
    }
  }

  public Path getStreamPath(String streamName) {
    return getTracePath().resolve(streamName + STREAM_SUFFIX);
  }

  static boolean isControlStream(Path streamPath) {
    return streamPath.toString().endsWith("-control" + STREAM_SUFFIX);
  }

  Path getTailPath(String streamName) {
    return getTracePath().resolve(streamName + ".tail");
  }

  private Path getTracePath() {
    return path.resolve("trace");
  }

  public Path getLengthsPath() {
    return getTracePath().resolve("lengths.json");
  }

  public Path getManifestPath() {
    return path.resolve("manifest.json");
  }
}
