package io.kinetra.node;

import io.kinetra.api.FencedStore;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.node.support.DaemonThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the store's highest token for a {@link ControlCommand} that founds a view. The founders'
 * generation is the number of that view, so a floor that arrives later raises only the tokens.
 */
final class StoreFloorReader {
  private static final int RETRY_INTERVAL_SECONDS = 1;
  private static final int RECOVERY_TIMEOUT_SECONDS = 2;
  private static final Executor EXECUTOR =
      task -> DaemonThreads.createFactory("store-floor").newThread(task).start();
  private static final String WAIT_DESCRIPTION =
      "it founds the cluster once its store has reported the highest fencing token";

  private final @Nullable FencedStore store;
  private final BooleanSupplier mayFoundCluster;
  private CompletableFuture<Long> foundingFloor = CompletableFuture.completedFuture(0L);
  private volatile String blocker = "";

  StoreFloorReader(@Nullable FencedStore store, BooleanSupplier mayFoundCluster) {
    this.store = store;
    this.mayFoundCluster = mayFoundCluster;
  }

  /** Returns why a founding is pending, or an empty string. */
  String getBlocker() {
    return blocker;
  }

  /**
   * Repeats the read until it succeeds, since a new cluster serves no name before that. The result
   * is 0 once {@code mayFoundCluster} is false.
   */
  synchronized CompletableFuture<Long> readForFounding() {
    if (store != null && foundingFloor.isDone()) {
      foundingFloor = new CompletableFuture<>();
      blocker = WAIT_DESCRIPTION;
      repeatRead(foundingFloor);
    }
    return foundingFloor;
  }

  /**
   * Makes one bounded attempt, whose result is 0 on a failure. The operator's statement that the
   * silent members are down must not take effect much later.
   */
  CompletableFuture<Long> readForRecovery() {
    return readHighestToken()
        .orTimeout(RECOVERY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(failure -> 0L);
  }

  private void repeatRead(CompletableFuture<Long> result) {
    CompletableFuture<Long> attempt =
        mayFoundCluster.getAsBoolean() ? readHighestToken() : CompletableFuture.completedFuture(0L);
    var unused =
        attempt.whenComplete(
            (token, failure) -> {
              blocker = failure == null ? "" : WAIT_DESCRIPTION + ": " + failure.getMessage();
              if (failure == null) {
                result.complete(token);
              } else {
                CompletableFuture.delayedExecutor(
                        RETRY_INTERVAL_SECONDS, TimeUnit.SECONDS, EXECUTOR)
                    .execute(() -> repeatRead(result));
              }
            });
  }

  private CompletableFuture<Long> readHighestToken() {
    FencedStore presentStore = store;
    if (presentStore == null) {
      return CompletableFuture.completedFuture(0L);
    }
    CompletableFuture<Long> result = new CompletableFuture<>();
    EXECUTOR.execute(
        () -> {
          try {
            long token = presentStore.getHighestToken();
            int unused = ViewNumbers.toViewFloor(token); // It throws for an invalid token.
            result.complete(token);
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
