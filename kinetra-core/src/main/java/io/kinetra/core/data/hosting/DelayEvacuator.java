package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.placement.PlacementConfig;
import io.kinetra.core.data.replica.CopySender;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.Iterator;

/**
 * Moves the replicated actors of a host whose links are delayed to its holders. Such a host passes
 * its trials, but a replicated reply crosses its links up to three times, and so comes too late.
 *
 * <p>Like placement, it ends no timer or watch (S6), until the last moment at which a move still
 * makes the name reachable in time (S7). Such a move reports what it ends.
 */
final class DelayEvacuator extends DataComponent {
  private static final long PASS_INTERVAL_NANOS = 250_000_000;
  private static final long PROBE_INTERVAL_NANOS = 100_000_000;

  /** For this long, S7 lets a name be unreachable. */
  private static final long MAX_OUTAGE_NANOS = 15_000_000_000L;

  /** The actor's pending changes, its last record, the offer and the claim. */
  private static final double ROUND_TRIPS_PER_MOVE = 4.75;

  /** About this many actors move at once. */
  private static final int ACTORS_PER_BATCH = 512;

  private static final long TIMEOUT_NANOS = 5_000_000_000L;
  private static final int MAX_PENDING_COUNT = 1_024;
  private static final HandOverRequest REQUEST =
      new HandOverRequest(
          HandOverRequest.Mode.MOVE, HandOverRequest.Urgency.URGENT_OPTIONAL, TIMEOUT_NANOS, false);
  private static final HandOverRequest OUTAGE_REQUEST =
      new HandOverRequest(
          HandOverRequest.Mode.MOVE, HandOverRequest.Urgency.URGENT_UNASKED, TIMEOUT_NANOS, false);

  private final ActorRuntime runtime;
  private final CopySender copies;
  private final boolean isPlacementEnabled;
  private final IncrementalTask pass = new IncrementalTask(time, this::visitNextActor);
  private Iterator<HostedActor> actors = Collections.emptyIterator();
  private long nextPassNanos = Long.MIN_VALUE;
  private long nextProbeNanos = Long.MIN_VALUE;

  DelayEvacuator(DataContext context, ActorRuntime runtime, CopySender copies) {
    super(context);
    this.runtime = runtime;
    this.copies = copies;
    isPlacementEnabled = config.get(PlacementConfig.IS_ENABLED);
  }

  void poll() {
    long nowNanos = time.getNowNanos();
    if (!copies.isDelayed()) {
      return;
    }
    CopySender.Outage outage = copies.findOutage();
    if (outage != null && nowNanos >= nextProbeNanos) {
      probeHolders();
      time.scheduleAt(nextProbeNanos, this::poll);
    }
    if (isDue() && nowNanos >= nextPassNanos) {
      nextPassNanos = nowNanos + PASS_INTERVAL_NANOS;
      if (outage != null && !isOutageLasting()) {
        nextPassNanos = Math.min(nextPassNanos, computeDeadlineNanos(outage));
      }
      actors = actors.hasNext() ? actors : runtime.registrar.listAll().iterator();
      pass.start();
    }
  }

  /** Returns the last time at which the actors can stop, and still run elsewhere in time. */
  private long computeDeadlineNanos(CopySender.Outage outage) {
    int batchCount = 1 + runtime.registrar.getCount() / ACTORS_PER_BATCH;
    long moveNanos = (long) (ROUND_TRIPS_PER_MOVE * outage.roundTripNanos() * batchCount);
    return outage.startNanos() + MAX_OUTAGE_NANOS - Math.min(moveNanos, MAX_OUTAGE_NANOS / 2);
  }

  private boolean isOutageLasting() {
    CopySender.Outage outage = copies.findOutage();
    return outage != null && time.getNowNanos() >= computeDeadlineNanos(outage);
  }

  /** Rare records would show the end of a delay, or its persistence, too late. */
  private void probeHolders() {
    long nowNanos = time.getNowNanos();
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    for (int slot : copies.listTimelyHolders().toIntArray()) {
      if (!cluster.isUnresponsive(slot)) {
        runtime.router.getOutputs().probeMember(slot, () -> copies.addProbeAnswer(nowNanos));
      }
    }
  }

  private boolean isDue() {
    return copies.isDelayed() && (isPlacementEnabled || isOutageLasting());
  }

  private boolean hasOwnVersion(int slot) {
    View view = cluster.getView();
    return view.getProfile(slot)
        .applicationVersion()
        .equals(view.getProfile(cluster.getSelfSlot()).applicationVersion());
  }

  private int visitNextActor() {
    if (!actors.hasNext()
        || !isDue()
        || !cluster.isLeased()
        || cluster.isDraining()
        || runtime.outbound.getPendingCount() >= MAX_PENDING_COUNT) {
      return IncrementalTask.COMPLETE;
    }
    HostedActor actor = actors.next();
    boolean isOutage = isOutageLasting();
    boolean isFree = isOutage ? actor.canPreemptMove() : !actor.isInTransit();
    if (actor.hostedKind.isReplicated && actor.isRunning() && isFree) {
      IntList slots = copies.listTimelyHolders();
      slots.removeIf(
          slot -> cluster.isFull(slot) || !runtime.hosts.canHost(slot, actor.getKey().getKindId()));
      if (!isOutage || slots.intStream().anyMatch(this::hasOwnVersion)) {
        slots.removeIf(slot -> !hasOwnVersion(slot));
      }
      if (!slots.isEmpty()) {
        int slot = slots.getInt(Math.floorMod(runtime.replicas.getGroupHash(actor), slots.size()));
        if (isOutage) {
          runtime.outbound.startUnpreparedMove(actor, slot, OUTAGE_REQUEST);
        } else {
          runtime.outbound.startMove(
              actor, slot, MoveCause.LOAD, REQUEST, TIMEOUT_NANOS, result -> {});
        }
      }
    }
    return 1;
  }
}
