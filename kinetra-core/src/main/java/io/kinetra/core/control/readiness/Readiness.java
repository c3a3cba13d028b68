package io.kinetra.core.control.readiness;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.membership.LocalHealth;
import io.kinetra.core.control.membership.LocalHealth.Symptom;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.Voters;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.PathMessages.PathProbe;
import io.kinetra.core.wire.PathMessages.PathProbeAck;
import io.kinetra.core.wire.ServiceEvidence;
import it.unimi.dsi.fastutil.objects.ObjectSet;
import java.util.List;

/**
 * A process's one verdict on whether it can serve. A member reports it with every renewal, and is
 * evicted while it is impaired. A joiner asks for admission only when it passes the same tests by a
 * stricter standard, and after its probation.
 *
 * <p>Load is no impairment: an overloaded data loop keeps reporting progress while it sheds.
 */
public final class Readiness {
  /** An active control loop is polled this often, so a longer gap is a pause of the process. */
  private static final long MAX_POLL_GAP_NANOS = Durations.SECOND;

  /** The interval of the data loop's reports. */
  private static final long PROGRESS_NANOS = Durations.SECOND;

  /** Long enough for the names to answer elsewhere, and short enough to converge within 30 s. */
  private static final long PROBATION_NANOS = 12 * Durations.SECOND;

  /** A node that fails again within this time of its return has not recovered. */
  private static final long RELAPSE_NANOS = 30 * Durations.SECOND;

  public final DataLoopObservations observations;

  private final ControlContext context;
  private final PeerCycle peers;
  private final PathTest paths;
  private final Census census;
  private final EntryTest entryTest;
  private final FailureSum stall;
  private final long stuckNanos;

  private Impairment impairment = Impairment.NONE;
  private long lastPollNanos;

  /** The running time that is left until the next report no longer counts as consecutive. */
  private long streakTimeoutNanos;

  private boolean isPauseExcused;

  /** The first of the polls that have all been late, or {@code NEVER}. A pause delays only one. */
  private long firstLatePollNanos = Durations.NEVER;

  private long lastStarvedNanos = Durations.DISTANT_PAST;
  private long progressCreditNanos;
  private boolean needsSlowStart = true;
  private boolean hasFailedBefore;
  private long relapseEndNanos = Durations.DISTANT_PAST;

  private long probationEndNanos = Durations.DISTANT_PAST;

  public Readiness(long nowNanos, ControlContext context, Config config) {
    this.context = context;
    observations = new DataLoopObservations(context.config());
    peers = new PeerCycle(context);
    entryTest = new EntryTest(context, config);
    paths = new PathTest(config, peers, /* isMember= */ true);
    census = new Census(config, peers);
    stuckNanos = config.get(ControlConfig.STUCK_TIMEOUT);
    stall = new FailureSum(stuckNanos, 0);
    lastPollNanos = nowNanos;
  }

  /**
   * Returns the verdict of the last poll. The paths of a joiner count only for {@link #mayJoin}.
   */
  public Impairment getImpairment() {
    return impairment;
  }

  /**
   * Returns the verdict that renewals carry. The leader judges the data port by {@link
   * #getEvidence}.
   */
  public Impairment getReportedImpairment() {
    return impairment == Impairment.DATA_PATHS ? Impairment.NONE : impairment;
  }

  public ServiceEvidence getEvidence(long nowNanos, boolean hasSlowPath) {
    return observations.getEvidence(nowNanos, hasSlowPath);
  }

  /** Returns the start of the last trial that has made up for all failed ones. */
  public long getPathProofNanos() {
    return paths.getProofNanos();
  }

  public void requestPathCheck() {
    paths.requestCheck();
  }

  public EntryTest getEntryTest() {
    return entryTest;
  }

  /** Returns whether this node must not join any view yet, whatever its paths. */
  public boolean isOnProbation(long nowNanos) {
    return isStuck() || nowNanos < probationEndNanos;
  }

  public boolean isStuck() {
    return stall.isFailing();
  }

