package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.trace.CheckSettings;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.verify.model.FailureHistory.Stall;
import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds what a stalled store explains for one shard's replicated names. A name needs the store to
 * begin and to end, after a recovery or a greater failure of its own host and holder, and while its
 * host has no backup or its holders refuse its state. Otherwise it must answer, move and fail over
 * without the store.
 */
final class StoreWaits {
  /** A failed store call is repeated within this time. */
  private static final long RETRY_NANOS = 2 * Limits.SECOND;

  /** A name opens its row within this time after its first output. */
  private static final long OPEN_NANOS = Limits.SECOND;

  /**
   * Within a second, a host repeats a refused copy or its search for a holder. Then a row opens.
   */
  private static final long OFFER_NANOS = Limits.SECOND + OPEN_NANOS;

  private static final class NameState {
    /** When the first output arrived since the name's last stop that needs the store. */
    long servingNanos = Limits.NEVER;

    /** When its latest output arrived outside a stall. */
    long lastOutputNanos = Limits.LONG_AGO;

    /** When its holders last refused a state. */
    long refusalNanos = Limits.LONG_AGO;

    long stoppedToken;
  }

  private final CheckContext context;
  private final ClusterStage cluster;
  private final NameTable names;
  private final StateHosts hosts;
  private int checkedDrainCount;
  private final Long2ObjectOpenHashMap<NameState> statesByName = new Long2ObjectOpenHashMap<>();

  StoreWaits(CheckContext context, ClusterStage cluster, NameTable names, StateHosts hosts) {
    this.names = names;
    this.hosts = hosts;
    this.context = context;
    this.cluster = cluster;
  }

