package io.kinetra.gateway.route;

import io.kinetra.events.OnlinePlayers;
import io.kinetra.gateway.auth.FriendSource;
import java.net.URL;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * All that a gateway serves.
 *
 * @param topicsByKind the routes that are topics
 * @param friendSource null unless presence is exposed
 * @param staticFiles maps a validated path that begins with a slash to its resource, or null
 */
public record RouteTable(
    Map<String, Route<?, ?>> routesByKind,
    Map<String, TopicAccess<?>> topicsByKind,
    @Nullable FriendSource friendSource,
    Function<String, @Nullable URL> staticFiles) {
  /** Returns whether each name of the kind belongs to the player with that id. */
  public boolean isOwnerOnly(String kindName) {
    TopicAccess<?> topic = topicsByKind.get(kindName);
    return topic == null
        ? friendSource != null && kindName.equals(OnlinePlayers.KIND.name())
        : topic.isOwnerOnly();
  }
}
