package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.Durations;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.PairChange;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.StoreIds;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ZoneChange;
import io.kinetra.core.wire.ViewRequest;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader for a higher view number, wire version or store epoch, or for this member's zone
 * or pair, until a view has it.
 */
final class ViewRequester {
  private static final long INTERVAL_NANOS = 200 * Durations.MILLISECOND;

  /** A refused command must not take effect much later, as when the last old member leaves. */
  private static final long COMMAND_TIMEOUT_NANOS = 10 * Durations.SECOND;

  private final NodeIdentity identity;
  private int checkedViewNumber;
  private int floorViewNumber;
  private int wireVersion;
  private long wireVersionEndNanos;
  private int minDiscardViewNumber;
  private long discardEndNanos;
  private long maxPauseNanos;
  private long maxPauseEndNanos;
  private int storeIdGeneration;
  private long storeId;
  private StoreEpoch storeEpoch = StoreEpoch.NONE;
  private @Nullable PairChange pairChange;
  private long deadlineNanos = Durations.NEVER;

  ViewRequester(NodeIdentity identity) {
    this.identity = identity;
  }

  void raiseFloor(long nowNanos, int viewNumber) {
    if (viewNumber > floorViewNumber) {
      floorViewNumber = viewNumber;
      deadlineNanos = deadlineNanos == Durations.NEVER ? nowNanos : deadlineNanos;
    }
  }

  void raiseWireVersion(long nowNanos, int version) {
    wireVersion = version;
    wireVersionEndNanos = nowNanos + COMMAND_TIMEOUT_NANOS;
    deadlineNanos = nowNanos;
  }

  void setMaxPause(long nowNanos, long newMaxPauseNanos) {
    maxPauseNanos = newMaxPauseNanos;
    maxPauseEndNanos = nowNanos + COMMAND_TIMEOUT_NANOS;
    deadlineNanos = nowNanos;
  }

  /** Asks for a view after {@code viewNumber} that records the decision to discard components. */
  void requestDiscard(long nowNanos, int viewNumber) {
    minDiscardViewNumber = viewNumber + 1;
    discardEndNanos = nowNanos + COMMAND_TIMEOUT_NANOS;
    deadlineNanos = nowNanos;
  }

  /**
   * The request ends with {@code generation}, because a recovery needs a floor that is read after
   * it.
   */
  void setStoreId(long nowNanos, ControlCommand.SetStoreId request) {
    if (request.generation() != storeIdGeneration) {
      storeIdGeneration = request.generation();
      storeId = 0;
      storeEpoch = StoreEpoch.NONE;
    }
    storeId = Math.max(storeId, request.storeId());
    storeEpoch = request.epoch().number() >= storeEpoch.number() ? request.epoch() : storeEpoch;
    deadlineNanos = nowNanos;
  }

  void requestPair(long nowNanos, PairChange change) {
    pairChange = change;
    deadlineNanos = nowNanos;
  }

  void poll(long nowNanos, @Nullable MemberSession session) {
    finishMaxPauseRequest(nowNanos, session);
    if (session != null && session.getView().getNumber() != checkedViewNumber) {
      checkedViewNumber = session.getView().getNumber();
      deadlineNanos = findZoneChange(session.getView()) == null ? deadlineNanos : nowNanos;
    }
    if (nowNanos < deadlineNanos) {
      return;
    }
    deadlineNanos = nowNanos + INTERVAL_NANOS;
    wireVersion = nowNanos < wireVersionEndNanos ? wireVersion : 0;
    minDiscardViewNumber = nowNanos < discardEndNanos ? minDiscardViewNumber : 0;
    if (session != null) {
      View view = session.getView();
      boolean proposesId =
          session.getGeneration() == storeIdGeneration
              && StoreIds.canReplace(view.getStoreId(), storeId);
      ZoneChange zoneChange = findZoneChange(view);
      boolean proposesEpoch =
          session.getGeneration() == storeIdGeneration
              && view.getStoreEpoch().canBeReplacedBy(storeEpoch);
      dropGrantedPairChange(view);
      if (!proposesId
          && maxPauseNanos == 0
          && pairChange == null
          && !proposesEpoch
          && zoneChange == null
          && view.getNumber() > floorViewNumber
          && view.getWireVersion() >= wireVersion
          && view.getDiscardViewNumber() >= minDiscardViewNumber) {
        deadlineNanos = Durations.NEVER;
      } else {
        session.sendViewRequest(
            nowNanos,
            new ViewRequest(
                floorViewNumber,
                wireVersion,
                proposesId ? storeId : 0,
                minDiscardViewNumber,
                zoneChange,
                proposesEpoch ? storeEpoch : StoreEpoch.NONE,
                pairChange,
                maxPauseNanos));
      }
    }
  }

  private void dropGrantedPairChange(View view) {
    pairChange = pairChange != null && pairChange.isNeededIn(view) ? pairChange : null;
  }

  /** A request ends with the first view that grants it, so that it undoes no later one. */
  private void finishMaxPauseRequest(long nowNanos, @Nullable MemberSession session) {
    if (nowNanos >= maxPauseEndNanos
        || (session != null
            && session.getView().getPauseSetting().maxPauseNanos() == maxPauseNanos)) {
      maxPauseNanos = 0;
    }
  }

  private @Nullable ZoneChange findZoneChange(View view) {
    int slot = view.findSlot(identity.address());
    String zone = identity.profile().zone();
    ZoneChange change = new ZoneChange(slot, view.getGeneration(slot), zone);
    return change.isNeededIn(view) ? change : null;
  }

  long getNextDeadlineNanos() {
    return deadlineNanos;
  }
}
