package io.kinetra.core.data.placement;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the actors of this node that belong together, and so move together. Each is found once. */
final class Groups {
  /** The search for one group ends at this size, which bounds its time. */
  static final int MAX_SIZE = 512;

  /** An edge with a smaller share of the traffic of both its actors does not join them. */
  private static final float MIN_BINDING_SHARE = 0.1f;

  private final Function<ActorKey, ? extends @Nullable PlacedActor> localActors;
  private final long nowNanos;
  private final Set<ActorKey> taken = new ObjectOpenHashSet<>();

  Groups(Function<ActorKey, ? extends @Nullable PlacedActor> localActors, long nowNanos) {
    this.localActors = localActors;
    this.nowNanos = nowNanos;
  }

  /** Returns the number of actors in all groups so far. */
  int getTakenCount() {
    return taken.size();
  }

  /**
   * Returns the actors that anchors and heavy edges connect with {@code member}, beginning with the
   * hub, which has the most connections; or none if an earlier group had {@code member}.
   */
  List<PlacedActor> takeGroup(PlacedActor member) {
    List<PlacedActor> group = new ArrayList<>(1);
    add(group, member);
    int hubIndex = 0;
    int maxDegree = 0;
    for (int index = 0; index < group.size(); index++) {
      Traffic traffic = group.get(index).traffic;
      if (traffic != null) {
        addNeighbors(group, traffic);
        int degree = traffic.edges.size() + traffic.followers.size();
        hubIndex = degree > maxDegree ? index : hubIndex;
        maxDegree = Math.max(maxDegree, degree);
      }
    }
    if (hubIndex > 0) {
      Collections.swap(group, 0, hubIndex);
    }
    return group;
  }

  private void addNeighbors(List<PlacedActor> group, Traffic traffic) {
    if (traffic.anchor != null) {
      add(group, localActors.apply(traffic.anchor.key()));
    }
    for (Traffic.Edge edge : traffic.edges) {
      PlacedActor peer = taken.contains(edge.peer) ? null : localActors.apply(edge.peer);
      if (peer != null && isBinding(traffic, edge, peer)) {
        add(group, peer);
      }
    }
    for (PlacedActor follower : traffic.followers) {
      if (!follower.isEnded()
          && !taken.contains(follower.getKey())
          && isBound(follower, traffic.actor)) {
        add(group, follower);
      }
    }
  }

  private void add(List<PlacedActor> group, @Nullable PlacedActor actor) {
    if (actor != null && group.size() < MAX_SIZE && taken.add(actor.getKey())) {
      group.add(actor);
    }
  }

  private boolean isBound(PlacedActor follower, PlacedActor peer) {
    Traffic traffic = follower.traffic;
    return traffic != null
        && ((traffic.anchor != null && traffic.anchor.key().equals(peer.getKey()))
            || traffic.edges.stream()
                .anyMatch(
                    edge -> edge.peer.equals(peer.getKey()) && isBinding(traffic, edge, peer)));
  }

  private boolean isBinding(Traffic sender, Traffic.Edge edge, PlacedActor peer) {
    float total = sender.getTotalRate(nowNanos);
    if (peer.traffic != null) {
      total = Math.min(total, peer.traffic.getTotalRate(nowNanos));
    }
    return sender.toRate(edge.messageCount, nowNanos) >= MIN_BINDING_SHARE * total;
  }
}
