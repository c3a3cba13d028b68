package io.kinetra.trace;

import io.kinetra.config.BadInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the wall clock of a socket run from each machine's {@code start-time} file. */
final class StartTimes {
  private StartTimes() {}

  /** Returns null if the run ended before its load began. */
  static @Nullable WallClock measureWallClock(
      List<RunDirectory> directories, List<RunManifest> manifests, long clockErrorNanos)
      throws IOException {
    List<Long> origins = new ArrayList<>();
    for (int i = 0; i < directories.size(); i++) {
      Path file = directories.get(i).path().resolve("start-time");
      long startNanos =
          Files.isRegularFile(file) ? findLoadStart(directories.get(i), manifests.get(i)) : -1;
      if (startNanos >= 0) {
        try {
          origins.add(
              new BigDecimal(Files.readString(file).strip()).movePointRight(9).longValue()
                  - startNanos);
        } catch (NumberFormatException e) {
          throw new BadInputException(file + " must hold a Unix time in seconds", e);
        }
      }
    }
    if (origins.isEmpty()) {
      return null;
    }
    long median = origins.stream().sorted().toList().get(origins.size() / 2);
    return WallClock.estimate(
        median, origins.stream().map(origin -> origin - median).toList(), clockErrorNanos);
  }

  /** Returns the run time of the first phase event in the machine's own stream, or -1. */
  private static long findLoadStart(RunDirectory directory, RunManifest manifest)
      throws IOException {
    List<Trace.Source> sources = new ArrayList<>();
    for (String name : directory.listStreamNames()) {
      if (name.startsWith("host-")) {
        sources.add(
            new Trace.Source(new StreamFile(directory, name, 0), 0, manifest.clockOffsetNanos()));
      }
    }
    TraceReader reader = new TraceReader(sources, Long.MIN_VALUE / 2, null);
    for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
      if (event.getType() == EventType.PHASE) {
        return event.getTimeNanos();
      }
    }
    return -1;
  }
}
