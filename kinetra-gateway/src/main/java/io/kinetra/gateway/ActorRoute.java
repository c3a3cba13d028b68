package io.kinetra.gateway;

import com.fasterxml.jackson.databind.ObjectReader;
import io.kinetra.api.ActorKind;
import io.kinetra.gateway.auth.Authorizer;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RouteCall;
import io.kinetra.gateway.protocol.BinaryValue;
import io.kinetra.gateway.protocol.Json;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.Route;
import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What clients may do with the actors of one kind. A client never supplies a message itself: each
 * method builds it from the body and the authenticated caller. The functions given here run on the
 * gateway's I/O threads, so they must be thread-safe and not block.
 */
public final class ActorRoute<M, R> {
  private final ActorKind<M, R> kind;
  private final Map<String, BiFunction<RouteCall, Payload, M>> methods = new HashMap<>();
  private Route.Renderer<R> renderer = new Route.Renderer<>((call, value) -> value, false);
  private @Nullable Authorizer authorizer;
  private @Nullable Function<Caller, ? extends M> toConnectMessage;
  private @Nullable Function<Caller, ? extends M> toDisconnectMessage;
  private boolean connectsEachPlayer;
  private boolean isCreateAllowed;
  private boolean isWatchAllowed;
  private @Nullable M refreshMessage;

  ActorRoute(ActorKind<M, R> kind) {
    this.kind = kind;
  }

  /**
   * Adds a method whose body Jackson reads as {@code bodyType}. Every field is required unless it
   * is an {@code Optional} or {@code @Nullable}, which is how a later version adds one. An {@link
   * IllegalArgumentException} from the body's constructor or from {@code toMessage} refuses the
   * call as malformed; {@code toMessage} may also throw a {@link RefusedException}.
   */
  public <B> ActorRoute<M, R> addMethod(
      String name, Class<B> bodyType, BiFunction<Caller, B, ? extends M> toMessage) {
    return addJsonMethod(name, bodyType, (call, body) -> toMessage.apply(call.caller(), body));
  }

  /** Adds a method that ignores its body. */
  public ActorRoute<M, R> addMethod(String name, Function<Caller, ? extends M> toMessage) {
    return putMethod(name, (call, body) -> toMessage.apply(call.caller()));
  }

  /**
   * Like {@link #addMethod(String, Class, BiFunction)}, but {@code toMessage} also gets the actor's
   * name.
   */
  public <B> ActorRoute<M, R> addJsonMethod(
      String name, Class<B> bodyType, BiFunction<RouteCall, B, ? extends M> toMessage) {
    ObjectReader reader = Json.MAPPER.readerFor(bodyType);
    Class<B> boxedType = toBoxedType(bodyType);
    return putMethod(
        name, (call, body) -> toMessage.apply(call, boxedType.cast(body.read(reader))));
  }

  /**
   * Adds a method whose {@code toMessage} gets the body's bytes, such as Protobuf, and refuses them
   * as in {@link #addJsonMethod}.
   */
  public ActorRoute<M, R> addBinaryMethod(
      String name, BiFunction<RouteCall, byte[], ? extends M> toMessage) {
    return putMethod(name, (call, body) -> toMessage.apply(call, body.copyBytes()));
  }

  @SuppressWarnings("unchecked") // Both long.class and Long.class have the type Class<Long>.
  private static <B> Class<B> toBoxedType(Class<B> type) {
    return (Class<B>) MethodType.methodType(type).wrap().returnType();
  }

  private ActorRoute<M, R> putMethod(String name, BiFunction<RouteCall, Payload, M> method) {
    if (methods.putIfAbsent(checkName("name", name), method) != null) {
      throw new IllegalArgumentException("method name=" + name + " is already defined");
    }
    return this;
  }

  /** Lets players create the actors that their tokens name; administrators always may. */
  public ActorRoute<M, R> allowCreate() {
    isCreateAllowed = true;
    return this;
  }

