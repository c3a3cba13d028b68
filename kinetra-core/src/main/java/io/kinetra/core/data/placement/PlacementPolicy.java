package io.kinetra.core.data.placement;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.migration.Drain;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.migration.OutboundMigrations;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Load;
import io.kinetra.core.wire.PlacementMessages.Invitation;
import io.kinetra.core.wire.PlacementMessages.LoadOffer;
import io.kinetra.core.wire.PlacementMessages.LoadReport;
import io.kinetra.core.wire.PlacementMessages.LoadRequest;
import io.kinetra.core.wire.PlacementMessages.LoadTransfer;
import io.kinetra.core.wire.PlacementMessages.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** One node's part of the placement policy: it observes actors, and runs the rules in rounds. */
public final class PlacementPolicy extends DataComponent implements Drain.Planner {

  private static final long ROUND_NANOS = 250_000_000;

  /**
   * A node with nothing to do runs a round only when it is awake anyway, and at most this often.
   */
  private static final long IDLE_ROUND_NANOS = 900_000_000;

  /**
   * A node whose saturation lasts offers this part of its load in each round. With over 1,000
   * actors, {@code placement.move_rate} is the lower limit.
   */
  private static final int RELIEF_DIVISOR = 16;

  /** Both sides of a pair may propose, and the first proposal may only start a measurement. */
  private static final int PROPOSALS_PER_MOVE = 4;

  public final StartPlacer starts;

  private final Registrar<? extends PlacedActor> registrar;
  private final HostSelector hosts;
  private final OutboundMigrations outbound;
  private final Supplier<WorkCounters> workCounters;
  private final boolean isEnabled;
  private final boolean isTrackingPairs;
  private final PairTracker tracker;
  private final MoveBudget moveBudget;
  private final MoveBudget proposalBudget;
  private final Mover mover;
  private final LoadMeter meter;
  private final SaturationMeter saturation;
  private final LoadExchange exchange;
  private final LoadBalancer balancer;
  private final Colocation colocation;
  private final Donor donor;
  private final ShardFollowers followers;
  private long lastRoundNanos;
  private long lastMoveCount;

  public PlacementPolicy(
      DataContext context,
      Router router,
      Registrar<? extends PlacedActor> registrar,
      Directory directory,
      HostSelector hosts,
      OutboundMigrations outbound,
      Supplier<WorkCounters> workCounters,
      BooleanSupplier hasWaitingTurn,
      SeededRandom random) {
    super(context);
    this.registrar = registrar;
    this.hosts = hosts;
    this.outbound = outbound;
    this.workCounters = workCounters;
    lastRoundNanos = time.getNowNanos();
    isEnabled = config.get(PlacementConfig.IS_ENABLED);
    int maxPairCount = config.get(PlacementConfig.MAX_PAIR_COUNT);
    int moveRate = config.get(PlacementConfig.MOVE_RATE);
    isTrackingPairs = isEnabled && maxPairCount > 0;
    tracker = new PairTracker(random, maxPairCount, lastRoundNanos);
    starts = new StartPlacer(context, registrar, directory, hosts, tracker, isTrackingPairs);
    moveBudget = new MoveBudget(moveRate, lastRoundNanos);
    proposalBudget = new MoveBudget(PROPOSALS_PER_MOVE * moveRate, lastRoundNanos);
    mover = new Mover(context, outbound, hosts, tracker, moveBudget);
    meter = new LoadMeter(lastRoundNanos);
    saturation =
        new SaturationMeter(
            () -> hasWaitingTurn.getAsBoolean() || time.getTimerDelayNanos() > 0, lastRoundNanos);
    exchange = new LoadExchange(context, random);
    balancer = new LoadBalancer(meter, exchange);
    colocation =
        new Colocation(
            context, router, registrar, tracker, mover, proposalBudget, balancer::hasRoom);
    donor = new Donor(context, random, registrar, meter, mover, colocation::isHeldByMachine);
    followers = new ShardFollowers(context, registrar, mover, colocation::isHeldByMachine);
  }

