package io.kinetra.core.control.lifecycle;

import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks the contract of {@link ClusterState} against the snapshots of all processes. */
final class SafetyMonitor {
  private record MemberKey(NodeAddress address, int generation) {}

  boolean isEnabled = true;

  private final long seed;
  private final boolean isAvailable;
  private final NavigableMap<Integer, View> viewsByNumber = new TreeMap<>();
  private final Map<MemberKey, Long> latestExpiries = new HashMap<>();
  private final Map<MemberKey, Integer> evictionViewNumbers = new HashMap<>();

  /** For each view that evicts, the earliest fence that any process has published for it. */
  private final NavigableMap<Integer, Long> earliestFenceByView = new TreeMap<>();

  private final Map<MemberKey, Integer> completedViewNumbers = new HashMap<>();
  private final Map<NodeAddress, Integer> latestGenerations = new HashMap<>();
  private int verifiedSettledNumber;

  SafetyMonitor(long seed, boolean isAvailable) {
    this.seed = seed;
    this.isAvailable = isAvailable;
  }

  /** Returns the number of views so far that evicted a member. */
  int countEvictingViews() {
    return earliestFenceByView.size();
  }

  void recordCompletion(int index, int generation, int viewNumber) {
    completedViewNumbers.merge(
        new MemberKey(ControlCluster.getAddress(index), generation), viewNumber, Math::max);
  }

  /** Records that {@code process} has ended, which ends its lease, and that a witness saw it. */
  void recordWitnessedExit(ControlProcess process) {
    latestExpiries.put(
        new MemberKey(ControlCluster.getAddress(process.index), process.getState().generation()),
        process.getRunNanos());
  }

  private void checkLease(ControlProcess process, ClusterState state) {
    MemberKey key = new MemberKey(ControlCluster.getAddress(process.index), state.generation());
    if (state.leaseExpiryNanos() != 0) {
      latestExpiries.merge(key, process.convertToRunNanos(state.leaseExpiryNanos()), Math::max);
    }
    checkFence(key);
  }

  void checkState(ControlProcess process, ClusterState previous, ClusterState next) {
    if (!isEnabled) {
      return;
    }
    if (!next.isMember()) {
      require(next.leaseExpiryNanos() == 0, "a non-member has a lease", process);
      return;
    }
    if (next.generation() != previous.generation()) {
      checkAdmission(process, next);
    }
    if (isAvailable) {
      return;
    }
    View view = next.view();
    if (view.getId() != previous.view().getId()) {
      checkView(process, previous, next);
    }
    checkLease(process, next);
    if (next.settledViewNumber() > verifiedSettledNumber) {
      checkSettled(next.settledViewNumber(), view.getNumber());
    }
  }

  private void checkAdmission(ControlProcess process, ClusterState state) {
    NodeAddress address = ControlCluster.getAddress(process.index);
    require(
        state.view().getNumber() == state.generation(),
        "the first view is not the admitting one",
        process);
    if (!isAvailable) {
      Integer latest = latestGenerations.put(address, state.generation());
      require(
          latest == null || latest < state.generation(), "the generation did not rise", process);
    }
  }

  private void checkView(ControlProcess process, ClusterState previous, ClusterState next) {
    View view = next.view();
    View known = viewsByNumber.putIfAbsent(view.getNumber(), view);
    require(known == null || known.getId() == view.getId(), "two views share a number", process);
    Map.Entry<Integer, View> parent = viewsByNumber.lowerEntry(view.getNumber());
    boolean isContinuing = next.generation() == previous.generation();
    if (isContinuing) {
      require(parent.getKey() == previous.view().getNumber(), "a view was skipped", process);
    }
    if (known == null && parent != null) {
      recordEvictions(parent.getValue(), view);
    }
    Integer evictingNumber = earliestFenceByView.floorKey(view.getNumber());
    if (evictingNumber != null) {
      // A fence that has passed says no more than that the leases have ended by now.
      long fenceNanos =
          Math.max(process.convertToRunNanos(next.fenceNanos()), process.getRunNanos());
      earliestFenceByView.merge(evictingNumber, fenceNanos, Math::min);
      if (earliestFenceByView.get(evictingNumber) == fenceNanos) {
        evictionViewNumbers.keySet().forEach(this::checkFence);
      }
    }
  }

  /** A member that was draining may have left, which needs no fence. */
  private void recordEvictions(View parent, View view) {
    for (int slot = 0; slot < parent.getSlotCount(); slot++) {
      if (parent.isOccupied(slot)
          && !parent.isDraining(slot)
          && (view.getGeneration(slot) != parent.getGeneration(slot))) {
        earliestFenceByView.put(view.getNumber(), Long.MAX_VALUE);
        evictionViewNumbers.put(
            new MemberKey(parent.getAddress(slot), parent.getGeneration(slot)), view.getNumber());
      }
    }
  }

  /** The fence of a view also covers the members that earlier views evicted. */
  private void checkFence(MemberKey key) {
    Integer viewNumber = evictionViewNumbers.get(key);
    if (viewNumber == null) {
      return;
    }
    long fenceNanos = Collections.min(earliestFenceByView.tailMap(viewNumber, true).values());
    long expiryNanos = latestExpiries.getOrDefault(key, 0L);
    if (expiryNanos > fenceNanos) {
      throw new AssertionError(
          "seed="
              + seed
              + ": a lease with expiryNanos="
              + expiryNanos
              + " outlasts fenceNanos="
              + fenceNanos
              + " of view="
              + viewNumber);
    }
  }

  private void checkSettled(int settledNumber, int currentNumber) {
    boolean isSettled =
        viewsByNumber.subMap(settledNumber, true, currentNumber, true).values().stream()
            .anyMatch(view -> hasCompleted(view, settledNumber));
    require(isSettled, "a view settled before all members completed it", settledNumber);
    verifiedSettledNumber = settledNumber;
  }

  private boolean hasCompleted(View view, int viewNumber) {
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      MemberKey key = new MemberKey(view.getAddress(slot), view.getGeneration(slot));
      if (view.isOccupied(slot) && completedViewNumbers.getOrDefault(key, 0) < viewNumber) {
        return false;
      }
    }
    return true;
  }

  private void require(boolean isSafe, String violation, Object subject) {
    if (!isSafe) {
      throw new AssertionError("seed=" + seed + ": " + violation + ": " + subject);
    }
  }
}
