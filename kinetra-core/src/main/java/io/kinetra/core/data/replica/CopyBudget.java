package io.kinetra.core.data.replica;

/** The heap that the copies of one generation of a holder take, and its limit. */
final class CopyBudget {
  private final long maxByteCount;
  private long byteCount;
  private int copyCount;

  CopyBudget(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  long getByteCount() {
    return byteCount;
  }

  int getCopyCount() {
    return copyCount;
  }

  boolean hasCapacity(long addedByteCount) {
    return byteCount + addedByteCount <= maxByteCount;
  }

  void add(int addedCopyCount, long addedByteCount) {
    copyCount += addedCopyCount;
    byteCount += addedByteCount;
  }
}
