package io.kinetra.node;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.node.log.LogText;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Ends a drain: with a failure if it lost anything, or at its timeout. */
final class DrainMonitor implements EventSink {
  private static final int MAX_LISTED_COUNT = 5;

  private final CompletableFuture<@Nullable Void> result;
  private final long timeoutNanos;
  private final List<String> listedLosses = new ArrayList<>();
  private volatile boolean isDraining;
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

  synchronized void start() {
    if (!isDraining) {
      isDraining = true;
      startTimer(timeoutNanos);
    }
  }

  @Override
  public synchronized void onDrainGrace(long nowNanos, int waitingCount, long endNanos) {
    startTimer(endNanos - nowNanos + timeoutNanos);
  }

  boolean isDraining() {
    return isDraining;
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
    if (isDraining && ++lossCount <= MAX_LISTED_COUNT) {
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

  private void startTimer(long delayNanos) {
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
