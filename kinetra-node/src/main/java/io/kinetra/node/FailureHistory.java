package io.kinetra.node;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.config.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the origins of exceptions and the names of failed starts to a node's next processes. An
 * actor that always fails may do so only once a minute, so a {@code cluster restart} soon after
 * another would otherwise blame it on the release. A process gets only those of its own application
 * version, so that a rolled back release excuses nothing when it is deployed again.
 */
final class FailureHistory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureHistory.class);
  private static final long RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final Path file;
  private final String keyPrefix;
  private final Clock clock;
  private final Supplier<List<String>> ownFailureSource;

  /** By version and failure, the wall time at which the last process that had it stopped. */
  private final Map<String, Long> stopMillisByFailure = new TreeMap<>();

  FailureHistory(
      Path directory, String version, Clock clock, Supplier<List<String>> ownFailureSource) {
    file = directory.resolve("recent_failures");
    keyPrefix = version + "\n";
    this.clock = clock;
    this.ownFailureSource = ownFailureSource;
    try {
      if (Files.exists(file)) {
        stopMillisByFailure.putAll(
            new ObjectMapper().readValue(file.toFile(), new TypeReference<Map<String, Long>>() {}));
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot read {}; the node continues without it: {}", file, e.toString());
    }
  }

  /** Returns the failures of the processes that have stopped within the retention. */
  synchronized List<String> listFailures() {
    long nowMillis = clock.millis();
    stopMillisByFailure
        .values()
        .removeIf(millis -> millis == null || Math.abs(nowMillis - millis) > RETENTION_MILLIS);
    return stopMillisByFailure.keySet().stream()
        .filter(key -> key.startsWith(keyPrefix))
        .map(key -> key.substring(keyPrefix.length()))
        .toList();
  }

  @Override
  public void close() throws IOException {
    List<String> ownFailures = ownFailureSource.get();
    synchronized (this) {
      ownFailures.forEach(failure -> stopMillisByFailure.put(keyPrefix + failure, clock.millis()));
      if (listFailures().isEmpty() && stopMillisByFailure.isEmpty()) {
        Files.deleteIfExists(file);
      } else {
        PrivateFiles.replace(file, new ObjectMapper().writeValueAsBytes(stopMillisByFailure));
      }
    }
  }
}
