package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.actor.HandOverRequest.Mode;
import io.kinetra.core.actor.HandOverRequest.Urgency;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.MoveResult;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.StoreMessages;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;

/**
 * Moves the actors that use the checkpoint store off a node that alone cannot reach it. In an
 * outage of the database itself, moves would only add risk, so the node first asks other members.
 */
final class StoreIsolation extends DataComponent {
  private static final long POLL_INTERVAL_NANOS = 500_000_000;
  private static final long QUERY_DELAY_NANOS = 2_000_000_000;
  private static final int MAX_QUERY_COUNT = 8;

  /** After a common outage, members reconnect at different times. */
  private static final long RECONNECT_ALLOWANCE_NANOS = 5_000_000_000L;

  private static final long DECLINE_REST_NANOS = 3_000_000_000L;
  private static final long CONFIRMATION_VALIDITY_NANOS = 2_000_000_000;
  private static final long MOVE_WAIT_NANOS = 10_000_000;
  private static final long PREPARATION_TIMEOUT_NANOS = 2_000_000_000;
  private static final int MAX_PENDING_COUNT = 4_096;

  private final ActorRuntime runtime;

  /** When each member has last confirmed its store, during this node's silence. */
  private final Int2LongOpenHashMap confirmationNanosBySlot = new Int2LongOpenHashMap(0);

  /** They are asked again at {@link #restEndNanos}. */
  private final ObjectOpenHashSet<HostedActor> decliningActors = new ObjectOpenHashSet<>(0);

  /** The members whose queries the next probe answers. */
  private IntSet queryingSlots = new IntArraySet();

  private long firstConfirmationNanos;
  private long restEndNanos = Long.MIN_VALUE;
  private int queryCount;
  private boolean isProbing;

  StoreIsolation(DataContext context, ActorRuntime runtime, FencedStores stores) {
    super(context);
    this.runtime = runtime;
    if (stores.hasCheckpoints()) {
      time.scheduleAfter(POLL_INTERVAL_NANOS, this::poll);
    }
  }

  void handleQuery(int slot) {
    if (runtime.effects.getStoreSilenceNanos() < QUERY_DELAY_NANOS) {
      queryingSlots.add(slot);
      time.defer(this::startProbe);
    }
  }

  void handleConfirmation(int slot) {
    if (confirmationNanosBySlot.isEmpty()) {
      firstConfirmationNanos = time.getNowNanos();
    }
    confirmationNanosBySlot.put(slot, time.getNowNanos());
  }

  private void poll() {
    time.scheduleAfter(POLL_INTERVAL_NANOS, this::poll);
    long nowNanos = time.getNowNanos();
    long silenceNanos = runtime.effects.getStoreSilenceNanos();
    boolean isSilent =
        silenceNanos >= QUERY_DELAY_NANOS && cluster.isLeased() && !cluster.isDraining();
    confirmationNanosBySlot
        .values()
        .removeIf((long nanos) -> !isSilent || nowNanos - nanos > CONFIRMATION_VALIDITY_NANOS);
    boolean isIsolated =
        !confirmationNanosBySlot.isEmpty()
            && nowNanos - firstConfirmationNanos >= RECONNECT_ALLOWANCE_NANOS;
    cluster.setIsolatedFromStore(isIsolated);
    if (isSilent) {
      startProbe();
      sendQueries();
    }
    if (isIsolated) {
      moveActors();
    }
    if (nowNanos >= restEndNanos) {
      restEndNanos = nowNanos + DECLINE_REST_NANOS;
      decliningActors.clear();
    }
  }

  /** A success also ends this node's silence, which one failed call may have begun. */
  private void startProbe() {
    if (isProbing || cluster.isDraining()) {
      return;
    }
    isProbing = true;
    IntSet slots = queryingSlots;
    queryingSlots = new IntArraySet();
    runtime.execute(
        system ->
            system.runEffect(
                FencedStores.PROBE_CHECKPOINTS,
                true,
                outcome -> {
                  isProbing = false;
                  if (outcome instanceof Outcome.Ok) {
                    time.defer(() -> sendConfirmations(slots));
                  }
                }));
  }

  private void sendConfirmations(IntSet slots) {
    slots
        .intStream()
        .filter(cluster.getView()::isOccupied)
        .forEach(slot -> sender.send(slot, new StoreMessages.StoreConfirmation()));
  }

  private void sendQueries() {
    View view = cluster.getView();
    IntList slots =
        view.listSlots(slot -> slot != cluster.getSelfSlot() && view.getProfile(slot).hasStore());
    for (int count = Math.min(slots.size(), MAX_QUERY_COUNT); count > 0; count--) {
      int index = Math.floorMod(cluster.getSelfSlot() + queryCount++, slots.size());
      sender.send(slots.getInt(index), new StoreMessages.StoreQuery());
    }
  }

  /** Moves the actors that lose nothing by it: no timer, watch, call or held output. */
  private void moveActors() {
    for (HostedActor actor : runtime.registrar.listAll()) {
      if (runtime.departures.getPendingCount() >= MAX_PENDING_COUNT) {
        return;
      }
      StoreClaim claim = actor.activation.findStoreClaim();
      if (claim != null
          && actor.isRunning()
          && !actor.isInTransit()
          && !decliningActors.contains(actor)
          && !runtime.kinds.isWatchedByActor(actor.getKey())) {
        startMove(actor, claim);
      }
    }
  }

  private void startMove(HostedActor actor, StoreClaim claim) {
    int target = runtime.hosts.selectHost(actor.getKey(), confirmationNanosBySlot::containsKey);
    if (target >= 0) {
      claim.isLeavingIsolatedNode = true;
      runtime.departures.startMove(
          actor,
          target,
          MoveCause.DRAIN,
          new HandOverRequest(Mode.MOVE, Urgency.OPTIONAL, MOVE_WAIT_NANOS, false),
          PREPARATION_TIMEOUT_NANOS,
          result -> {
            claim.isLeavingIsolatedNode = false;
            if (result == MoveResult.BUSY || result == MoveResult.IMMOVABLE) {
              decliningActors.add(actor);
            }
          });
    }
  }
}
