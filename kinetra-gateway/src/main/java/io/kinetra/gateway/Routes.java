package io.kinetra.gateway;

import io.kinetra.api.ActorKind;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.Revocations;
import io.kinetra.events.TopicKind;
import io.kinetra.gateway.auth.FriendSource;
import io.kinetra.gateway.route.Route;
import io.kinetra.gateway.route.RouteTable;
import io.kinetra.gateway.route.TopicAccess;
import java.net.URL;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The actor kinds and static files that a gateway serves. */
public final class Routes {
  private final Map<String, ActorRoute<?, ?>> routesByKind = new HashMap<>();
  private final Map<String, TopicRoute<?>> topicsByKind = new HashMap<>();
  private @Nullable FriendSource friendSource;
  private Function<String, @Nullable URL> staticFiles = path -> null;

  Routes() {}

  /** Returns the route of {@code kind}, which allows only lookups until more is added to it. */
  public <M, R> ActorRoute<M, R> expose(ActorKind<M, R> kind) {
    ActorRoute<M, R> route = new ActorRoute<>(kind);
    if (routesByKind.putIfAbsent(ActorRoute.checkName("kind", kind.name()), route) != null) {
      throw new IllegalArgumentException("kind=" + kind.name() + " is already exposed");
    }
    return route;
  }

  /** Returns the route of {@code kind}, which allows subscriptions. */
  public <E> TopicRoute<E> exposeTopic(TopicKind<E> kind) {
    TopicRoute<E> route = new TopicRoute<>(kind, expose(kind.getActorKind()));
    topicsByKind.put(kind.getActorKind().name(), route);
    return route;
  }

  /**
   * Lets each player watch {@code kinetra.presence/ID}, whose state lists the friends that are
   * online. The nodes need {@link OnlinePlayers#configure}. {@code source} is consulted again after
   * six times {@code gateway.authorization_interval}, and when the grant of that name is revoked.
   */
  public Routes exposePresence(FriendSource source) {
    expose(OnlinePlayers.KIND);
    friendSource = source;
    return this;
  }

  /**
   * Serves class path resources to everyone, with {@code index.html} at {@code /}.
   *
   * @param directory a directory relative to {@code anchor}'s package, or absolute if it begins
   *     with a slash
   */
  public Routes serveStaticFiles(Class<?> anchor, String directory) {
    if (!directory.matches("/?[\\w-].*")) {
      throw new IllegalArgumentException("directory='" + directory + "' must name a subdirectory");
    }
    staticFiles = path -> anchor.getResource(directory.replaceFirst("/$", "") + path);
    return this;
  }

  RouteTable build(boolean hasRevocations) {
    Map<String, Route<?, ?>> routes = new HashMap<>();
    routesByKind.forEach((kind, route) -> routes.put(kind, route.build()));
    if (hasRevocations) {
      routes.putIfAbsent(Revocations.REF.kind().name(), RevocationRoute.build());
    }
    Map<String, TopicAccess<?>> topics = new HashMap<>();
    topicsByKind.forEach((kind, route) -> topics.put(kind, route.build()));
    return new RouteTable(Map.copyOf(routes), Map.copyOf(topics), friendSource, staticFiles);
  }
}
