package io.kinetra.core.data.placement;

import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.ActorKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One actor's recent messages, as estimated counts since {@link #sinceNanos}. A decay halves the
 * counts and that window, so rates stay the same and old traffic fades.
 */
final class Traffic {
  /** The messages from this actor to one other. */
  static final class Edge {
    final ActorKey peer;
    float messageCount;
    float sampleCount;

    /** When a sample may next lead to a proposal. */
    long proposalNanos;

    byte proposalCount;

    /** Whether the sender is among the followers of a receiver on this node. */
    boolean isFollowing;

    Edge(ActorKey peer, long proposalNanos) {
      this.peer = peer;
      this.proposalNanos = proposalNanos;
    }
  }

  private static final int MAX_FOLLOWER_COUNT = 256;
  private static final long MIN_WINDOW_NANOS = 100_000_000;

  final PlacedActor actor;
  final List<Edge> edges = new ArrayList<>(1);

  /** The actors on this node that have had an edge to this one, or have it as their anchor. */
  final List<PlacedActor> followers = new ArrayList<>(0);

  /** The messages to any actor. */
  float sentCount;

  /** The messages along the edges of other actors on this node. */
  float locallyReceivedCount;

  /** The actor that the application wants this one to be near. */
  @Nullable ActorRef<?, ?> anchor;

  /** The activation of {@link #anchor} that has this actor among its followers, or null. */
  @Nullable PlacedActor localAnchor;

  /** When the anchor's host may next be looked up. */
  long anchorCheckNanos = Long.MIN_VALUE;

  byte anchorCheckCount;

  /**
   * The messages that have asked to start their receivers on this node; see {@link StartPlacer}.
   */
  short nearMessageCount;

  /** How long a drain leaves the actor running. */
  long drainGraceNanos;

  /** The actor declined a move, and is not asked again until this time. */
  long restUntilNanos = Long.MIN_VALUE;

  private long sinceNanos;

  Traffic(PlacedActor actor, long nowNanos) {
    this.actor = actor;
    sinceNanos = nowNanos;
  }

  /** Returns whether {@code follower} is among the followers now. */
  boolean addFollower(PlacedActor follower) {
    return followers.contains(follower)
        || (followers.size() < MAX_FOLLOWER_COUNT && followers.add(follower));
  }

  long getWindowNanos(long nowNanos) {
    return nowNanos - sinceNanos;
  }

  /** Converts one of the counts to messages per second. */
  float toRate(float count, long nowNanos) {
    return count * 1e9f / Math.max(MIN_WINDOW_NANOS, getWindowNanos(nowNanos));
  }

  /** Returns the messages per second that the actor sends and handles, with any partner. */
  float getTotalRate(long nowNanos) {
    return toRate(sentCount, nowNanos) + (float) actor.getMessageRate(nowNanos);
  }

  private boolean refersTo(ActorKey key) {
    return (anchor != null && anchor.key().equals(key))
        || edges.stream().anyMatch(edge -> edge.peer.equals(key));
  }

  void decay(long nowNanos) {
    sinceNanos = nowNanos - getWindowNanos(nowNanos) / 2;

    followers.removeIf(
        follower ->
            follower.isEnded()
                || follower.traffic == null
                || !follower.traffic.refersTo(actor.getKey()));
    sentCount /= 2;
    locallyReceivedCount /= 2;
    for (Edge edge : edges) {
      edge.messageCount /= 2;
      edge.sampleCount /= 2;
    }
  }
}
