package io.kinetra.core.data.placement;

import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.placement.Traffic.Edge;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.PairRates;
import io.kinetra.core.wire.PlacementMessages.Invitation;
import io.kinetra.core.wire.PlacementMessages.Proposal;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings an actor to the node of its anchor, or of the actor that it talks to most.
 *
 * <p>The host of a heavy sender proposes a meeting to the receiver's host, which knows both sides
 * and decides which of the two moves: it moves its own actor or invites the other. A node without
 * room is replaced by another node of its machine. Proposals are not retransmitted or refused; an
 * edge that stays remote proposes again, at doubling intervals.
 */
final class Colocation extends DataComponent {
  private static final long FIRST_PROPOSAL_INTERVAL_NANOS = 1_000_000_000;
  private static final long FIRST_ANCHOR_INTERVAL_NANOS = 500_000_000;
  private static final int MAX_BACKOFF_SHIFT = 5;

  /** An actor's rates mean something after this long. */
  private static final long MIN_WINDOW_NANOS = 750_000_000;

  /** An anchor that has looked for its own anchor this often may be in a cycle, and stays put. */
  private static final int MAX_UNSETTLED_CHECK_COUNT = 3;

  private final Router router;
  private final Registrar<? extends PlacedActor> registrar;
  private final PairTracker tracker;
  private final Mover mover;
  private final MoveBudget proposalBudget;
  private final BooleanSupplier hasRoom;
  private int anchorIndex;

  Colocation(
      DataContext context,
      Router router,
      Registrar<? extends PlacedActor> registrar,
      PairTracker tracker,
      Mover mover,
      MoveBudget proposalBudget,
      BooleanSupplier hasRoom) {
    super(context);
    this.router = router;
    this.registrar = registrar;
    this.tracker = tracker;
    this.mover = mover;
    this.proposalBudget = proposalBudget;
    this.hasRoom = hasRoom;
  }

  void addSample(PlacedActor source, ActorKey target) {
    long nowNanos = time.getNowNanos();
    Edge edge = tracker.addSample(source, target, nowNanos);
    if (edge == null) {
      return;
    }
    PlacedActor receiver = registrar.find(target);
    if (receiver != null) {
      tracker.addLocalReceipt(source, edge, receiver, nowNanos);
      edge.proposalCount = 0;
      // A peer that leaves may be the first of a group that follows it anyway.
      edge.proposalNanos = nowNanos + FIRST_PROPOSAL_INTERVAL_NANOS;
      return;
    }
    edge.isFollowing = false;
    if (edge.sampleCount >= PairTracker.MIN_SAMPLE_COUNT
        && nowNanos >= edge.proposalNanos
        && canPropose(source)) {
      edge.proposalNanos = nowNanos + (FIRST_PROPOSAL_INTERVAL_NANOS << edge.proposalCount);
      edge.proposalCount = (byte) Math.min(MAX_BACKOFF_SHIFT, edge.proposalCount + 1);
      int slot = router.findLastSlot(target);
      if (slot >= 0 && slot != cluster.getSelfSlot()) {
        proposalBudget.spend();
        sendProposal(slot, source, target, measure(source, target, slot));
      }
    }
  }

  void setAnchor(PlacedActor actor, ActorRef<?, ?> anchor) {
    Traffic traffic = tracker.track(actor, time.getNowNanos());
    if (traffic.anchor == null || !traffic.anchor.key().equals(anchor.key())) {
      traffic.anchor = anchor;
      traffic.localAnchor = null;
      traffic.anchorCheckCount = 0;
      // The anchor of an actor that has just moved here may be about to arrive too.
      traffic.anchorCheckNanos = time.getNowNanos() + FIRST_ANCHOR_INTERVAL_NANOS / 4;
    }
  }

