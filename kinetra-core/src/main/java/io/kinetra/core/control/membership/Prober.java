package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.membership.Probe.Trigger;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs all outstanding probes on one tick, along {@link ProbeTimeline}.
 *
 * <p>This class alone marks a member of the view dead, and only when a probe of its own expires. A
 * report from another node starts a probe and can shorten it to the minimum, never further. No tick
 * runs while nothing is outstanding.
 */
final class Prober {
  /** The limit on extra attempts that one probe makes because this node's timer was late. */
  private static final int MAX_DEFERRAL_COUNT = 4;

  private static final int MIN_RECONTACT_BATCH_SIZE = 8;

  /** The number of indirect targets in one tick from which a sweep's early retries are direct. */
  private static final int EARLY_INDIRECT_LIMIT = 16;

  private final MemberTable table;
  private final MessageSender sender;
  private final PingPacer pacer;
  private final GossipQueue gossipQueue;
  private final LocalHealth health;
  private final EventSink events;
  private final SeededRandom random;
  private final ProbeTimeline timeline;
  private final Sweep sweep;
  private final long tickNanos;
  private final int helperCount;
  private final int recontactTicks;
  private final boolean isVerifying;
  private final Int2ObjectLinkedOpenHashMap<Probe> probes = new Int2ObjectLinkedOpenHashMap<>(4);
  private final RecontactQueue recontactSlots = new RecontactQueue();
  private final List<Entry> indirectTargets = new ArrayList<>();
  private long tick;
  private long nextTickNanos;
  private int lastSuccessfulHelper = -1;
  private boolean wasLate;

  Prober(
      Config config,
      MemberTable table,
      MessageSender sender,
      PingPacer pacer,
      GossipQueue gossipQueue,
      LocalHealth health,
      EventSink events,
      SeededRandom random) {
    this.table = table;
    this.sender = sender;
    this.pacer = pacer;
    this.gossipQueue = gossipQueue;
    this.health = health;
    this.events = events;
    this.random = random;
    timeline = new ProbeTimeline(config);
    sweep = new Sweep(config, random);
    tickNanos = config.get(MembershipConfig.RETRY_INTERVAL);
    helperCount = config.get(MembershipConfig.INDIRECT_PROBE_COUNT);
    recontactTicks = MembershipConfig.getTickCount(config, MembershipConfig.RECONTACT_DURATION);
    isVerifying = config.get(MembershipConfig.VERIFY_SUSPICIONS);
  }

  /**
   * Returns the outstanding probe of {@code slot}; a new one sends its first ping on the next tick.
   */
  Probe startProbe(int slot, Trigger trigger) {
    Probe probe = probes.get(slot);
    if (probe == null) {
      probe = new Probe(slot, trigger);
      probes.put(slot, probe);
    }
    return probe;
  }

  @Nullable Probe findProbe(int slot) {
    return probes.get(slot);
  }

  void cancelProbe(int slot) {
    probes.remove(slot);
  }

  /**
   * Discards all evidence in progress, and starts anew for each member that could refute or is
   * suspect.
   */
  void restart() {
    probes.clear();
    pacer.clear();
    sweep.stop();
    recontactSlots.clear();
    table.clearVerifiedSlots();
    for (int slot = 0; slot < table.getView().getSlotCount(); slot++) {
      if (table.isPeer(slot) && !table.isAlive(slot) && (table.hasSelf() || !table.isDead(slot))) {
        scheduleRecontact(slot);
      }
    }
  }

  /**
   * Checks every verdict again, because a dead member's return suggests that a split has healed.
   */
  void recheckVerdicts() {
    table.clearVerifiedSlots().forEach(recontactSlots::add);
  }

  void scheduleRecontact(int slot) {
    recontactSlots.add(slot);
  }

  /** Records that a timer fired late, so acks may have been dropped by a full receive buffer. */
  void recordLateTimer() {
    health.recordLateness();
    wasLate = health.isEnabled();
  }

  /** Measures the round trip of a direct ack, also of one that is rejected or ends no probe. */
  void recordAckDelay(long nowNanos, int slot, long nonce) {
    if (nonce != Envelope.UNSOLICITED.nonce() && nonce <= tick) {
      long tickCount = tick - nonce;
      health.recordDirectAck(nowNanos, slot, tickCount * tickNanos, timeline.isTimely(tickCount));
    }
  }

