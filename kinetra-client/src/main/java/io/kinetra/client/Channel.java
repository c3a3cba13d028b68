package io.kinetra.client;

import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.MalformedFrameException;

/** One watch, one subscription, or the inputs to one actor. It outlives the connections. */
abstract class Channel {
  final long number;
  final String actor;
  final Parts parts = new Parts();

  Channel(long number, String actor) {
    this.number = number;
    this.actor = actor;
  }

  /** Handles a frame of this channel, or throws a {@link MalformedFrameException}. */
  abstract void handleFrame(GatewayFrame frame);

  /** Forgets what belongs to the connection. */
  abstract void detach();

  MalformedFrameException createViolation(GatewayFrame frame) {
    return new MalformedFrameException(
        "the channel of actor=" + actor + " expects no such " + frame.getClass().getSimpleName());
  }
}
