package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.event.RegistrationEvent;
import java.util.List;

/** A release or a grant, on the event's node, of the registration with {@code fencingToken}. */
public record RegistrationStep(Records.Name name, long fencingToken, RegistrationEvent event) {
  private static final List<RegistrationEvent> EVENTS = List.of(RegistrationEvent.values());

  public static RegistrationStep read(TraceEvent event) {
    WireReader body = event.openBody();
    return new RegistrationStep(Records.Name.read(body), body.readLong(), body.readChoice(EVENTS));
  }
}