  /** Handles an ack from {@code slot}; {@code helperSlot} is -1 if it came directly. */
  void handleAck(long nowNanos, int slot, long nonce, int helperSlot) {
    Probe probe = probes.get(slot);
    if (probe == null || nonce < probe.firstTick || nonce > tick) {
      return;
    }
    if (helperSlot >= 0 && probe.age > 1) {
      lastSuccessfulHelper = helperSlot;
    }
    if (table.isAlive(slot)) {
      probes.remove(slot);
      recordRoundTrip(nowNanos, probe);
      if (probe.trigger != Trigger.REPORT) {
        health.recordAnsweredProbe(nonce > probe.firstTick);
      }
    } else if (!table.hasSelf()) {
      probes.remove(slot);
    } else if (isVerifying) {
      // The member answers but has not refuted, so the next ping repeats the accusation.
      probes.put(slot, new Probe(slot, Trigger.REPORT));
    }
  }

  /** Returns whether this node's own pings of {@code slot} currently go unanswered. */
  boolean isSilent(int slot) {
    Probe probe = probes.get(slot);
    return table.isDead(slot) || (probe != null && !timeline.isPrompt(probe.age));
  }

  /** Sends one ping that no probe tracks. */
  void sendSinglePing(long nowNanos, int slot) {
    sender.sendPing(new Ping(Envelope.UNSOLICITED, createTarget(nowNanos, slot)));
  }

  long getDeadlineNanos() {
    boolean isIdle = probes.isEmpty() && !sweep.isActive() && recontactSlots.isEmpty();
    return isIdle ? Long.MAX_VALUE : nextTickNanos;
  }

  void poll(long nowNanos) {
    if (nowNanos < getDeadlineNanos()) {
      return;
    }
    tick++;
    nextTickNanos = nowNanos + tickNanos;
    if (health.isLossy() || health.isLagged(nowNanos)) {
      sweep.stop();
    }
    startSweepProbes();
    if (health.isLagged(nowNanos)) {
      probes.values().removeIf(this::trySuspend);
    } else {
      startRecontactProbes();
    }
    for (Iterator<Probe> iterator = probes.values().iterator(); iterator.hasNext(); ) {
      if (!advanceProbe(nowNanos, iterator.next())) {
        iterator.remove();
      }
    }
    wasLate = false;
    flushIndirectProbes();
  }

  private void recordRoundTrip(long nowNanos, Probe probe) {
    if (probe.trigger == Trigger.SCHEDULE) {
      events.onProbe(nowNanos, table.getView().getAddress(probe.slot), nowNanos - probe.startNanos);
    }
    if (timeline.isPrompt(probe.age)) {
      health.recordPromptAck();
    } else if (probe.trigger != Trigger.REPORT) {
      health.recordLateness();
    }
  }

  /**
   * Ends a probe of a lagged node, unless it is a round's and still measures the delay. A member
   * that is suspect or dead gets a new one once acks are timely again.
   */
  private boolean trySuspend(Probe probe) {
    if (!table.isAlive(probe.slot)) {
      recontactSlots.add(probe.slot);
      return true;
    }
    return probe.trigger != Trigger.SCHEDULE || probe.age >= timeline.getTimeoutAge() - 1;
  }

  private void startSweepProbes() {
    for (int count = sweep.startTick(table.getMemberCount()); count > 0; count--) {
      int slot = table.getSlotAfterSelf(sweep.takeDistance());
      if (table.isPeer(slot) && table.isAlive(slot)) {
        startProbe(slot, Trigger.SWEEP).sweepPass = sweep.getPass();
      }
    }
  }

  private void startRecontactProbes() {
    int count = Math.max(MIN_RECONTACT_BATCH_SIZE, table.getMemberCount() / recontactTicks);
    while (count > 0 && !recontactSlots.isEmpty()) {
      int slot = recontactSlots.removeRandom(random);
      if (table.isPeer(slot) && !table.isAlive(slot)) {
        startProbe(slot, Trigger.REPORT);
        count--;
      }
    }
  }

  /** Advances {@code probe} by one tick; returns false if it has ended. */
  private boolean advanceProbe(long nowNanos, Probe probe) {
    if (probe.trigger == Trigger.SWEEP && health.isLossy() && table.isAlive(probe.slot)) {
      return false;
    }
    if (wasLate && probe.age > 0 && probe.deferralCount < MAX_DEFERRAL_COUNT) {
      probe.deferralCount++;
      sendAttempt(nowNanos, probe, true);
      return true;
    }
    escalate(nowNanos, probe);
    if (probe.age >= getVerdictAge(probe)) {
      declareDead(nowNanos, probe.slot);
      return false;
    }
    if (timeline.isDirectAttemptDue(probe.age)) {
      sendAttempt(nowNanos, probe, timeline.isIndirectAttemptDue(probe.age));
    }
    probe.age++;
    return true;
  }

