package io.kinetra.core.data.hosting;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lets the copies of one update, which arrive in a row for its watchers, share one array. */
final class SharedPayloads {
  static final class Entry {
    final byte[] bytes;
    private int referenceCount;

    private Entry(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  private @Nullable Entry last;
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  Entry addReference(byte[] payload) {
    if (last == null || !Arrays.equals(last.bytes, payload)) {
      last = new Entry(payload);
    }
    byteCount += last.referenceCount++ == 0 ? payload.length : 0;
    return last;
  }

  void removeReference(Entry entry) {
    byteCount -= --entry.referenceCount == 0 ? entry.bytes.length : 0;
    last = byteCount == 0 ? null : last;
  }
}