  public boolean mayJoin(long nowNanos) {
    return !isOnProbation(nowNanos) && entryTest.hasPassed();
  }

  /** Returns whether this joiner is new or was on probation, and so may not bear its full load. */
  public boolean needsSlowStart() {
    return needsSlowStart;
  }

  /** Credits the nth report in a row with n intervals, so only lasting progress lowers the sum. */
  public void recordProgress(long nowNanos) {
    countRunningTime(nowNanos);
    observations.recordProgress(nowNanos);
    progressCreditNanos = (streakTimeoutNanos > 0 ? progressCreditNanos : 0) + PROGRESS_NANOS;
    streakTimeoutNanos = 2 * PROGRESS_NANOS;
    isPauseExcused = false;
    stall.add(-progressCreditNanos);
  }

  /** Follows this member into {@code view}. */
  public void enterView(long nowNanos, View view) {
    if (!peers.isMember()) {
      entryTest.restart(nowNanos);
      needsSlowStart = false;
      relapseEndNanos = hasFailedBefore ? nowNanos + RELAPSE_NANOS : Durations.DISTANT_PAST;
    }
    // A verdict on the paths says little once half of the peers are new.
    Voters voters = view.getVoters();
    int joinerCount =
        voters.countAmong(view.listSlots(slot -> view.getGeneration(slot) == view.getNumber()));
    boolean hasOtherRules = !peers.hasSameRule(view);
    peers.setView(view);
    if (hasOtherRules || 2 * joinerCount >= peers.countPeers()) {
      paths.start(nowNanos, context.random());
      census.finish(/* hasFailed= */ false);
    }
  }

  /**
   * Records that the others have evicted this node, whose names are free from {@code
   * leaseEndNanos}. Paths can be tested from outside, but a node that fails under load passes every
   * test while it is idle. So it waits if one of its loops was behind, if its data port failed, or
   * if the tests have already missed its fault. A joiner's sample is too small to show a size
   * filter in a large view, so that counts too.
   */
  public void recordEviction(long leaseEndNanos) {
    boolean wasStarved = lastStarvedNanos > leaseEndNanos - context.config().leaseNanos();
    if (wasStarved || leaseEndNanos < relapseEndNanos) {
      probationEndNanos = leaseEndNanos + PROBATION_NANOS;
      needsSlowStart = true;
    }
    hasFailedBefore = true;
  }

  /** Adopts the leader's verdict on the data port of a member that it evicts, for the log. */
  public void acceptEviction(long nowNanos) {
    if (impairment == Impairment.NONE && observations.isDataPortFailing()) {
      impairment = Impairment.DATA_PATHS;
      context.events().onImpairment(nowNanos, impairment);
    }
  }

  public void leaveView() {
    observations.leaveView();
    peers.setView(View.EMPTY);
    census.finish(/* hasFailed= */ false);
  }

  /** Returns this member and some of its peers, for another node's entry test. */
  public List<NodeAddress> drawSample() {
    return peers.drawSample();
  }

