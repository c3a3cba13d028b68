package io.kinetra.core.data.placement;

import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.Resolution;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node on which a free name starts, so that it needs no move to join its group.
 *
 * <p>A name with an anchor is passed from its primary to the anchor's primary, and from there to
 * the anchor's host. Any other name starts on its caller's node if the caller has itself just
 * restarted in a failover, because the two were probably lost together. Either choice is only a
 * preference: the chosen node claims the name from its primary.
 */
public final class StartPlacer extends DataComponent {
  /** The result of {@link #selectHost} if the name may start on any node. */
  public static final int NO_PREFERENCE = -1;

  /** The result of {@link #selectHost} if the anchor's host is about to be known. */
  public static final int UNDECIDED = -2;

  /** How long after a fence the actors that have started since the loss count as restarted. */
  private static final long RESTART_PERIOD_NANOS = 10_000_000_000L;

  /** Bounds the actors that one restarted actor, such as a large chat room, draws to its node. */
  private static final short MAX_NEAR_MESSAGE_COUNT = 256;

  /** The shards of a failover become ready, and heirs claim their names, within about this time. */
  private static final long FENCE_SKEW_NANOS = 250_000_000;

  private final Registrar<? extends PlacedActor> registrar;
  private final Directory directory;
  private final HostSelector hosts;
  private final PairTracker tracker;
  private final boolean isGroupingRestarts;

  /** When a view last removed a member that did not drain. */
  private long lossNanos = ClusterState.NO_FENCE;

  /** An actor with at least this token has started since that loss. */
  private long firstRestartToken = Long.MAX_VALUE;

  StartPlacer(
      DataContext context,
      Registrar<? extends PlacedActor> registrar,
      Directory directory,
      HostSelector hosts,
      PairTracker tracker,
      boolean isGroupingRestarts) {
    super(context);
    this.registrar = registrar;
    this.directory = directory;
    this.hosts = hosts;
    this.tracker = tracker;
    this.isGroupingRestarts = isGroupingRestarts;
  }

  /**
   * Returns the slot that should get {@code envelope}, whose name is free, which may be this
   * node's; or {@link #NO_PREFERENCE} or {@link #UNDECIDED}.
   */
  public int selectHost(Envelope envelope, int callerSlot, @Nullable ActorRef<?, ?> anchor) {
    int slot = NO_PREFERENCE;
    if (envelope.type() == DataMessageType.CREATE
        && envelope.hasFlag(Envelope.NEAR_CALLER)
        && !hosts.canHost(callerSlot, envelope.key().getKindId())) {
      // Only the first core of the caller's process runs a serial kind.
      slot = cluster.getView().findSlot(cluster.getView().getProcessAddress(callerSlot));
    } else if (anchor != null) {
      slot = locateAnchor(envelope, anchor.key());
    } else if (envelope.hasFlag(Envelope.NEAR_CALLER) && isFirstChoice(envelope)) {
      slot = callerSlot;
    }
    return slot < 0 || canStart(envelope, callerSlot, slot) ? slot : NO_PREFERENCE;
  }

  /** Keeps {@code actor}, which starts on its caller's node, from drawing further actors there. */
  public void markFollower(PlacedActor actor) {
    tracker.track(actor, time.getNowNanos()).nearMessageCount = MAX_NEAR_MESSAGE_COUNT;
  }

  /** Returns {@link Envelope#NEAR_CALLER} if the next message of {@code sender} has it, or 0. */
  public int takeFlags(@Nullable PlacedActor sender) {
    if (sender == null || !hasRestarted(sender)) {
      return 0;
    }
    Traffic traffic = tracker.track(sender, time.getNowNanos());
    if (traffic.nearMessageCount >= MAX_NEAR_MESSAGE_COUNT) {
      return 0;
    }
    traffic.nearMessageCount++;
    return Envelope.NEAR_CALLER;
  }