  /** Lets clients receive what the actors publish. Each update must be a complete state. */
  public ActorRoute<M, R> allowWatch() {
    isWatchAllowed = true;
    return this;
  }

  /**
   * Allows watches of actors that publish only on a change. Whenever a gateway begins to watch an
   * activation, it sends {@code message}, upon which the actor should publish its state.
   */
  public ActorRoute<M, R> allowWatch(M message) {
    refreshMessage = message;
    return allowWatch();
  }

  /** Converts replies and updates before Jackson writes them; by default they are written as is. */
  public ActorRoute<M, R> renderWith(Function<? super R, ?> toJsonValue) {
    renderer = new Route.Renderer<>((call, value) -> toJsonValue.apply(value), false);
    return this;
  }

  /**
   * Converts replies and updates for each recipient, as for cards that only their holder sees. It
   * replaces {@link #renderWith}, and costs one conversion per client instead of one per gateway.
   */
  public ActorRoute<M, R> renderForCaller(BiFunction<Caller, ? super R, ?> toJsonValue) {
    return renderJsonForCaller((call, value) -> toJsonValue.apply(call.caller(), value));
  }

  /** Like {@link #renderForCaller}, but {@code toJsonValue} also gets the actor's name. */
  public ActorRoute<M, R> renderJsonForCaller(BiFunction<RouteCall, ? super R, ?> toJsonValue) {
    renderer = new Route.Renderer<>(toJsonValue, true);
    return this;
  }

  /**
   * Encodes replies and updates in place of JSON. Clients of HTTP and of the JSON protocol get the
   * bytes as a Base64 string. {@code toBytes} must not change an array that it has returned.
   */
  public ActorRoute<M, R> renderBytesWith(Function<? super R, byte[]> toBytes) {
    renderer = new Route.Renderer<>((call, value) -> new BinaryValue(toBytes.apply(value)), false);
    return this;
  }

  /**
   * Like {@link #renderBytesWith}, but for each recipient, at the cost of {@link #renderForCaller}.
   */
  public ActorRoute<M, R> renderBytesForCaller(BiFunction<RouteCall, ? super R, byte[]> toBytes) {
    renderer =
        new Route.Renderer<>((call, value) -> new BinaryValue(toBytes.apply(call, value)), true);
    return this;
  }

  /**
   * Consults {@code hook} before a player reaches an actor: for each HTTP request, and on a
   * WebSocket once per actor and {@code gateway.authorization_interval}. A refusal ends a watch.
   */
  public ActorRoute<M, R> authorizeWith(Authorizer hook) {
    authorizer = hook;
    return this;
  }

  /**
   * Tells an actor that a client has begun to watch it. The message is repeated to each new
   * activation and every {@code gateway.presence_interval}, so it must be idempotent; when the
   * repetitions stop, the client's gateway has failed.
   */
  public ActorRoute<M, R> sendOnConnect(Function<Caller, ? extends M> toMessage) {
    toConnectMessage = toMessage;
    return this;
  }

  /** Tells an actor that a client has ended its watch or closed its WebSocket. */
  public ActorRoute<M, R> sendOnDisconnect(Function<Caller, ? extends M> toMessage) {
    toDisconnectMessage = toMessage;
    return this;
  }

  /**
   * Also sends the connect and disconnect messages of each player's WebSocket to the actor whose
   * name is the player's id, without a watch.
   */
  public ActorRoute<M, R> connectEachPlayer() {
    connectsEachPlayer = true;
    return this;
  }

  Route<M, R> build() {
    return new Route<>(
        kind,
        Map.copyOf(methods),
        isCreateAllowed,
        isWatchAllowed,
        refreshMessage,
        renderer,
        authorizer,
        new Route.ConnectionEvents<>(toConnectMessage, toDisconnectMessage, connectsEachPlayer));
  }

  static String checkName(String parameter, String name) {
    if (!name.matches("[\\w.-]{1,64}")) {
      throw new IllegalArgumentException(
          parameter + "='" + name + "' must be 1 to 64 letters, digits, '_', '.' or '-'");
    }
    return name;
  }
}
