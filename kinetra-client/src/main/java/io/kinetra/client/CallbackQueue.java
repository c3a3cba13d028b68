package io.kinetra.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs the application's callbacks on its executor, one at a time and in order. */
final class CallbackQueue {
  /** With more bytes behind its first callback, the queue is full until it has emptied. */
  static final long MAX_SIZE = 16 << 20;

  /** What a callback occupies beside its body. */
  private static final int CALLBACK_SIZE = 256;

  /** Callbacks in one task, after which a game loop that is the executor regains its thread. */
  private static final int MAX_BATCH_COUNT = 1_024;

  private record Callback(Runnable action, int size) {}

  private final Executor executor;
  private final Queue<Callback> callbacks = new ArrayDeque<>();
  private long size;
  private boolean isScheduled;
  private @Nullable Thread runningThread;

  private boolean isFull;

  CallbackQueue(Executor executor) {
    this.executor = executor;
  }

  /** Queues {@code action}, which runs after the next {@link #scheduleCallbacks}. */
  synchronized void addCallback(int bodySize, Runnable action) {
    callbacks.add(new Callback(action, CALLBACK_SIZE + bodySize));
    size += CALLBACK_SIZE + bodySize;
    isFull |= size - callbacks.element().size() > MAX_SIZE;
  }

  synchronized boolean isFull() {
    return isFull;
  }

  /** The caller must hold no lock, because the executor may run the callbacks at once. */
  void scheduleCallbacks() {
    synchronized (this) {
      if (isScheduled || runningThread != null || callbacks.isEmpty()) {
        return;
      }
      isScheduled = true;
    }
    try {
      executor.execute(() -> runCallbacks(MAX_BATCH_COUNT));
    } catch (RejectedExecutionException e) {
      // Every future must complete, also after the application has shut down its executor.
      runCallbacks(Integer.MAX_VALUE);
    }
  }

  /** Runs the remaining callbacks, after waiting up to {@code timeoutMillis} for a running one. */
  void runRemaining(long timeoutMillis) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    for (; ; runCallbacks(Integer.MAX_VALUE)) {
      synchronized (this) {
        while (runningThread != null) {
          long remainingNanos = deadlineNanos - System.nanoTime();
          if (runningThread == Thread.currentThread() || remainingNanos <= 0) {
            return;
          }
          TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
        if (callbacks.isEmpty()) {
          return;
        }
      }
    }
  }

  /** Returns a future for a callback to complete, on which no callback can therefore wait. */
  <T> CompletableFuture<T> createFuture() {
    return new GuardedFuture<>();
  }

  private void runCallbacks(int maxCount) {
    synchronized (this) {
      isScheduled = false;
      if (runningThread != null) {
        return;
      }
      runningThread = Thread.currentThread();
    }
    try {
      int count = 0;
      while (count < maxCount && tryRunCallback()) {
        count++;
      }
    } finally {
      synchronized (this) {
        runningThread = null;
        notifyAll();
      }
      scheduleCallbacks();
    }
  }

  private boolean tryRunCallback() {
    Callback callback;
    synchronized (this) {
      callback = callbacks.poll();
      if (callback == null) {
        return false;
      }
      size -= callback.size();
      isFull &= !callbacks.isEmpty();
    }
    try {
      callback.action().run();
    } catch (RuntimeException e) {
      Outcomes.LOGGER.log(System.Logger.Level.ERROR, "a listener has thrown an exception", e);
    }
    return true;
  }

  private synchronized boolean isRunningThread() {
    return runningThread == Thread.currentThread();
  }

  private final class GuardedFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new GuardedFuture<>();
    }

    @Override
    public T join() {
      checkDeadlock();
      return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
      checkDeadlock();
      return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      checkDeadlock();
      return super.get(timeout, unit);
    }

    private void checkDeadlock() {
      if (!isDone() && isRunningThread()) {
        throw new IllegalStateException(
            "a callback cannot wait for a future of its own client; use thenCompose");
      }
    }
  }
}
