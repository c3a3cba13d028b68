package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.membership.LocalHealth.Symptom;
import io.kinetra.core.control.membership.Probe.Trigger;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.Ping;
import io.kinetra.core.wire.MembershipMessages.ProbeRequest;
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
 * report from another node starts a probe and can shorten it to the minimum, never further.
 *
 * <p>Each silent member adds a fixed number of visits to the <em>sweep</em>. That branching process
 * dies out when few members are lost, and covers all of them within a few probe timeouts when many
 * are, with no threshold in between. The visits cycle through the slots, so a mass failure ends
 * with a pass that finds the members that failed just after their first visit.
 *
 * <p>A budget limits the probes that start in a tick, besides the round's: reports first, then the
 * sweep. No tick runs while nothing is outstanding.
 *
 * <p>Late acks shrink that budget and stop gossip, so neither bounds the time to a verdict. A
 * member without a quorum, which gets no view either, therefore sweeps at the rate of {@link
 * SweepPacer} whatever its budget is.
 */
final class Prober {
  /** The nonce of a ping or ack that belongs to no probe. */
  static final long NO_NONCE = 0;

  /** The limit on extra attempts that one probe makes because this node's timer was late. */
  private static final int MAX_DEFERRAL_COUNT = 4;

  /** From this long after its first ping, any probe counts pauses, so that it ends within 15 s. */
  private static final long OVERDUE_NANOS = 6 * Durations.SECOND;

  /** One peer's pause delays one ack, but hardly this many in a row. */
  private static final int SLOW_ACK_RUN_LENGTH = 3;

  /** The age at which an unanswered probe counts as a loss while acks are slow. */
  private static final int SLOW_LOSS_AGE = 3;

  private static final int MIN_BUDGET = 8;

  /** A lease shows that a leader works, whose view reports a mass failure at far less cost. */
  private static final int LEASED_BUDGET = 1;

  /** Above this many outstanding probes, each makes only its first and its final attempts. */
  private static final int MAX_FULL_PROBE_COUNT = 64;

  /**
   * An indirect attempt costs up to twelve datagrams, so only this many targets get one per tick.
   */
  private static final int MAX_INDIRECT_TARGET_COUNT = 16;

  private final MemberTable table;
  private final MessageSender sender;
  private final GossipQueue gossipQueue;
  private final LocalHealth health;
  private final EventSink events;
  private final SeededRandom random;
  private final ProbeTimeline timeline;
  private final SlotCycle sweepOrder;
  private final SweepPacer sweepPacer;
  private final long tickNanos;
  private final int helperCount;
  private final int sweepFactor;
  private final int passTickCount;
  private final boolean isVerifying;
  private final Int2ObjectLinkedOpenHashMap<Probe> probes = new Int2ObjectLinkedOpenHashMap<>(4);
  private final List<MemberEntry> indirectTargets = new ArrayList<>();
  private int sweepVisitCount;
  private long tick;
  private long nextTickNanos;
  private int lastSuccessfulHelper = -1;
  private boolean wasLate;

  /** The scheduled probes in a row whose first ping was answered, but only after a retry. */
  private int slowAckCount;

  /** Whether a working leader is expected to report a failure before gossip and sweeps would. */
  private boolean expectsView;

  Prober(
      Config config,
      MemberTable table,
      MessageSender sender,
      GossipQueue gossipQueue,
      LocalHealth health,
      EventSink events,
      SeededRandom random) {
    this.table = table;
    this.sender = sender;
    this.gossipQueue = gossipQueue;
    this.health = health;
    this.events = events;
    this.random = random;
    sweepOrder = new SlotCycle(random);
    tickNanos = config.get(MembershipConfig.RETRY_INTERVAL);
    timeline = new ProbeTimeline(config);
    helperCount = config.get(MembershipConfig.INDIRECT_PROBE_COUNT);
    sweepFactor = config.get(MembershipConfig.SWEEP_FACTOR);
    passTickCount = MembershipConfig.getTickCount(config, MembershipConfig.RECONTACT_DURATION);
    sweepPacer = new SweepPacer(passTickCount);
    isVerifying = config.get(MembershipConfig.VERIFY_SUSPICIONS);
  }

