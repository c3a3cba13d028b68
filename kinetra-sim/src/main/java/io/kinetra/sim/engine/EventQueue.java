package io.kinetra.sim.engine;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A 4-ary min-heap whose entries can be moved and removed. The heap holds keys and integer handles
 * only, so sifting touches no event object and executes no garbage collector barrier.
 */
final class EventQueue {
  private static final int ARITY = 4;
  private static final int INITIAL_CAPACITY = 32;

  private long[] times = new long[INITIAL_CAPACITY];
  private long[] orders = new long[INITIAL_CAPACITY];

  /** A permutation: the handles in heap order, followed by the free handles. */
  private int[] handles = new int[INITIAL_CAPACITY];

  private int[] indexesByHandle = new int[INITIAL_CAPACITY];
  private @Nullable Event[] eventsByHandle = new Event[INITIAL_CAPACITY];
  private int size;

  EventQueue() {
    Arrays.setAll(handles, index -> index);
  }

  /** Returns the time of the first event, or {@code Long.MAX_VALUE}. */
  long getFirstNanos() {
    return size == 0 ? Long.MAX_VALUE : times[0];
  }

  /** Inserts {@code event}, or moves it if it is already pending. */
  void put(Event event, long timeNanos) {
    event.timeNanos = timeNanos;
    if (event.handle >= 0) {
      restoreHeapOrder(indexesByHandle[event.handle], timeNanos, event.order, event.handle);
      return;
    }
    if (size == handles.length) {
      grow();
    }
    event.handle = handles[size];
    eventsByHandle[event.handle] = event;
    siftUp(size++, timeNanos, event.order, event.handle);
  }

  Event removeFirst() {
    Event event = Objects.requireNonNull(eventsByHandle[handles[0]]);
    remove(event);
    return event;
  }

  /** Removes {@code event} if it is pending. */
  void remove(Event event) {
    int handle = event.handle;
    if (handle < 0) {
      return;
    }
    event.handle = -1;
    eventsByHandle[handle] = null;
    int index = indexesByHandle[handle];
    size--;
    if (index < size) {
      restoreHeapOrder(index, times[size], orders[size], handles[size]);
    }
    handles[size] = handle;
  }

  private void restoreHeapOrder(int index, long time, long order, int handle) {
    if (index > 0 && precedes(time, order, (index - 1) / ARITY)) {
      siftUp(index, time, order, handle);
    } else {
      siftDown(index, time, order, handle);
    }
  }

  private void siftUp(int start, long time, long order, int handle) {
    int index = start;
    while (index > 0) {
      int parent = (index - 1) / ARITY;
      if (!precedes(time, order, parent)) {
        break;
      }
      store(index, times[parent], orders[parent], handles[parent]);
      index = parent;
    }
    store(index, time, order, handle);
  }

  private void siftDown(int start, long time, long order, int handle) {
    int index = start;
    while (index * ARITY + 1 < size) {
      int child = findFirstChild(index);
      if (precedes(time, order, child)) {
        break;
      }
      store(index, times[child], orders[child], handles[child]);
      index = child;
    }
    store(index, time, order, handle);
  }

  private int findFirstChild(int parent) {
    int first = parent * ARITY + 1;
    if (first + ARITY <= size) {
      int left = selectEarlier(first, first + 1);
      int right = selectEarlier(first + 2, first + 3);
      return selectEarlier(left, right);
    }
    for (int child = first + 1; child < size; child++) {
      first = selectEarlier(first, child);
    }
    return first;
  }

  /** Branches only on equal times, which are rare; which time is earlier is unpredictable. */
  private int selectEarlier(int left, int right) {
    long difference = times[right] - times[left];
    if (difference == 0) {
      return orders[right] < orders[left] ? right : left;
    }
    return left + ((right - left) & (int) (difference >> (Long.SIZE - 1)));
  }

  private boolean precedes(long time, long order, int index) {
    return time < times[index] || (time == times[index] && order < orders[index]);
  }

  private void store(int index, long time, long order, int handle) {
    times[index] = time;
    orders[index] = order;
    handles[index] = handle;
    indexesByHandle[handle] = index;
  }

  private void grow() {
    int capacity = size * 2;
    times = Arrays.copyOf(times, capacity);
    orders = Arrays.copyOf(orders, capacity);
    handles = Arrays.copyOf(handles, capacity);
    indexesByHandle = Arrays.copyOf(indexesByHandle, capacity);
    eventsByHandle = Arrays.copyOf(eventsByHandle, capacity);
    for (int index = size; index < capacity; index++) {
      handles[index] = index;
    }
  }
}
