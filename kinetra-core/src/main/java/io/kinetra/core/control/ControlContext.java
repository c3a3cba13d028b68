package io.kinetra.core.control;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.membership.Membership;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.view.MemberProfile;

/** The collaborators that all parts of one control loop share. */
public record ControlContext(
    long selfAddress,
    int machineId,
    MemberProfile profile,
    ControlConfig config,
    Messenger messenger,
    Membership membership,
    SeededRandom random,
    EventSink events) {

  public void send(long destination, ControlMessage message) {
    messenger.send(destination, message);
  }
}
