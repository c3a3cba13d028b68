package io.kinetra.system;

import io.kinetra.events.Revocations;

/** The cases of {@link RevocationOutageTest}, if only a read has preceded the outage. */
class UnsavedRevocationOutageTest extends RevocationOutageTest {
  @Override
  Revocations.Command createFirstRequest() {
    return new Revocations.Read(false);
  }
}
