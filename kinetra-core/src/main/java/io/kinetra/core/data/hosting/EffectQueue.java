package io.kinetra.core.data.hosting;

import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.hosting.Effects.Invocation;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The calls of one effect; a batch counts once in {@code runningCount}. */
final class EffectQueue {
  /** An asynchronous handler needs no thread while it waits. */
  private static final int DEFAULT_ASYNC_CONCURRENCY = 256;

  private static final int MAX_BATCH_COUNT = 1_024;
  static final int MAX_BATCH_BYTES = 8 << 20;

  private static final int BATCH_GROWTH_FACTOR = 4;

  static final String STORE_LOAD_PREFIX = Call.STORE_EFFECT_PREFIX + "load";

  /** The time that a batch of starts or of background writes should take in the store. */
  private static final long BULK_BATCH_NANOS = 1_000_000_000;

  /** Below this length, a batch's time is that of its round trips. */
  static final int MIN_BULK_BATCH_COUNT = 64;

  private static final int INITIAL_BULK_BATCH_COUNT = 256;

  /** Longer than a statement of the store may take. */
  private static final long PROGRESS_NANOS = 10_000_000_000L;

  final String name;
  final boolean isAsync;
  final boolean isBatched;
  final boolean isRestore;
  final boolean returnsStates;

  /** Whether it is an effect of the application, and not of the checkpoint store. */
  final boolean isOwn;

  final int maxRunningCount;
  final ObjectLinkedOpenHashSet<Invocation> waiting = new ObjectLinkedOpenHashSet<>(0);

  /**
   * Deferred restores, writes of starts, and those that no output awaits. One batch of them runs at
   * a time.
   */
  final ObjectLinkedOpenHashSet<Invocation> background = new ObjectLinkedOpenHashSet<>(0);

  /** Actors' calls that have left {@link #waiting} while the lease was lapsed. */
  final ObjectLinkedOpenHashSet<Invocation> suspended = new ObjectLinkedOpenHashSet<>(0);

  /** Whether this core holds a permit of the process that no running call uses. */
  boolean hasSparePermit;

  boolean isAwaitingPermit;
  @Nullable RestorePacer pacer;
  int runningCount;
  int unfinishedCount;
  int pendingCount;
  int maxBatchCount;
  boolean isBackgroundRunning;
  private int maxBulkCount = INITIAL_BULK_BATCH_COUNT;
  private long progressEndNanos = Long.MIN_VALUE;
  long byteCount;
  long startedCount;
  long failedCount;
  long totalNanos;
  final DurationHistogram latencies = new DurationHistogram();

  EffectQueue(Effect<?, ?> effect, ApplicationCatalog catalog, int threadCount) {
    name = effect.name();
    isAsync = catalog.isAsyncEffect(name);
    isBatched = catalog.isBatchEffect(name);
    isRestore = name.equals(STORE_LOAD_PREFIX) || name.equals(ReplicaEffects.LOAD_ROW.name());
    returnsStates = name.startsWith(STORE_LOAD_PREFIX) || name.equals(Call.TRANSFER_EFFECT_NAME);
    isOwn = !name.startsWith(Call.STORE_EFFECT_PREFIX);
    maxBatchCount = returnsStates || isOwn ? 1 : MAX_BATCH_COUNT;
    int defaultConcurrency = isAsync ? DEFAULT_ASYNC_CONCURRENCY : threadCount;
    maxRunningCount = effect.maxConcurrency() == 0 ? defaultConcurrency : effect.maxConcurrency();
  }

  /**
   * A call's input does not show the size of its result, so the previous batch stands in for it.
   */
  void observeResult(int callCount, EffectResult result, long maxRestoreBytes) {
    long batchBytes = isRestore ? Math.min(MAX_BATCH_BYTES, maxRestoreBytes) : MAX_BATCH_BYTES;
    long fittingCount = callCount * batchBytes / Math.max(1, result.bytes().length);
    long count = maxBatchCount;
    if (returnsStates) {
      count =
          result.isSuccess()
              ? Math.min(fittingCount, (long) BATCH_GROWTH_FACTOR * callCount)
              : callCount / BATCH_GROWTH_FACTOR;
    } else if (isOwn && isBatched) {
      count = result.isSuccess() ? fittingCount : computeCountAfterFailure(callCount, result);
    }
    maxBatchCount = (int) Math.max(1, Math.min(count, MAX_BATCH_COUNT));
  }

  /** Only an exhausted heap says that a batch was too long; a service's fault says nothing. */
  private long computeCountAfterFailure(int callCount, EffectResult result) {
    String cause = new String(result.bytes(), StandardCharsets.UTF_8);
    return cause.startsWith(OutOfMemoryError.class.getName())
        ? callCount / BATCH_GROWTH_FACTOR
        : Math.max(maxBatchCount, (long) BATCH_GROWTH_FACTOR * callCount);
  }

  int getMaxBatchCount(boolean isBackground) {
    return isBackground || isRestore ? Math.min(maxBatchCount, maxBulkCount) : maxBatchCount;
  }

  /** Keeps bulk batches far below the store's timeouts, which would discard their work. */
  void observeDuration(int callCount, boolean isBackground, long durationNanos) {
    if ((isBackground || isRestore)
        && (durationNanos > BULK_BATCH_NANOS || callCount >= maxBulkCount)) {
      long count = callCount * BULK_BATCH_NANOS / Math.max(1, durationNanos);
      maxBulkCount = (int) Math.max(MIN_BULK_BATCH_COUNT, Math.min(count, MAX_BATCH_COUNT));
    }
  }

  void recordProgress(long nowNanos) {
    progressEndNanos = nowNanos + PROGRESS_NANOS;
  }

  /** Returns whether this is an effect of the store, and some call has succeeded lately. */
  boolean isStoreProgressing(long nowNanos) {
    return !isOwn && nowNanos < progressEndNanos;
  }

  /** Returns whether a bulk call would probably reach its deadline in the store. */
  boolean isTooLate(Invocation invocation, long nowNanos) {
    return (invocation.isBackground || isRestore)
        && isStoreProgressing(nowNanos)
        && invocation.deadlineNanos - nowNanos < 2 * BULK_BATCH_NANOS;
  }

  /** Returns the outcome of a call that does not start because of {@code problem}. */
  Outcome<?> createRefusal(String problem, long nowNanos) {
    return new Outcome.Refused<>(
        Refusal.OVERLOADED,
        isStoreProgressing(nowNanos) ? Call.STORE_BUSY_CAUSE : "effect '" + name + "' " + problem);
  }

  EffectStatus getStatus() {
    int count = waiting.size() + background.size() + suspended.size() + unfinishedCount;
    return new EffectStatus(name, count, startedCount, failedCount, totalNanos, latencies.copy());
  }
}
