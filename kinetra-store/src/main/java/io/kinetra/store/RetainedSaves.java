package io.kinetra.store;

import io.kinetra.api.PartialBatchException;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.StoreEffects.MovedWrite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The states of activations that have ended or run while the store was down or refused, and that
 * may be the only copies of their saves. Each is a write under its activation's claim, so the store
 * rejects it after any successor's.
 */
final class RetainedSaves {
  private static final int MAX_BATCH_COUNT = 256;
  private static final int MAX_BATCH_BYTES = 8 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 384;

  /** {@code epochNumber} is the store's epoch when the activation ended. */
  record Entry(MovedWrite save, long epochNumber) {
    private Writer getWriter() {
      return save.write().writer();
    }

    private long countBytes() {
      byte[] state = save.write().state();
      return ENTRY_OVERHEAD_BYTES + (state == null ? 0L : state.length);
    }

    List<String> getKey() {
      return List.of(getWriter().kind(), getWriter().name());
    }
  }

  private final Map<List<String>, Entry> entries = new LinkedHashMap<>(0);
  private final long maxBytes;
  private long retainedBytes;

  /** A save that would exceed {@code maxBytes} is left out. */
  RetainedSaves(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized void addSaves(List<MovedWrite> saves, long epochNumber) {
    for (MovedWrite save : saves) {
      Entry entry = new Entry(save, epochNumber);
      Entry kept = entries.get(entry.getKey());
      long addedBytes = entry.countBytes() - (kept == null ? 0 : kept.countBytes());
      if (retainedBytes + addedBytes <= maxBytes
          && (kept == null
              || kept.getWriter().fencingToken() <= entry.getWriter().fencingToken())) {
        entries.put(entry.getKey(), entry);
        retainedBytes += addedBytes;
      }
    }
  }

  synchronized List<Entry> listEntries() {
    return entries.isEmpty() ? List.of() : List.copyOf(entries.values());
  }

  synchronized void removeEntries(List<Entry> removed) {
    for (Entry entry : removed) {
      retainedBytes -= entries.remove(entry.getKey(), entry) ? entry.countBytes() : 0;
    }
  }

  /** Writes those of {@code selected} that have ended before the epoch {@code acceptedNumber}. */
  static void writeEntries(CheckpointStore store, List<Entry> selected, long acceptedNumber)
      throws Exception {
    List<MovedWrite> batch = new ArrayList<>();
    long byteCount = 0;
    for (Entry entry : selected) {
      if (entry.epochNumber() < acceptedNumber) {
        byte[] state = entry.save().write().state();
        batch.add(entry.save());
        byteCount += state == null ? 0 : state.length;
      }
      if (batch.size() == MAX_BATCH_COUNT || byteCount >= MAX_BATCH_BYTES) {
        writeBatch(store, batch);
        batch = new ArrayList<>();
        byteCount = 0;
      }
    }
    writeBatch(store, batch);
  }

  private static void writeBatch(CheckpointStore store, List<MovedWrite> batch) throws Exception {
    try {
      var unused = batch.isEmpty() ? List.of() : FirstSaves.saveAll(store, batch);
    } catch (PartialBatchException locked) {
      // Another client holds these rows, which must not stop the node's other operations.
    }
  }
}
