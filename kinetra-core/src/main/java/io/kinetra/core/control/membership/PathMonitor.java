package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.PathMessages.PathProbe;
import io.kinetra.core.wire.PathMessages.PathProbeAck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides whether this node can exchange data with enough members to serve. One statistic covers
 * cut links, heavy loss, long delays, a starved process and a path that drops full-size datagrams.
 *
 * <p>A <em>trial</em> is two consecutive direct round trips to one member, the first of full size,
 * within the probe timeout. A healthy node, with good links to half of the members, passes at least
 * 40% of them. A cumulative sum tests for a rate below 20%: a trial adds 1 when it starts and takes
 * 5 off when it passes. The node is impaired from when the sum reaches its limit until it is 0
 * again. Trials run while the sum is positive, so an undisturbed node needs one per check.
 *
 * <p>The result outlasts an eviction. A non-member tests the members that its contact names, and so
 * returns only when it can serve.
 */
final class PathMonitor {
  private static final int PASS_CREDIT = 5;

  /** Reached after 2.5 s without an answer. A healthy node's odds are below 1e-7 for each check. */
  private static final int MAX_SUM = 40;

  private static final int TRIALS_PER_TICK = 2;
  private static final int MAX_PENDING_COUNT = 64;
  private static final int MAX_TRIAL_NUMBER = 1 << 20;
  private static final int SAMPLE_SIZE = 32;
  private static final long NOT_PENDING = Long.MIN_VALUE / 4;

  /** The number of a probe that only asks for a sample of the members. */
  private static final int UNCOUNTED = 0;

  private final MemberTable table;
  private final MessageSender sender;
  private final SeededRandom random;
  private final SlotCycle order;
  private final long checkPeriodNanos;
  private final long roundNanos;
  private final long tickNanos;
  private final long timeoutNanos;
  private final long[] startNanos = new long[MAX_PENDING_COUNT];
  private List<NodeAddress> sample = new ArrayList<>();
  private int trialNumber;
  private long lastTrialNanos = NOT_PENDING;
  private long deadlineNanos = Long.MAX_VALUE;
  private int sum;
  private boolean isImpaired;

  PathMonitor(Config config, MemberTable table, MessageSender sender, SeededRandom random) {
    this.table = table;
    this.sender = sender;
    this.random = random;
    order = new SlotCycle(random);
    checkPeriodNanos = config.get(MembershipConfig.PATH_CHECK_PERIOD);
    roundNanos = config.get(MembershipConfig.PROBE_PERIOD);
    tickNanos = config.get(MembershipConfig.RETRY_INTERVAL);
    timeoutNanos = config.get(MembershipConfig.PROBE_TIMEOUT) + 2 * tickNanos;
    Arrays.fill(startNanos, NOT_PENDING);
  }

  /** Starts the periodic checks when this node becomes a member. */
  void start(long nowNanos) {
    sample = new ArrayList<>();
    deadlineNanos = Math.min(deadlineNanos, nowNanos + random.nextLong(checkPeriodNanos));
  }

  boolean isImpaired() {
    return isImpaired;
  }

  /** Starts a check within a round, because a ping was lost or a link has stalled at either end. */
  void requestCheck() {
    deadlineNanos = Math.min(deadlineNanos, lastTrialNanos + roundNanos);
  }

  /** Asks the member at {@code address} whom this node, which is not a member, should test. */
  void requestSample(NodeAddress address) {
    sender.sendAnonymously(address, new PathProbe(UNCOUNTED, /* isPadded= */ true));
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void poll(long nowNanos) {
    if (nowNanos < deadlineNanos) {
      return;
    }
    int trialCount = sum == 0 || sum == MAX_SUM ? 1 : TRIALS_PER_TICK;
    for (int i = 0; i < trialCount; i++) {
      startTrial(nowNanos);
    }
    lastTrialNanos = nowNanos;
    scheduleTrials(nowNanos);
  }

  void handleProbe(long clusterId, NodeAddress source, PathProbe probe) {
    List<NodeAddress> members = probe.number() == UNCOUNTED ? drawSample() : List.of();
    sender.sendAs(
        clusterId, 0, source, new PathProbeAck(probe.number(), members, probe.isPadded()));
  }

  void handleAck(long nowNanos, NodeAddress source, PathProbeAck ack) {
    int number = ack.number();
    if (number == UNCOUNTED) {
      sample = table.hasSelf() || ack.members().isEmpty() ? sample : ack.members();
      return;
    }
    int index = number % MAX_PENDING_COUNT;
    if (number > trialNumber
        || trialNumber - number >= MAX_PENDING_COUNT
        || nowNanos - startNanos[index] > timeoutNanos) {
      return;
    }
    if (ack.isPadded()) {
      sender.sendAnonymously(source, new PathProbe(number, /* isPadded= */ false));
    } else {
      startNanos[index] = NOT_PENDING;
      sum = Math.max(0, sum - PASS_CREDIT);
      scheduleTrials(lastTrialNanos);
    }
  }

  /** At its limit the sum cannot rise, so one trial per round is enough to notice a recovery. */
  private void scheduleTrials(long fromNanos) {
    isImpaired = sum == MAX_SUM || (isImpaired && sum > 0);
    deadlineNanos =
        fromNanos + (sum == 0 ? checkPeriodNanos : sum == MAX_SUM ? roundNanos : tickNanos);
  }

  private void startTrial(long nowNanos) {
    NodeAddress address = selectTarget();
    if (address.isNone()) {
      sum = 0;
      return;
    }
    sum = Math.min(MAX_SUM, sum + 1);
    trialNumber = trialNumber % MAX_TRIAL_NUMBER + 1;
    startNanos[trialNumber % MAX_PENDING_COUNT] = nowNanos;
    sender.sendAnonymously(address, new PathProbe(trialNumber, /* isPadded= */ true));
  }

  /** Members that are marked dead are tested too: they are in the view, and cannot be called. */
  private NodeAddress selectTarget() {
    if (!sample.isEmpty()) {
      return sample.get(trialNumber % sample.size());
    }
    View view = table.getView();
    for (int i = 0; i < view.getSlotCount(); i++) {
      int slot = order.takeSlot(view.getSlotCount());
      if (table.isPeer(slot)) {
        return view.getAddress(slot);
      }
    }
    return NodeAddress.NONE;
  }

  private List<NodeAddress> drawSample() {
    List<NodeAddress> members = new ArrayList<>();
    int memberCount = table.hasSelf() ? table.getMemberCount() : 0;
    int count = Math.min(SAMPLE_SIZE, memberCount);
    int offset = random.nextInt(Math.max(1, memberCount));
    for (int i = 0; i < count; i++) {
      members.add(
          table.getView().getAddress(table.getSlotAfterSelf(offset + i * memberCount / count)));
    }
    return members;
  }
}
