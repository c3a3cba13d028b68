package io.kinetra.sim.fabric;

import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.DiskState;
import java.util.List;

/**
 * A node's data directory: its latest hint, one earlier hint chosen uniformly, and its final
 * states.
 */
final class Disk {
  /** A write, a rename and two syncs on a network volume. */
  static final long SYNC_NANOS = 5_000_000;

  /** The interval at which a node repeats a failed write. */
  static final long RETRY_NANOS = 1_000_000_000;

  private static final byte[] NO_HINT = new byte[0];

  private final SeededRandom random;
  private byte[] hint = NO_HINT;
  private byte[] staleHint = NO_HINT;
  private List<FinalState> finalStates = List.of();
  private int replacedCount;
  private long lockId = 1;
  private boolean isReadOnly;

  Disk(SeededRandom random) {
    this.random = random;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  void setReadOnly(boolean isReadOnly) {
    this.isReadOnly = isReadOnly;
  }

  void storeHint(byte[] newHint) {
    if (hint.length > 0 && random.nextInt(++replacedCount) == 0) {
      staleHint = hint;
    }
    hint = newHint;
  }

  void storeFinalStates(List<FinalState> states) {
    finalStates = states;
  }

  /** Only the first reader gets their view, and only if it can delete that. */
  List<FinalState> readFinalStates() {
    List<FinalState> viewless = finalStates.stream().map(state -> state.withView(null)).toList();
    if (isReadOnly) {
      return viewless;
    }
    List<FinalState> states = finalStates;
    finalStates = viewless;
    return states;
  }

  /** Returns the id of the lock file, which a restored or emptied directory does not keep. */
  long getLockId() {
    return lockId;
  }

  /** Puts the directory into {@code state} and returns the hint that a new process reads. */
  byte[] restore(DiskState state) {
    lockId += state == DiskState.INTACT ? 0 : 1;
    finalStates = state == DiskState.INTACT ? finalStates : List.of();
    hint =
        switch (state) {
          case INTACT -> hint;
          case EMPTY -> NO_HINT;
          case STALE -> staleHint.length > 0 ? staleHint : hint;
        };
    return hint;
  }
}
