package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.membership.LocalHealth.Symptom;
import io.kinetra.core.control.membership.Probe.Trigger;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.MembershipMessages.StallReport;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.ObjectSet;

/**
 * The failure detector for the members of the current view, as a part of the control loop.
 *
 * <p>Views decide who is a member; this class decides which members are alive, suspect or dead. It
 * marks a member dead only after it has itself pinged that member, directly and through others, for
 * longer than the longest tolerated pause. Gossip therefore determines how soon a crash is known,
 * never whether a verdict is right. A verdict is final for its incarnation, and a member that hears
 * one continues under a higher refutation.
 */
public final class Membership {
  private static final long RANDOM_STREAM_LABEL = 0x5357494D;

  /**
   * In a large cluster, about this many of the nodes whose links to one peer stall go on to probe
   * it.
   */
  private static final int LINK_PROBER_COUNT = 8;

  /** About this many of them tell the peer, which costs one small datagram each. */
  private static final int STALL_REPORTER_COUNT = 32;

  private static final int ROUNDS_PER_PASS = 8;
  private static final long RECOVERY_NANOS = 10_000_000_000L;

  private final SeededRandom random;
  private final MemberTable table;
  private final MessageSender sender;

  private final LocalHealth health;
  private final GossipQueue gossipQueue;
  private final Prober prober;
  private final Gossiper gossiper;
  private final RoundSchedule schedule;
  private final MessageHandler handler;
  private final long latenessThresholdNanos;
  private long deadlineNanos = Long.MAX_VALUE;
  private long degradedEndNanos;
  private long lateTimerNanos;

  /** Until when a late timer makes this node leave the leader's role to others. */
  private long latenessEndNanos;

  private int nonMemberRoundCount;
  private boolean isLinkProbeAllowed = true;

  /** Creates a detector that stays inactive until a view contains this node. */
  public Membership(NodeIdentity identity, Config config, Transport transport, EventSink events) {
    random = identity.createRandom(RANDOM_STREAM_LABEL);
    table = new MemberTable(events);
    sender = new MessageSender(table, transport);

    health = new LocalHealth(config);
    gossipQueue = new GossipQueue(config);
    prober = new Prober(config, table, sender, gossipQueue, health, events, random);
    gossiper = new Gossiper(config, table, sender, gossipQueue, prober, random);
    schedule = new RoundSchedule(config);

    EntryMerger merger = new EntryMerger(table, prober, gossipQueue);
    handler =
        new MessageHandler(
            table,
            sender,
            prober,
            merger,
            schedule,
            new AntiEntropy(config, table, sender, prober, random),
            health,
            events);
    latenessThresholdNanos = config.get(MembershipConfig.RETRY_INTERVAL);
  }

  /**
   * Installs {@code view}, which need not be the successor of the previous one.
   *
   * @param selfSlot this node's slot, or -1 if it is no longer a member
   * @param leftAddresses the removed members that are marked left; the others are marked dead
   */
  public void applyView(
      long nowNanos,
      long clusterId,
      View view,
      int selfSlot,
      ObjectSet<NodeAddress> leftAddresses) {
    int previousSelfSlot = table.getSelfSlot();
    sender.setClusterId(clusterId);
    IntList changedSlots = table.applyView(nowNanos, view, selfSlot, leftAddresses);
    for (int slot : changedSlots) {
      prober.cancelProbe(slot);
      gossipQueue.remove(slot);
      if (table.getStatus(slot) == MemberStatus.DEAD) {
        prober.scheduleRecontact(slot);
      }
      if (slot < view.getSlotCount() && !view.getEvictedAddress(slot).isNone()) {
        prober.shortenSweep();
      }
    }
    if (selfSlot != previousSelfSlot || changedSlots.contains(selfSlot)) {
      prober.restart();
      gossipQueue.clear();
      schedule.start(nowNanos, random);
      health.recordReceive(nowNanos);
      nonMemberRoundCount = 0;
      deadlineNanos = nowNanos;
    }
  }

