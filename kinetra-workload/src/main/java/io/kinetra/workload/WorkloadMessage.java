package io.kinetra.workload;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;

/** Any message to a workload actor. */
sealed interface WorkloadMessage extends IdentifiedMessage permits SessionMessage, TickMessage {
  Codec<WorkloadMessage> CODEC = Codecs.forType(WorkloadMessage.class);

  /** Returns the addressed name, which the actor compares with its own. */
  long nameId();

  /** Returns the bytes that bring the encoded message to the scenario's payload size. */
  byte[] padding();
}
