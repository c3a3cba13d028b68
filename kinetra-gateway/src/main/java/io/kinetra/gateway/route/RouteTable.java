package io.kinetra.gateway.route;

import java.net.URL;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * All that a gateway serves.
 *
 * @param staticFiles maps a validated path that begins with a slash to its resource, or null
 */
public record RouteTable(
    Map<String, Route<?, ?>> routesByKind, Function<String, @Nullable URL> staticFiles) {}
