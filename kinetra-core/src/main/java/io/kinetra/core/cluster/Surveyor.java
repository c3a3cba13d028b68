package io.kinetra.core.cluster;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.SurveyMessages.Purpose;
import io.kinetra.core.control.SurveyMessages.SurveyReply;
import io.kinetra.core.control.SurveyMessages.SurveyRequest;
import io.kinetra.core.view.View;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Founds and recovers clusters, by asking the other processes what they know.
 *
 * <p>A recovery inspects until two passes agree, then seals every responder, then checks in another
 * pass that all are still sealed. Between the last two passes no process was a member, so no
 * earlier view can continue. The coordinator then founds a view of one under the same cluster id,
 * and the others join it.
 */
final class Surveyor {
  /** Above the longest pause of a healthy process. */
  private static final long PASS_TIMEOUT_NANOS = 2_500 * Durations.MILLISECOND;

  private static final long INSPECTION_INTERVAL_NANOS = 500 * Durations.MILLISECOND;
  private static final int MAX_PASS_COUNT = 4;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final Lifecycle lifecycle;
  private final boolean isSeedListComplete;
  private final Broadcast broadcast;
  private @Nullable SurveyRequest request;
  private SurveyResult result = new SurveyResult();
  private int expectedReplyCount;
  private boolean isManual;
  private int passCount;
  private SurveyResult previousResult = new SurveyResult();
  private long recoveredClusterId;
  private long passDeadlineNanos = Durations.NEVER;
  private long nextInspectionNanos;
  private long foundingBlockedUntilNanos;
  private int sealNumber;
  private long sealCoordinator;

  /** The pass that sealed this process; its retransmissions do not count as a later pass. */
  private long sealPassNonce;

  private long sealNanos = Durations.DISTANT_PAST;

  Surveyor(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      Lifecycle lifecycle,
      boolean isSeedListComplete) {
    this.context = context;
    this.memory = memory;
    this.lifecycle = lifecycle;
    this.isSeedListComplete = isSeedListComplete;
    broadcast = new Broadcast(context.messenger());
    nextInspectionNanos = nowNanos + INSPECTION_INTERVAL_NANOS;
  }

  /** Returns whether a recovery has lately sealed this process, and it has not joined since. */
  boolean isSealed(long nowNanos) {
    return nowNanos - sealNanos < 2 * PASS_TIMEOUT_NANOS && !hasJoinedSinceSeal();
  }

  void initialize(long nowNanos) {
    if (memory.getClusterId() == 0
        && nowNanos >= foundingBlockedUntilNanos
        && !isRunning(Purpose.FOUND)) {
      startPass(nowNanos, Purpose.FOUND, 0, memory.getSeeds());
    }
  }

  /** Starts a recovery that treats every node that does not answer as down for good. */
  void recover(long nowNanos) {
    if (request != null && (isManual || isRunning(Purpose.SEAL))) {
      return;
    }
    LongLinkedOpenHashSet addresses = new LongLinkedOpenHashSet(memory.getSeeds());
    addresses.addAll(memory.getContacts());
    addresses.addAll(Broadcast.listPeers(lifecycle.getState().view(), -1));
    isManual = true;
    startInspection(nowNanos, addresses);
  }

  void handleRequest(long nowNanos, long source, SurveyRequest received) {
    context.send(source, answer(nowNanos, source, received));
  }

  void handleReply(long source, SurveyReply reply) {
    if (request != null && reply.nonce() == request.nonce() && broadcast.acknowledge(source)) {
      result.add(source, reply);
    }
  }

  void poll(long nowNanos) {
    if (!lifecycle.isActive()) {
      stop(nowNanos);
    } else if (request == null && isInspectionDue(nowNanos)) {
      startInspection(nowNanos, memory.getSeeds());
    }
    while (request != null
        && (result.isAborted() || isPassComplete() || nowNanos >= passDeadlineNanos)) {
      finishPass(nowNanos, request);
    }
    broadcast.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return Math.min(passDeadlineNanos, broadcast.getNextDeadlineNanos());
  }

  /** Every seed must answer anyway, so one of them is enough as the coordinator. */
  private boolean isInspectionDue(long nowNanos) {
    return isSeedListComplete
        && memory.isLowestSeed()
        && nowNanos >= nextInspectionNanos
        && !lifecycle.getState().isLeased(nowNanos - INSPECTION_INTERVAL_NANOS);
  }

  private boolean isRunning(Purpose purpose) {
    return request != null && request.purpose() == purpose;
  }

  private boolean isPassComplete() {
    return result.getResponders().size() == expectedReplyCount;
  }

  private void startInspection(long nowNanos, LongCollection addresses) {
    passCount = 0;
    startPass(nowNanos, Purpose.INSPECT, 0, addresses);
  }

  private void startPass(long nowNanos, Purpose purpose, int viewNumber, LongCollection addresses) {
    SurveyRequest pass = new SurveyRequest(context.random().nextLong(), purpose, viewNumber);
    LongLinkedOpenHashSet peers = new LongLinkedOpenHashSet(addresses);
    peers.remove(context.selfAddress());
    previousResult = result;
    passCount++;
    result = new SurveyResult();
    result.add(context.selfAddress(), answer(nowNanos, context.selfAddress(), pass));
    request = pass;
    expectedReplyCount = peers.size() + 1;
    passDeadlineNanos = nowNanos + PASS_TIMEOUT_NANOS;
    broadcast.start(pass, peers, Broadcast.UNLIMITED);
  }

