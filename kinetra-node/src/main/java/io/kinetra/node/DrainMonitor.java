package io.kinetra.node;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.EventSink;
import io.kinetra.node.log.LogText;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects what a drain has lost, so that the drain ends with a failure. */
final class DrainMonitor implements EventSink {
  private static final int MAX_LISTED_COUNT = 5;

  private final List<String> listedLosses = new ArrayList<>();
  private boolean isDraining;
  private int lossCount;

  synchronized void start() {
    isDraining = true;
  }

  @Override
  public synchronized void onMoveFailure(
      long nowNanos, String kindName, ActorKey key, long fencingToken, String reason) {
    if (isDraining && ++lossCount <= MAX_LISTED_COUNT) {
      listedLosses.add(LogText.quote(kindName + "/" + key.getName()) + ": " + reason);
    }
  }

  /** Completes {@code result} for a node that has left the cluster. */
  synchronized void complete(CompletableFuture<@Nullable Void> result) {
    if (lossCount == 0) {
      result.complete(null);
    } else {
      result.completeExceptionally(
          new IncompleteDrainException(
              "the drain lost the state or replies of "
                  + lossCount
                  + (lossCount == 1 ? " actor: " : " actors: ")
                  + String.join("; ", listedLosses)
                  + (lossCount > MAX_LISTED_COUNT ? "; see the node's log for more" : "")));
    }
  }
}
