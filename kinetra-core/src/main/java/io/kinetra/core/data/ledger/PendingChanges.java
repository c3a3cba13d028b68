package io.kinetra.core.data.ledger;

import io.kinetra.api.Outcome;
import io.kinetra.core.actor.Call;
import java.util.ArrayList;
import java.util.List;

/** The changes of one replica that await their confirmation, and the last state that has had it. */
final class PendingChanges {
  private static final byte[] NO_BYTES = {};

  private record Change(Call<?> call, long sequence, byte[] state, boolean needsStore) {}

  private final List<Change> changes = new ArrayList<>(1);
  private byte[] confirmedState = NO_BYTES;
  private long confirmedSequence;
  private boolean isConfirmedStateFixed;

  boolean isEmpty() {
    return changes.isEmpty();
  }

  void add(Call<?> call, long sequence, byte[] state, boolean needsStore) {
    changes.add(new Change(call, sequence, state, needsStore));
  }

  void clear() {
    changes.clear();
  }

  /** Returns the latest state that the actor knows as confirmed, or else {@code fallback}. */
  byte[] getConfirmedState(byte[] fallback) {
    return confirmedSequence > 0 ? confirmedState : fallback;
  }

  void setConfirmedState(long sequence, byte[] state) {
    if (sequence > confirmedSequence && !isConfirmedStateFixed) {
      confirmedSequence = sequence;
      confirmedState = state;
    }
  }

  /** Keeps the present confirmed state, for which the holders had room. */
  void fixConfirmedState() {
    isConfirmedStateFixed = true;
  }

  void dropConfirmedState() {
    confirmedState = NO_BYTES;
  }

  /**
   * Answers the changes up to {@code maxSequence}, and up to {@code storedSequence} if they need
   * it.
   */
  void confirm(long maxSequence, long storedSequence, Outcome<?> result) {
    for (int index = 0; index < changes.size(); ) {
      Change change = changes.get(index);
      if (change.sequence() > maxSequence
          || (change.needsStore() && change.sequence() > storedSequence)) {
        index++;
      } else {
        changes.remove(index);
        setConfirmedState(change.sequence(), change.state());
        change.call().finish(result);
      }
    }
  }

  /** Ends the changes that need the store with {@code outcome}, or all if {@code includesAll}. */
  void fail(Outcome<?> outcome, boolean includesAll) {
    changes.removeIf(
        change -> {
          boolean hasFailed = includesAll || change.needsStore();
          if (hasFailed) {
            change.call().finish(outcome);
          }
          return hasFailed;
        });
  }
}
