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
 * <p>Like placement, it ends no timer or watch (S6), until requests have timed out for so long that
 * the name would stay unreachable (S7). Such a move reports what it ends.
 */
final class DelayEvacuator extends DataComponent {
  private static final long PASS_INTERVAL_NANOS = 250_000_000;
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

  DelayEvacuator(DataContext context, ActorRuntime runtime, CopySender copies) {
    super(context);
    this.runtime = runtime;
    this.copies = copies;
    isPlacementEnabled = config.get(PlacementConfig.IS_ENABLED);
  }

  void poll() {
    if (isDue() && time.getNowNanos() >= nextPassNanos) {
      nextPassNanos = time.getNowNanos() + PASS_INTERVAL_NANOS;
      actors = actors.hasNext() ? actors : runtime.registrar.listAll().iterator();
      pass.start();
    }
  }

  private boolean isDue() {
    return copies.isDelayed() && (isPlacementEnabled || copies.isDelayAnOutage());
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
    if (actor.hostedKind.isReplicated && actor.isRunning() && !actor.isInTransit()) {
      IntList slots = copies.listTimelyHolders();
      slots.removeIf(
          slot -> cluster.isFull(slot) || !runtime.hosts.canHost(slot, actor.getKey().getKindId()));
      boolean isOutage = copies.isDelayAnOutage();
      if (!isOutage || slots.intStream().anyMatch(this::hasOwnVersion)) {
        slots.removeIf(slot -> !hasOwnVersion(slot));
      }
      if (!slots.isEmpty()) {
        int slot = slots.getInt(Math.floorMod(runtime.replicas.getGroupHash(actor), slots.size()));
        runtime.outbound.startMove(
            actor,
            slot,
            MoveCause.LOAD,
            isOutage ? OUTAGE_REQUEST : REQUEST,
            TIMEOUT_NANOS,
            result -> {});
      }
    }
    return 1;
  }
}
