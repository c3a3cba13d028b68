package io.kinetra.benchmarks.worker;

/**
 * The state that each request or tick changes.
 *
 * @param changedLength the bytes that one change replaces
 * @param matchCount the matches that tick on each worker, or 0 if requests make the changes
 */
public record StateSettings(
    Confirmation confirmation, int length, int changedLength, int matchCount, String storeUrl) {
  /** What an output waits for. */
  public enum Confirmation {
    NOTHING,
    STORE,
    /** The same, for a kind that restarts after the loss of its host. */
    STORE_WITH_RESTART,
    /** A copy on another machine; in Hazelcast, two synchronous backups. */
    COPY
  }

  private static final int FIELD_LENGTH = 16;

  /** Returns {@code state} after its change number {@code counter}, in scattered fields. */
  byte[] applyChange(byte[] state, int counter) {
    byte[] next = state.clone();
    int fieldCount = Math.max(1, changedLength / FIELD_LENGTH);
    int fieldLength = Math.min(changedLength, FIELD_LENGTH);
    long value = counter;
    for (int field = 0; field < fieldCount; field++) {
      int offset = field * (length / fieldCount);
      for (int index = 0; index < fieldLength; index++) {
        value = value * 6_364_136_223_846_793_005L + 1_442_695_040_888_963_407L;
        next[offset + index] = (byte) (value >>> 56);
      }
    }
    return next;
  }
}
