package io.kinetra.core.data.inheritance;

import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.model.View;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns what a stopped member has into {@link FinalState}s. */
final class FinalStateCollector {
  private final long clusterId;
  private final View lastView;
  private final int selfSlot;
  private final LastStore store;
  private final FinalView finalView;
  private final List<FinalState> states = new ArrayList<>();

  /** A record without a state is left out, but one that says "discard" would outrank others. */
  private boolean isComplete = true;

  FinalStateCollector(
      long clusterId,
      View lastView,
      int selfSlot,
      StoreEpochLink.@Nullable Guard guard,
      AcceptanceTracker acceptances) {
    this.clusterId = clusterId;
    this.lastView = lastView;
    this.selfSlot = selfSlot;
    finalView = new FinalView(lastView, lastView.getAddress(selfSlot));
    store = guard == null ? LastStore.NONE : describeStore(guard, acceptances);
  }

  private LastStore describeStore(StoreEpochLink.Guard guard, AcceptanceTracker acceptances) {
    return new LastStore(
        Math.max(lastView.getStoreEpoch().number(), acceptances.getReadAcceptedNumber()),
        guard.findRefusal() != null);
  }

  /** A host keeps the row complete while a holder lacks the kind. */
  void addRemnant(Remnant remnant) {
    isComplete &= remnant.getUse() != CopyHeader.Use.DISCARD;
    if (remnant.hasState() && lastView.getProfile(selfSlot).canHost(remnant.key().getKindId())) {
      states.add(new FinalState(clusterId, store, finalView, remnant));
    }
  }

  /** The proofs of an earlier generation end with this process. */
  void addRetainedCopy(RetainedCopy copy) {
    Remnant remnant = copy.remnant.withoutConditionalProof();
    FinalState earlier = copy.finalState;
    if (earlier == null) {
      addRemnant(remnant);
    } else {
      states.add(new FinalState(earlier.clusterId(), earlier.store(), finalView, remnant));
    }
  }

  void addInheritance(Inheritance inheritance) {
    RemainingCopies held = inheritance.getRemainingCopies();
    held.frozen()
        .forEachCopy(
            (key, record) -> {
              Remnant remnant = inheritance.toRemnant(key, record);
              addRemnant(
                  remnant.isProven() ? remnant : held.toRemnant(key, record, selfSlot, null));
            });
  }

  void addHeldCopies(RemainingCopies held) {
    held.frozen()
        .forEachCopy((key, record) -> addRemnant(held.toRemnant(key, record, selfSlot, null)));
  }

  /** A member without states counts as a survivor too. */
  List<FinalState> listStates() {
    if (states.isEmpty() && isComplete && !lastView.getPair(selfSlot).isEmpty()) {
      return List.of(FinalState.ofView(finalView));
    }
    return isComplete ? states : states.stream().map(state -> state.withView(null)).toList();
  }
}