  /** Looks for the anchors that are not on this node, for a share of the actors. */
  void checkAnchors() {
    List<Traffic> tracked = tracker.getTracked();
    for (int count = Math.min(time.getStepSize(), tracked.size()); count > 0; count--) {
      anchorIndex = anchorIndex + 1 < tracked.size() ? anchorIndex + 1 : 0;
      Traffic traffic = tracked.get(anchorIndex);
      if (traffic.anchor != null && time.getNowNanos() >= traffic.anchorCheckNanos) {
        checkAnchor(traffic, traffic.anchor);
      }
    }
  }

  /** Adds {@code actor} to the followers of its anchor, if it has one on this node. */
  boolean tryFollowLocalAnchor(PlacedActor actor) {
    Traffic traffic = actor.traffic;
    if (traffic == null || traffic.anchor == null) {
      return false;
    }
    if (traffic.localAnchor != null && traffic.localAnchor.isRunning()) {
      return true;
    }
    PlacedActor localAnchor = registrar.find(traffic.anchor.key());
    boolean isFollower =
        localAnchor != null && tracker.track(localAnchor, time.getNowNanos()).addFollower(actor);
    traffic.localAnchor = isFollower ? localAnchor : null;
    return localAnchor != null;
  }

  /** Decides whether the proposing actor or its peer on this node moves. */
  void handleProposal(int slot, Proposal proposal) {
    ActorKey proposer = proposal.actor();
    PlacedActor peer = registrar.find(proposal.peer());
    PairRates other = proposal.rates();
    if (peer == null || !peer.isRunning() || peer.isInTransit() || !mover.isClusterStable()) {
      return;
    }
    boolean winsTie = peer.getKey().getHash() < proposer.getHash();
    if (other == null) {
      if (!winsTie || !isSeekingAnchor(peer)) {
        sendInvitation(slot, proposer, MoveCause.AFFINITY);
      }
      return;
    }
    long nowNanos = time.getNowNanos();
    if (tracker.track(peer, nowNanos).getWindowNanos(nowNanos) < MIN_WINDOW_NANOS) {
      return;
    }
    PairRates own = measure(peer, proposer, slot);
    if (Attraction.shouldMove(own, other, winsTie)) {
      tryMove(peer, slot, proposal.hasRoom(), MoveCause.LOCALITY);
    } else if (Attraction.shouldMove(other, own, !winsTie)) {
      sendInvitation(slot, proposer, MoveCause.LOCALITY);
    }
  }

  void handleInvitation(int slot, Invitation invitation) {
    PlacedActor actor = registrar.find(invitation.actor());
    if (actor != null) {
      tryMove(
          actor,
          slot,
          invitation.hasRoom(),
          invitation.isToAnchor() ? MoveCause.AFFINITY : MoveCause.LOCALITY);
    }
  }

  /** Returns whether {@code actor} belongs near an actor on another node of this machine. */
  boolean isHeldByMachine(PlacedActor actor) {
    Traffic traffic = actor.traffic;
    if (traffic == null) {
      return false;
    }
    return (traffic.anchor != null && isOnSiblingNode(traffic.anchor.key()))
        || traffic.edges.stream()
            .anyMatch(
                edge -> edge.messageCount > traffic.sentCount / 2 && isOnSiblingNode(edge.peer));
  }

  private boolean isOnSiblingNode(ActorKey key) {
    int slot = registrar.find(key) == null ? router.findLastSlot(key) : -1;
    return cluster.getView().isOccupied(slot) && cluster.getState().isOnOwnMachine(slot);
  }

  private boolean isSeekingAnchor(PlacedActor actor) {
    Traffic traffic = actor.traffic;
    return traffic != null
        && traffic.anchor != null
        && traffic.anchorCheckCount <= MAX_UNSETTLED_CHECK_COUNT
        && registrar.find(traffic.anchor.key()) == null;
  }

  private boolean canPropose(PlacedActor actor) {
    return !actor.isInTransit() && proposalBudget.isAvailable() && mover.canStartMoves();
  }

