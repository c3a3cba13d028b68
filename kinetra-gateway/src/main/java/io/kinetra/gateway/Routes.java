package io.kinetra.gateway;

import io.kinetra.api.ActorKind;
import io.kinetra.gateway.route.Route;
import io.kinetra.gateway.route.RouteTable;
import java.net.URL;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The actor kinds and static files that a gateway serves. */
public final class Routes {
  private final Map<String, ActorRoute<?, ?>> routesByKind = new HashMap<>();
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

  RouteTable build() {
    Map<String, Route<?, ?>> routes = new HashMap<>();
    routesByKind.forEach((kind, route) -> routes.put(kind, route.build()));
    return new RouteTable(Map.copyOf(routes), staticFiles);
  }
}
