package io.kinetra.core.timer;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;

/**
 * At most one deadline for each small integer id, in an indexed binary heap of primitives. A
 * cancelled deadline leaves the heap at once, so it never wakes the loop.
 */
public final class DeadlineHeap {
  /** The deadline of an id that has none. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Orders two ids whose deadlines are equal. */
  private final IntComparator tieBreaker;

  private long[] deadlines = new long[8];
  private int[] ids = new int[8];

  /** For each id, its index in the heap, which starts at 1; 0 if it has no deadline. */
  private int[] indexes = new int[0];

  private int size;

  public DeadlineHeap(IntComparator tieBreaker) {
    this.tieBreaker = tieBreaker;
  }

  /** Allows the ids below {@code idCount}. */
  public void ensureIdCount(int idCount) {
    if (indexes.length < idCount) {
      indexes = Arrays.copyOf(indexes, idCount);
    }
  }

  public long getFirstDeadlineNanos() {
    return size == 0 ? NEVER : deadlines[1];
  }

  public int getFirstId() {
    return ids[1];
  }

  public int removeFirstId() {
    int id = ids[1];
    setDeadline(id, NEVER);
    return id;
  }

  /** Replaces the deadline of {@code id}; {@link #NEVER} cancels it. */
  public void setDeadline(int id, long deadlineNanos) {
    int index = indexes[id];
    if (deadlineNanos != NEVER) {
      insertAt(index == 0 ? addIndex() : index, id, deadlineNanos);
    } else if (index != 0) {
      indexes[id] = 0;
      int lastIndex = size--;
      if (index != lastIndex) {
        insertAt(index, ids[lastIndex], deadlines[lastIndex]);
      }
    }
  }

  private int addIndex() {
    if (++size == deadlines.length) {
      deadlines = Arrays.copyOf(deadlines, size + size / 2);
      ids = Arrays.copyOf(ids, deadlines.length);
    }
    return size;
  }

  /** Stores an entry, moving the vacancy at {@code vacantIndex} until the heap is ordered. */
  private void insertAt(int vacantIndex, int id, long deadlineNanos) {
    int index = vacantIndex;
    while (index > 1 && !precedes(index / 2, deadlineNanos, id)) {
      setEntry(index, ids[index / 2], deadlines[index / 2]);
      index /= 2;
    }
    for (int child = index * 2; child <= size; child = index * 2) {
      if (child < size && precedes(child + 1, deadlines[child], ids[child])) {
        child++;
      }
      if (!precedes(child, deadlineNanos, id)) {
        break;
      }
      setEntry(index, ids[child], deadlines[child]);
      index = child;
    }
    setEntry(index, id, deadlineNanos);
  }

  private boolean precedes(int index, long deadlineNanos, int id) {
    return deadlines[index] == deadlineNanos
        ? tieBreaker.compare(ids[index], id) < 0
        : deadlines[index] < deadlineNanos;
  }

  private void setEntry(int index, int id, long deadlineNanos) {
    deadlines[index] = deadlineNanos;
    ids[index] = id;
    indexes[id] = index;
  }
}