  /**
   * Returns the outstanding probe of {@code slot}; if it has yet to start, it is the next to do so.
   */
  Probe startProbe(int slot, Trigger trigger) {
    Probe probe = probes.getAndMoveToFirst(slot);
    if (probe == null) {
      probe = new Probe(slot, trigger);
      probes.putAndMoveToFirst(slot, probe);
    }
    return probe;
  }

  void cancelProbe(int slot) {
    probes.remove(slot);
  }

  /**
   * Handles a refutation that is not the answer to a probe. It may be older than a crash, so a
   * probe with evidence of its own only repeats its last attempts.
   */
  void rewindProbe(int slot) {
    Probe probe = probes.get(slot);
    if (probe != null && timeline.isPrompt(probe.age) && !probe.isRequired()) {
      probes.remove(slot);
    } else if (probe != null) {
      probe.rewind(timeline.getFinalAttemptsAge());
    }
  }

  /** Discards all evidence in progress, and starts anew for each member that could refute. */
  void restart() {
    probes.clear();
    sweepVisitCount = 0;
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
    table.clearVerifiedSlots().forEach(this::scheduleRecontact);
  }

  /** Probes a suspect or dead member again, after the other probes that wait for the budget. */
  void scheduleRecontact(int slot) {
    probes.putIfAbsent(slot, new Probe(slot, Trigger.REPORT));
  }

  void extendSweep(int visitCount) {
    sweepVisitCount = Math.min(sweepVisitCount + visitCount, table.getView().getSlotCount());
  }

  /** Withdraws the visits that a silent member has added, because a view has reported it. */
  void shortenSweep() {
    sweepVisitCount = Math.max(0, sweepVisitCount - sweepFactor);
  }

  void setQuorumLost(boolean isQuorumLost) {
    sweepPacer.setActive(isQuorumLost && sweepFactor > 0);
  }

  /** Records that a timer fired late, so acks may have been dropped by a full receive buffer. */
  void recordLateTimer() {
    health.raiseScore(2);
    health.recordSymptom(Symptom.LATE_TIMER);
    wasLate = health.isEnabled();
  }

  /** Returns whether an ack with {@code nonce} answers the outstanding probe of {@code slot}. */
  boolean isAnswer(int slot, long nonce) {
    Probe probe = probes.get(slot);
    return probe != null && nonce >= probe.firstTick && nonce <= tick;
  }

  /** Handles an ack from {@code slot}; {@code helperSlot} is -1 if it came directly. */
  void handleAck(long nowNanos, int slot, long nonce, int helperSlot) {
    Probe probe = isAnswer(slot, nonce) ? probes.get(slot) : null;
    updateHealth(slot, probe, nonce, /* isDirect= */ helperSlot < 0);
    if (probe == null) {
      return;
    }
    if (probe.trigger == Trigger.SCHEDULE) {
      boolean isFirstAnswered = helperSlot < 0 && nonce == probe.firstTick;
      if (areAcksSlow() && !isFirstAnswered) {
        health.recordSymptom(Symptom.LOSS);
      }
      slowAckCount =
          isFirstAnswered && probe.age > 1 ? Math.min(slowAckCount + 1, SLOW_ACK_RUN_LENGTH) : 0;
    }
    if (helperSlot >= 0 && probe.age > 1) {
      lastSuccessfulHelper = helperSlot;
    }
    if (table.isAlive(slot) || isVerifying) {
      probes.remove(slot);
    }
    if (probe.trigger == Trigger.SCHEDULE && table.isAlive(slot)) {
      events.onProbe(nowNanos, table.getView().getAddress(slot), nowNanos - probe.startNanos);
    }
    if (!table.isAlive(slot) && table.hasSelf()) {
      // The member answers but has not refuted, so another ping must repeat the accusation.
      scheduleRecontact(slot);
    }
    if (nonce < probe.requiredTick) {
      // The member may have crashed between that ping and the sweep's visit.
      startProbe(slot, Trigger.SWEEP).requiredTick = probe.requiredTick;
    }
  }

