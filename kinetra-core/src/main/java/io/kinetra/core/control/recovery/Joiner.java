package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.SnapshotAssembler;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.ConsensusMessages.Decision;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.JoinMessages.SnapshotPage;
import io.kinetra.core.wire.JoinMessages.SnapshotRequest;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import io.kinetra.core.wire.JoinMessages.Welcome;
import it.unimi.dsi.fastutil.objects.ObjectList;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to become a member. The process gets a notice from any member, passes its entry test,
 * repeats its request until a view admits it, and then pulls that view from the member that
 * welcomes it.
 */
public final class Joiner {
  private static final long REQUEST_INTERVAL_NANOS = 400 * Durations.MILLISECOND;

  /** The first requests after a contact repeat quickly, so that a loss does not miss the batch. */
  private static final long FAST_REQUEST_INTERVAL_NANOS = 90 * Durations.MILLISECOND;

  private static final int FAST_REQUEST_COUNT = 3;
  private static final long PAGE_TIMEOUT_NANOS = 80 * Durations.MILLISECOND;
  private static final long PAGE_GAP_NANOS_PER_JOINER = Durations.MILLISECOND / 4;
  private static final long MAX_PAGE_GAP_NANOS = 50 * Durations.MILLISECOND;
  private static final long SPREAD_NANOS_PER_JOINER = Durations.MILLISECOND;
  private static final long MAX_SPREAD_NANOS = 400 * Durations.MILLISECOND;
  private static final int PAGE_RETRIES_PER_SOURCE = 5;

  /** The leader forgets a request after 1.6 s, and then needs a moment to decide and to welcome. */
  private static final long ADMISSION_TIMEOUT_NANOS = 2_500 * Durations.MILLISECOND;

  private static final long DOWNLOAD_TIMEOUT_NANOS = 5 * Durations.SECOND;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final Readiness readiness;
  private final int joinId;
  private NodeAddress contact = NodeAddress.NONE;
  private boolean hasContactAnswered;
  private int requestCount;
  private int seenViewNumber;
  private int seenChangeNumber;
  private long reachableNanos;
  private long welcomeNanos = Durations.DISTANT_PAST;
  private long nextPingResponseNanos;
  private int fastRequestCount;
  private long deadlineNanos;
  private long admissibleRequestNanos = Durations.DISTANT_PAST;
  private boolean isWithdrawn;

  /** Whether requests ask for admission, and not only for a notice or for an earlier result. */
  private boolean isAsking;

  private @Nullable Welcome welcome;
  private @Nullable SnapshotAssembler assembler;
  private int pageRetryCount;

  public Joiner(long nowNanos, ControlContext context, ClusterMemory memory, Readiness readiness) {
    this.readiness = readiness;
    this.context = context;
    this.memory = memory;
    joinId = (int) context.random().nextLong() | 1;
    reachableNanos = nowNanos;
    deadlineNanos = nowNanos;
  }

  /** Returns for how long this process has found no working view that it could join. */
  long getIsolationNanos(long nowNanos) {
    return nowNanos - Math.max(reachableNanos, welcomeNanos);
  }

  int getSeenViewNumber() {
    return seenViewNumber;
  }

  boolean hasContact() {
    return readiness.getEntryTest().getAnswer() != null;
  }

  /** Returns whether a member with a quorum answers, so that nothing needs a recovery. */
  boolean hasServingContact() {
    ViewNotice answer = readiness.getEntryTest().getAnswer();
    return answer != null && answer.hasQuorum();
  }

  /** Returns whether a member has lately welcomed this process, which is about to vote. */
  boolean isAdmitted(long nowNanos) {
    return nowNanos - welcomeNanos < DOWNLOAD_TIMEOUT_NANOS;
  }

  /**
   * Returns whether a view may contain this process, or come to contain it, by an earlier request.
   */
  public boolean mayBeAdmitted(long nowNanos) {
    return nowNanos - admissibleRequestNanos < ADMISSION_TIMEOUT_NANOS || isAdmitted(nowNanos);
  }

  /** Makes later requests ask only for the result of the earlier ones. */
  public void withdraw() {
    isWithdrawn = true;
  }

  /** Returns the generation whose view this process is downloading, or 0. */
  public int getAdmittedGeneration(long nowNanos) {
    return welcome != null && isAdmitted(nowNanos) ? welcome.view().number() : 0;
  }

