package io.kinetra.core.data.replica;

import io.kinetra.core.data.replica.CopyProgress.Phase;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Orders the names whose whole states one holder needs: awaited ones before other first copies, and
 * beside both the repairs, which get a quarter of the bytes. An entry whose name has changed its
 * phase is skipped.
 */
final class BulkQueue {
  /** A takeover's actors cannot serve before their first copies, but S11 needs the repair too. */
  private static final int FIRST_COPY_WEIGHT = 3;

  /** About the length of a record's message without its state. */
  private static final int HEADER_BYTES = 40;

  private final ArrayDeque<CopyProgress> awaitedCopies = new ArrayDeque<>();
  private final ArrayDeque<CopyProgress> firstCopies = new ArrayDeque<>();
  private final ArrayDeque<CopyProgress> repairs = new ArrayDeque<>();

  /** It is positive while the repairs are behind their share. */
  private long repairCreditBytes;

  void addAwaitedCopy(CopyProgress progress) {
    progress.phase = Phase.AWAITED_QUEUED;
    awaitedCopies.add(progress);
  }

  void addFirstCopy(CopyProgress progress) {
    progress.phase = Phase.FIRST_QUEUED;
    firstCopies.add(progress);
  }

  void addRepair(CopyProgress progress) {
    progress.phase = Phase.REPAIR_QUEUED;
    repairs.add(progress);
  }

  /** Removes the next name, or returns null if there is none. */
  @Nullable CopyProgress pollNext() {
    ArrayDeque<CopyProgress> copies =
        hasEntry(awaitedCopies, Phase.AWAITED_QUEUED) ? awaitedCopies : firstCopies;
    boolean hasCopy = !awaitedCopies.isEmpty() || hasEntry(firstCopies, Phase.FIRST_QUEUED);
    boolean hasRepair = hasEntry(repairs, Phase.REPAIR_QUEUED);
    if (!hasCopy || !hasRepair) {
      repairCreditBytes = Math.min(0, repairCreditBytes);
      return hasCopy ? copies.poll() : repairs.poll();
    }
    boolean isRepairDue = repairCreditBytes > 0;
    CopyProgress next = isRepairDue ? repairs.remove() : copies.remove();
    long length = (long) HEADER_BYTES + next.copy.newest.state().length;
    repairCreditBytes += isRepairDue ? -FIRST_COPY_WEIGHT * length : length;
    return next;
  }

  private static boolean hasEntry(ArrayDeque<CopyProgress> queue, Phase phase) {
    while (!queue.isEmpty() && queue.element().phase != phase) {
      queue.remove();
    }
    return !queue.isEmpty();
  }
}
