package io.kinetra.gateway;

import io.kinetra.events.EventPage;
import io.kinetra.events.TopicKind;
import io.kinetra.events.TopicMessage;
import io.kinetra.gateway.auth.Authorizer;
import io.kinetra.gateway.auth.RouteCall;
import io.kinetra.gateway.protocol.BinaryValue;
import io.kinetra.gateway.route.Route;
import io.kinetra.gateway.route.TopicAccess;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * What clients may do with the topics of one kind. They may subscribe to those that their tokens
 * allow. The functions given here follow the rules of {@link ActorRoute}.
 */
public final class TopicRoute<E> {
  private final TopicKind<E> kind;
  private final ActorRoute<TopicMessage, EventPage> route;
  private Route.Renderer<E> renderer = new Route.Renderer<>((call, event) -> event, false);
  private boolean isOwnerOnly;

  TopicRoute(TopicKind<E> kind, ActorRoute<TopicMessage, EventPage> route) {
    this.kind = kind;
    this.route = route;
    route.renderWith(page -> Map.of("cursor", HexFormat.of().formatHex(page.start().toBytes())));
  }

  /** Adds a method that appends the result of {@code toEvent}, and replies with its cursor. */
  public <B> TopicRoute<E> addJsonMethod(
      String name, Class<B> bodyType, BiFunction<RouteCall, B, ? extends E> toEvent) {
    route.addJsonMethod(name, bodyType, toEvent.andThen(kind::createAppend));
    return this;
  }

  /** Like {@link #addJsonMethod}, for a body of any bytes. */
  public TopicRoute<E> addBinaryMethod(
      String name, BiFunction<RouteCall, byte[], ? extends E> toEvent) {
    route.addBinaryMethod(name, toEvent.andThen(kind::createAppend));
    return this;
  }

  /**
   * Makes each topic one player's inbox. A player subscribes only to the topic whose name is the
   * player's id, and reaches that one without a claim in the token.
   */
  public TopicRoute<E> restrictToOwner() {
    isOwnerOnly = true;
    return this;
  }

  /** See {@link ActorRoute#authorizeWith}. While a grant is missing, the events wait in the log. */
  public TopicRoute<E> authorizeWith(Authorizer hook) {
    route.authorizeWith(hook);
    return this;
  }

  /** Converts events before Jackson writes them. An event that cannot be written is a gap. */
  public TopicRoute<E> renderWith(Function<? super E, ?> toJsonValue) {
    renderer = new Route.Renderer<>((call, event) -> toJsonValue.apply(event), false);
    return this;
  }

  /** Like {@link #renderWith}, but at the cost of one conversion for each subscriber. */
  public TopicRoute<E> renderJsonForCaller(BiFunction<RouteCall, ? super E, ?> toJsonValue) {
    renderer = new Route.Renderer<>(toJsonValue, true);
    return this;
  }

  /** Encodes events in place of JSON. {@code toBytes} must not change an array that it returned. */
  public TopicRoute<E> renderBytesWith(Function<? super E, byte[]> toBytes) {
    return renderWith(event -> new BinaryValue(toBytes.apply(event)));
  }

  TopicAccess<E> build() {
    return new TopicAccess<>(kind, renderer, isOwnerOnly);
  }
}