  /**
   * Handles a member's ping of {@code generation} at this address. If that is new to this process,
   * the member has the admitting view and is reachable, so it replaces a contact that is silent.
   */
  public void handlePing(long nowNanos, NodeAddress source, int generation) {
    if (memory.getClusterId() == 0 || nowNanos < nextPingResponseNanos) {
      return;
    }
    if (generation == getAdmittedGeneration(nowNanos)) {
      if (welcome != null && pageRetryCount > 1) {
        nextPingResponseNanos = nowNanos + PAGE_TIMEOUT_NANOS;
        contact = source;
        pageRetryCount = 1;
        requestPage(nowNanos, welcome.view());
      }
    } else if (generation >= seenChangeNumber || !hasContact()) {
      nextPingResponseNanos = nowNanos + PAGE_TIMEOUT_NANOS;
      sendRequest(nowNanos, source);
    }
  }

  /** An evicted proposer, or a restarted node, may be the only one that knows a decision. */
  private void sendMissedDecision(NodeAddress source, ViewNotice notice) {
    Decision decision = notice.hasQuorum() ? null : memory.getStore().findDecision(notice.view());
    if (decision != null) {
      context.send(source, decision);
    }
  }

  /** Returns the random, nonzero id of this attempt. */
  int getJoinId() {
    return joinId;
  }

  /** Starts over with the cluster and epoch that {@code seed} belongs to. */
  void switchCluster(long nowNanos, NodeAddress seed) {
    contact = seed;
    hasContactAnswered = false;
    seenViewNumber = 0;
    welcome = null;
    assembler = null;
    deadlineNanos = nowNanos;
  }

  public void suggestContact(NodeAddress address) {
    contact = address;
  }

  public void handleNotice(long nowNanos, NodeAddress source, ViewNotice notice) {
    sendMissedDecision(source, notice);
    int viewNumber = notice.view().number();
    // A member that is stranded in an earlier view answers, but can neither admit nor welcome.
    boolean isStranded = viewNumber < seenViewNumber && !notice.hasQuorum();
    if (isStranded
        || (welcome != null && isDownloading())
        || !readiness.getEntryTest().handleNotice(nowNanos, source, notice)) {
      return;
    }
    int changeNumber = Math.max(notice.removalViewNumber(), notice.subjectGeneration()) + 1;
    boolean wasRefused = changeNumber != seenChangeNumber;
    seenChangeNumber = changeNumber;
    seenViewNumber = viewNumber;
    contact = source;
    hasContactAnswered = true;
    if (wasRefused && isAsking) {
      sendRequest(nowNanos, source);
      deadlineNanos = Math.min(deadlineNanos, nowNanos + FAST_REQUEST_INTERVAL_NANOS);
    }
  }

  public void handleWelcome(long nowNanos, NodeAddress source, Welcome received) {
    if (received.joinId() != joinId
        || received.view().number() <= memory.getStore().getHighestViewNumber()) {
      return;
    }
    welcomeNanos = nowNanos;
    boolean isSameView = welcome != null && received.view().equals(welcome.view());
    if (welcome == null || !isDownloading() || received.view().number() > welcome.view().number()) {
      assembler = isSameView ? assembler : null;
      welcome = received;
      contact = source;
      pageRetryCount = 0;
      // The joiners of one view start at different times, so that their pages do not queue.
      long spreadNanos =
          Math.min(received.joinerCount() * SPREAD_NANOS_PER_JOINER, MAX_SPREAD_NANOS);
      deadlineNanos = nowNanos + context.random().nextLong(spreadNanos + 1);
    }
  }

