package io.kinetra.gateway.route;

import io.kinetra.events.TopicKind;

/**
 * How clients get the events of one kind of topic.
 *
 * @param isOwnerOnly whether a player subscribes only to the topic that has the player's id as its
 *     name
 */
public record TopicAccess<E>(TopicKind<E> kind, Route.Renderer<E> renderer, boolean isOwnerOnly) {}
