package io.kinetra.workload;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Records how the activations of the {@link InputActors} end, on all nodes of one simulation. */
final class ActivationHistory implements EventSink {
  private enum Status {
    RUNNING,
    /** It was passivated, moved or drained. */
    STOPPED,
    /** It crashed, failed or was fenced. */
    ABORTED
  }

  /** By actor name, then by fencing token. */
  private final Map<String, Map<Long, Status>> statuses = new TreeMap<>();

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    if (!kindName.startsWith(InputActors.KIND_PREFIX)) {
      return;
    }
    Map<Long, Status> activations = getActivations(key.getName());
    if (event == ActorEvent.STARTED) {
      // A predecessor without a stop event has crashed, or is fenced by this activation.
      activations.replaceAll((token, status) -> status == Status.RUNNING ? Status.ABORTED : status);
      activations.put(fencingToken, Status.RUNNING);
    } else if (stopReason == StopReason.LOST || stopReason == StopReason.FAILED) {
      activations.put(fencingToken, Status.ABORTED);
    } else if (stopReason != null) {
      activations.replace(fencingToken, Status.RUNNING, Status.STOPPED);
    }
  }

  /** Records an exception of a handler. Its stop event follows only after the last write. */
  void recordFailure(String actorName, long fencingToken) {
    getActivations(actorName).put(fencingToken, Status.ABORTED);
  }

  /** Returns whether the activation with {@code fencingToken} has crashed, failed or was fenced. */
  boolean isAborted(String actorName, long fencingToken) {
    return getActivations(actorName).get(fencingToken) == Status.ABORTED;
  }

  private Map<Long, Status> getActivations(String actorName) {
    return statuses.computeIfAbsent(actorName, name -> new TreeMap<>());
  }
}