  /** Observes a message or request that {@code sender} has just sent to {@code target}. */
  public void observeMessage(PlacedActor sender, ActorKey target) {
    if (tracker.isSampleDue() && isTrackingPairs && sender.isRunning()) {
      colocation.addSample(sender, target);
    }
  }

  /** Applies the anchor of {@code kind} to {@code actor}, whose start callback has yet to run. */
  public void applyKindAnchor(PlacedActor actor, ActorKind<?, ?> kind) {
    ActorRef<?, ?> anchor =
        KindAnchors.findRoot(
            kind,
            actor.getKey(),
            failure ->
                events.onApplicationFailure(time.getNowNanos(), "the anchor of " + actor, failure));
    if (anchor != null) {
      setAnchor(actor, anchor);
      // The anchor may move before a round has seen this actor.
      colocation.tryFollowLocalAnchor(actor);
    }
  }

  /** Keeps {@code actor} on the node of {@code anchor} from now on. */
  public void setAnchor(PlacedActor actor, ActorRef<?, ?> anchor) {
    if (isEnabled) {
      colocation.setAnchor(actor, anchor);
    }
  }

  /** Makes a drain leave the group of {@code actor} running for up to {@code periodNanos}. */
  public void setDrainGrace(PlacedActor actor, long periodNanos) {
    tracker.track(actor, time.getNowNanos()).drainGraceNanos = periodNanos;
  }

  /** Starts to move a few actors to {@code target}; returns false if the cluster is not stable. */
  public boolean tryMoveCanaries(NodeAddress target, int countPerKind) {
    int slot = cluster.getView().findSlot(target);
    boolean canMove = slot >= 0 && mover.isClusterStable() && !cluster.isShedding(slot);
    if (canMove) {
      donor.donateCanaries(slot, countPerKind);
    }
    return canMove;
  }

  /** Handles a proposal, an invitation or a message about load. */
  public void handleMessage(int slot, DataMessage message) {
    if (!isEnabled) {
      return;
    }
    long nowNanos = time.getNowNanos();
    if (message instanceof Proposal proposal) {
      colocation.handleProposal(slot, proposal);
    } else if (message instanceof Invitation invitation) {
      colocation.handleInvitation(slot, invitation);
    } else if (message instanceof LoadRequest request) {
      sender.send(slot, new LoadTransfer(donateLoad(slot, request)));
    } else if (message instanceof LoadOffer offer) {
      if (saturation.hasSpareTime() && mover.isClusterStable()) {
        balancer.handleOffer(nowNanos, slot, offer);
      }
    } else if (message instanceof LoadTransfer transfer) {
      balancer.handleTransfer(nowNanos, slot, transfer.moved());
    } else if (message instanceof LoadReport report
        && exchange.isPeer(slot)
        && mover.isClusterStable()
        && !starts.isRestarting()) {
      // During restarts, the smoothed loads differ by how early each member's began.
      balancer.handleReport(nowNanos, slot, report);
    }
  }

  public void handleView(ShardTable previous, boolean hasLostShards) {
    if (hasLostShards && isEnabled && !cluster.isDraining()) {
      followers.addLostShards(previous);
    }
    starts.handleView(previous);
    exchange.handleView();

    balancer.retainPeers(
        slot -> cluster.getShards().hasSameMember(slot, previous) && exchange.isPeer(slot));
    if (previous.getView().getMemberCount() == 0) {
      balancer.handleAdmission();
    }
  }

  public long getNextDeadlineNanos() {
    return isBusy() ? lastRoundNanos + ROUND_NANOS : Long.MAX_VALUE;
  }