  private void escalate(long nowNanos, Probe probe) {
    if (!probe.isOverdue && probe.age >= timeline.getOverdueAge(health.getScore())) {
      probe.isOverdue = true;
      if (!table.isDead(probe.slot)) {
        sweep.countSilence(tick, table.getMemberCount());
      }
      if (probe.trigger != Trigger.REPORT) {
        sweep.recordSilence(probe, table.getMemberCount());
      }
    }
    if (!probe.isTimedOut && probe.age >= timeline.getTimeoutAge() && !table.isDead(probe.slot)) {
      probe.isTimedOut = true;
      probe.isGossipPending |= probe.getConfirmationCount() < Probe.MAX_CONFIRMATION_COUNT;
      if (table.isAlive(probe.slot)) {
        probe.isGossipPending = true;
        setStatus(nowNanos, probe.slot, MemberStatus.SUSPECT, MemberCause.PROBE_TIMEOUT);
      }
    }
    // An accusation is relayed only after the suspect has had one tick to refute it.
    if (probe.isGossipPending && probe.age > 0 && health.mayAccuse(nowNanos)) {
      probe.isGossipPending = false;
      gossipQueue.addAccusation(probe.slot);
    }
  }

  private int getVerdictAge(Probe probe) {
    int witnessCount = table.isDead(probe.slot) ? 0 : table.getMemberCount() - 2;
    int requiredCount = Math.min(Probe.MAX_CONFIRMATION_COUNT, witnessCount);
    return timeline.getVerdictAge(probe.getConfirmationCount(), requiredCount, health.getScore());
  }

  private void declareDead(long nowNanos, int slot) {
    if (!table.isDead(slot)) {
      setStatus(nowNanos, slot, MemberStatus.DEAD, MemberCause.SUSPICION_TIMEOUT);
    }
    table.markVerified(slot);
  }

  private void setStatus(long nowNanos, int slot, MemberStatus status, MemberCause cause) {
    table.update(nowNanos, slot, table.getRefutation(slot), status, cause, table.getSelfSlot());
  }

  private void sendAttempt(long nowNanos, Probe probe, boolean isIndirect) {
    if (!isVerifying && table.getStatus(probe.slot) == MemberStatus.SUSPECT) {
      return;
    }
    if (probe.age == 0) {
      probe.firstTick = tick;
      probe.startNanos = nowNanos;
    }
    Entry target = createTarget(nowNanos, probe.slot);
    Ping ping = new Ping(new Envelope(tick, -1, false), target, probe.round, table.getDigest());
    if (probe.trigger == Trigger.SCHEDULE) {
      sender.sendPing(ping);
    } else {
      pacer.add(ping);
    }
    probe.round = 0;
    if (isIndirect && table.hasSelf() && mayUseHelpers(nowNanos, probe)) {
      indirectTargets.add(target);
    }
  }

  /** An indirect attempt costs up to twelve datagrams, which a sweep would multiply. */
  private boolean mayUseHelpers(long nowNanos, Probe probe) {
    if (probe.trigger != Trigger.SWEEP) {
      return true;
    }
    // If this node's inbound path returned, each indirect ping would add an ack to the burst.
    return !health.isIsolated(nowNanos)
        && (!timeline.isPrompt(probe.age) || indirectTargets.size() < EARLY_INDIRECT_LIMIT);
  }

  private Entry createTarget(long nowNanos, int slot) {
    return table.getEntry(
        slot, table.hasSelf() && !table.isAlive(slot) && health.mayAccuse(nowNanos));
  }

  private void flushIndirectProbes() {
    if (indirectTargets.isEmpty()) {
      return;
    }
    IntList helpers = selectHelpers();
    sender.sendProbeRequests(helpers, new Envelope(tick, -1, false), indirectTargets);
    indirectTargets.clear();
  }

  /** Selects random helpers, and one that worked before, in case few members bridge a partition. */
  private IntList selectHelpers() {
    IntList helpers = new IntArrayList(helperCount);
    if (helperCount > 0 && table.isPeer(lastSuccessfulHelper) && !isSilent(lastSuccessfulHelper)) {
      helpers.add(lastSuccessfulHelper);
    }
    for (int slot : table.selectAlivePeers(random, 2 * helperCount)) {
      if (helpers.size() < helperCount && !helpers.contains(slot) && !isSilent(slot)) {
        helpers.add(slot);
      }
    }
    return helpers;
  }
}
