package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.control.lease.Lease;
import io.kinetra.core.control.membership.Membership;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntSets;

/** Turns the control loop's state into snapshots for the data loop. */
final class StatePublisher {
  private final ControlContext context;
  private final ClusterMemory memory;
  private final ControlOutput output;
  private ClusterState state = ClusterState.INITIAL;
  private long observedExpiryNanos;
  private int leaseViewNumber;

  StatePublisher(ControlContext context, ClusterMemory memory, ControlOutput output) {
    this.context = context;
    this.memory = memory;
    this.output = output;
  }

  ClusterState getState() {
    return state;
  }

  /** Reports a view before the first snapshot that contains it, and stores it. */
  void announceView(long nowNanos, ViewHistory history) {
    View view = history.getView();
    ViewOrigin origin =
        new ViewOrigin(memory.getClusterId(), history.findParentId().stream().toList());
    context.events().onView(nowNanos, state.view(), view, origin);
    context.messenger().setWireVersion(view.getWireVersion());
    memory.getStore().recordView(nowNanos, memory.getClusterId(), history);
  }

  /** Publishes a member's state if it has changed. */
  @SuppressWarnings("ReferenceEquality") // The instances are replaced exactly when they change.
  void publishChanges(long nowNanos, ViewHistory history, int selfSlot, Lease lease) {
    Membership membership = context.membership();
    View view = history.getView();
    boolean extendsLease = isExtensionDue(nowNanos, lease);
    if (!extendsLease
        && view == state.view()
        && lease.getSettledViewNumber() == state.settledViewNumber()
        && lease.getFullSlots() == state.fullSlots()
        && membership.getTable().getOwnRefutation() == state.refutation()
        && membership.getTable().getDeadRefutations() == state.deadRefutations()
        && membership.getTable().getDeadSlots() == state.deadSlots()) {
      return;
    }
    if (extendsLease) {
      leaseViewNumber = lease.getViewNumber();
      context.events().onLease(nowNanos, leaseViewNumber, lease.getExpiryNanos());
    }
    publish(
        new ClusterState(
            memory.getClusterId(),
            view,
            selfSlot,
            view.getGeneration(selfSlot),
            membership.getTable().getOwnRefutation(),
            extendsLease ? lease.getExpiryNanos() : state.leaseExpiryNanos(),
            lease.getSettledViewNumber(),
            history.getFenceNanos(),
            memory.getEvictionViewNumber(),
            membership.getTable().getDeadRefutations(),
            membership.getTable().getDeadSlots(),
            lease.getFullSlots(),
            memory.listSurvivors(view),
            canFork()));
  }

  void publishNonMember() {
    publish(
        new ClusterState(
            memory.getClusterId(),
            state.view(),
            -1,
            0,
            0,
            0,
            0,
            state.fenceNanos(),
            memory.getEvictionViewNumber(),
            Int2IntMaps.EMPTY_MAP,
            IntSets.EMPTY_SET,
            IntSets.EMPTY_SET,
            SurvivorList.EMPTY,
            canFork()));
  }

  private boolean canFork() {
    return context.config().policy() == OwnershipPolicy.AVAILABLE;
  }

  /**
   * Every second renewal is withheld while three quarters of the lease remain, which halves the
   * snapshots and events. It is published if the next one is late.
   */
  private boolean isExtensionDue(long nowNanos, Lease lease) {
    long expiryNanos = lease.getExpiryNanos();
    boolean isNew = expiryNanos != observedExpiryNanos;
    observedExpiryNanos = expiryNanos;
    long thresholdNanos = context.config().leaseNanos() * (isNew ? 75 : 62) / 100;
    return expiryNanos > Math.max(nowNanos, state.leaseExpiryNanos())
        && (state.leaseExpiryNanos() - nowNanos < thresholdNanos
            || lease.getViewNumber() != leaseViewNumber);
  }

  private void publish(ClusterState newState) {
    state = newState;
    context.storeIds().rememberId(newState.view().getStoreId());
    output.publish(newState);
  }
}
