package io.kinetra.core.data.ledger;

import io.kinetra.api.Outcome;
import io.kinetra.core.actor.Call;
import java.util.ArrayList;
import java.util.List;

/** The changes of one replica that await their confirmation. */
final class PendingChanges {
  private record Change(Call<?> call, long sequence, boolean needsStore) {}

  private final List<Change> changes = new ArrayList<>(1);

  void add(Call<?> call, long sequence, boolean needsStore) {
    changes.add(new Change(call, sequence, needsStore));
  }

  void clear() {
    changes.clear();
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
