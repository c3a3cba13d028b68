package io.kinetra.verify.model;

import io.kinetra.trace.Records;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which view descends from which. A replay's nodes enter with different views, and a later view has
 * evicted the members of an earlier one only if it descends from it.
 */
final class ViewLineage {
  private record Assumption(long laterId, long earlierId, String problem) {}

  private final Long2LongOpenHashMap parentIds = new Long2LongOpenHashMap();
  private final List<Assumption> assumptions = new ArrayList<>();

  void addInstallation(int installer, Records.ViewChange change) {
    long childId = change.id();
    for (long ancestorId : change.origin().ancestorIds()) {
      parentIds.putIfAbsent(childId, ancestorId);
      childId = ancestorId;
    }
    // Earlier releases record no parent, but one generation installs every view in sequence.
    if (change.origin().clusterId() == 0 && !change.isFirst() && !isAdded(installer, change)) {
      parentIds.putIfAbsent(change.id(), change.previousId());
    }
  }

  /**
   * Notes that the check is undecided, for {@code problem}, unless the descent is ever recorded.
   */
  void assumeDescent(long laterId, long earlierId, String problem) {
    assumptions.add(new Assumption(laterId, earlierId, problem));
  }

  void checkAssumptions(Violations violations) {
    for (Assumption assumption : assumptions) {
      long id = assumption.laterId();
      for (int depth = 0;
          id != assumption.earlierId() && parentIds.containsKey(id) && depth < parentIds.size();
          depth++) {
        id = parentIds.get(id);
      }
      if (id != assumption.earlierId()) {
        violations.addUndecidedCheck(assumption.problem());
      }
    }
  }

  private static boolean isAdded(int node, Records.ViewChange change) {
    return IntStream.range(0, change.added().size() / 2)
        .anyMatch(index -> change.added().getInt(2 * index) == node);
  }
}
