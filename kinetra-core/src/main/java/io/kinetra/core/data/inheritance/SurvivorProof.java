package io.kinetra.core.data.inheritance;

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
import java.util.stream.Collectors;

/**
 * Decides whether the survivors of a recovery together have every confirmed record. They do if the
 * failed hosts were closer to one another than any host to its holders, and had whole pairs. The
 * proof holds while every surviving host is a member, because only then are all copies compared. A
 * host leaves only once its own have been.
 */
final class SurvivorProof {
  /** Names wait for at most this long for the survivors to join. */
  private static final long JOIN_TIMEOUT_NANOS = 10_000_000_000L;

  /** AWAITED to VALID once all have joined; either to INVALID, which is final. */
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
  private State state = State.INVALID;

  /** {@code first} is the snapshot of the first view after {@code lastView}. */
  SurvivorProof(View lastView, ClusterState first, long nowNanos) {
    this.lastView = lastView;
    foundingViewNumber = first.view().getStoreEpoch().getFoundingViewNumber();
    deadlineNanos = nowNanos + JOIN_TIMEOUT_NANOS;
    first.survivors().forEach(survivor -> addresses.add(survivor.address()));
    survivingHosts =
        first.survivors().stream()
            .filter(survivor -> isHost(lastView.findSlot(survivor.address())))
            .collect(Collectors.toCollection(ArrayList::new));
    View view = first.view();
    Survivor self =
        new Survivor(view.getAddress(first.selfSlot()), view.getJoinId(first.selfSlot()));
    if (survivingHosts.contains(self) && isSingleFailure()) {
      state = State.AWAITED;
      handleView(view);
    }
  }

  State getState(long nowNanos) {
    state = state == State.AWAITED && nowNanos >= deadlineNanos ? State.INVALID : state;
    return state;
  }

  /** Returns whether the member in {@code slot} of the last view has kept its memory. */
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
    if (state != State.INVALID && survivingHosts.stream().allMatch(host -> host.isIn(view))) {
      state = State.VALID;
    } else if (state == State.VALID) {
      state = State.INVALID;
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
