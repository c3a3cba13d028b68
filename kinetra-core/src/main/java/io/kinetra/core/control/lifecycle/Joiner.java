package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.control.recovery.JoinAttempt;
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
final class Joiner implements JoinAttempt {
  private static final long REQUEST_INTERVAL_NANOS = 400 * Durations.MILLISECOND;
  private static final long PREFERENCE_NANOS = 2 * Durations.SECOND;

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
  private final long startNanos;
  private NodeAddress contact = NodeAddress.NONE;
  private boolean hasContactAnswered;
  private int requestCount;
  private int seenViewNumber;
  private long firstNoticeNanos = Durations.NEVER;
  private long welcomeNanos = Durations.DISTANT_PAST;
  private long preferenceEndNanos;
  private long nextPingResponseNanos;
  private int fastRequestCount;
  private long deadlineNanos;
  private long admissibleRequestNanos = Durations.DISTANT_PAST;
  private boolean isWithdrawn;
  private boolean isTestWaived;

  /** Whether requests ask for admission, and not only for a notice or for an earlier result. */
  private boolean isAsking;

  private @Nullable Welcome welcome;
  private @Nullable SnapshotAssembler assembler;
  private int pageRetryCount;

  Joiner(long nowNanos, ControlContext context, ClusterMemory memory, Readiness readiness) {
    this.readiness = readiness;
    this.context = context;
    this.memory = memory;
    joinId = (int) context.random().nextLong() | 1;
    startNanos = nowNanos;
    deadlineNanos = nowNanos;
  }

  @Override
  public long getSilenceNanos(long nowNanos) {
    return nowNanos - Math.max(startNanos, Math.max(welcomeNanos, readiness.getLastAnswerNanos()));
  }

  @Override
  public long getPathFailureNanos(long nowNanos) {
    return Math.min(readiness.getPathFailureNanos(nowNanos), nowNanos - firstNoticeNanos);
  }

  @Override
  public boolean tryWaiveEntryTest() {
    isTestWaived = readiness.hasPassedTrial();
    return isTestWaived;
  }

  @Override
  public boolean isAdmitted(long nowNanos) {
    return nowNanos - welcomeNanos < DOWNLOAD_TIMEOUT_NANOS;
  }

  /**
   * Returns whether a view may contain this process, or come to contain it, by an earlier request.
   */
  boolean mayBeAdmitted(long nowNanos) {
    return nowNanos - admissibleRequestNanos < ADMISSION_TIMEOUT_NANOS || isAdmitted(nowNanos);
  }

  /** Makes later requests ask only for the result of the earlier ones. */
  void withdraw() {
    isWithdrawn = true;
  }

  /** Returns the generation whose view this process is downloading, or 0. */
  int getAdmittedGeneration(long nowNanos) {
    return welcome != null && isAdmitted(nowNanos) ? welcome.view().number() : 0;
  }

  /**
   * Handles a member's ping of {@code generation} at this address. If that is new to this process,
   * the member has the admitting view and is reachable, so it replaces a contact that is silent.
   */
  void handlePing(long nowNanos, NodeAddress source, int generation) {
    if (seenViewNumber == 0 || nowNanos < nextPingResponseNanos || isConfinedToContact(nowNanos)) {
      return;
    }
    if (generation == getAdmittedGeneration(nowNanos)) {
      if (welcome != null && pageRetryCount > 1) {
        nextPingResponseNanos = nowNanos + PAGE_TIMEOUT_NANOS;
        contact = source;
        pageRetryCount = 1;
        requestPage(nowNanos, welcome.view());
      }
    } else if (generation > seenViewNumber) {
      nextPingResponseNanos = nowNanos + PAGE_TIMEOUT_NANOS;
      sendRequest(nowNanos, source);
    }
  }

  /** An evicted proposer, or a restarted node, may be the only one that knows a decision. */
  private void sendMissedDecision(NodeAddress source, ViewNotice notice) {
    Decision decision = notice.hasQuorum() ? null : memory.getStore().findDecision(notice.view());
    if (decision != null) {
      context.messenger().sendToCluster(memory.getClusterId(), source, decision);
    }
  }

