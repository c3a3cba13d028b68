package io.kinetra.core.control;

import io.kinetra.core.cluster.NodeIdentity;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.membership.Membership;
import io.kinetra.core.random.SeededRandom;

/** The collaborators that all parts of one control loop share. */
public record ControlContext(
    NodeIdentity identity,
    ControlConfig config,
    Messenger messenger,
    Membership membership,
    SeededRandom random,
    EventSink events) {

  public long selfAddress() {
    return identity.address();
  }

  public void send(long destination, ControlMessage message) {
    messenger.send(destination, message);
  }
}
