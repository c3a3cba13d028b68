package io.kinetra.api;

/**
 * A message that names its own reply type, for {@link ActorSystem#request}:
 *
 * <pre>{@code
 * record Buy(String item) implements Command, Request<Command, Receipt> {}
 * }</pre>
 *
 * @param <M> the kind's message type, which the implementing record must also have
 * @param <T> the reply to this message: the kind's reply type, or one of its subtypes
 */
public interface Request<M, T> {
  /** Answers this request; unlike {@link Reply#send}, it accepts no other request's reply. */
  default void sendReply(Reply<? super T> reply, T value) {
    reply.send(value);
  }

  /** Returns this request as the kind's message type. */
  @SuppressWarnings("unchecked") // The kind's codec refuses a request that is no M.
  default M toMessage() {
    return (M) this;
  }

  /** Returns {@code outcome} with this request's reply type; another reply makes it unknown. */
  @SuppressWarnings("unchecked") // Only Ok holds a value, and its class is checked.
  default Outcome<T> narrowOutcome(Outcome<? super T> outcome) {
    Class<?> replyType = ReplyTypes.INSTANCE.get(getClass());
    if (outcome instanceof Outcome.Ok<?> ok && !replyType.isInstance(ok.value())) {
      return new Outcome.Unknown<>(
          "the actor replied with "
              + ok.value().getClass().getSimpleName()
              + ", expected "
              + replyType.getSimpleName(),
          true);
    }
    return (Outcome<T>) outcome;
  }
}
