package io.kinetra.node.loop;

import io.kinetra.node.log.LogQueue;
import io.kinetra.node.log.LogText;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns when the data loop stays in one iteration, and names the actor that is running. It counts
 * its own checks instead of time, so a pause of the whole process accuses no actor.
 */
public final class LoopWatchdog {
  /** The number of check intervals for which an iteration lasts before it is reported. */
  public static final int CHECKS_PER_THRESHOLD = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(LoopWatchdog.class);
  private static final int MAX_FRAME_COUNT = 12;
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop eventLoop;
  private final Supplier<@Nullable Thread> thread;
  private final Supplier<@Nullable String> runningActorName;
  private final long thresholdNanos;
  private final LogQueue logQueue = new LogQueue();
  private long lastIteration = -1;
  private volatile int busyCheckCount;
  private long nextWarningNanos = System.nanoTime();
  private volatile long blockCount;

  /** Watches {@code eventLoop}, which runs on {@code thread}. */
  public LoopWatchdog(
      EventLoop eventLoop,
      Supplier<@Nullable Thread> thread,
      Supplier<@Nullable String> runningActorName,
      long thresholdNanos) {
    this.eventLoop = eventLoop;
    this.thread = thread;
    this.runningActorName = runningActorName;
    this.thresholdNanos = thresholdNanos;
  }

  /** Runs on one thread, {@link #CHECKS_PER_THRESHOLD} times per threshold. */
  public synchronized void checkProgress() {
    long iteration = eventLoop.getBusyIteration();
    busyCheckCount = iteration >= 0 && iteration == lastIteration ? busyCheckCount + 1 : 0;
    lastIteration = iteration;
    if (busyCheckCount == CHECKS_PER_THRESHOLD) {
      blockCount++;
      if (System.nanoTime() - nextWarningNanos >= 0) {
        nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
        logWarning();
      }
    }
  }

  private void logWarning() {
    String actorName = runningActorName.get();
    String frames =
        Stream.ofNullable(thread.get())
            .flatMap(current -> Arrays.stream(current.getStackTrace()))
            .limit(MAX_FRAME_COUNT)
            .map(frame -> "\n\tat " + frame)
            .collect(Collectors.joining());
    logQueue.submit(
        () ->
            LOGGER.warn(
                "The data loop has been blocked for over {} ms, {}{}",
                TimeUnit.NANOSECONDS.toMillis(thresholdNanos),
                actorName == null
                    ? "outside any actor: a task or callback blocks, or the thread gets too little CPU time."
                    : "now in actor "
                        + LogText.quote(actorName)
                        + ". Move blocking work to an effect.",
                frames));
  }

  /** Returns how long the current iteration has lasted, in whole check intervals. */
  public long getBlockedNanos() {
    return busyCheckCount * (thresholdNanos / CHECKS_PER_THRESHOLD);
  }

  /** Returns the number of iterations that exceeded the threshold. */
  public long getBlockCount() {
    return blockCount;
  }
}
