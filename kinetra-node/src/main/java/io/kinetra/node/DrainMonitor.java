package io.kinetra.node;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.migration.DrainFailure;
import io.kinetra.core.data.migration.DrainListener;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.node.log.LogText;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a drain. A forced one stops the node, at the latest at its timeout. A commanded one does
 * that only once the data loop has nothing left to lose, and otherwise fails.
 */
final class DrainMonitor implements EventSink, DrainListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);
  private static final int MAX_LISTED_COUNT = 5;

  private enum Mode {
    NONE,
    COMMANDED,
    FORCED
  }

  private final CompletableFuture<@Nullable Void> result;
  private final long timeoutNanos;
  private final List<String> listedLosses = new ArrayList<>();
  private volatile Mode mode = Mode.NONE;
  private volatile String lastFailure = "";

  /** Fails if the current drain leaves the node running, and otherwise never completes. */
  private CompletableFuture<@Nullable Void> failure = new CompletableFuture<>();

  /** The end of the longest grace period, by {@link System#nanoTime}. */
  private long graceEndNanos;

  private int lossCount;

  /** The actors with lower tokens were lost before the drain began, although they stop later. */
  private long lowestResumableToken;

  /** The activations that have started and not ended. */
  private int actorCount;

  /** Tells the latest timer from those that a grace period has replaced. */
  private int timerCount;

  DrainMonitor(CompletableFuture<@Nullable Void> result, long timeoutNanos) {
    this.result = result;
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * Runs {@code starter} unless such a drain is under way. Returns a future that fails if the drain
   * leaves the node running, and otherwise never completes.
   */
  CompletableFuture<@Nullable Void> start(boolean isForced, Runnable starter) {
    boolean isNew;
    CompletableFuture<@Nullable Void> current;
    synchronized (this) {
      isNew = mode == Mode.NONE || (isForced && mode == Mode.COMMANDED);
      if (mode == Mode.NONE) {
        mode = Mode.COMMANDED;
        failure = new CompletableFuture<>();
        lastFailure = "";
        graceEndNanos = System.nanoTime();
      }
      if (isForced) {
        enterForcedMode();
      }
      current = failure;
    }
    if (isNew) {
      starter.run();
    }
    return current;
  }

  @Override
  public synchronized void onDrainGrace(long nowNanos, int waitingCount, long endNanos) {
    long coreEndNanos = System.nanoTime() + endNanos - nowNanos;
    graceEndNanos = coreEndNanos - graceEndNanos > 0 ? coreEndNanos : graceEndNanos;
    if (mode == Mode.FORCED) {
      startTimer();
    }
  }

  @Override
  public synchronized void onLeaving() {
    enterForcedMode();
  }

  /** A forced drain may have been requested meanwhile, which the data loop starts next. */
  @Override
  public synchronized void onFailure(DrainFailure report) {
    if (mode != Mode.COMMANDED) {
      return;
    }
    lastFailure =
        describeFailure(report, MAX_LISTED_COUNT) + (lossCount == 0 ? "" : "; " + describeLosses());
    lossCount = 0;
    listedLosses.clear();
    mode = Mode.NONE;
    CompletableFuture<@Nullable Void> failed = failure;
    DrainFailedException exception = new DrainFailedException(lastFailure);
    // Neither the log nor a caller's continuation may block the data loop.
    ForkJoinPool.commonPool()
        .execute(
            () -> {
              LOGGER.error("{}", describeFailure(report, DrainFailure.MAX_LISTED_COUNT));
              failed.completeExceptionally(exception);
            });
  }

  boolean isDraining() {
    return mode != Mode.NONE;
  }

  /** Returns why the latest drain has left the node running, or an empty string. */
  String getLastFailure() {
    return lastFailure;
  }

  private void enterForcedMode() {
    if (mode != Mode.FORCED) {
      mode = Mode.FORCED;
      startTimer();
    }
  }

  private static String describeFailure(DrainFailure report, int maxCount) {
    return "the drain failed because "
        + report.cause()
        + ", and the node keeps running with "
        + report.actorCount()
        + (report.actorCount() == 1 ? " actor" : " actors")
        + report.actors().stream()
            .limit(maxCount)
            .map(actor -> "; " + LogText.quote(actor.name()) + ": " + LogText.quote(actor.reason()))
            .collect(Collectors.joining())
        + (report.actorCount() > maxCount ? "; and more" : "");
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
    if (event == ActorEvent.STARTED) {
      actorCount++;
    } else if (event == ActorEvent.STOPPED) {
      actorCount--;
    } else if (event == ActorEvent.LOST) {
      actorCount--;
      if (fencingToken >= lowestResumableToken) {
        onMoveFailure(
            nowNanos,
            kindName,
            key,
            fencingToken,
            "its node was evicted or cut off, and lost the name");
      }
    }
  }

  /** A view without any earlier member, as after a recovery, resumes no suspended actor. */
  @Override
  public synchronized void onView(long nowNanos, View previous, View view) {
    if (!isDraining() && view.getGeneration(view.getOldestSlot()) > previous.getNumber()) {
      lowestResumableToken = ViewNumbers.toLowestToken(previous.getNumber() + 1);
    }
  }

  @Override
  public synchronized void onMoveFailure(
      long nowNanos, String kindName, ActorKey key, long fencingToken, String reason) {
    if (isDraining() && ++lossCount <= MAX_LISTED_COUNT) {
      listedLosses.add(LogText.quote(kindName + "/" + key.getName()) + ": " + reason);
    }
  }

  /** Completes the result for a node that has left the cluster. */
  synchronized void handleLeft() {
    if (actorCount > 0) {
      result.completeExceptionally(
          new IncompleteDrainException(
              "the node was evicted and is not admitted again" + describeRemainder()));
    } else if (lossCount == 0) {
      result.complete(null);
    } else {
      result.completeExceptionally(new IncompleteDrainException(describeLosses()));
    }
  }

  private String describeRemainder() {
    return ", with "
        + actorCount
        + " actors left on the node"
        + (lossCount == 0 ? "" : "; " + describeLosses());
  }

  private String describeLosses() {
    return "the drain lost the state or replies of "
        + lossCount
        + (lossCount == 1 ? " actor: " : " actors: ")
        + String.join("; ", listedLosses)
        + (lossCount > MAX_LISTED_COUNT ? "; see the node's log for more" : "");
  }

  private void startTimer() {
    long delayNanos = Math.max(0, graceEndNanos - System.nanoTime()) + timeoutNanos;
    int timer = ++timerCount;
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(() -> expire(timer));
  }

  private synchronized void expire(int timer) {
    if (timer == timerCount) {
      result.completeExceptionally(
          new TimeoutException(
              "the drain exceeded node.drain_timeout="
                  + TimeUnit.NANOSECONDS.toMillis(timeoutNanos)
                  + "ms"
                  + describeRemainder()));
    }
  }
}
