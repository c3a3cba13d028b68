package io.kinetra.core.control;

import io.kinetra.core.control.membership.Membership;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.ControlMessage;

/** The collaborators that all parts of one control loop share. */
public record ControlContext(
    NodeIdentity identity,
    ControlConfig config,
    Messenger messenger,
    Membership membership,
    SeededRandom random,
    EventSink events,
    StoreIdMemory storeIds) {
  public ControlContext(
      NodeIdentity identity,
      ControlConfig config,
      Messenger messenger,
      Membership membership,
      SeededRandom random,
      EventSink events) {
    this(
        identity,
        config,
        messenger,
        membership,
        random,
        events,
        new StoreIdMemory(identity.storeId()));
  }

  public NodeAddress selfAddress() {
    return identity.address();
  }

  public void send(NodeAddress destination, ControlMessage message) {
    messenger.send(destination, message);
  }
}
