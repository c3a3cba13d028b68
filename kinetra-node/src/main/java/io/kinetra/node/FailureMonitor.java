package io.kinetra.node;

import io.kinetra.api.StopReason;
import io.kinetra.core.actor.FailureText;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the starts and failures of the data loop's actors; any thread may read the counts. */
final class FailureMonitor implements EventSink {
  /** Fewer names point to their own states rather than to the release. */
  private static final int MIN_FAILED_NAME_COUNT = 3;

  private static final int MAX_FAILED_NAME_COUNT = 10_000;
  private static final int MAX_ORIGIN_COUNT = 64;
  private static final long PROBLEM_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Map<String, Long> failedStartsByKind = new TreeMap<>();
  private final Set<ActorKey> failedNames = new HashSet<>();
  private final Set<String> exceptionSubjects = new HashSet<>();
  private final Set<String> exceptionOrigins = new TreeSet<>();
  private final Set<String> failedStartNames = new TreeSet<>();
  private @Nullable FailureHistory history;
  private long startCount;
  private long failedStartCount;
  private long exceptionCount;
  private long lastFailedStartNanos;
  private String lastFailedStart = "";
  private String lastException = "";

  /** Reads the failures of earlier processes; closing the result adds this one's. */
  synchronized Closeable openHistory(Path directory, String version, Clock clock) {
    history = new FailureHistory(directory, version, clock, this::listOwnFailures);
    return history;
  }

  private synchronized List<String> listOwnFailures() {
    return Stream.concat(exceptionOrigins.stream(), failedStartNames.stream()).toList();
  }

  @Override
  public synchronized void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    startCount += event == ActorEvent.STARTED ? 1 : 0;
  }

  @Override
  public synchronized void onStartFailure(
      long nowNanos, String kindName, ActorKey key, String cause) {
    failedStartCount++;
    failedStartsByKind.merge(kindName, 1L, Long::sum);
    // An unready node gets no clients, so retries alone would keep it unready without end.
    if (!failedNames.contains(key)) {
      lastFailedStartNanos = nowNanos;
    }
    if (failedNames.size() < MAX_FAILED_NAME_COUNT) {
      failedNames.add(key);
    }
    if (failedStartNames.size() < MAX_ORIGIN_COUNT) {
      failedStartNames.add(kindName + "/" + key.getName());
    }
    lastFailedStart = kindName + "/" + key.getName() + ": " + cause;
  }

  @Override
  public synchronized void onApplicationFailure(long nowNanos, String subject, Throwable failure) {
    exceptionCount++;
    lastException = subject + ": " + FailureText.describe(failure);
    if (exceptionSubjects.size() < MAX_FAILED_NAME_COUNT) {
      exceptionSubjects.add(subject);
    }
    if (exceptionOrigins.size() < MAX_ORIGIN_COUNT) {
      exceptionOrigins.add(describeOrigin(failure));
    }
  }

  /** Omits the line number, which differs between releases. */
  private static String describeOrigin(Throwable failure) {
    List<StackTraceElement> frames = FailureText.listFrames(failure);
    return failure.getClass().getName()
        + (frames.isEmpty()
            ? ""
            : " in " + frames.get(0).getClassName() + "." + frames.get(0).getMethodName());
  }

  synchronized NodeStatus.Failures getFailures() {
    return new NodeStatus.Failures(
        startCount,
        failedStartCount,
        new TreeMap<>(failedStartsByKind),
        lastFailedStart,
        exceptionCount,
        lastException,
        exceptionSubjects.size(),
        List.copyOf(exceptionOrigins),
        List.copyOf(failedStartNames),
        history == null ? List.of() : history.listFailures());
  }

  /**
   * Returns why the node is unhealthy, or null. Names are counted, so that the retries of one
   * cannot outweigh the starts that succeeded. The text is public, so it holds no cause.
   */
  synchronized @Nullable String findProblem(long nowNanos) {
    boolean isFailing =
        failedNames.size() >= MIN_FAILED_NAME_COUNT
            && failedNames.size() > startCount - failedStartCount
            && nowNanos - lastFailedStartNanos < PROBLEM_EXPIRY_NANOS;
    return isFailing
        ? "most actors fail to start, of the kinds " + failedStartsByKind.keySet()
        : null;
  }
}
