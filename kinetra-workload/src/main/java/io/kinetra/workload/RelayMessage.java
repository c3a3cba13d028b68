package io.kinetra.workload;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;

/**
 * A one-way message to a {@link Relay}.
 *
 * @param fencingToken that of the sending activation, or 0 if a node has sent it
 */
record RelayMessage(int sender, long oneWayId, long fencingToken) implements IdentifiedMessage {
  static final Codec<RelayMessage> CODEC = Codecs.forType(RelayMessage.class);
}
