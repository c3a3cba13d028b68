package io.kinetra.system;

import io.kinetra.events.Revocations;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cases of {@link RevocationOutageTest}, if only a read has preceded the outage. */
class UnsavedRevocationOutageTest extends RevocationOutageTest {
  private static final String JOIN_FAILURE =
      "a gateway that joins during the outage does not serve within 30 s";

  @Override
  Revocations.Command createFirstRequest() {
    return new Revocations.Read(false);
  }

  @Test
  @Override
  @ExpectedToFail(value = JOIN_FAILURE, withExceptions = AssertionError.class)
  void stopsTheGatewayBeforeAnAnswerIfTheHostCrashesDuringTheOutage() {
    super.stopsTheGatewayBeforeAnAnswerIfTheHostCrashesDuringTheOutage();
  }

  @Test
  @Override
  @ExpectedToFail(value = JOIN_FAILURE, withExceptions = AssertionError.class)
  void stopsTheGatewayBeforeAnAnswerIfTheHostIsKilledDuringTheOutage() {
    super.stopsTheGatewayBeforeAnAnswerIfTheHostIsKilledDuringTheOutage();
  }

  @Test
  @Override
  @ExpectedToFail(value = JOIN_FAILURE, withExceptions = AssertionError.class)
  void letsAGatewayJoinWhileARevocationIsUnsaved() {
    super.letsAGatewayJoinWhileARevocationIsUnsaved();
  }

  @Test
  @Override
  @ExpectedToFail(
      value = "a read during the outage is refused",
      withExceptions = AssertionError.class)
  void reusesNoVersionThatACrashHasLost() {
    super.reusesNoVersionThatACrashHasLost();
  }
}
