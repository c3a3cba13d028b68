package io.kinetra.workload;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.scenario.Ramp;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;

/**
 * The name of each of the workload's slots over time, which every node derives from the seed alone.
 *
 * <p>With churn, slot {@code s} changes its name once in each period of one mean lifetime, at an
 * offset that a hash of seed, slot and period selects. Lifetimes are therefore triangular between 0
 * and twice the mean, and names end at an even rate. A name's id is {@code epoch * slotCount + s}.
 */
final class NameSchedule {
  private static final long STREAM_LABEL = 0x6E616D6573L;

  private final long seed;
  private final int slotCount;
  private final long lifetimeNanos;
  private final Ramp ramp;

  /** The number of consecutive slots whose names end together. */
  private final int groupSize;

  private long periodIndex;
  private long periodStartNanos;

  NameSchedule(long scenarioSeed, int slotCount, long lifetimeNanos, Ramp ramp, int groupSize) {
    this.groupSize = groupSize;
    this.ramp = ramp;
    this.seed = SeededRandom.deriveSeed(scenarioSeed, STREAM_LABEL);
    this.slotCount = slotCount;
    this.lifetimeNanos = lifetimeNanos;
  }

  static NameSchedule of(Scenario scenario) {
    WorkloadSpec spec = scenario.workload();
    MatchSpec match = spec.match();
    return new NameSchedule(
        scenario.seed(),
        spec.actorCount(),
        spec.lifetimeNanos(),
        spec.getRamp(),
        match == null ? 1 : match.getActorCount());
  }

  boolean hasChurn() {
    return lifetimeNanos > 0;
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns the name that {@code slot} has at {@code scenarioNanos}. */
  long getNameId(int slot, long scenarioNanos) {
    if (lifetimeNanos == 0 || scenarioNanos < 0) {
      return slot;
    }
    long timeNanos = ramp.toFullRateNanos(scenarioNanos);
    if (timeNanos < periodStartNanos || timeNanos - periodStartNanos >= lifetimeNanos) {
      periodIndex = timeNanos / lifetimeNanos;
      periodStartNanos = periodIndex * lifetimeNanos;
    }
    long nameId = periodIndex * slotCount + slot;
    return timeNanos - periodStartNanos < getEndOffsetNanos(nameId) ? nameId : nameId + slotCount;
  }

  /** Returns the scenario time at which the name {@code nameId + slotCount} replaces this one. */
  long getEndNanos(long nameId) {
    return ramp.toScenarioNanos(nameId / slotCount * lifetimeNanos + getEndOffsetNanos(nameId));
  }

  /** Returns a uniform number in [0, 1) that depends only on the seed and the name. */
  double getFraction(long nameId) {
    return (SeededRandom.mix(~seed + nameId) >>> 11) * 0x1.0p-53;
  }

  private long getEndOffsetNanos(long nameId) {
    long firstId = groupSize == 1 ? nameId : nameId - nameId % slotCount % groupSize;
    return Math.multiplyHigh(SeededRandom.mix(seed + firstId) >>> 1, 2 * lifetimeNanos);
  }
}