  /**
   * Stores a page, and returns the history that begins at the admitting view once that is complete.
   */
  public @Nullable ViewHistory handlePage(long nowNanos, SnapshotPage page) {
    Welcome accepted = welcome;
    if (accepted == null || !page.view().equals(accepted.view())) {
      return null;
    }
    if (assembler == null) {
      assembler =
          new SnapshotAssembler(
              page.view(),
              page.slotCount(),
              page.wireVersion(),
              page.storeId(),
              page.discardViewNumber(),
              page.storeEpoch(),
              page.pauseSetting());
    }
    if (page.firstSlot() != assembler.getNextSlot()) {
      return null;
    }
    assembler.append(page.slots());
    pageRetryCount = 0;
    if (!assembler.isComplete()) {
      // The random gap keeps the joiners of one machine from filling its link together.
      long gapNanos =
          Math.min(accepted.joinerCount() * PAGE_GAP_NANOS_PER_JOINER, MAX_PAGE_GAP_NANOS);
      deadlineNanos = nowNanos + context.random().nextLong(gapNanos + 1);
      return null;
    }
    SnapshotAssembler complete = assembler;
    assembler = null;
    welcome = null;
    View view = complete.build();
    int slot = view.findSlot(context.selfAddress());
    if (view.getGeneration(slot) != view.getNumber() || view.getJoinId(slot) != joinId) {
      return null;
    }
    memory.recordRemoval(accepted.previousGeneration(), accepted.removalViewNumber());
    long fenceNanos = nowNanos + context.config().getUpperBound(page.fenceRemainingNanos());
    return new ViewHistory(
        new FencedView(view, page.hasFence() ? fenceNanos : ClusterState.NO_FENCE),
        page.earlierSteps());
  }

  public void poll(long nowNanos) {
    boolean wasAsking = isAsking;
    isAsking = !isWithdrawn && readiness.mayJoin(nowNanos);
    if (hasServingContact() && (isAsking || readiness.isOnProbation(nowNanos))) {
      reachableNanos = nowNanos;
    }
    if (isAsking && !wasAsking && welcome == null) {
      deadlineNanos = nowNanos;
      fastRequestCount = 0;
    }
    if (nowNanos < getNextDeadlineNanos()) {
      return;
    }
    if (welcome != null && ++pageRetryCount < PAGE_RETRIES_PER_SOURCE) {
      requestPage(nowNanos, welcome.view());
      return;
    }
    requestCount++;
    if (!contact.isNone()) {
      sendRequest(nowNanos, contact);
    }
    // A member may answer and yet be unable to help, so other nodes are always tried in between.
    if (!hasContactAnswered || requestCount % 4 == 0) {
      askOtherNodes(nowNanos);
    }
    hasContactAnswered = false;
    long intervalNanos = REQUEST_INTERVAL_NANOS;
    if (!contact.isNone() && fastRequestCount++ < FAST_REQUEST_COUNT) {
      intervalNanos = FAST_REQUEST_INTERVAL_NANOS;
    }
    deadlineNanos = nowNanos + intervalNanos - context.random().nextLong(intervalNanos / 4);
  }

  public long getNextDeadlineNanos() {
    return memory.getClusterId() == 0 ? Durations.NEVER : deadlineNanos;
  }

  private boolean isDownloading() {
    return pageRetryCount < PAGE_RETRIES_PER_SOURCE;
  }

  private void askOtherNodes(long nowNanos) {
    ObjectList<NodeAddress> seeds = memory.getSeeds();
    if (!seeds.isEmpty()) {
      // The first seed is usually the founder, and at a cold start the only member.
      NodeAddress seed =
          seeds.get(requestCount % 3 == 1 ? 0 : context.random().nextInt(seeds.size()));
      sendRequest(nowNanos, seed);
    }
    NodeAddress member = memory.getStore().drawContact();
    if (!member.isNone()) {
      sendRequest(nowNanos, member);
    }
  }

  private void sendRequest(long nowNanos, NodeAddress destination) {
    NodeIdentity identity = context.identity();
    // Another node may belong to an untested side, and two sides must not both admit this process.
    boolean isTested = destination.equals(contact) || context.config().policy().hasOneHistory();
    int seenNumber = isAsking && isTested ? seenChangeNumber : 0;
    admissibleRequestNanos = seenNumber == 0 ? admissibleRequestNanos : nowNanos;
    context.send(
        destination,
        new JoinRequest(
            identity.address(),
            identity.clusterName(),
            identity.machineId(),
            memory.getStore().getMemberId(),
            joinId,
            memory.getStore().getEndedJoinId(),
            context.config().getFingerprint(),
            seenNumber,
            memory.getStore().getHighestViewNumber(),
            seenNumber == 0 ? MemberProfile.EMPTY : identity.profile(),
            readiness.needsSlowStart() && !identity.profile().kinds().isEmpty(),
            memory.getContracts().getVerifiedDigests()));
  }

  private void requestPage(long nowNanos, ViewRef view) {
    int firstSlot = assembler == null ? 0 : assembler.getNextSlot();
    context.send(contact, new SnapshotRequest(view, firstSlot));
    deadlineNanos = nowNanos + PAGE_TIMEOUT_NANOS;
  }
}
