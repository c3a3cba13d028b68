package io.kinetra.workload;

import io.kinetra.api.Codecs;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.Scenario;

/** The bytes that bring a workload message to the scenario's payload size. */
final class Padding {
  private Padding() {}

  /** Returns the padding for messages like {@code typical}, which has none. No byte run repeats. */
  static byte[] create(Scenario scenario, WorkloadMessage typical) {
    int typicalLength = Codecs.toBytes(WorkloadMessage.CODEC, typical).length;
    byte[] padding = new byte[Math.max(0, scenario.workload().payloadBytes() - typicalLength)];
    for (int i = 0; i < padding.length; i++) {
      padding[i] = (byte) SeededRandom.mix(i);
    }
    return padding;
  }
}