  public void poll() {
    long nowNanos = time.getNowNanos();
    saturation.addPoll(nowNanos);
    if (nowNanos - lastRoundNanos < ROUND_NANOS
        || (nowNanos - lastRoundNanos < IDLE_ROUND_NANOS && !isBusy())) {
      return;
    }
    boolean isShedding = cluster.isShedding(cluster.getSelfSlot());
    // Moving an actor spares its machine's routers nothing, because callers ask its primary first.
    saturation.endRound(links.isOverloaded());
    if (saturation.isSaturated() || isShedding) {
      balancer.noteCongestion(nowNanos);
    }
    lastRoundNanos = nowNanos;
    int actorCount = registrar.getCount();
    WorkCounters work = workCounters.get();
    events.onLoad(nowNanos, work.handlerNanos(), work.handledCount());
    tracker.maintain(nowNanos, actorCount, time.getStepSize());
    if (!isEnabled) {
      return;
    }
    meter.update(nowNanos, work, actorCount);

    moveBudget.refill(nowNanos, actorCount);
    proposalBudget.refill(nowNanos, actorCount);

    if (outbound.getMoveCount() != lastMoveCount) {
      lastMoveCount = outbound.getMoveCount();
      balancer.noteMoves(nowNanos);
    }
    if (!mover.isClusterStable()) {
      return;
    }
    if (saturation.needsRelief()) {
      offerLoad();
    } else if (!isShedding) {
      balancer.runRound(nowNanos);
    }
    followers.runRound(meter.isIdle());
    colocation.checkAnchors();
  }

  /** A saturated node is full however few messages it handles, so no peer would ask for any. */
  private void offerLoad() {
    // Moves add work to the loop, so overlapping batches would lengthen each other's pauses.
    int slot = mover.hasPendingRelief() ? -1 : exchange.drawReliefSlot();
    if (slot < 0) {
      return;
    }
    Load load = meter.getLoad();
    // A group with most of the load would saturate its next host too.
    long cost = load.cost() / Math.max(2, Math.min(RELIEF_DIVISOR, load.actorCount() / 2));
    if (cluster.getView().getWireVersion() >= WireVersions.V7) {
      sender.send(slot, new LoadOffer(cost));
    } else {
      Load unused = donateLoad(slot, new LoadRequest(cost, 0, 0));
    }
  }

  private Load donateLoad(int slot, LoadRequest request) {
    long nowNanos = time.getNowNanos();
    boolean isRelief = saturation.needsRelief();
    Load moved =
        donor.donate(
            slot, balancer.getDonationLimit(nowNanos, request), request.maxIdleCount(), isRelief);
    balancer.handleDonation(nowNanos, slot, moved);
    if (isRelief && moved.actorCount() > 0) {
      balancer.noteRelief(nowNanos);
    }
    return moved;
  }

  /** No round may have seen the anchor of {@code actor} yet. */
  @Override
  public void prepareMove(MovableActor actor) {
    colocation.tryFollowLocalAnchor((PlacedActor) actor);
  }

  /** Sends each group to one member, so that a drain keeps its locality. */
  @Override
  public List<Drain.Candidate> planMoves(List<MovableActor> actors) {
    List<Drain.Candidate> candidates = new ArrayList<>();
    Groups groups = new Groups(registrar::find, time.getNowNanos());
    for (MovableActor member : actors) {
      List<PlacedActor> group = groups.takeGroup((PlacedActor) member);
      if (group.isEmpty()) {
        continue;
      }
      int slot = selectDrainTarget(group.get(0));
      long graceNanos =
          group.stream()
              .mapToLong(actor -> actor.traffic == null ? 0 : actor.traffic.drainGraceNanos)
              .max()
              .orElse(0);
      group.forEach(actor -> candidates.add(new Drain.Candidate(actor, slot, graceNanos)));
    }
    return candidates;
  }

  /** Actors whose anchor is not on this node form no group, and meet where it would start. */
  private int selectDrainTarget(PlacedActor hub) {
    ActorRef<?, ?> anchor = hub.traffic == null ? null : hub.traffic.anchor;
    IntPredicate isUsable =
        slot -> !cluster.isUnresponsive(slot) && hosts.canHost(slot, hub.getKey().getKindId());
    int slot = anchor == null ? -1 : hosts.selectHost(anchor.key(), isUsable);
    return slot >= 0 ? slot : hosts.selectHost(hub.getKey(), isUsable);
  }

  private boolean isBusy() {
    return (!meter.isIdle() && !tracker.getTracked().isEmpty())
        || ((balancer.isActive(time.getNowNanos()) || saturation.isSaturated())
            && cluster.isLeased());
  }
}
