package io.kinetra.client;

/**
 * A method of an actor's route. Keep each in a constant.
 *
 * @param <A> the type of the argument
 * @param <R> the type of the reply
 */
public record ActorMethod<A, R>(String name, BodyCodec<A> argumentCodec, BodyCodec<R> replyCodec) {
  /** Returns a method whose bodies are JSON. Either type may be {@link NoBody}. */
  public static <A, R> ActorMethod<A, R> ofJson(
      String name, Class<A> argumentType, Class<R> replyType) {
    return new ActorMethod<>(name, JsonCodec.of(argumentType), JsonCodec.of(replyType));
  }
}