  /** Slow acks are no loss, and the tests that follow one would load a crowded machine further. */
  private boolean areAcksSlow() {
    return slowAckCount == SLOW_ACK_RUN_LENGTH;
  }

  private void updateHealth(int slot, @Nullable Probe probe, long nonce, boolean isDirect) {
    boolean isLate = nonce != NO_NONCE && !timeline.isTimely(tick - nonce);
    // A slow peer answers every ping of a probe late, which is still only one symptom.
    if (isLate && isDirect && (probe != null || !table.isAlive(slot))) {
      health.raiseScore(1);
    }
    if (probe == null) {
      return;
    }
    if (probe.trigger != Trigger.REPORT && isDirect && nonce > probe.firstTick) {
      health.raiseScore(1);
    } else if (!isLate && nonce == probe.firstTick) {
      health.lowerScore();
    }
  }

  /** Returns whether this node's own pings of {@code slot} currently go unanswered. */
  boolean isSilent(int slot) {
    Probe probe = probes.get(slot);
    return table.isDead(slot) || (probe != null && !timeline.isPrompt(probe.age));
  }

  /**
   * Returns what to tell others about {@code slot}, or null for an accusation that must not spread:
   * one formed while this node was isolated or lossy, or one that predates a heal.
   */
  @Nullable MemberEntry exportEntry(long nowNanos, int slot) {
    boolean isAccused = !table.isAlive(slot);
    boolean hasEvidence = table.isDead(slot) ? table.isVerified(slot) : probes.containsKey(slot);
    return !isAccused || (hasEvidence && health.mayAccuse(nowNanos))
        ? table.getEntry(slot, isAccused)
        : null;
  }

  /** Sends one ping that no probe tracks. */
  void sendSinglePing(long nowNanos, int slot) {
    sender.send(slot, new Ping(NO_NONCE, -1, createTarget(nowNanos, slot)));
  }

  long getDeadlineNanos() {
    boolean isIdle = probes.isEmpty() && sweepVisitCount == 0 && !sweepPacer.isActive();
    return isIdle ? Long.MAX_VALUE : nextTickNanos;
  }

  void poll(long nowNanos, boolean isLeased) {
    if (nowNanos < getDeadlineNanos()) {
      return;
    }
    tick++;
    boolean isBacklogComplete = health.takeBacklogCompleteness();
    int missedTickCount =
        wasLate && isBacklogComplete
            ? (int) Math.min((nowNanos - nextTickNanos) / tickNanos, timeline.getTimeoutAge())
            : 0;
    nextTickNanos = nowNanos + tickNanos;
    expectsView = isLeased && health.isEnabled();
    int budget = Math.max(MIN_BUDGET, table.getMemberCount() / passTickCount);
    budget = Math.max(1, budget / health.getMultiplier());
    // No view revives a member, so the probes of dead ones always have the whole budget.
    int recontactBudget = budget;
    budget = expectsView ? LEASED_BUDGET : budget;
    int requiredCount = requireProbes(missedTickCount);
    interruptProbes(isBacklogComplete, missedTickCount);
    for (Iterator<Probe> iterator = probes.values().iterator(); iterator.hasNext(); ) {
      Probe probe = iterator.next();
      boolean mayRun =
          probe.age > 0
              || probe.isRequired()
              || probe.trigger == Trigger.SCHEDULE
              || (table.isDead(probe.slot) ? recontactBudget-- : budget--) > 0;
      if (mayRun && !advanceProbe(nowNanos, probe)) {
        iterator.remove();
      }
    }
    for (budget -= requiredCount; budget > 0 && sweepVisitCount > 0; sweepVisitCount--) {
      int slot = sweepOrder.takeSlot(table.getView().getSlotCount());
      if (table.isPeer(slot) && !table.isDead(slot) && !probes.containsKey(slot)) {
        budget -= advanceProbe(nowNanos, startProbe(slot, Trigger.SWEEP)) ? 1 : 0;
      }
      if (sweepPacer.isActive()) {
        boolean unused = tryRequireProbe(slot);
      }
    }
    wasLate = false;
    flushIndirectProbes();
  }

