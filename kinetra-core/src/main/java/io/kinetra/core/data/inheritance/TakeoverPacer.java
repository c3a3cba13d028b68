package io.kinetra.core.data.inheritance;

import java.util.function.BooleanSupplier;

/**
 * Has the heap checked between the batches of a takeover. All claims of a batch are granted at
 * once, so without it a node would learn of a full heap only when every actor has started.
 */
public final class TakeoverPacer {
  /** A running actor takes about four times its encoded state, so a batch fills an eighth. */
  private static final int BATCH_HEAP_DIVISOR = 32;

  /** What an actor takes besides its state, in the same unit. */
  private static final int ACTOR_BYTES = 256;

  /** Longer than an actor takes from its grant to the decoding of its state. */
  private static final long START_NANOS = 50_000_000;

  private final long maxBatchBytes;
  private final BooleanSupplier heapChecker;
  private long batchBytes;
  private int undecidedCount;
  private long decisionNanos;
  private boolean isAwaitingCheck;

  /**
   * {@code heapChecker} returns true if {@link #handleHeapCheck} follows, and false if there is
   * room.
   */
  public TakeoverPacer(long maxHeapBytes, BooleanSupplier heapChecker) {
    maxBatchBytes = maxHeapBytes / BATCH_HEAP_DIVISOR;
    this.heapChecker = heapChecker;
  }

  public void handleHeapCheck() {
    batchBytes = isAwaitingCheck ? 0 : batchBytes;
    isAwaitingCheck = false;
  }

  /** Returns whether a claim may begin now; if so, {@link #finishClaim} must follow. */
  boolean tryStartClaim(long nowNanos, int stateLength) {
    if (batchBytes >= maxBatchBytes
        && !isAwaitingCheck
        && undecidedCount == 0
        && nowNanos - decisionNanos >= START_NANOS) {
      isAwaitingCheck = heapChecker.getAsBoolean();
      batchBytes = isAwaitingCheck ? batchBytes : 0;
    }
    if (batchBytes >= maxBatchBytes) {
      return false;
    }
    batchBytes += ACTOR_BYTES + stateLength;
    undecidedCount++;
    return true;
  }

  void finishClaim(long nowNanos) {
    undecidedCount--;
    decisionNanos = nowNanos;
  }
}
