package io.kinetra.core.data.placement;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a node's actors into groups that belong together, and so move together. */
final class Groups {

  /** An edge with a smaller share of the traffic of both its actors does not join them. */
  private static final float MIN_BINDING_SHARE = 0.1f;

  private Groups() {}

  /**
   * Groups {@code actors} by their anchors and heavy edges; each group's hub is its first actor.
   */
  static List<List<PlacedActor>> find(List<? extends PlacedActor> actors, long nowNanos) {
    int[] parents = IntStream.range(0, actors.size()).toArray();
    int[] degrees = new int[actors.size()];
    Object2IntOpenHashMap<ActorKey> indexes = new Object2IntOpenHashMap<>();
    indexes.defaultReturnValue(-1);
    for (int i = 0; i < actors.size(); i++) {
      indexes.put(actors.get(i).getKey(), i);
    }
    for (int i = 0; i < actors.size(); i++) {
      Traffic traffic = actors.get(i).traffic;
      if (traffic == null) {
        continue;
      }
      if (traffic.anchor != null) {
        join(parents, degrees, i, indexes.getInt(traffic.anchor.key()));
      }
      for (Traffic.Edge edge : traffic.edges) {
        int peer = indexes.getInt(edge.peer);
        if (peer >= 0 && isBinding(traffic, edge, actors.get(peer), nowNanos)) {
          join(parents, degrees, i, peer);
        }
      }
    }
    return collectGroups(actors, parents, degrees);
  }

  private static boolean isBinding(
      Traffic sender, Traffic.Edge edge, PlacedActor peer, long nowNanos) {
    float total = sender.getTotalRate(nowNanos);
    if (peer.traffic != null) {
      total = Math.min(total, peer.traffic.getTotalRate(nowNanos));
    }
    return sender.toRate(edge.messageCount, nowNanos) >= MIN_BINDING_SHARE * total;
  }

  private static List<List<PlacedActor>> collectGroups(
      List<? extends PlacedActor> actors, int[] parents, int[] degrees) {
    Int2ObjectMap<List<PlacedActor>> groupsByRoot = new Int2ObjectLinkedOpenHashMap<>();
    int[] maxDegrees = new int[actors.size()];
    for (int i = 0; i < actors.size(); i++) {
      int root = findRoot(parents, i);
      List<PlacedActor> members = groupsByRoot.computeIfAbsent(root, unused -> new ArrayList<>(1));
      members.add(degrees[i] > maxDegrees[root] ? 0 : members.size(), actors.get(i));
      maxDegrees[root] = Math.max(maxDegrees[root], degrees[i]);
    }
    return new ArrayList<>(groupsByRoot.values());
  }

  private static void join(int[] parents, int[] degrees, int first, int second) {
    if (second >= 0) {
      parents[findRoot(parents, first)] = findRoot(parents, second);
      degrees[first]++;
      degrees[second]++;
    }
  }

  private static int findRoot(int[] parents, int index) {
    int current = index;
    while (parents[current] != current) {
      parents[current] = parents[parents[current]];
      current = parents[current];
    }
    return current;
  }
}