  private void checkAnchor(Traffic traffic, ActorRef<?, ?> anchor) {
    long nowNanos = time.getNowNanos();
    PlacedActor actor = traffic.actor;
    if (tryFollowLocalAnchor(actor)) {
      traffic.anchorCheckCount = 0;
      traffic.anchorCheckNanos = nowNanos + 2 * FIRST_ANCHOR_INTERVAL_NANOS;
    } else if (actor.isRunning() && traffic.restUntilNanos <= nowNanos && canPropose(actor)) {
      // Only proposals back off, because an anchor that does not run may start at any time.
      traffic.anchorCheckNanos = nowNanos + 2 * FIRST_ANCHOR_INTERVAL_NANOS;
      proposalBudget.spend();
      router.findHost(
          anchor,
          slot -> {
            traffic.anchorCheckNanos =
                nowNanos + (FIRST_ANCHOR_INTERVAL_NANOS << traffic.anchorCheckCount);
            traffic.anchorCheckCount =
                (byte) Math.min(MAX_BACKOFF_SHIFT, traffic.anchorCheckCount + 1);
            if (slot != cluster.getSelfSlot()) {
              sendProposal(slot, actor, anchor.key(), null);
            }
          });
    }
  }

  /** Sums up the edges of {@code actor} by where their peers are now. */
  private PairRates measure(PlacedActor actor, ActorKey peer, int peerSlot) {
    long nowNanos = time.getNowNanos();
    Traffic traffic = tracker.track(actor, nowNanos);
    float pairCount = 0;
    float otherRemoteCount = 0;
    float localCount = 0;
    for (Edge edge : traffic.edges) {
      if (edge.peer.equals(peer)) {
        pairCount = edge.messageCount;
      } else if (registrar.find(edge.peer) != null) {
        localCount += edge.messageCount;
      } else if (router.findLastSlot(edge.peer) == peerSlot) {
        otherRemoteCount += edge.messageCount;
      }
    }
    boolean isFree = traffic.anchor == null && traffic.restUntilNanos <= nowNanos;
    return new PairRates(
        isFree && mover.isKindMovable(actor),
        traffic.toRate(pairCount, nowNanos),
        // Each host knows only the outgoing half of these pairs, but both halves of the local ones.
        traffic.toRate(2 * otherRemoteCount, nowNanos),
        traffic.toRate(localCount + traffic.locallyReceivedCount, nowNanos),
        traffic.getTotalRate(nowNanos));
  }

  /** Sends a proposal, which has no {@code rates} if {@code peer} is the actor's anchor. */
  private void sendProposal(int slot, PlacedActor actor, ActorKey peer, @Nullable PairRates rates) {
    sender.send(slot, new Proposal(actor.getKey(), peer, hasRoom.getAsBoolean(), rates));
  }

  private void sendInvitation(int slot, ActorKey key, MoveCause cause) {
    sender.send(slot, new Invitation(key, hasRoom.getAsBoolean(), cause == MoveCause.AFFINITY));
  }

  /** Moves {@code actor} to the member in {@code slot}, or else to another node of its machine. */
  private void tryMove(PlacedActor actor, int slot, boolean hasTargetRoom, MoveCause cause) {
    if (!mover.canStartMoves()) {
      return;
    }
    int target = slot;
    if (!hasTargetRoom || !mover.canMoveToPeer(actor, slot)) {
      target =
          cluster.getState().isOnOwnMachine(slot) || cluster.isUnresponsive(slot)
              ? -1
              : findSibling(actor, slot);
    }
    if (target >= 0) {
      mover.startMove(actor, target, cause);
    }
  }

  private int findSibling(PlacedActor actor, int slot) {
    View view = cluster.getView();
    long hash = actor.getKey().getHash();
    return view.listSlots(other -> other != slot && view.isSameMachine(other, slot))
        .intStream()
        .filter(sibling -> mover.canMove(actor, sibling))
        .boxed()
        .max(Comparator.comparingLong(sibling -> SeededRandom.deriveSeed(hash, sibling)))
        .orElse(-1);
  }
}
