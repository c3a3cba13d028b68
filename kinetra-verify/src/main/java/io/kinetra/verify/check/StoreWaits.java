package io.kinetra.verify.check;

import io.kinetra.api.StopReason;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.verify.model.FailureHistory.Stall;
import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.stream.Stream;

/**
 * Finds what a stalled store explains for one shard's replicated names. A name needs the store to
 * begin and to end, after a greater failure, and while its host has no backup. Otherwise it must
 * answer, move and fail over without the store.
 */
final class StoreWaits {
  /** A failed store call is repeated within this time. */
  private static final long RETRY_NANOS = 2 * Limits.SECOND;

  /** A name opens its row within this time after its first output. */
  private static final long OPEN_NANOS = Limits.SECOND;

  private static final class NameState {
    /** When the first output arrived since the name's last stop that needs the store. */
    long servingNanos = Limits.NEVER;

    long stoppedToken;
  }

  private final CheckContext context;
  private final ClusterStage cluster;
  private final Long2ObjectOpenHashMap<NameState> statesByName = new Long2ObjectOpenHashMap<>();

  StoreWaits(CheckContext context, ClusterStage cluster) {
    this.context = context;
    this.cluster = cluster;
  }

  void onStep(NameEvent.Replica event) {
    ReplicaStep step = event.step();
    NameState state = getState(step.nameId());
    if (step.kind() == ReplicaStep.Kind.RECEIVED
        && step.version().writerToken() > state.stoppedToken) {
      state.servingNanos = Math.min(state.servingNanos, event.timeNanos());
    }
  }

  void onTransition(NameEvent.Transition transition) {
    StopReason reason = transition.stopReason();
    if (context.getManifest().checks().isReplicated()
        && reason != null
        && reason != StopReason.LOST
        && reason != StopReason.MIGRATED) {
      NameState state = getState(transition.activation().nameId);
      state.servingNanos = Limits.NEVER;
      state.stoppedToken = transition.activation().fencingToken;
    }
  }

  boolean explainsCall(NameEvent.Call call) {
    return listStalls(call.startNanos() - RETRY_NANOS, call.timeNanos())
        .anyMatch(stall -> needsStore(getState(call.nameId()), stall, call.timeNanos()));
  }

  /** Returns whether the move of {@code origin} needed the store, which stalled. */
  boolean explainsMove(Activation origin, long endNanos) {
    return listStalls(origin.stateNanos - RETRY_NANOS, endNanos)
        .anyMatch(stall -> needsStore(getState(origin.nameId), stall, endNanos));
  }

  /** Returns the stalls that had not ended at the first time, and had begun at the second. */
  private Stream<Stall> listStalls(long minEndNanos, long maxStartNanos) {
    return cluster.getFailures().getStalls().stream()
        .filter(stall -> context.getManifest().checks().isReplicated())
        .filter(stall -> stall.endNanos() >= minEndNanos && stall.startNanos() <= maxStartNanos);
  }

  private boolean needsStore(NameState state, Stall stall, long timeNanos) {
    return state.servingNanos > stall.startNanos() - OPEN_NANOS
        || context.getManifest().checks().startsAtOldWireVersion()
        || !cluster
            .getTruth()
            .holdsThroughout(
                Math.max(state.servingNanos, stall.startNanos() - Disturbances.AFTERMATH_NANOS),
                timeNanos,
                situation -> situation.hosts().cardinality() > 1)
        || new FailureBursts(context, cluster).hasGreaterFailure(state.servingNanos, timeNanos);
  }

  private NameState getState(long nameId) {
    return statesByName.computeIfAbsent(nameId, unused -> new NameState());
  }
}
