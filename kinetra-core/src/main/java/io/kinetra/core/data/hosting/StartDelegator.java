package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.placement.PlacementConfig;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.ControlCommand;

/**
 * Passes on the starts of a node that has no memory for them, or has never reached its store. Its
 * renewals report that, and the leader lists all such members. So a start goes to a member with
 * room at once, and stays if there is none.
 */
final class StartDelegator extends DataComponent {
  /** The actor waits for the next attempt of its restore, so it is idle. */
  private static final HandOverRequest REQUEST =
      new HandOverRequest(
          HandOverRequest.Mode.MOVE, HandOverRequest.Urgency.OPTIONAL, 10_000_000, false);

  private static final long PREPARATION_TIMEOUT_NANOS = 1_000_000_000;

  private final ActorRuntime runtime;
  private final boolean mayMove;
  private boolean isReportedFull;

  StartDelegator(DataContext context, ActorRuntime runtime) {
    super(context);
    this.runtime = runtime;
    mayMove = config.get(PlacementConfig.IS_ENABLED);
  }

  boolean isFull() {
    return runtime.admission.isFull(runtime.getActorCount()) || cluster.lacksStore();
  }

  /** Reports a change of {@link #isFull}; the loop calls it once a second. */
  void reportCapacity() {
    if (isFull() != isReportedFull) {
      isReportedFull = !isReportedFull;
      output.sendCommand(new ControlCommand.ReportCapacity(isReportedFull));
    }
  }

  /** Returns another member that can start {@code key} and keeps up with its load, or -1. */
  int selectHost(ActorKey key) {
    return runtime.hosts.selectHost(
        key,
        slot ->
            slot != cluster.getSelfSlot()
                && !cluster.isFull(slot)
                && !cluster.isShedding(slot)
                && !cluster.isUnresponsive(slot)
                && !cluster.getView().isStarting(slot));
  }

  /** Moves an admitted actor, whose checkpoint the heap has no room for, to a member with room. */
  void handleRejectedRestore(HostedActor actor) {
    if (mayMove) {
      time.defer(() -> startMove(actor));
    }
  }

  private void startMove(HostedActor actor) {
    if (actor.isRunning() && !actor.isInTransit() && !cluster.isDraining()) {
      int slot = selectHost(actor.getKey());
      if (slot >= 0) {
        runtime.outbound.startMove(
            actor, slot, MoveCause.LOAD, REQUEST, PREPARATION_TIMEOUT_NANOS, result -> {});
      }
    }
  }
}
