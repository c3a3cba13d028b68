package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;

/** A watch or a subscription: each connection opens it with one frame, and a refusal ends it. */
abstract class ReceiverChannel extends Channel {
  ReceiverChannel(long number, String actor) {
    super(number, actor);
  }

  abstract ClientFrame createOpenFrame();

  abstract void reportRefusal(RawOutcome refusal);
}
