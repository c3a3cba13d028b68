package io.kinetra.core.actor;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * All facts from which a host judges a moved state. A recording has them, so a replay judges alike.
 *
 * @param isRefusable whether the sender keeps the actor running if this host refuses the state
 * @param mayDiscard whether an operator has allowed the loss of the sender's new components
 * @param startFailure why the state has failed to start and is only to be held, or empty
 * @param sessions the encoded {@link InputSessions} that move with the state
 */
public record StateArrival(
    StateTypes types,
    boolean isRefusable,
    boolean mayDiscard,
    String startFailure,
    byte[] sessions) {
  public StateArrival(StateTypes types, boolean isRefusable, boolean mayDiscard) {
    this(types, isRefusable, mayDiscard, "", StateTypes.NO_BYTES);
  }

  /** Returns the types with which the state leaves again if it stays unchanged. */
  StateTypes getForwardedTypes() {
    return new StateTypes(types.types(), types.isTyped(), types.senderSchema(), mayDiscard);
  }

  public static StateArrival read(WireReader reader) {
    return new StateArrival(
        StateTypes.read(reader),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readString(),
        reader.readBytes());
  }

  public void write(WireWriter writer) {
    types
        .write(writer)
        .writeBoolean(isRefusable)
        .writeBoolean(mayDiscard)
        .writeString(startFailure)
        .writeBytes(sessions);
  }
}
