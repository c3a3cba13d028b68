package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.ledger.PendingProof;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.model.AckLevel;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the survivors of a recovery together have every confirmed record. They do if the
 * failed hosts were closer to one another than any host to its holders, and had whole pairs. Only
 * the copies of members are compared, so a survivor that does not join in time, or is evicted,
 * counts as failed from then on. A host leaves only once its own copies have been compared.
 */
final class SurvivorProof {
  /** Names wait for at most this long for the survivors to join. */
  static final long JOIN_TIMEOUT_NANOS = 10_000_000_000L;

  /** AWAITED to VALID once all have joined or failed; either to INVALID, which is final. */
  enum State {
    AWAITED,
    VALID,
    INVALID
  }

  private final View lastView;
  private final NodeAddress selfAddress;
  private final List<Survivor> survivingHosts = new ArrayList<>();
  private final Set<Survivor> joinedHosts = new ObjectOpenHashSet<>();

  /** The slots in {@link #lastView} of the surviving hosts, and of those that have left. */
  private final IntSortedSet survivedSlots = new IntAVLTreeSet();

  private int foundingViewNumber;
  private long deadlineNanos;

  /** False under wire version 6, in which a copy loses its proof to any newer one. */
  final boolean toleratesFailures;

  private State state = State.INVALID;

  private SurvivorProof(View lastView, ClusterState first) {
    this.lastView = lastView;
    selfAddress = first.view().getAddress(first.selfSlot());
    toleratesFailures = lastView.getWireVersion() >= WireVersions.V7;
  }

  /** Proves the copies from before the recovery; {@code first} has the first view after it. */
  static SurvivorProof create(SurvivingMembers members, ClusterState first, long nowNanos) {
    SurvivorProof proof = new SurvivorProof(members.view, first);
    if (members.isSeparationKept) {
      IntList hostSlots = members.view.listSlots(proof::isHost);
      proof.start(
          new PendingProof(members.view, hostSlots, IntList.of()), members, first, nowNanos);
    }
    return proof;
  }

  /** Continues the proof of an earlier recovery, which the previous process has left. */
  static SurvivorProof restore(
      PendingProof pending, SurvivingMembers members, ClusterState first, long nowNanos) {
    SurvivorProof proof = new SurvivorProof(pending.view(), first);
    proof.start(pending, members, first, nowNanos);
    return proof;
  }

  /** Continues this proof through a further recovery, which has followed {@code endedView}. */
  void resume(View endedView, SurvivingMembers members, ClusterState first, long nowNanos) {
    PendingProof pending = toPendingProof(endedView);
    state = State.INVALID;
    if (pending != null) {
      start(pending, members, first, nowNanos);
    }
  }

  private void start(
      PendingProof pending, SurvivingMembers members, ClusterState first, long nowNanos) {
    View view = first.view();
    foundingViewNumber = view.getStoreEpoch().getFoundingViewNumber();
    deadlineNanos = nowNanos + JOIN_TIMEOUT_NANOS;
    survivingHosts.clear();
    joinedHosts.clear();
    survivedSlots.clear();
    survivedSlots.addAll(pending.leftSlots());
    for (int slot : pending.survivingSlots()) {
      Survivor host = members.findSurvivor(lastView.getAddress(slot));
      if (host != null) {
        survivingHosts.add(host);
        survivedSlots.add(slot);
      }
    }
    Survivor self = new Survivor(selfAddress, view.getJoinId(first.selfSlot()));
    // The reservations of two wire versions do not compare.
    boolean hasSameRules = toleratesFailures == (view.getWireVersion() >= WireVersions.V7);
    if (survivingHosts.contains(self) && hasSameRules && isSingleFailure()) {
      state = State.AWAITED;
      handleView(view);
    }
  }

  /** Returns what a recovery from {@code endedView}, this generation's last, can continue. */
  @Nullable PendingProof toPendingProof(View endedView) {
    if (state == State.INVALID || !toleratesFailures) {
      return null;
    }
    IntSortedSet survivingSlots = new IntAVLTreeSet();
    IntSortedSet leftSlots = new IntAVLTreeSet(survivedSlots);
    for (Survivor host : survivingHosts) {
      leftSlots.remove(findSlot(host));
      if (host.isIn(endedView)) {
        survivingSlots.add(findSlot(host));
      }
    }
    return new PendingProof(
        lastView, new IntArrayList(survivingSlots), new IntArrayList(leftSlots));
  }

  State getState(long nowNanos) {
    if (state == State.AWAITED && nowNanos >= deadlineNanos) {
      removeSurvivors(host -> !joinedHosts.contains(host));
    }
    return state;
  }

  /** Returns whether a valid proof applies to {@code remnant}, which is of the last view. */
  boolean covers(Remnant remnant) {
    int selfSlot = lastView.findSlot(selfAddress);
    return remnant.source() != Remnant.Source.DOUBTFUL
        && (remnant.otherHeirSlot() == Remnant.NO_SLOT
            || survivedSlots.contains(remnant.otherHeirSlot()))
        && (remnant.hostSlot() == Remnant.NO_SLOT
            || lastView.getPair(remnant.hostSlot()).holders().stream()
                .anyMatch(holder -> holder.slot() == selfSlot));
  }

  /** Another survivor may have {@code token} from a view that this one has missed. */
  boolean precedesRecovery(long token) {
    return token >>> ViewNumbers.TOKEN_COUNTER_BITS < foundingViewNumber;
  }

  private boolean hasNoRemovedHolder(int slot) {
    return lastView.getPair(slot).isEmpty() || lastView.getPair(slot).isWholeIn(lastView);
  }

  void handleView(View view) {
    survivingHosts.removeIf(host -> joinedHosts.contains(host) && hasLeft(host, view));
    survivingHosts.stream().filter(host -> host.isIn(view)).forEach(joinedHosts::add);
    removeSurvivors(host -> joinedHosts.contains(host) && !host.isIn(view));
  }

  private void removeSurvivors(Predicate<Survivor> hasFailed) {
    List<Survivor> failedHosts = survivingHosts.stream().filter(hasFailed).toList();
    survivingHosts.removeIf(hasFailed);
    failedHosts.forEach(host -> survivedSlots.remove(findSlot(host)));
    if (!failedHosts.isEmpty() && !(toleratesFailures && isSingleFailure())) {
      state = State.INVALID;
    } else if (state == State.AWAITED && joinedHosts.containsAll(survivingHosts)) {
      state = State.VALID;
    }
  }

  private int findSlot(Survivor host) {
    return lastView.findSlot(host.address());
  }

  private static boolean hasLeft(Survivor host, View view) {
    int slot = view.findLastSlot(host.address());
    return slot >= 0 && !view.isOccupied(slot) && view.getEvictedAddress(slot).isNone();
  }

  void invalidate() {
    state = State.INVALID;
  }

  private boolean isSingleFailure() {
    IntList failedSlots = lastView.listSlots(slot -> isHost(slot) && !survivedSlots.contains(slot));
    return new CopySeparation(lastView).exceeds(AckLevel.findSpread(lastView, failedSlots))
        && failedSlots.intStream().allMatch(this::hasNoRemovedHolder);
  }

  private boolean isHost(int slot) {
    return SurvivingMembers.isHost(lastView, slot);
  }
}
