package io.kinetra.core.wire;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;

/**
 * A message that describes its sender's view to any process. It is sent in a {@link
 * RecoveryMessages.InEpoch} unless the sender's recovery epoch is 0.
 */
public interface EpochMessage extends ControlMessage {
  /** Reverses {@link #writeWithType}. */
  static EpochMessage read(WireReader reader) {
    ControlMessageType type = ControlMessageType.read(reader);
    if (type != ControlMessageType.IN_EPOCH
        && type.readBody(reader) instanceof EpochMessage message) {
      return message;
    }
    throw new MalformedMessageException("type=" + type + " has no recovery epoch");
  }
}
