package io.kinetra.core.data.inheritance;

import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.PendingProof;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns what a stopped member has into {@link FinalState}s. */
final class FinalStateCollector {
  private final long clusterId;
  private final View lastView;
  private final int selfSlot;
  private final boolean isLeased;
  private final LastStore store;
  private final List<PendingProof> pendingProofs = new ArrayList<>(0);
  private final Map<SurvivorProof, Integer> indexesByProof = new LinkedHashMap<>(0);
  private final List<FinalState> states = new ArrayList<>();

  FinalStateCollector(
      long clusterId,
      View lastView,
      int selfSlot,
      boolean isLeased,
      StoreEpochLink.@Nullable Guard guard,
      AcceptanceTracker acceptances,
      boolean hasStartedAfterAcceptance) {
    this.clusterId = clusterId;
    this.lastView = lastView;
    this.selfSlot = selfSlot;
    this.isLeased = isLeased;
    store =
        guard == null
            ? LastStore.NONE
            : describeStore(guard, acceptances, hasStartedAfterAcceptance);
  }

  /** After an acceptance, as before it, a complete row may be older than a state. */
  private LastStore describeStore(
      StoreEpochLink.Guard guard,
      AcceptanceTracker acceptances,
      boolean hasStartedAfterAcceptance) {
    return new LastStore(
        Math.max(lastView.getStoreEpoch().number(), acceptances.getReadAcceptedNumber()),
        guard.findRefusal() != null
            || acceptances.hasSeenAcceptance()
            || hasStartedAfterAcceptance);
  }

  /** Adds a record that no activation has. Release 0.4.0 wrote those only without a lease. */
  void addRemnant(Remnant remnant) {
    addState(remnant, isLeased);
  }

  void addState(Remnant remnant, boolean isSupplementary) {
    addState(remnant, isSupplementary, 0);
  }

  /**
   * A host keeps the row complete while a holder lacks the kind. A record that says "discard" has
   * no state, but keeps the older copies of a moved actor from passing as proven.
   */
  private void addState(Remnant remnant, boolean isSupplementary, int proofIndex) {
    if (remnant.getUse() != CopyHeader.Use.IN_STORE
        && lastView.getProfile(selfSlot).canHost(remnant.key().getKindId())) {
      states.add(
          new FinalState(
              clusterId, store, null, remnant, isSupplementary && !remnant.isProven(), proofIndex));
    }
  }

  /** Of the proofs that depend on other members, only that of a recovery outlasts this process. */
  void addRetainedCopy(RetainedCopy copy) {
    int proofIndex = copy.survivorProof == null ? 0 : findProofIndex(copy.survivorProof);
    Remnant remnant = proofIndex == 0 ? copy.remnant.withoutConditionalProof() : copy.remnant;
    FinalState earlier = copy.finalState;
    if (earlier == null) {
      addState(remnant, isLeased, proofIndex);
    } else {
      boolean isSupplementary = earlier.isSupplementary() && !remnant.isProven();
      states.add(
          new FinalState(
              earlier.clusterId(), earlier.store(), null, remnant, isSupplementary, proofIndex));
    }
  }

  /** Returns the {@link FinalState#proofIndex} of {@code proof}, or 0 if it has ended. */
  private int findProofIndex(SurvivorProof proof) {
    return indexesByProof.computeIfAbsent(
        proof,
        unused -> {
          PendingProof pending = proof.toPendingProof(lastView);
          return pending != null && pendingProofs.add(pending) ? pendingProofs.size() : 0;
        });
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

  /** A host that stops too keeps its own states, which these copies must not precede. */
  void addHeldCopies(RemainingCopies held) {
    MemberRef host = held.frozen().getHost();
    boolean isSupplementary = isLeased || (host.isIn(lastView) && lastView.isDraining(host.slot()));
    held.frozen()
        .forEachCopy(
            (key, record) -> addState(held.toRemnant(key, record, selfSlot), isSupplementary));
  }

  /**
   * A member without states counts as a survivor too, also if it has given up its own pair.
   *
   * @param isCounted whether the proof of an earlier recovery may count it as one
   */
  List<FinalState> listStates(boolean isCounted) {
    FinalView finalView =
        new FinalView(lastView, lastView.getAddress(selfSlot), List.copyOf(pendingProofs));
    boolean hasHolders = !lastView.listSlots(slot -> !lastView.getPair(slot).isEmpty()).isEmpty();
    return states.isEmpty() && (hasHolders || isCounted)
        ? List.of(FinalState.ofView(finalView))
        : states.stream().map(state -> state.withView(finalView)).toList();
  }
}
