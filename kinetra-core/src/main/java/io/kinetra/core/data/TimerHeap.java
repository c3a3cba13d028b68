package io.kinetra.core.data;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A binary min-heap by deadline, then by the elements' natural order. The deadlines are in an array
 * of their own, so sifting reads an element only when two of them are equal.
 */
final class TimerHeap<T extends Comparable<T>> {
  private long[] deadlines = new long[8];
  private @Nullable Object[] elements = new Object[8];
  private int size;

  int getSize() {
    return size;
  }

  /** Returns the first deadline, or {@code Long.MAX_VALUE}. */
  long getFirstDeadlineNanos() {
    return size == 0 ? Long.MAX_VALUE : deadlines[0];
  }

  /** Returns the first element of a heap that is not empty. */
  T getFirst() {
    return getElement(0);
  }

  void add(long deadlineNanos, T element) {
    if (size == deadlines.length) {
      deadlines = Arrays.copyOf(deadlines, size + size / 2);
      elements = Arrays.copyOf(elements, deadlines.length);
    }
    int index = size++;
    for (;
        index > 0 && !precedes((index - 1) / 2, deadlineNanos, element);
        index = (index - 1) / 2) {
      moveEntry((index - 1) / 2, index);
    }
    deadlines[index] = deadlineNanos;
    elements[index] = element;
  }

  T removeFirst() {
    T first = getFirst();
    int last = --size;
    int index = 0;
    for (int child = 1; child < last; child = 2 * index + 1) {
      child += child + 1 < last && precedes(child + 1, child) ? 1 : 0;
      if (!precedes(child, last)) {
        break;
      }
      moveEntry(child, index);
      index = child;
    }
    moveEntry(last, index);
    elements[last] = null;
    return first;
  }

  void removeIf(Predicate<T> filter) {
    int oldSize = size;
    size = 0;
    // The new heap never extends beyond the entry that is being read.
    for (int index = 0; index < oldSize; index++) {
      T element = getElement(index);
      if (!filter.test(element)) {
        add(deadlines[index], element);
      }
    }
    Arrays.fill(elements, size, oldSize, null);
  }

  private boolean precedes(int index, int other) {
    return deadlines[index] == deadlines[other]
        ? getElement(index).compareTo(getElement(other)) < 0
        : deadlines[index] < deadlines[other];
  }

  private boolean precedes(int index, long deadlineNanos, T element) {
    return deadlines[index] == deadlineNanos
        ? getElement(index).compareTo(element) < 0
        : deadlines[index] < deadlineNanos;
  }

  private void moveEntry(int from, int to) {
    deadlines[to] = deadlines[from];
    elements[to] = elements[from];
  }

  @SuppressWarnings("unchecked") // Only add stores elements.
  private T getElement(int index) {
    return (T) Objects.requireNonNull(elements[index]);
  }
}
