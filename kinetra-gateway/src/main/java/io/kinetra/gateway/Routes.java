package io.kinetra.gateway;

import io.kinetra.api.ActorKind;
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
    if (routesByKind.putIfAbsent(checkName("kind", kind.name()), route) != null) {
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

  /** Returns the route of the kind called {@code kindName}, or null. */
  public @Nullable ActorRoute<?, ?> findRoute(String kindName) {
    return routesByKind.get(kindName);
  }

  /** Returns the resource for a validated {@code path} that begins with a slash, or null. */
  public @Nullable URL findStaticFile(String path) {
    return staticFiles.apply(path);
  }

  static String checkName(String parameter, String name) {
    if (!name.matches("[\\w.-]{1,64}")) {
      throw new IllegalArgumentException(
          parameter + "='" + name + "' must be 1 to 64 letters, digits, '_', '.' or '-'");
    }
    return name;
  }
}
