package io.kinetra.gateway.auth;

/**
 * Who reaches which actor, as a route's functions see it.
 *
 * @param actorName the actor's name without its kind
 */
public record RouteCall(Caller caller, String actorName) {}
