package io.kinetra.core.control.readiness;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.membership.LocalHealth;
import io.kinetra.core.control.membership.LocalHealth.Symptom;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.PathMessages.PathProbe;
import io.kinetra.core.wire.PathMessages.PathProbeAck;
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

  private static final long SAMPLE_INTERVAL_NANOS = 500 * Durations.MILLISECOND;

  private final ControlContext context;
  private final PeerCycle peers;
  private final PathTest paths;
  private final Census census;
  private final FailureSum stall;
  private final long stallReportNanos;
  private Impairment impairment = Impairment.NONE;
  private long lastPollNanos;
  private long lastSampleNanos = Durations.DISTANT_PAST;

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

  /** When the entry test begins: at the end of the last membership, or of its probation. */
  private long entryNanos;

  public Readiness(long nowNanos, ControlContext context, Config config, ClusterMemory memory) {
    this.context = context;
    peers = new PeerCycle(context, memory);
    paths = new PathTest(config, peers);
    census = new Census(config, peers);
    long stuckNanos = config.get(ControlConfig.STUCK_TIMEOUT);
    stall = new FailureSum(stuckNanos, 0);
    stallReportNanos =
        Math.max(stuckNanos / 2, stuckNanos - context.config().evictionTimeoutNanos());
    entryNanos = nowNanos;
    lastPollNanos = nowNanos;
  }

  /**
   * Returns the verdict of the last poll. The paths of a joiner count only for {@link #mayJoin}.
   */
  public Impairment getImpairment() {
    return impairment;
  }

  /** Returns for how long this joiner's paths have failed the entry test, or at most 0. */
  public long getPathFailureNanos(long nowNanos) {
    return paths.isFailing() || census.isFailing() ? nowNanos - entryNanos : 0;
  }

  /** Returns whether this joiner has a good path to at least one member. */
  public boolean hasPassedTrial() {
    return paths.getLastPassNanos() > entryNanos;
  }

  public boolean isStuck() {
    return stall.isFailing();
  }

  public boolean mayJoin() {
    return !stall.isFailing() && !paths.isFailing() && !census.isFailing();
  }

  /** Returns whether this joiner is new or was on probation, and so may not bear its full load. */
  public boolean needsSlowStart() {
    return needsSlowStart;
  }

  /** Credits the nth report in a row with n intervals, so only lasting progress lowers the sum. */
  public void recordProgress(long nowNanos) {
    countRunningTime(nowNanos);
    progressCreditNanos = (streakTimeoutNanos > 0 ? progressCreditNanos : 0) + PROGRESS_NANOS;
    streakTimeoutNanos = 2 * PROGRESS_NANOS;
    isPauseExcused = false;
    stall.add(-progressCreditNanos);
  }

  /** Follows this member into {@code view}. */
  public void enterView(long nowNanos, View view) {
    if (!peers.isMember()) {
      needsSlowStart = false;
      relapseEndNanos = hasFailedBefore ? nowNanos + RELAPSE_NANOS : Durations.DISTANT_PAST;
    }
    if (!peers.isMember() || view.getMemberCount() == 1) {
      paths.start(nowNanos, /* isMember= */ true, context.random());
      census.finish(/* hasFailed= */ false);
    }
    peers.setView(view);
  }

  /**
   * Records that the others have evicted this node, whose names are free from {@code
   * leaseEndNanos}. Paths can be tested from outside, but a node that fails under load passes every
   * test while it is idle. So it waits if one of its loops was behind, or if the tests have already
   * missed its fault.
   */
  public void recordEviction(long leaseEndNanos) {
    boolean wasStarved = lastStarvedNanos > leaseEndNanos - context.config().leaseNanos();
    if (wasStarved || leaseEndNanos < relapseEndNanos) {
      entryNanos = leaseEndNanos + PROBATION_NANOS;
      needsSlowStart = true;
    }
    hasFailedBefore = true;
  }

  /** Ends the membership; the entry test begins with {@link #testViewOf}. */
  public void leaveView(long nowNanos) {
    entryNanos = Math.max(entryNanos, nowNanos);
    lastSampleNanos = Durations.DISTANT_PAST;
    peers.setView(View.EMPTY);
    paths.start(nowNanos, /* isMember= */ false, context.random());
    census.finish(/* hasFailed= */ true);
  }

  /** Returns when a member last answered this joiner at full size. A deaf one only invites. */
  public long getLastAnswerNanos() {
    return lastSampleNanos;
  }

  /** Makes this joiner test its paths to the view of {@code member}, once its probation is over. */
  public void testViewOf(long nowNanos, NodeAddress member) {
    if (nowNanos - lastSampleNanos > SAMPLE_INTERVAL_NANOS) {
      peers.send(member, new PathProbe(PathProbe.SAMPLE_NUMBER, /* isPadded= */ true));
    }
  }

  /**
   * Handles {@code message} from any process of the cluster; false if it is of another protocol.
   */
  public boolean tryHandle(long nowNanos, NodeAddress source, ControlMessage message) {
    if (message instanceof PathProbe probe) {
      List<NodeAddress> members =
          probe.number() == PathProbe.SAMPLE_NUMBER ? peers.drawSample() : List.of();
      peers.send(source, new PathProbeAck(probe.number(), members, probe.isPadded()));
    } else if (!(message instanceof PathProbeAck ack)) {
      return false;
    } else if (ack.number() == PathProbe.CENSUS_NUMBER) {
      census.handleAck(source);
    } else if (ack.members().isEmpty()) {
      paths.handleAck(nowNanos, ack);
    } else {
      lastSampleNanos = nowNanos;
      peers.setSample(nowNanos >= entryNanos ? ack.members() : List.of());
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
    if (!peers.isMember()
        && peers.countPeers() > 0
        && nowNanos - lastSampleNanos > context.config().evictionTimeoutNanos()) {
      // The tested view has gone, and the result says nothing about the next one.
      leaveView(nowNanos);
    }
    boolean hasLoss = health.takeSymptom(Symptom.LOSS);
    if (hasLoss || wasPaused) {
      paths.requestCheck();
    }
    if (peers.isMember() && !hasQuorum) {
      census.finish(census.isFailing());
    } else if (hasLoss || census.isFailing()) {
      census.start(nowNanos);
    }
    if (peers.isMember() && paths.isFullSizeLost()) {
      census.padPings();
    }
    paths.poll(nowNanos);
    census.poll(nowNanos);
    Impairment verdict = findImpairment(nowNanos);
    if (isStuck() || verdict == Impairment.LATE_DATA_LOOP || verdict == Impairment.CONTROL_LOOP) {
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
    boolean isUnproven =
        impairment == Impairment.LATE_DATA_LOOP && progressCreditNanos == PROGRESS_NANOS;
    if (stall.getValue() > stallReportNanos || isUnproven) {
      return Impairment.LATE_DATA_LOOP;
    }
    if (!peers.isMember() || mayJoin()) {
      return Impairment.NONE;
    }
    // The older of two members is a quorum by itself, so a bad path counts against the other.
    if (context.config().getSplitPolicy().hasOneHistory()
        && peers.formsQuorumWith(ObjectSet.of())) {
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
