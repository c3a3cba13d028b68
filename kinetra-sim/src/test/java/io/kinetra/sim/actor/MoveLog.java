package io.kinetra.sim.actor;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import java.util.ArrayList;
import java.util.List;

/** Collects the names of the actors that stop for a move, and of those that do not move intact. */
final class MoveLog implements EventSink {
  final List<String> stoppedNames = new ArrayList<>();
  final List<String> lostNames = new ArrayList<>();

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      StopReason stopReason) {
    if (stopReason == StopReason.MIGRATED) {
      stoppedNames.add(key.getName());
    }
  }

  @Override
  public void onMoveFailure(
      long nowNanos, String kindName, ActorKey key, long token, String reason) {
    lostNames.add(key.getName());
  }
}
