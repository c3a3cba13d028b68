package io.kinetra.core.data.inheritance;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.AckLevel;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides whether the survivors of a recovery together have every confirmed record. They do if the
 * failed hosts were closer to one another than any host to its holders, and had whole pairs. Only
 * the copies of members are compared, so a survivor that does not join in time, or is evicted,
 * counts as failed from then on. A host leaves only once its own copies have been compared.
 */
final class SurvivorProof {
  /** Names wait for at most this long for the survivors to join. */
  private static final long JOIN_TIMEOUT_NANOS = 10_000_000_000L;

  /** AWAITED to VALID once all have joined or failed; either to INVALID, which is final. */
  enum State {
    AWAITED,
    VALID,
    INVALID
  }

  private final View lastView;
  private final Set<NodeAddress> addresses = new ObjectOpenHashSet<>();
  private final List<Survivor> survivingHosts;
  private final Set<Survivor> joinedHosts = new ObjectOpenHashSet<>();
  private final int foundingViewNumber;
  private final long deadlineNanos;

  /** False under wire version 6, in which a copy loses its proof to any newer one. */
  final boolean toleratesFailures;

  private State state = State.INVALID;

  /** {@code first} is the snapshot of the first view after {@code lastView}. */
  SurvivorProof(View lastView, ClusterState first, long nowNanos) {
    this.lastView = lastView;
    foundingViewNumber = first.view().getStoreEpoch().getFoundingViewNumber();
    deadlineNanos = nowNanos + JOIN_TIMEOUT_NANOS;
    toleratesFailures = lastView.getWireVersion() >= WireVersions.V7;
    first.survivors().forEach(survivor -> addresses.add(survivor.address()));
    survivingHosts =
        first.survivors().stream()
            .filter(survivor -> isHost(lastView.findSlot(survivor.address())))
            .collect(Collectors.toCollection(ArrayList::new));
    View view = first.view();
    Survivor self =
        new Survivor(view.getAddress(first.selfSlot()), view.getJoinId(first.selfSlot()));
    // The reservations of two wire versions do not compare.
    boolean hasSameRules = toleratesFailures == (view.getWireVersion() >= WireVersions.V7);
    if (survivingHosts.contains(self) && hasSameRules && isSingleFailure()) {
      state = State.AWAITED;
      handleView(view);
    }
  }

  State getState(long nowNanos) {
    if (state == State.AWAITED && nowNanos >= deadlineNanos) {
      removeSurvivors(host -> !joinedHosts.contains(host));
    }
    return state;
  }

  /** Returns whether the member in {@code slot} of the last view still offers its memory. */
  boolean hasSurvived(int slot) {
    return addresses.contains(lastView.getAddress(slot));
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
    failedHosts.forEach(host -> addresses.remove(host.address()));
    if (!failedHosts.isEmpty() && !(toleratesFailures && isSingleFailure())) {
      state = State.INVALID;
    } else if (state == State.AWAITED && joinedHosts.containsAll(survivingHosts)) {
      state = State.VALID;
    }
  }

  private static boolean hasLeft(Survivor host, View view) {
    int slot = view.findLastSlot(host.address());
    return slot >= 0 && !view.isOccupied(slot) && view.getEvictedAddress(slot).isNone();
  }

  void invalidate() {
    state = State.INVALID;
  }

  private boolean isSingleFailure() {
    IntList failedSlots = lastView.listSlots(slot -> isHost(slot) && !hasSurvived(slot));
    return new CopySeparation(lastView).exceeds(AckLevel.findSpread(lastView, failedSlots))
        && failedSlots.intStream().allMatch(this::hasNoRemovedHolder);
  }

  private boolean isHost(int slot) {
    return slot >= 0 && !lastView.getProfile(slot).kinds().isEmpty();
  }
}