  void onStep(NameEvent.Replica event) {
    ReplicaStep step = event.step();
    NameState state = getState(step.nameId());
    if (step.kind() == ReplicaStep.Kind.UNCOPIED) {
      state.refusalNanos = event.timeNanos();
    }
    if (step.kind() == ReplicaStep.Kind.RECEIVED
        && step.version().writerToken() > state.stoppedToken) {
      state.servingNanos = Math.min(state.servingNanos, event.timeNanos());
      if (listStalls(event.timeNanos() - RETRY_NANOS, event.timeNanos()).findAny().isEmpty()) {
        state.lastOutputNanos = event.timeNanos();
      }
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

  /** The registry needs no store, and a wait for the store is no overload. */
  boolean explainsCall(NameEvent.Call call) {
    return !call.isLookup()
        && call.refusal() != Refusal.OVERLOADED
        && listStalls(call.startNanos() - RETRY_NANOS, call.timeNanos())
            .anyMatch(stall -> needsStore(call.nameId(), stall, call.timeNanos()));
  }

  /**
   * Returns when the store was back after the stalls that the move of {@code origin} met before
   * {@code endNanos}: {@link Limits#LONG_AGO} if it needed none, and {@link Limits#NEVER} if one
   * lasts.
   */
  long findWaitEndNanos(Activation origin, long endNanos) {
    return listStalls(origin.stateNanos - RETRY_NANOS, endNanos)
        .filter(stall -> needsStore(origin.nameId, stall, endNanos))
        .mapToLong(Stall::endNanos)
        .max()
        .orElse(Limits.LONG_AGO);
  }

  /** Tells each drain that failed before {@code nowNanos} whether its actors needed the store. */
  void checkDrains(long nowNanos) {
    List<DrainChecker.StalledDrain> drains = cluster.getDrains().getStalledDrains();
    for (;
        checkedDrainCount < drains.size() && drains.get(checkedDrainCount).endNanos() < nowNanos;
        checkedDrainCount++) {
      DrainChecker.StalledDrain drain = drains.get(checkedDrainCount);
      if (names.listActivations(drain.node()).anyMatch(actor -> delaysDrain(actor, drain))) {
        drain.needsStore().set(true);
      }
    }
  }

  /** A replicated actor that has ended is no excuse, since its holders can complete its row. */
  private boolean delaysDrain(Activation actor, DrainChecker.StalledDrain drain) {
    CheckSettings checks = context.getManifest().checks();
    long endNanos = actor.hasEnded() ? actor.stateNanos : actor.process.getEndNanos();
    return drain.stalls().stream()
        .filter(stall -> endNanos >= stall.startNanos() - RETRY_NANOS)
        .anyMatch(
            stall ->
                actor.nameId >= 0 && checks.isReplicated()
                    ? (!actor.hasEnded() || actor.stopReason == StopReason.MIGRATED)
                        && needsStore(actor.nameId, stall, drain.endNanos())
                    : actor.nameId < 0 || !checks.hasStorelessSessions());
  }

  /** Returns the stalls that had not ended at the first time, and had begun at the second. */
  private Stream<Stall> listStalls(long minEndNanos, long maxStartNanos) {
    return cluster.getFailures().getStalls().stream()
        .filter(stall -> context.getManifest().checks().isReplicated())
        .filter(stall -> stall.endNanos() >= minEndNanos && stall.startNanos() <= maxStartNanos);
  }

  private boolean needsStore(long nameId, Stall stall, long timeNanos) {
    if (!isOnPath(nameId, stall, timeNanos)) {
      return false;
    }
    NameState state = getState(nameId);
    // A name that has answered well after a greater failure has its state and its copies again.
    long intactNanos =
        Math.max(
            state.servingNanos,
            Math.min(state.lastOutputNanos, stall.startNanos()) - Disturbances.AFTERMATH_NANOS);
    return state.servingNanos > stall.startNanos() - OPEN_NANOS
        || lacksRoomForCopies(nameId, stall, timeNanos)
        || cluster
            .getFailures()
            .hasOldWireVersionSince(stall.startNanos() - Disturbances.AFTERMATH_NANOS)
        || !cluster
            .getTruth()
            .holdsThroughout(
                Math.max(state.servingNanos, stall.startNanos() - Disturbances.AFTERMATH_NANOS),
                timeNanos,
                situation ->
                    situation.hosts().stream().filter(cluster.getViews()::isHost).limit(2).count()
                        > 1)
        || hasLostCopies(nameId, intactNanos, timeNanos);
  }

  /**
   * Returns whether a host of the name or one of its holders lacked the store. Any node may have
   * had to write if the name has no host yet, or if a node has failed or stopped.
   */
  private boolean isOnPath(long nameId, Stall stall, long timeNanos) {
    BitSet nodes = cluster.getFailures().findStalledNodes(stall);
    List<Long> hostKeys = hosts.listHostKeys(nameId);
    long startNanos = context.getMeasurement().getLookBackNanos(stall.startNanos());
    return hostKeys.isEmpty()
        || !cluster.getTruth().isOnlyPlanned(startNanos, timeNanos)
        || cluster.getTruth().hasStop(startNanos, timeNanos)
        || hostKeys.stream()
            .anyMatch(
                hostKey ->
                    nodes.get((int) (hostKey >> Integer.SIZE))
                        || cluster.getPairs().listHolders(hostKey).stream()
                            .anyMatch(holder -> holder.node() >= 0 && nodes.get(holder.node())));
  }

  /** The nodes' own reports count only if the scenario's states can fill a holder. */
  private boolean lacksRoomForCopies(long nameId, Stall stall, long timeNanos) {
    return context.getManifest().checks().mayFillHolders()
        && (lastsUntil(getState(nameId).refusalNanos, stall)
            || hosts.listHostKeys(nameId).stream()
                .map(hostKey -> cluster.getPairs().findLastFullNanos(hostKey, timeNanos))
                .anyMatch(fullNanos -> lastsUntil(fullNanos, stall)));
  }

  /** A name that has needed the store needs it again to open its row, so earlier stalls count. */
  private boolean lastsUntil(long startNanos, Stall stall) {
    long endNanos = startNanos + OFFER_NANOS;
    for (Stall earlier : cluster.getFailures().getStalls()) {
      if (earlier.endNanos() < stall.startNanos()
          && earlier.startNanos() <= endNanos
          && earlier.endNanos() >= startNanos - RETRY_NANOS) {
        endNanos = Math.max(endNanos, earlier.endNanos() + RETRY_NANOS + OFFER_NANOS);
      }
    }
    return endNanos >= stall.startNanos();
  }

  /** A recovery begins a new epoch of the store, in which every open row is written again. */
  private boolean hasLostCopies(long nameId, long intactNanos, long timeNanos) {
    FailureBursts bursts = new FailureBursts(context, cluster);
    return bursts.hasRecovery(intactNanos, timeNanos)
        || bursts.hasGreaterFailureOf(hosts.listHostKeys(nameId), intactNanos, timeNanos);
  }

  private NameState getState(long nameId) {
    return statesByName.computeIfAbsent(nameId, unused -> new NameState());
  }
}
