package io.kinetra.core.timer;

import io.kinetra.api.Cancellable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The data loop's timers, ordered by deadline and then by creation, and its deferred tasks. Distant
 * timers wait in a heap of their own, so that frequent short ones do not sift through them.
 */
public class TimerQueue {
  private static final long NEAR_HORIZON_NANOS = 4_000_000_000L;

  /** The limit on the deferred tasks of one call, and separately on its timers. */
  static final int MAX_BATCH_SIZE = 4_096;

  private final DeadlineHeap nearTimers = new DeadlineHeap(this::compareSequences);
  private final DeadlineHeap distantTimers = new DeadlineHeap(this::compareSequences);
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private final IntArrayList freeIds = new IntArrayList();

  // By id. The sequence number tells a timer from a later one with the same id.
  private @Nullable Runnable[] tasks = new Runnable[0];
  private long[] sequences = new long[0];

  /** Every near timer is due before this time or at it, and no distant one is due before it. */
  private long horizonNanos;

  private long nextDeadlineNanos = DeadlineHeap.NEVER;
  private long nextSequence;

  public Cancellable scheduleAt(long deadlineNanos, Runnable task) {
    if (freeIds.isEmpty()) {
      addIds();
    }
    int id = freeIds.popInt();
    long sequence = nextSequence++;
    tasks[id] = task;
    sequences[id] = sequence;
    (deadlineNanos < horizonNanos ? nearTimers : distantTimers).setDeadline(id, deadlineNanos);
    nextDeadlineNanos = Math.min(nextDeadlineNanos, deadlineNanos);
    return () -> cancel(id, sequence);
  }

  /** Runs {@code task} in the next call of {@link #runDue}. */
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  /**
   * Runs a batch of what is due. The rest, and the tasks that these tasks add, wait for the next
   * call.
   */
  public void runDue(long nowNanos) {
    long sequenceLimit = nextSequence;
    int batchSize = getBatchSize();
    for (int count = Math.min(deferredTasks.size(), batchSize); count > 0; count--) {
      deferredTasks.remove().run();
    }
    if (nowNanos < nextDeadlineNanos) {
      return;
    }
    advanceHorizon(nowNanos);
    for (int count = 0;
        count < batchSize
            && nearTimers.getFirstDeadlineNanos() <= nowNanos
            && sequences[nearTimers.getFirstId()] < sequenceLimit;
        count++) {
      releaseId(nearTimers.removeFirstId()).run();
    }
    updateNextDeadline();
  }

  public long getNextDeadlineNanos(long nowNanos) {
    return deferredTasks.isEmpty() ? nextDeadlineNanos : nowNanos;
  }

  /** Returns the present limit, which is at most {@link #MAX_BATCH_SIZE}. */
  protected int getBatchSize() {
    return MAX_BATCH_SIZE;
  }

  private void cancel(int id, long sequence) {
    if (sequences[id] == sequence && tasks[id] != null) {
      nearTimers.setDeadline(id, DeadlineHeap.NEVER);
      distantTimers.setDeadline(id, DeadlineHeap.NEVER);
      releaseId(id);
      updateNextDeadline();
    }
  }

  private Runnable releaseId(int id) {
    Runnable task = Objects.requireNonNull(tasks[id]);
    tasks[id] = null;
    freeIds.push(id);
    return task;
  }

  private void addIds() {
    int oldCount = tasks.length;
    int newCount = oldCount + Math.max(8, oldCount / 2);
    tasks = Arrays.copyOf(tasks, newCount);
    sequences = Arrays.copyOf(sequences, newCount);
    nearTimers.ensureIdCount(newCount);
    distantTimers.ensureIdCount(newCount);
    for (int id = newCount - 1; id >= oldCount; id--) {
      freeIds.push(id);
    }
  }

  private int compareSequences(int firstId, int secondId) {
    return Long.compare(sequences[firstId], sequences[secondId]);
  }

  private void updateNextDeadline() {
    nextDeadlineNanos =
        Math.min(nearTimers.getFirstDeadlineNanos(), distantTimers.getFirstDeadlineNanos());
  }

  private void advanceHorizon(long nowNanos) {
    if (horizonNanos - nowNanos < NEAR_HORIZON_NANOS / 2) {
      long targetNanos = nowNanos + NEAR_HORIZON_NANOS;
      for (int count = 0;
          count < MAX_BATCH_SIZE && distantTimers.getFirstDeadlineNanos() < targetNanos;
          count++) {
        long deadlineNanos = distantTimers.getFirstDeadlineNanos();
        nearTimers.setDeadline(distantTimers.removeFirstId(), deadlineNanos);
      }
      horizonNanos = Math.min(targetNanos, distantTimers.getFirstDeadlineNanos());
    }
  }
}
