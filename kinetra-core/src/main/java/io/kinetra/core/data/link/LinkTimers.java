package io.kinetra.core.data.link;

import java.util.Arrays;

/**
 * One deadline per slot, in an indexed binary heap of primitives. A cancelled deadline leaves the
 * heap at once, so it never wakes the loop.
 */
final class LinkTimers {
  private long[] deadlines = new long[8];
  private short[] slots = new short[8];

  /** For each slot, its index in the heap, which starts at 1; 0 if it has no deadline. */
  private short[] indexes = new short[0];

  private int size;

  void ensureSlotCount(int slotCount) {
    if (indexes.length < slotCount) {
      indexes = Arrays.copyOf(indexes, slotCount);
    }
  }

  long getFirstDeadlineNanos() {
    return size == 0 ? Link.NEVER : deadlines[1];
  }

  int getFirstSlot() {
    return slots[1];
  }

  /** Returns the index of {@code slot} in the heap, or 0. */
  int getIndex(int slot) {
    return indexes[slot];
  }

  int removeFirstSlot() {
    int slot = slots[1];
    setDeadline(slot, Link.NEVER);
    return slot;
  }

  /** Replaces the deadline of {@code slot}; {@link Link#NEVER} cancels it. */
  void setDeadline(int slot, long deadlineNanos) {
    int index = indexes[slot];
    if (deadlineNanos != Link.NEVER) {
      insertAt(index == 0 ? addIndex() : index, slot, deadlineNanos);
    } else if (index != 0) {
      indexes[slot] = 0;
      int lastIndex = size--;
      if (index != lastIndex) {
        insertAt(index, slots[lastIndex], deadlines[lastIndex]);
      }
    }
  }

  private int addIndex() {
    if (++size == deadlines.length) {
      deadlines = Arrays.copyOf(deadlines, size * 2);
      slots = Arrays.copyOf(slots, size * 2);
    }
    return size;
  }

  /** Stores an entry, moving the vacancy at {@code vacantIndex} until the heap is ordered. */
  private void insertAt(int vacantIndex, int slot, long deadlineNanos) {
    int index = vacantIndex;
    while (index > 1 && deadlines[index / 2] > deadlineNanos) {
      setEntry(index, slots[index / 2], deadlines[index / 2]);
      index /= 2;
    }
    for (int child = index * 2; child <= size; child = index * 2) {
      if (child < size && deadlines[child + 1] < deadlines[child]) {
        child++;
      }
      if (deadlines[child] >= deadlineNanos) {
        break;
      }
      setEntry(index, slots[child], deadlines[child]);
      index = child;
    }
    setEntry(index, slot, deadlineNanos);
  }

  private void setEntry(int index, int slot, long deadlineNanos) {
    deadlines[index] = deadlineNanos;
    slots[index] = (short) slot;
    indexes[slot] = (short) index;
  }
}
