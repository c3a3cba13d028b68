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
  private final boolean isLeased;
  private final LastStore store;
  private final FinalView finalView;
  private final List<FinalState> states = new ArrayList<>();

  FinalStateCollector(
      long clusterId,
      View lastView,
      int selfSlot,
      boolean isLeased,
      StoreEpochLink.@Nullable Guard guard,
      AcceptanceTracker acceptances) {
    this.clusterId = clusterId;
    this.lastView = lastView;
    this.selfSlot = selfSlot;
    this.isLeased = isLeased;
    finalView = new FinalView(lastView, lastView.getAddress(selfSlot));
    store = guard == null ? LastStore.NONE : describeStore(guard, acceptances);
  }

  private LastStore describeStore(StoreEpochLink.Guard guard, AcceptanceTracker acceptances) {
    return new LastStore(
        Math.max(lastView.getStoreEpoch().number(), acceptances.getReadAcceptedNumber()),
        guard.findRefusal() != null);
  }

  /** Adds a record that no activation has. Release 0.4.0 wrote those only without a lease. */
  void addRemnant(Remnant remnant) {
    addState(remnant, isLeased);
  }

  /**
   * A host keeps the row complete while a holder lacks the kind. A record that says "discard" has
   * no state, but keeps the older copies of a moved actor from passing as proven.
   */
  void addState(Remnant remnant, boolean isSupplementary) {
    if (remnant.getUse() != CopyHeader.Use.IN_STORE
        && lastView.getProfile(selfSlot).canHost(remnant.key().getKindId())) {
      states.add(
          new FinalState(
              clusterId, store, finalView, remnant, isSupplementary && !remnant.isProven()));
    }
  }

  /** The proofs of an earlier generation end with this process. */
  void addRetainedCopy(RetainedCopy copy) {
    Remnant remnant = copy.remnant.withoutConditionalProof();
    FinalState earlier = copy.finalState;
    if (earlier == null) {
      addRemnant(remnant);
    } else {
      states.add(
          new FinalState(
              earlier.clusterId(),
              earlier.store(),
              finalView,
              remnant,
              earlier.isSupplementary() && !remnant.isProven()));
    }
  }

  void addInheritance(Inheritance inheritance) {
    RemainingCopies held = inheritance.getRemainingCopies();
    held.frozen()
        .forEachCopy(
            (key, record) -> {
              Remnant remnant = inheritance.toRemnant(key, record);
              addRemnant(remnant.isProven() ? remnant : held.toRemnant(key, record, selfSlot));
            });
  }

  void addHeldCopies(RemainingCopies held) {
    held.frozen().forEachCopy((key, record) -> addRemnant(held.toRemnant(key, record, selfSlot)));
  }

  /** A member without states counts as a survivor too, also if it has given up its own pair. */
  List<FinalState> listStates() {
    boolean hasHolders = !lastView.listSlots(slot -> !lastView.getPair(slot).isEmpty()).isEmpty();
    return states.isEmpty() && hasHolders ? List.of(FinalState.ofView(finalView)) : states;
  }
}
