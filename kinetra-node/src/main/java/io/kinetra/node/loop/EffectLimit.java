package io.kinetra.node.loop;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.EffectResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the calls of one effect from all cores within its {@code maxConcurrency}. Each core starts
 * at most that many, which bounds the queue.
 */
final class EffectLimit {
  /** Runs a handler, and returns its stage if it is asynchronous. */
  interface Call {
    @Nullable CompletionStage<?> execute(Consumer<EffectResult> callback);
  }

  private final ExecutorService executor;
  private final Queue<Runnable> waitingStarts = new ArrayDeque<>();
  private int freeCount;

  EffectLimit(int maxCount, ExecutorService executor) {
    freeCount = maxCount;
    this.executor = executor;
  }

  static Cancellable startNow(Call call, Consumer<EffectResult> callback, Executor executor) {
    return createCanceller(
        CompletableFuture.supplyAsync(() -> call.execute(callback), executor), executor);
  }

  private static Cancellable createCanceller(
      CompletableFuture<@Nullable CompletionStage<?>> started, Executor executor) {
    return () -> {
      var unused =
          started.thenAcceptAsync(
              stage -> {
                if (stage != null) {
                  stage.toCompletableFuture().cancel(true);
                }
              },
              executor);
    };
  }

  /** A cancelled call frees its permit at once, as it does in its core. */
  Cancellable start(Call call, Consumer<EffectResult> callback) {
    CompletableFuture<@Nullable CompletionStage<?>> started = new CompletableFuture<>();
    AtomicBoolean isReleased = new AtomicBoolean();
    Runnable start =
        () ->
            started.complete(
                call.execute(
                    result -> {
                      callback.accept(result);
                      release(isReleased);
                    }));
    synchronized (this) {
      waitingStarts.add(start);
      startNext();
    }
    return () -> {
      if (!tryWithdraw(start)) {
        createCanceller(started, executor).cancel();
        release(isReleased);
      }
    };
  }

  private synchronized boolean tryWithdraw(Runnable start) {
    return waitingStarts.remove(start);
  }

  private synchronized void release(AtomicBoolean isReleased) {
    if (!isReleased.getAndSet(true)) {
      freeCount++;
      startNext();
    }
  }

  private void startNext() {
    if (freeCount > 0 && !waitingStarts.isEmpty() && !executor.isShutdown()) {
      freeCount--;
      executor.execute(waitingStarts.remove());
    }
  }
}