  /**
   * Probes {@code slot} because a link to it has stalled, and has both ends check their paths. A
   * node accepts one such call per round, and in a large cluster only a sample of them, so that a
   * paused peer is not flooded by all its callers.
   */
  public void probePeer(long nowNanos, int slot) {
    health.recordSymptom(Symptom.LOSS);
    if (table.hasSelf()
        && isLinkProbeAllowed
        && table.isPeer(slot)
        && table.isAlive(slot)
        && random.nextInt(table.getMemberCount()) < STALL_REPORTER_COUNT) {
      isLinkProbeAllowed = false;
      sender.send(slot, new StallReport());
      if (table.getMemberCount() <= STALL_REPORTER_COUNT
          || random.nextInt(STALL_REPORTER_COUNT) < LINK_PROBER_COUNT) {
        prober.startProbe(slot, Trigger.REPORT);
      }
    }
  }

  /**
   * Probes {@code slot} because the leader has found it silent. Under heavy loss no view may
   * follow, and no node is healthy enough to gossip an accusation.
   */
  public void verifySilence(int slot) {
    if (table.isPeer(slot) && !table.isDead(slot)) {
      prober.startProbe(slot, Trigger.REPORT);
    }
  }

  /** Sets whether this member can expect no view, and so must find each crash itself. */
  public void setQuorumLost(boolean isQuorumLost) {
    prober.setQuorumLost(isQuorumLost);
  }

  /** Fires due timers. The caller first delivers the datagrams that wait in the socket. */
  public void poll(long nowNanos, boolean isLeased) {
    if (nowNanos - deadlineNanos > latenessThresholdNanos) {
      prober.recordLateTimer();
      lateTimerNanos = nowNanos;
      latenessEndNanos = nowNanos + RECOVERY_NANOS;
    }
    if (schedule.tryAdvance(nowNanos)) {
      health.lowerScore();
      if (!table.hasSelf() && ++nonMemberRoundCount > 2) {
        // A node that has not rejoined by now gets no gossip, so it pings its last view itself.
        prober.extendSweep(table.getView().getSlotCount() / ROUNDS_PER_PASS + 1);
      } else if (table.hasSelf() && table.getMemberCount() > 1) {
        runRound(nowNanos);
      }
    }
    prober.poll(nowNanos, isLeased);
    gossiper.poll(nowNanos);
    deadlineNanos =
        Math.min(
            schedule.getDeadlineNanos(),
            Math.min(prober.getDeadlineNanos(), gossiper.getDeadlineNanos()));
  }

  /** Returns when {@link #poll} is next needed, or {@code Long.MAX_VALUE}; valid after a poll. */
  public long getNextDeadlineNanos() {
    return deadlineNanos;
  }

  public void markDegraded(long nowNanos) {
    degradedEndNanos = nowNanos + RECOVERY_NANOS;
  }

  /** Returns whether this node has lately run late or failed as leader, and so should not lead. */
  public boolean isDegraded(long nowNanos) {
    return nowNanos - deadlineNanos > latenessThresholdNanos
        || nowNanos < Math.max(degradedEndNanos, latenessEndNanos);
  }

  /** Keeps a node that has lately run late degraded until {@code endNanos} at least. */
  public void extendLateness(long nowNanos, long endNanos) {
    if (nowNanos < latenessEndNanos) {
      latenessEndNanos = Math.max(latenessEndNanos, endNanos);
    }
  }

  /** Ends the effect of the late timers, unless one has occurred after {@code nanos}. */
  public void forgetLatenessBefore(long nanos) {
    if (lateTimerNanos <= nanos) {
      latenessEndNanos = 0;
    }
  }

  public MessageHandler getHandler() {
    return handler;
  }

  public MemberTable getTable() {
    return table;
  }

  public LocalHealth getHealth() {
    return health;
  }

  private void runRound(long nowNanos) {
    isLinkProbeAllowed = true;

    int slot = table.getSlotAfterSelf(schedule.getDistance(table.getMemberCount()));
    if (table.isDead(slot)) {
      health.recordSymptom(Symptom.LOSS);
      // This ping discovers a heal, however long the split lasts.
      prober.sendSinglePing(nowNanos, slot);
    }
    for (int target : table.isAlive(slot) ? IntList.of(slot) : table.selectAlivePeers(random, 1)) {
      prober.startProbe(target, Trigger.SCHEDULE).round = schedule.getRound();
    }
  }
}
