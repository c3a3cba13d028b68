package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.TickSchedule;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.PlacementCounters;
import io.kinetra.trace.WorkloadNames;
import org.jspecify.annotations.Nullable;

/**
 * What the matches and their sessions on one process share. A match's sessions have the next ids.
 */
final class Matches {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Sessions sessions;
  private final MatchSpec spec;
  private final TickSchedule schedule;
  private final int node;
  private final long durationNanos;
  private final boolean allowsDuplicates;
  private final byte[] padding;
  private final LoadTally.Counter updates;
  private final LoadTally.Distribution latenesses;

  Matches(Scenario scenario, MatchSpec spec, int node, Sessions sessions) {
    this.sessions = sessions;
    this.spec = spec;
    this.node = node;
    schedule = new TickSchedule(scenario, spec);
    durationNanos = scenario.durationNanos();
    allowsDuplicates = scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.AVAILABLE;
    padding =
        Padding.create(
            scenario,
            new TickMessage(
                scenario.cluster().nodeCount() / 2,
                LedgerIds.createId(0, 1, 100, false),
                scenario.workload().actorCount() / 2,
                1L << 40,
                1_000,
                1,
                new byte[0]));
    updates = sessions.getInstruments().tally().getCounter(PlacementCounters.UPDATES);
    latenesses = sessions.getInstruments().tally().getDistribution(PlacementCounters.TICK_LATENESS);
  }

  MatchSpec getSpec() {
    return spec;
  }

  int getGroupCount() {
    return schedule.getGroupCount();
  }

  /** Returns the role of the actor with {@code nameId}, or null if it belongs to no match. */
  @Nullable MatchRole createRole(long nameId) {
    int slot = (int) (nameId % sessions.getNames().getSlotCount());
    int group = slot / spec.getActorCount();
    int member = slot % spec.getActorCount();
    if (nameId < 0 || group >= getGroupCount()) {
      return null;
    }
    return member == 0
        ? new Match(this, nameId, schedule.getSeries(group))
        : new MatchSession(this, nameId - member);
  }

  /** Returns the match of the session {@code name}, or null for any other name. */
  @Nullable ActorRef<WorkloadMessage, SessionReply> findAnchor(String name) {
    long nameId = WorkloadNames.parse(name);
    int slot = (int) (nameId % sessions.getNames().getSlotCount());
    int member = slot % spec.getActorCount();
    return nameId < 0 || member == 0 || slot / spec.getActorCount() >= getGroupCount()
        ? null
        : getRef(nameId - member);
  }

  boolean isMatch(long nameId) {
    return nameId % sessions.getNames().getSlotCount() % spec.getActorCount() == 0;
  }

  ActorRef<WorkloadMessage, SessionReply> getRef(long nameId) {
    return sessions.getRef(nameId);
  }

  /** Returns the match that {@code group} has at {@code nowNanos}, or null after the scenario. */
  @Nullable ActorRef<WorkloadMessage, SessionReply> findCurrentMatch(int group, long nowNanos) {
    long timeNanos = toScenarioNanos(nowNanos);
    return timeNanos >= durationNanos
        ? null
        : getRef(sessions.getNames().getNameId(group * spec.getActorCount(), timeNanos));
  }

  /** Returns the scenario time at which the name takes over its slot. */
  long getStartNanos(long nameId) {
    NameSchedule names = sessions.getNames();
    return nameId < names.getSlotCount() ? 0 : getEndNanos(nameId - names.getSlotCount());
  }

  long getEndNanos(long nameId) {
    NameSchedule names = sessions.getNames();
    return names.hasChurn() ? Math.min(durationNanos, names.getEndNanos(nameId)) : durationNanos;
  }

  long toScenarioNanos(long nowNanos) {
    return nowNanos - sessions.getOriginNanos();
  }

  void runWhenStarted(Runnable task) {
    sessions.runWhenStarted(task);
  }

  byte[] getPadding() {
    return padding;
  }

  /** Counts in advance the inputs that this node's share of the matches is to get each second. */
  void countScheduledInputs(int nodeCount) {
    LoadTally.Counter inputs =
        sessions.getInstruments().tally().getCounter(PlacementCounters.SCHEDULED_INPUTS);
    for (long startNanos = 0; startNanos < durationNanos; startNanos += SECOND_NANOS) {
      long count = 0;
      for (int group = node; group < getGroupCount(); group += nodeCount) {
        count +=
            schedule.countInputs(
                group, startNanos, Math.min(durationNanos, startNanos + SECOND_NANOS));
      }
      inputs.add(sessions.getOriginNanos() + startNanos, count);
    }
  }

  void send(
      ActorContext<?, ?> context,
      ActorRef<WorkloadMessage, SessionReply> target,
      long targetId,
      long tick,
      int member) {
    long nowNanos = context.getNanoTime();
    LedgerWriter ledger = sessions.getLedger();
    // The ledger would count a held output as accepted, long before it is sent.
    long id =
        spec.isReplicated() ? IdentifiedMessage.NO_ID : ledger.createMessageId(nowNanos, target);
    TickMessage message =
        new TickMessage(node, id, targetId, context.getFencingToken(), tick, member, padding);
    if (spec.isReplicated()) {
      ReplicatedSession.replicateTick(context, spec, tick);
      context.tell(target, message);
    } else {
      ledger.sendMessage(context, nowNanos, target, message);
    }
  }

  void countUpdate(long nowNanos) {
    updates.add(nowNanos, 1);
  }

  /** Counts an input in the second for which its tick was scheduled. */
  void countInput(long nowNanos, long dueScenarioNanos) {
    if (!sessions.hasStarted()) {
      return;
    }
    long dueNanos = sessions.getOriginNanos() + dueScenarioNanos;
    latenesses.add(dueNanos, Math.max(0, nowNanos - dueNanos + 500) / 1_000);
  }

  /** Reports a message that is older than its sender's previous one, also across a move. */
  void checkOrder(long nowNanos, TickMessage message, long lastToken, long lastTick) {
    // A session echoes ticks, which a match that is created again may repeat.
    boolean isInput = isMatch(message.nameId());
    boolean isRepeated =
        message.fencingToken() == lastToken && message.tick() <= lastTick && !isInput;
    if (isRepeated || (message.fencingToken() < lastToken && !allowsDuplicates)) {
      sessions
          .getInstruments()
          .checks()
          .report(
              nowNanos,
              isRepeated ? LocalChecks.selectPart(message.tick(), lastTick) : "S1",
              message.nameId(),
              "handled tick="
                  + message.tick()
                  + " of fencing_token="
                  + message.fencingToken()
                  + " after tick="
                  + lastTick
                  + " of fencing_token="
                  + lastToken);
    }
  }
}
