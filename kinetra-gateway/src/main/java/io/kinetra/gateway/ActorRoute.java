package io.kinetra.gateway;

import com.fasterxml.jackson.databind.ObjectReader;
import io.kinetra.api.ActorKind;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Json;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What clients may do with the actors of one kind. A client never supplies a message itself: each
 * method builds it from the JSON body and the authenticated caller. The functions given here run on
 * the gateway's I/O threads, so they must be thread-safe and not block.
 */
public final class ActorRoute<M, R> {
  private final ActorKind<M, R> kind;
  private final Map<String, BiFunction<Caller, Payload, M>> methods = new HashMap<>();
  private Function<? super R, ?> renderer = value -> value;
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
    ObjectReader reader = Json.MAPPER.readerFor(bodyType);
    return putMethod(
        name, (caller, body) -> toMessage.apply(caller, bodyType.cast(body.read(reader))));
  }

  /** Adds a method that ignores its body. */
  public ActorRoute<M, R> addMethod(String name, Function<Caller, ? extends M> toMessage) {
    return putMethod(name, (caller, body) -> toMessage.apply(caller));
  }

  private ActorRoute<M, R> putMethod(String name, BiFunction<Caller, Payload, M> method) {
    if (methods.putIfAbsent(Routes.checkName("name", name), method) != null) {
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
    renderer = toJsonValue;
    return this;
  }

  public ActorKind<M, R> getKind() {
    return kind;
  }

  public boolean isCreateAllowed() {
    return isCreateAllowed;
  }

  public boolean isWatchAllowed() {
    return isWatchAllowed;
  }

  public @Nullable M getRefreshMessage() {
    return refreshMessage;
  }

  /** Returns the message of one call, or throws a {@link RefusedException}. */
  public M createMessage(String methodName, Caller caller, Payload body) {
    BiFunction<Caller, Payload, M> method = methods.get(methodName);
    if (method == null) {
      throw new RefusedException(
          Reason.UNKNOWN_METHOD, "method must be one of " + new TreeSet<>(methods.keySet()));
    }
    try {
      return method.apply(caller, body);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the value that Jackson writes for a reply or an update. */
  public Object render(R value) {
    return renderer.apply(value);
  }
}
