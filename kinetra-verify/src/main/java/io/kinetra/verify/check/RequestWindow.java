package io.kinetra.verify.check;

/**
 * What is known about the unfinished messages of one sender process, in a ring indexed by their
 * counters. The activation's fields come from the handler invocation if there is one, else from the
 * reply.
 */
final class RequestWindow {
  static final int HANDLED = 1;
  static final int ENDED = 2;
  static final int OK = 4;
  static final int REFUSED = 8;

  private static final int ENTRY_LENGTH = 5;
  private static final int MIN_CAPACITY = 16;

  private long[] entries = new long[MIN_CAPACITY * ENTRY_LENGTH];
  private int mask = MIN_CAPACITY - 1;
  private long head;
  private long tail;
  private long peakSize;

  /** Returns the lowest counter in the window. */
  long getHead() {
    return head;
  }

  long getSize() {
    return tail - head;
  }

  /** Extends the window to {@code counter}; new entries were sent at {@code nowNanos} or before. */
  void extend(long counter, long nowNanos) {
    while (tail <= counter) {
      if (getSize() > mask) {
        resize(2 * (mask + 1));
      }
      int offset = getOffset(tail++);
      entries[offset] = 0;
      entries[offset + 1] = nowNanos;
    }
    peakSize = Math.max(peakSize, getSize());
  }

  void removeHead() {
    head++;
  }

  /** Gives back the memory of a burst that is over. */
  void trim() {
    if (mask >= 64 * MIN_CAPACITY && getSize() < (mask + 1) / 8 && peakSize < (mask + 1) / 8) {
      resize((mask + 1) / 2);
    }
    peakSize = 0;
  }

  int getFlags(long counter) {
    return (int) entries[getOffset(counter)];
  }

  void addFlags(long counter, int flags) {
    entries[getOffset(counter)] |= flags;
  }

  /** Stores the activation, its counter and the name of the present row of {@code log}. */
  void setActivation(long counter, DeliveryLog log) {
    int offset = getOffset(counter);
    entries[offset] = (long) log.getHost() << Integer.SIZE | (int) entries[offset];
    entries[offset + 2] = log.getFencingToken();
    entries[offset + 3] = log.getCounter();
    entries[offset + 4] = log.getNameId();
  }

  int getHost(long counter) {
    return (int) (entries[getOffset(counter)] >> Integer.SIZE);
  }

  /** Returns a time at which the message had been sent. */
  long getTimeNanos(long counter) {
    return entries[getOffset(counter) + 1];
  }

  long getFencingToken(long counter) {
    return entries[getOffset(counter) + 2];
  }

  long getActivationCounter(long counter) {
    return entries[getOffset(counter) + 3];
  }

  long getNameId(long counter) {
    return entries[getOffset(counter) + 4];
  }

  private int getOffset(long counter) {
    return ((int) counter & mask) * ENTRY_LENGTH;
  }

  private void resize(int capacity) {
    long[] resized = new long[capacity * ENTRY_LENGTH];
    for (long counter = head; counter < tail; counter++) {
      System.arraycopy(
          entries,
          getOffset(counter),
          resized,
          ((int) counter & (capacity - 1)) * ENTRY_LENGTH,
          ENTRY_LENGTH);
    }
    entries = resized;
    mask = capacity - 1;
  }
}