  /** Returns whether {@code anchor} runs on this node, and has started in the present failover. */
  public boolean hasRestartedHere(@Nullable ActorRef<?, ?> anchor) {
    PlacedActor actor = anchor == null ? null : registrar.find(anchor.key());
    return actor != null && actor.isRunning() && !actor.isInTransit() && hasRestarted(actor);
  }

  private boolean hasRestarted(PlacedActor actor) {
    return actor.getFencingToken() >= firstRestartToken && isRestarting();
  }

  /** Returns whether the names of the last lost members may still be starting. */
  boolean isRestarting() {
    return time.getNowNanos() < getFailoverNanos() + RESTART_PERIOD_NANOS;
  }

  void handleView(ShardTable previous) {
    if (!hasLostMember(previous)) {
      return;
    }
    View view = cluster.getView();
    if (isGroupingRestarts) {
      // One failure may take several views.
      boolean isContinued = time.getNowNanos() < lossNanos + RESTART_PERIOD_NANOS;
      long token = ViewNumbers.toLowestToken(view.getNumber());
      firstRestartToken = isContinued ? Math.min(firstRestartToken, token) : token;
    }
    lossNanos = time.getNowNanos();
  }

  private boolean hasLostMember(ShardTable previous) {
    View view = previous.getView();
    return IntStream.range(0, view.getSlotCount())
        .anyMatch(
            slot ->
                view.isOccupied(slot)
                    && !view.isDraining(slot)
                    && !cluster.getShards().hasSameMember(slot, previous));
  }

  /** Returns when the names of the last lost members may start again. */
  private long getFailoverNanos() {
    return Math.max(lossNanos, cluster.getState().fenceNanos());
  }

  /** Returns the next node on the way to {@code anchor}, which only its primary can locate. */
  private int locateAnchor(Envelope envelope, ActorKey anchor) {
    int selfSlot = cluster.getSelfSlot();
    PlacedActor local = registrar.find(anchor);
    if (local != null && !local.isEnded()) {
      return selfSlot;
    }
    int primary = cluster.getPrimary(anchor);
    if (primary != selfSlot) {
      if (!isFirstChoice(envelope)) {
        return NO_PREFERENCE;
      }
      return hosts.canHost(primary, envelope.key().getKindId()) ? primary : predictHost(anchor);
    }
    Resolution resolution = directory.resolve(anchor);
    if (resolution.status() == Resolution.Status.FREE) {
      return predictHost(anchor);
    }
    if (resolution.slot() >= 0 && resolution.slot() != selfSlot) {
      return resolution.slot();
    }
    return Math.abs(time.getNowNanos() - getFailoverNanos()) < FENCE_SKEW_NANOS
        ? UNDECIDED
        : NO_PREFERENCE;
  }

  /** Returns the member on which the name {@code key} starts if it has no preference, or -1. */
  private int predictHost(ActorKey key) {
    return hosts.selectHost(key, slot -> !cluster.isUnresponsive(slot) && !cluster.isFull(slot));
  }

  /** Returns whether no node that runs the kind has passed {@code envelope} on yet. */
  private boolean isFirstChoice(Envelope envelope) {
    ActorKey key = envelope.key();
    return !envelope.hasFlag(Envelope.NAME_FREE)
        || (!hosts.canHost(cluster.getPrimary(key), key.getKindId())
            && predictHost(key) == cluster.getSelfSlot());
  }

  /** A request's sender would refuse it for a member that sheds, so one that does not starts it. */
  private boolean canStart(Envelope envelope, int callerSlot, int slot) {
    return hosts.canHost(slot, envelope.key().getKindId())
        && !cluster.isFull(slot)
        && !cluster.isUnresponsive(slot)
        && (envelope.type() == DataMessageType.TELL
            || slot == callerSlot
            || slot == cluster.getSelfSlot()
            || !cluster.isShedding(slot)
            || cluster.isShedding(cluster.getSelfSlot()));
  }
}
