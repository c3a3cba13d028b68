package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.wire.RecoveryMessages.Purpose;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import io.kinetra.core.wire.RecoveryMessages.StateRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The acceptor of foundings and recoveries: it binds this process to one founder at a time. */
final class StateResponder {
  /** Outlasts the query of the founder that this process is bound to. */
  static final long PROMISE_NANOS = StateQuery.TIMEOUT_NANOS * 6 / 5;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final RecoveryHost host;
  private final ClusterEvidence evidence;
  private NodeAddress founder = NodeAddress.NONE;
  private long promiseEndNanos = Durations.DISTANT_PAST;
  private int sealNumber;

  /** The join attempt that the seal began; the seal holds for as long as it lasts. */
  private int sealedJoinId;

  StateResponder(
      ControlContext context, ClusterMemory memory, RecoveryHost host, ClusterEvidence evidence) {
    this.evidence = evidence;
    this.context = context;
    this.memory = memory;
    this.host = host;
  }

  /** Returns whether another process has lately asked this one to take part in its first view. */
  boolean isPromisedToOther(long nowNanos, NodeAddress address) {
    return nowNanos < promiseEndNanos && !founder.equals(address);
  }

  /** Returns whether a recovery has lately sealed this process, and it has not joined since. */
  boolean isSealed(long nowNanos) {
    return nowNanos < promiseEndNanos && isSealedBy(founder, sealNumber);
  }

  boolean isSealedBy(NodeAddress address, int number) {
    return number == sealNumber
        && address.equals(founder)
        && sealedJoinId != 0
        && sealedJoinId == getJoinId();
  }

  StateRequest createRequest(Purpose purpose, int number, List<MemberRecord> founders) {
    return createRequest(purpose, number, founders, List.of(), /* skipsSync= */ false);
  }

  StateRequest createRequest(
      Purpose purpose,
      int number,
      List<MemberRecord> founders,
      List<Survivor> survivors,
      boolean skipsSync) {
    return new StateRequest(
        context.random().nextLong(),
        purpose,
        context.identity().clusterName(),
        memory.getClusterId(),
        computeFingerprint(),
        memory.getStore().getWireVersion(),
        number,
        founders,
        survivors,
        skipsSync);
  }

  /** Returns a report whose nonce answers no query. */
  StateReport createUnrequestedReport(long nowNanos) {
    return createReport(
        nowNanos, createRequest(Purpose.INSPECT, 0, List.of()), /* isContending= */ false);
  }

  /** Returns null if the request is for another cluster, or must be repeated after a sync. */
  @Nullable StateReport answer(
      long nowNanos, NodeAddress source, StateRequest request, SurvivorList survivors) {
    StateStore store = memory.getStore();
    boolean hasOwnName = request.clusterName().equals(context.identity().clusterName());
    if (request.purpose() == Purpose.INITIALIZE) {
      return createReport(nowNanos, request, hasOwnName && !tryPromise(nowNanos, source));
    }
    if (!hasOwnName
        || request.clusterId() == 0
        || (store.getClusterId() != 0 && store.getClusterId() != request.clusterId())) {
      return null;
    }
    if (request.purpose() == Purpose.INSPECT) {
      // A joiner that is about to vote may restore the quorum, so the recovery waits.
      Joiner joiner = host.getJoiner();
      boolean isAdmitted = joiner != null && joiner.isAdmitted(nowNanos);
      return createReport(
          nowNanos, request, isAdmitted || (isSealed(nowNanos) && !founder.equals(source)));
    }
    if (!trySeal(nowNanos, source, request)) {
      return createReport(nowNanos, request, /* isContending= */ true);
    }
    memory.recordSurvivors(sealNumber, survivors);
    return store.trySync(request.clusterId(), sealNumber, request.founders()) || request.skipsSync()
        ? createReport(nowNanos, request, /* isContending= */ false)
        : null;
  }

  /**
   * Of two nodes that are told to found a cluster at once, the one with the higher address yields.
   */
  private boolean tryPromise(long nowNanos, NodeAddress source) {
    if (memory.getStore().getClusterId() != 0) {
      return true;
    }
    boolean yields = founder.equals(context.selfAddress()) && source.compareTo(founder) < 0;
    if ((isPromisedToOther(nowNanos, source) && !yields)
        || evidence.getFoundingBlocker(nowNanos).reason() != Blocker.Reason.NONE) {
      return false;
    }
    founder = source;
    promiseEndNanos = nowNanos + PROMISE_NANOS;
    return true;
  }

  /**
   * Ends this process's membership, unless it knows a number as high as the seal's or takes part in
   * a founding.
   */
  private boolean trySeal(long nowNanos, NodeAddress source, StateRequest seal) {
    if (!isSealedBy(source, seal.sealNumber())) {
      boolean isPromisedToNewCluster =
          nowNanos < promiseEndNanos && memory.getStore().getClusterId() == 0;
      if (seal.sealNumber() <= memory.getStore().getHighestViewNumber() || isPromisedToNewCluster) {
        return false;
      }
      memory.setClusterId(seal.clusterId());
      host.setSealing(true); // The seal's next round needs this process.
      host.restartJoining(nowNanos);
      founder = source;
      sealNumber = seal.sealNumber();
      sealedJoinId = getJoinId();
    }
    promiseEndNanos = nowNanos + PROMISE_NANOS;
    Joiner joiner = host.getJoiner();
    if (joiner != null && !source.equals(context.selfAddress())) {
      joiner.suggestContact(source);
    }
    return joiner != null;
  }

  /** Founders have equal contracts. A node with other ones joins later, and compares them then. */
  private int computeFingerprint() {
    return context.config().getFingerprint()
        ^ Long.hashCode(context.identity().profile().contractDigest());
  }

  private int getJoinId() {
    Joiner joiner = host.getJoiner();
    return joiner == null ? 0 : joiner.getJoinId();
  }

  private StateReport createReport(long nowNanos, StateRequest request, boolean isContending) {
    StateStore store = memory.getStore();
    ClusterState state = host.getState();
    MemberProfile profile = context.identity().profile();
    boolean mayBeFounder =
        request.purpose() == Purpose.INITIALIZE
            || (request.purpose() == Purpose.SEAL
                && isSealedBy(context.selfAddress(), request.sealNumber()))
            || request.founders().stream()
                .anyMatch(record -> record.address().equals(context.selfAddress()));
    return new StateReport(
        request.nonce(),
        store.createPeerInfo(),
        store.getKnownViewNumber(),
        store.listReportedCandidates(),
        state.isMember() ? state.view().getNumber() : 0,
        state.view().getVoters().getCount(),
        state.isMember() && state.selfSlot() == state.view().getVoters().getOldestSlot(),
        state.isLeased(nowNanos),
        isContending,
        request.clusterName().equals(context.identity().clusterName())
            && request.configFingerprint() == computeFingerprint()
            && (request.purpose() == Purpose.INITIALIZE
                ? profile.canRead(request.wireVersion())
                : profile.supportsWireVersion(request.wireVersion())),
        context.identity().machineId(),
        getJoinId(),
        store.getStoreEpoch(),
        !profile.canVote(),
        state.isMember() && !state.view().isVoter(state.selfSlot()),
        store.hasViewWithHolders() && !profile.kinds().isEmpty(),
        store.getWeakenedViewNumber(),
        mayBeFounder ? profile : MemberProfile.EMPTY);
  }
}