  /**
   * Handles {@code message} from any process of the cluster; false if it is of another protocol.
   */
  public boolean tryHandle(long nowNanos, NodeAddress source, ControlMessage message) {
    if (message instanceof PathProbe probe && probe.number() == PathProbe.SIZE_FILTER_NUMBER) {
      census.handleSizeFilterNotice(nowNanos, source);
    } else if (message instanceof PathProbe probe) {
      peers.send(source, new PathProbeAck(probe.number(), probe.sentNanos(), probe.isPadded()));
    } else if (message instanceof PathProbeAck ack) {
      peers.recordAnswer(source);
      if (paths.isTimely(nowNanos, ack)) {
        census.handleAck(source, ack);
      }
      paths.handleAck(nowNanos, ack);
      entryTest.handleAck(nowNanos, source, ack);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Runs the tests and updates the verdict.
   *
   * @param hasQuorum whether a quorum of this member's view works. Without one, every census would
   *     fail
   */
  public void poll(long nowNanos, boolean hasQuorum) {
    LocalHealth health = context.membership().getHealth();
    countRunningTime(nowNanos);
    boolean wasPaused = health.takeSymptom(Symptom.LATE_TIMER);
    firstLatePollNanos = wasPaused ? Math.min(firstLatePollNanos, nowNanos) : Durations.NEVER;
    if (wasPaused) {
      // A pause of the whole process spoils up to two intervals of the data loop.
      streakTimeoutNanos += isPauseExcused ? 0 : 2 * PROGRESS_NANOS;
      isPauseExcused = true;
    }
    if (hasFailedBefore && firstLatePollNanos < nowNanos) {
      // A loop that is behind under the entry test alone would hold up the next views.
      entryTest.restart(nowNanos);
    }
    entryTest.poll(nowNanos, isOnProbation(nowNanos));
    boolean hasLoss = health.takeSymptom(Symptom.LOSS);
    if (hasLoss || wasPaused) {
      paths.requestCheck();
    }
    if (!hasQuorum) {
      // Under `available` a side decides without a quorum, and so must not ask its members for one.
      census.finish(census.isFailing() && context.config().policy().hasOneHistory());
    } else if (hasLoss || census.isFailing()) {
      census.start(nowNanos);
    }
    if (peers.isMember() && paths.isFullSizeLost()) {
      census.padPings();
    }
    paths.poll(nowNanos);
    census.poll(nowNanos);
    Impairment verdict = findImpairment(nowNanos);
    if (isStuck()
        || verdict == Impairment.LATE_DATA_LOOP
        || verdict == Impairment.CONTROL_LOOP
        || census.hasSizeFilter()
        || observations.isDataPortFailing()) {
      lastStarvedNanos = nowNanos;
    }
    if (verdict != impairment) {
      impairment = verdict;
      context.events().onImpairment(nowNanos, impairment);
    }
  }

  public long getNextDeadlineNanos() {
    return Math.min(paths.getNextDeadlineNanos(), census.getNextDeadlineNanos());
  }

  private Impairment findImpairment(long nowNanos) {
    if (isStuck()) {
      return Impairment.DATA_LOOP;
    }
    // Late answers draw retries, so such a loop only falls further behind.
    if (firstLatePollNanos < nowNanos - MAX_POLL_GAP_NANOS) {
      return Impairment.CONTROL_LOOP;
    }
    // The early report lets the eviction timeout overlap the end of the stuck timeout.
    // One good interval does not withdraw it, which would restart that timeout.
    long stallReportNanos =
        Math.max(stuckNanos / 2, stuckNanos - context.config().evictionTimeoutNanos());
    boolean isUnproven =
        impairment == Impairment.LATE_DATA_LOOP && progressCreditNanos == PROGRESS_NANOS;
    if (stall.getValue() > stallReportNanos || isUnproven) {
      return Impairment.LATE_DATA_LOOP;
    }
    if (peers.countPeers() == 0 || !(paths.isFailing() || census.isFailing())) {
      // The eviction timeout exceeds a pause of the peers, and the rest is for their queues.
      return observations.isDataPortSilent(
              context.config().getTimeouts().getSlowEvictionNanos() + PROGRESS_NANOS / 2,
              impairment == Impairment.DATA_PATHS)
          ? Impairment.DATA_PATHS
          : Impairment.NONE;
    }
    // The older of two members is a quorum by itself, so a bad path counts against the other.
    if (context.config().policy().hasOneHistory() && peers.formsQuorumWith(ObjectSet.of())) {
      return Impairment.NONE;
    }
    return paths.isFailing() ? Impairment.PATHS : Impairment.REACH;
  }

  private void countRunningTime(long nowNanos) {
    long runningNanos = Math.min(nowNanos - lastPollNanos, MAX_POLL_GAP_NANOS);
    stall.add(runningNanos);
    streakTimeoutNanos -= runningNanos;
    lastPollNanos = nowNanos;
  }
}