  /** Makes the visits that are due regardless of the budget; returns the number of their probes. */
  private int requireProbes(int missedTickCount) {
    int slotCount = table.getView().getSlotCount();
    int visitCount = sweepPacer.takeVisitCount(slotCount, missedTickCount);
    sweepVisitCount = Math.max(0, sweepVisitCount - visitCount);
    int probeCount = 0;
    for (int i = 0; i < visitCount; i++) {
      probeCount += tryRequireProbe(sweepOrder.takeSlot(slotCount)) ? 1 : 0;
    }
    return probeCount;
  }

  private boolean tryRequireProbe(int slot) {
    boolean needsProbe = table.isPeer(slot) && !table.isDead(slot);
    if (needsProbe) {
      startProbe(slot, Trigger.SWEEP).requiredTick = tick;
    }
    return needsProbe;
  }

  /** Lets the probes count a pause, unless it may have lost their acks. */
  private void interruptProbes(boolean isBacklogComplete, int missedTickCount) {
    if (!wasLate) {
      return;
    }
    for (Probe probe : probes.values()) {
      probe.isInterrupted |= missedTickCount > 0;
      if (!isBacklogComplete) {
        probe.pings = null;
      }
    }
  }

  /** Advances {@code probe} by one tick; returns false if it has ended. */
  private boolean advanceProbe(long nowNanos, Probe probe) {
    PingRecord pings = probe.pings;
    if (pings == null || !probe.isInterrupted) {
      return advanceAge(nowNanos, probe);
    }
    if (!wasLate
        && (probe.isRequired() || nowNanos - pings.getStartNanos() >= OVERDUE_NANOS)
        && pings.hasExpired(nowNanos, getVerdictAge(probe) * tickNanos)) {
      probe.age = getVerdictAge(probe);
      escalate(nowNanos, probe);
      declareDead(nowNanos, probe);
      return false;
    }
    boolean isRunning = advanceAge(nowNanos, probe);
    if (isRunning && probe.lastPingTick != tick && pings.needsPing(nowNanos)) {
      sendAttempt(nowNanos, probe, /* isIndirect= */ false);
    }
    return isRunning;
  }

  private boolean advanceAge(long nowNanos, Probe probe) {
    if (probe.age == 1
        && probe.trigger == Trigger.SWEEP
        && probe.isRequired()
        && probe.holdCount < timeline.getHoldTickCount()) {
      if (++probe.holdCount == timeline.getHoldTickCount()) {
        sendAttempt(nowNanos, probe, /* isIndirect= */ false);
      }
      return true;
    }
    if (wasLate && probe.age > 0 && probe.deferralCount < MAX_DEFERRAL_COUNT) {
      probe.deferralCount++;
      sendAttempt(nowNanos, probe, true);
      return true;
    }
    escalate(nowNanos, probe);
    if (probe.age >= getVerdictAge(probe)) {
      declareDead(nowNanos, probe);
      return false;
    }
    if (timeline.isDirectAttemptDue(
        probe.age, health.isPoor() || probes.size() > MAX_FULL_PROBE_COUNT)) {
      sendAttempt(nowNanos, probe, timeline.isIndirectAttemptDue(probe.age));
    }
    probe.age++;
    return true;
  }

  private void escalate(long nowNanos, Probe probe) {
    if (probe.age == (areAcksSlow() ? SLOW_LOSS_AGE : 1) && probe.trigger == Trigger.SCHEDULE) {
      health.recordSymptom(Symptom.LOSS);
    }
    if (!probe.isTimedOut && probe.age >= timeline.getTimeoutAge() && !table.isDead(probe.slot)) {
      probe.isTimedOut = true;
      extendSweep(expectsView ? 0 : sweepFactor);
      probe.isGossipPending |= !probe.isConfirmed;
      if (table.isAlive(probe.slot)) {
        setStatus(nowNanos, probe.slot, MemberStatus.SUSPECT, MemberCause.PROBE_TIMEOUT);
      }
    }
    // An accusation is relayed only after the suspect has had one tick to refute it.
    if (probe.isGossipPending && probe.age > 0 && !expectsView && health.mayAccuse(nowNanos)) {
      probe.isGossipPending = false;
      gossipQueue.addAccusation(probe.slot);
    }
  }

