package io.kinetra.core.data.replica;

import io.kinetra.core.data.replica.CopyProgress.Phase;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Orders the names whose whole states one holder needs: awaited ones, then short first copies, then
 * long ones, and beside these the repairs, which get a quarter of the bytes. An entry whose name
 * has changed its phase is skipped.
 */
final class BulkQueue {
  /** A takeover's actors cannot serve before their first copies, but S11 needs the repair too. */
  private static final int FIRST_COPY_WEIGHT = 3;

  private static final int MAX_SHORT_LENGTH = 16 << 10;

  /** About the length of a record's message without its state. */
  private static final int HEADER_BYTES = 40;

  private final ArrayDeque<CopyProgress> awaitedCopies = new ArrayDeque<>();
  private final ArrayDeque<CopyProgress> shortCopies = new ArrayDeque<>();
  private final ArrayDeque<CopyProgress> longCopies = new ArrayDeque<>();
  private final ArrayDeque<CopyProgress> repairs = new ArrayDeque<>();

  /** It is positive while the repairs are behind their share. */
  private long repairCreditBytes;

  void addAwaitedCopy(CopyProgress progress) {
    progress.phase = Phase.AWAITED_QUEUED;
    awaitedCopies.add(progress);
  }

  void addFirstCopy(CopyProgress progress) {
    progress.phase = Phase.FIRST_QUEUED;
    (progress.copy.newest.state().length <= MAX_SHORT_LENGTH ? shortCopies : longCopies)
        .add(progress);
  }

  void addRepair(CopyProgress progress) {
    progress.phase = Phase.REPAIR_QUEUED;
    repairs.add(progress);
  }

  /** Removes the next name, or returns null if there is none. */
  @Nullable CopyProgress pollNext() {
    ArrayDeque<CopyProgress> copies = selectCopyQueue();
    boolean hasCopy = !copies.isEmpty();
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

  /** Returns a queue that is empty, or begins with the next first copy. */
  private ArrayDeque<CopyProgress> selectCopyQueue() {
    if (hasEntry(awaitedCopies, Phase.AWAITED_QUEUED)) {
      return awaitedCopies;
    }
    return hasEntry(shortCopies, Phase.FIRST_QUEUED) || !hasEntry(longCopies, Phase.FIRST_QUEUED)
        ? shortCopies
        : longCopies;
  }

  private static boolean hasEntry(ArrayDeque<CopyProgress> queue, Phase phase) {
    while (!queue.isEmpty() && queue.element().phase != phase) {
      queue.remove();
    }
    return !queue.isEmpty();
  }
}
