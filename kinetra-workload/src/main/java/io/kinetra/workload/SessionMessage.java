package io.kinetra.workload;

import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;

/**
 * A message to a session actor.
 *
 * @param nameId the addressed name, which the actor compares with its own
 * @param fanOut the number of one-way messages that the actor sends when it handles this one
 * @param isTraced whether the name is in the sample
 * @param padding brings the encoded message to the scenario's payload size
 */
@SuppressWarnings("ArrayRecordComponent")
record SessionMessage(
    int sender,
    long oneWayId,
    long sequence,
    long nameId,
    int fanOut,
    boolean isTraced,
    byte[] padding)
    implements WorkloadMessage {

  /** The size of the other components varies with their values; it is measured with this one. */
  private static final long TYPICAL_SEQUENCE = 100_000;

  /** Returns the padding of every message of a scenario. */
  static byte[] createPadding(Scenario scenario) {
    WorkloadSpec spec = scenario.workload();
    SessionMessage typical =
        new SessionMessage(
            scenario.cluster().nodeCount() / 2,
            NO_ID,
            TYPICAL_SEQUENCE,
            spec.actorCount() / 2,
            0,
            false,
            new byte[0]);
    return Padding.create(scenario, typical);
  }
}