  private void finishPass(long nowNanos, SurveyRequest pass) {
    boolean wasManual = isManual;
    boolean isAuthorized = isPassComplete() || (isManual && pass.purpose() == Purpose.INSPECT);
    stop(nowNanos);
    if (result.isAborted()) {
      return;
    }
    if (pass.purpose() == Purpose.FOUND) {
      if (result.getClusterId() == 0 && memory.getClusterId() == 0) {
        lifecycle.foundView(nowNanos, context.random().nextLong() | 1, 1);
      }
    } else if (isAuthorized && pass.purpose() == Purpose.INSPECT) {
      finishInspection(nowNanos, wasManual);
    } else if (isAuthorized && result.wereAllSealed() && !hasJoinedSinceSeal()) {
      lifecycle.foundView(nowNanos, recoveredClusterId, pass.sealNumber());
    } else if (isAuthorized && passCount < MAX_PASS_COUNT) {
      startPass(nowNanos, Purpose.SEAL, pass.sealNumber(), result.getResponders());
    }
  }

  /**
   * The replies of one pass are up to a pass timeout apart, and can miss a quorum that existed
   * throughout. Two passes with equal replies describe one instant between them.
   */
  private void finishInspection(long nowNanos, boolean wasManual) {
    int viewNumber = result.getHighestViewNumber() + Lifecycle.RECOVERY_NUMBER_GAP;
    if (result.getClusterId() == 0 || result.isQuorumPossible() || viewNumber > View.MAX_NUMBER) {
      return;
    }
    if (passCount > 1 && result.hasSameMemberships(previousResult)) {
      recoveredClusterId = result.getClusterId();
      passCount = 0;
      startPass(nowNanos, Purpose.SEAL, viewNumber, result.getResponders());
    } else if (passCount < MAX_PASS_COUNT) {
      isManual = wasManual;
      startPass(nowNanos, Purpose.INSPECT, 0, result.getResponders());
    }
  }

  private void stop(long nowNanos) {
    request = null;
    isManual = false;
    broadcast.stop();
    passDeadlineNanos = Durations.NEVER;
    nextInspectionNanos = nowNanos + INSPECTION_INTERVAL_NANOS;
  }

  private SurveyReply answer(long nowNanos, long source, SurveyRequest received) {
    boolean isSeal = received.purpose() == Purpose.SEAL;
    boolean wasSealed = isSeal && isSealedBy(source, received) && !hasJoinedSinceSeal();
    boolean isContending =
        switch (received.purpose()) {
          case FOUND -> !yieldToFounder(nowNanos, source);
          // A joiner that is about to vote may restore the quorum, so the recovery waits.
          case INSPECT ->
              lifecycle.getJoiner() != null && lifecycle.getJoiner().isAdmitted(nowNanos);
          case SEAL -> !acceptSeal(nowNanos, source, received);
        };
    Joiner joiner = lifecycle.getJoiner();
    if (joiner != null
        && source != context.selfAddress()
        && received.purpose() != Purpose.INSPECT) {
      joiner.suggestContact(source);
    }
    ClusterState state = lifecycle.getState();
    return new SurveyReply(
        received.nonce(),
        memory.getClusterId(),
        memory.isBound(),
        memory.getHighestViewNumber(),
        state.isMember() ? state.view().getNumber() : 0,
        state.view().getMemberCount(),
        state.isMember() && state.selfSlot() == state.view().getOldestSlot(),
        state.isLeased(nowNanos),
        isContending,
        wasSealed && sealPassNonce != received.nonce());
  }

  /** Of two nodes that are told to found a cluster at once, the lower address does. */
  private boolean yieldToFounder(long nowNanos, long source) {
    if (source == context.selfAddress()) {
      return true;
    }
    if (isRunning(Purpose.FOUND)) {
      if (context.selfAddress() < source) {
        return false;
      }
      stop(nowNanos);
    }
    foundingBlockedUntilNanos = nowNanos + 2 * PASS_TIMEOUT_NANOS;
    return true;
  }

  /** Ends this process's membership, unless it is past the seal or has accepted a higher one. */
  private boolean acceptSeal(long nowNanos, long source, SurveyRequest seal) {
    boolean precedesRival =
        seal.sealNumber() == sealNumber && source >= sealCoordinator && !hasJoinedSinceSeal();
    if (seal.sealNumber() <= memory.getHighestViewNumber() && !precedesRival) {
      return false;
    }
    if (source != context.selfAddress()) {
      stop(nowNanos);
    }
    if (!isSealedBy(source, seal)) {
      sealPassNonce = seal.nonce();
    }
    sealNumber = seal.sealNumber();
    sealCoordinator = source;
    sealNanos = nowNanos;
    lifecycle.seal(nowNanos, sealNumber);
    return true;
  }

  private boolean isSealedBy(long source, SurveyRequest seal) {
    return seal.sealNumber() == sealNumber && source == sealCoordinator;
  }

  private boolean hasJoinedSinceSeal() {
    return memory.getHighestViewNumber() != sealNumber
        || lifecycle.getState().view().getNumber() == sealNumber;
  }
}
