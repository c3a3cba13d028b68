package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** What a workload actor does as a match or as one of its sessions. */
interface MatchRole {
  void start(ActorContext<WorkloadMessage, SessionReply> context);

  void handle(ActorContext<WorkloadMessage, SessionReply> context, TickMessage message);

  /** Continues a replicated actor that has sent the ticks below {@code tickCount}. */
  default void skipTicks(long tickCount) {}

  void save(WireWriter writer);

  void restore(WireReader reader);
}