  private int getVerdictAge(Probe probe) {
    boolean needsConfirmation = !table.isDead(probe.slot) && table.getMemberCount() > 2;
    return timeline.getVerdictAge(probe.isConfirmed || !needsConfirmation, health.getScore());
  }

  private void declareDead(long nowNanos, Probe probe) {
    if (probe.age <= timeline.getTimeoutAge()) {
      throw new IllegalStateException(
          ("a verdict on slot=" + probe.slot + " at age=" + probe.age)
              + (" must follow timeoutAge=" + timeline.getTimeoutAge()));
    }
    if (!table.isDead(probe.slot)) {
      setStatus(nowNanos, probe.slot, MemberStatus.DEAD, MemberCause.SUSPICION_TIMEOUT);
      if (expectsView) {
        extendSweep(sweepFactor);
        gossipQueue.addAccusation(probe.slot);
      }
    }
    table.markVerified(probe.slot);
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
    probe.lastPingTick = tick;
    if (probe.pings == null) {
      probe.pings = new PingRecord(timeline, tickNanos);
    }
    probe.pings.recordPing(nowNanos);
    MemberEntry target = createTarget(nowNanos, probe.slot);
    sender.send(probe.slot, new Ping(tick, -1, target, probe.round, table.getDigest()));
    probe.round = 0;
    // An unhealthy node would only add the helpers' acks to its load.
    boolean isAffordable =
        health.mayAccuse(nowNanos)
            && (!timeline.isPrompt(probe.age)
                || indirectTargets.size() < MAX_INDIRECT_TARGET_COUNT);
    if (isIndirect && table.hasSelf() && isAffordable) {
      indirectTargets.add(target);
    }
  }

  private MemberEntry createTarget(long nowNanos, int slot) {
    return table.getEntry(
        slot, table.hasSelf() && !table.isAlive(slot) && health.mayAccuse(nowNanos));
  }

  /** The targets beyond the limit go only to the helper that last worked: it may be a bridge. */
  private void flushIndirectProbes() {
    if (indirectTargets.isEmpty()) {
      return;
    }

    boolean hasBridge =
        helperCount > 0 && table.isPeer(lastSuccessfulHelper) && !isSilent(lastSuccessfulHelper);
    if (hasBridge) {
      for (List<MemberEntry> part : MessageSender.splitEntries(indirectTargets)) {
        sender.send(lastSuccessfulHelper, new ProbeRequest(tick, part));
      }
    }
    IntList helpers = new IntArrayList(helperCount);
    IntList candidates = selectVotingHelpers();
    candidates.addAll(table.selectAlivePeers(random, 2 * helperCount));
    for (int slot : candidates) {
      if (helpers.size() < helperCount - (hasBridge ? 1 : 0)
          && slot != lastSuccessfulHelper
          && !helpers.contains(slot)
          && !isSilent(slot)) {
        helpers.add(slot);
      }
    }
    int targetCount = Math.min(indirectTargets.size(), MAX_INDIRECT_TARGET_COUNT);
    sender.sendToAll(helpers, new ProbeRequest(tick, indirectTargets.subList(0, targetCount)));
    indirectTargets.clear();
  }

  /**
   * Returns preferred relays for all helpers but one. Random members are mostly no voters if
   * processes have several cores, and may nearly all be on the machines of the two ends.
   */
  private IntList selectVotingHelpers() {
    View view = table.getView();
    int voterCount = view.getVoters().getCount();
    IntList slots = new IntArrayList(helperCount);
    if (voterCount == view.getMemberCount()) {
      return slots;
    }
    int firstIndex = random.nextInt(voterCount);
    for (int i = 0; i < voterCount && slots.size() < Math.max(1, helperCount - 1); i++) {
      int slot = view.getVoters().getSlot((firstIndex + i) % voterCount);
      if (table.isAlive(slot)
          && indirectTargets.stream()
              .anyMatch(
                  target -> view.isPreferredRelay(slot, table.getSelfSlot(), target.slot()))) {
        slots.add(slot);
      }
    }
    return slots;
  }
}