  @Override
  public int getJoinId() {
    return joinId;
  }

  @Override
  public void switchCluster(long nowNanos, NodeAddress seed) {
    contact = seed;
    hasContactAnswered = false;
    seenViewNumber = 0;
    welcome = null;
    assembler = null;
    deadlineNanos = nowNanos;
  }

  @Override
  public void suggestContact(NodeAddress address) {
    contact = address;
  }

  /**
   * Asks only {@code informer}, which has reported this node's removal, for two seconds. Under
   * {@code available}, the rest of the losing side would otherwise admit it again.
   */
  void preferContact(long nowNanos, NodeAddress informer) {
    contact = informer;
    preferenceEndNanos = nowNanos + PREFERENCE_NANOS;
  }

  void handleNotice(long nowNanos, NodeAddress source, ViewNotice notice) {
    sendMissedDecision(source, notice);
    if (isConfinedToContact(nowNanos) && !source.equals(contact)) {
      return;
    }
    int viewNumber = notice.view().number();
    boolean isRemoved = notice.removalViewNumber() != 0;
    // A member that is stranded in an earlier view answers, but can neither admit nor welcome.
    boolean isStranded = viewNumber < seenViewNumber && !notice.hasQuorum();
    if (isStranded || (welcome != null && isDownloading())) {
      return;
    }
    firstNoticeNanos = Math.min(firstNoticeNanos, nowNanos);
    readiness.testViewOf(nowNanos, source);
    int requiredViewNumber =
        Math.max(1, isRemoved ? notice.removalViewNumber() : notice.subjectGeneration());
    boolean wasRefused = seenViewNumber < requiredViewNumber;
    seenViewNumber = Math.max(seenViewNumber, viewNumber);
    if (wasRefused && isAsking) {
      sendRequest(nowNanos, source);
      deadlineNanos = Math.min(deadlineNanos, nowNanos + FAST_REQUEST_INTERVAL_NANOS);
    }
    contact = source;
    hasContactAnswered = true;
  }

  void handleWelcome(long nowNanos, NodeAddress source, Welcome received) {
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
  @Nullable ViewHistory handlePage(long nowNanos, SnapshotPage page) {
    Welcome accepted = welcome;
    if (accepted == null || !page.view().equals(accepted.view())) {
      return null;
    }
    if (assembler == null) {
      assembler =
          new SnapshotAssembler(page.view(), page.slotCount(), page.wireVersion(), page.storeId());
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

  void poll(long nowNanos) {
    boolean wasAsking = isAsking;
    isAsking = !isWithdrawn && (isTestWaived || readiness.mayJoin());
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
    if ((!hasContactAnswered || requestCount % 4 == 0) && !isConfinedToContact(nowNanos)) {
      askOtherNodes(nowNanos);
    }
    contact =
        hasContactAnswered || requestCount % 8 != 0 || isConfinedToContact(nowNanos)
            ? contact
            : NodeAddress.NONE;
    hasContactAnswered = false;
    long intervalNanos = REQUEST_INTERVAL_NANOS;
    if ((seenViewNumber > 0 || nowNanos < preferenceEndNanos)
        && fastRequestCount++ < FAST_REQUEST_COUNT) {
      intervalNanos = FAST_REQUEST_INTERVAL_NANOS;
    }
    deadlineNanos = nowNanos + intervalNanos - context.random().nextLong(intervalNanos / 4);
  }

  long getNextDeadlineNanos() {
    return memory.getClusterId() == 0 ? Durations.NEVER : deadlineNanos;
  }

  private boolean isConfinedToContact(long nowNanos) {
    return nowNanos < preferenceEndNanos && !context.config().getSplitPolicy().hasOneHistory();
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
    int seenNumber = isAsking ? seenViewNumber : 0;
    admissibleRequestNanos = seenNumber == 0 ? admissibleRequestNanos : nowNanos;
    context
        .messenger()
        .sendToCluster(
            memory.getClusterId(),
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
    context
        .messenger()
        .sendToCluster(memory.getClusterId(), contact, new SnapshotRequest(view, firstSlot));
    deadlineNanos = nowNanos + PAGE_TIMEOUT_NANOS;
  }
}
