package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.Durations;
import io.kinetra.core.control.lease.SilenceDetector;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Defers a joiner that has the member id of a member at another address, until that member has
 * answered or been evicted. So a view lists an id twice only for copies of a directory, each of
 * which a recovery waits for, and never for a directory that has moved.
 */
final class DuplicateDiskCheck {
  private static final long ENTRY_TIMEOUT_NANOS = 30 * Durations.SECOND;

  private final SilenceDetector detector;
  private final Int2LongLinkedOpenHashMap firstRequestNanosByJoinId =
      new Int2LongLinkedOpenHashMap(0);

  DuplicateDiskCheck(SilenceDetector detector) {
    this.detector = detector;
  }

  boolean mustDefer(long nowNanos, View view, JoinRequest request) {
    // The admitting view itself removes a member whose lock the joiner holds.
    IntList slots =
        view.listSlots(
            slot ->
                view.getMemberId(slot) == request.memberId()
                    && view.getJoinId(slot) != request.endedJoinId()
                    && !view.getAddress(slot).equals(request.address()));
    if (slots.isEmpty()) {
      return false;
    }
    firstRequestNanosByJoinId.values().removeIf(nanos -> nowNanos - nanos > ENTRY_TIMEOUT_NANOS);
    firstRequestNanosByJoinId.putIfAbsent(request.joinId(), nowNanos);
    long firstRequestNanos = firstRequestNanosByJoinId.get(request.joinId());
    return !slots.intStream().allMatch(slot -> detector.hasContactAfter(slot, firstRequestNanos));
  }
}
