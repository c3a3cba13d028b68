package io.kinetra.verify.check;

import io.kinetra.trace.OneWayStep;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a one-way message to one shard of names may have passed: its sender, the primary
 * and backups of the name, its present and former hosts, and the sender's routes to it.
 */
final class MessagePaths {
  /** One of the successive routes of a sender to a name. */
  static final class Route {
    private final int node;
    private final long startNanos;
    private @Nullable Route next;

    private Route(int node, long startNanos) {
      this.node = node;
      this.startNanos = startNanos;
    }
  }

  /** An accepted message, and its sender's route at that time. */
  record Start(NameEvent.OneWay acceptance, OneWayStep.Accepted shard, Route route) {}

  /** When a node first was a name's host or primary, and a bound on its generations as such. */
  private record Role(long startNanos, int maxGeneration) {
    Role merge(Role other) {
      return new Role(
          Math.min(startNanos, other.startNanos), Math.max(maxGeneration, other.maxGeneration));
    }
  }

  private final Limits limits;
  private final FailureHistory failures;
  private final NameTable names;

  /** By the hash of a name and a host or primary, to which a cached route may still lead. */
  private final Long2ObjectOpenHashMap<Role> roles = new Long2ObjectOpenHashMap<>();

  /** By the hash of a name and a node that has a route to it or has sent it a message. */
  private final Long2ObjectOpenHashMap<Route> latestRoutes = new Long2ObjectOpenHashMap<>();

  MessagePaths(Limits limits, FailureHistory failures, NameTable names) {
    this.limits = limits;
    this.failures = failures;
    this.names = names;
  }

  /** Runs when the name table has applied a transition of {@code activation}. */
  void onTransition(Activation activation) {
    Activation former = activation.hasEnded() ? activation : activation.previous;
    if (former != null) {
      roles.merge(
          hashHost(former.nameId, former.getHost()),
          new Role(former.startNanos, former.generation),
          Role::merge);
    }
  }

  Start onAcceptance(NameEvent.OneWay event, OneWayStep.Accepted shard) {
    roles.merge(
        hashPrimary(event, shard.primary()),
        new Role(event.timeNanos(), shard.viewNumber()),
        Role::merge);
    return new Start(
        event,
        shard,
        latestRoutes.computeIfAbsent(
            hashHost(event.step().target().id(), event.node()),
            unused -> new Route(event.node(), event.timeNanos())));
  }

  void onRoute(NameEvent.Route event) {
    long hash = hashHost(event.nameId(), event.node());
    Route route = new Route(event.target(), event.timeNanos());
    Route previous = latestRoutes.put(hash, route);
    if (previous != null) {
      previous.next = route;
    }
  }

  /** Returns whether the failed generation may have held the message by {@code lastNanos}. */
  boolean mayBeOnPath(FailureHistory.Failure failure, Start start, long lastNanos) {
    return mayPassGeneration(failure.node, failure.generation, start, lastNanos)
        || hadRoute(
            failure.node,
            start.route(),
            lastNanos,
            routeNanos ->
                failures.mayBeRouteTarget(
                    failure, start.acceptance().node(), routeNanos, limits.clockErrorNanos()))
        || failures.mayHaveOtherShards(
            failure, start.shard().viewNumber(), start.acceptance().timeNanos(), lastNanos);
  }

  /** Returns whether any generation of the node may have held it by {@code lastNanos}. */
  boolean mayBeOnPath(int node, Start start, long lastNanos) {
    long sentNanos = start.acceptance().timeNanos();
    return mayPassGeneration(node, 0, start, lastNanos)
        || hadRoute(node, start.route(), lastNanos, routeNanos -> true)
        || failures.mayHaveOtherShards(node, start.shard().viewNumber(), sentNanos, lastNanos);
  }

  /** Like {@link #mayBeOnPath}, for a trace that lacks the activations on other machines. */
  boolean isKnownOnPath(int node, Start start, long lastNanos) {
    Activation owner = names.findNewest(start.acceptance().step().target().id());
    return hasKnownRole(node, 0, start, lastNanos)
        || (owner != null && owner.getHost() == node)
        || failures.mayHaveOtherShards(
            node, start.shard().viewNumber(), start.acceptance().timeNanos(), lastNanos);
  }

  /** Returns the start of a message that has no event there, and so no recorded route. */
  static Start createStart(long sentNanos, OneWayStep step, OneWayStep.Accepted shard) {
    return new Start(
        new NameEvent.OneWay(sentNanos, step.sender(), step),
        shard,
        new Route(step.sender(), sentNanos));
  }

  private boolean hasKnownRole(int node, int generation, Start start, long lastNanos) {
    NameEvent.OneWay acceptance = start.acceptance();
    return node == acceptance.node()
        || node == start.shard().primary()
        || start.shard().backups().contains(node)
        || hadRole(generation, hashPrimary(acceptance, node), lastNanos)
        || hadRole(generation, hashHost(acceptance.step().target().id(), node), lastNanos);
  }

  /**
   * Unless the name ran throughout, apart from direct moves, the path may hold any node that was to
   * start it.
   */
  private boolean mayPassGeneration(int node, int generation, Start start, long lastNanos) {
    if (hasKnownRole(node, generation, start, lastNanos)) {
      return true;
    }
    NameEvent.OneWay acceptance = start.acceptance();
    Activation owner = names.findNewest(acceptance.step().target().id());
    while (owner != null && owner.startNanos > lastNanos) {
      owner = owner.previous;
    }
    if (owner == null
        || owner.getHost() == node
        || (owner.hasEnded() && owner.stateNanos <= lastNanos)) {
      return true;
    }
    while (owner != null && owner.startNanos > acceptance.timeNanos()) {
      Activation origin = owner.previous;
      owner = origin != null && origin.hasMovedDirectlyTo(owner) ? origin : null;
    }
    return owner == null;
  }

  /** Returns whether a route to {@code node} was set at a time that {@code isRouteTime} accepts. */
  private static boolean hadRoute(
      int node, Route first, long lastNanos, LongPredicate isRouteTime) {
    for (Route route = first; route != null && route.startNanos <= lastNanos; route = route.next) {
      if (route.node == node && isRouteTime.test(route.startNanos)) {
        return true;
      }
    }
    return false;
  }

  /** A route names a generation, so it leads to no later one of the same node. */
  private boolean hadRole(int generation, long roleHash, long lastNanos) {
    Role role = roles.get(roleHash);
    return role != null
        && role.startNanos() - limits.clockErrorNanos() <= lastNanos
        && generation <= role.maxGeneration();
  }

  private static long hashHost(long nameId, int host) {
    return HashCommon.murmurHash3(nameId) + host;
  }

  /** Only a sender that has used a primary can have a cached route to it. */
  private static long hashPrimary(NameEvent.OneWay acceptance, int primary) {
    return hashHost(hashHost(acceptance.step().target().id(), acceptance.node()), primary);
  }
}
