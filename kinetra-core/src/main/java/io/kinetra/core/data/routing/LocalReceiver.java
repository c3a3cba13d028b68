package io.kinetra.core.data.routing;

import io.kinetra.api.Refusal;
import io.kinetra.core.wire.Envelope;
import org.jspecify.annotations.Nullable;

/** Takes the messages that a node sends to itself, without the encoding that a link needs. */
public interface LocalReceiver {
  /**
   * Handles {@code envelope} as if it had come over a link, but returns a refusal instead of
   * sending it.
   */
  @Nullable Refusal receiveLocally(Envelope envelope);
}
