package io.kinetra.scenario;

import io.kinetra.core.random.SeededRandom;

/**
 * The times of all ticks, which every node and the report derive from the seed alone. The
 * workload's slots form groups of one match and its sessions. A group's ticks are numbered from the
 * start of the scenario, and continue from one match to the next.
 */
public final class TickSchedule {
  private static final long STREAM_LABEL = 0x7469636B73L;

  private final long seed;
  private final MatchSpec match;
  private final Ramp ramp;
  private final int groupCount;

  /** The ticks of one group. */
  public record Series(long periodNanos, long phaseNanos, Ramp ramp) {
    /** Returns the scenario time at which {@code tick} is due. */
    public long getDueNanos(long tick) {
      return ramp.toScenarioNanos(phaseNanos + tick * periodNanos);
    }

    /** Returns the first tick that is due at or after {@code scenarioNanos}. */
    public long findTick(long scenarioNanos) {
      long elapsedNanos = ramp.toFullRateNanos(Math.max(0, scenarioNanos)) - phaseNanos;
      return Math.floorDiv(elapsedNanos + periodNanos - 1, periodNanos);
    }
  }

  public TickSchedule(Scenario scenario, MatchSpec match) {
    this.match = match;
    seed = SeededRandom.deriveSeed(scenario.seed(), STREAM_LABEL);
    ramp = scenario.workload().getRamp();
    groupCount = scenario.workload().actorCount() / match.getActorCount();
  }

  /** Returns the number of matches; the slots after the last one have no match. */
  public int getGroupCount() {
    return groupCount;
  }

  public Series getSeries(int group) {
    SeededRandom random = new SeededRandom(SeededRandom.deriveSeed(seed, group));
    int factor = random.nextDouble() < match.fastShare() ? MatchSpec.FAST_FACTOR : 1;
    long periodNanos = (long) (1e9 / (match.tickRate() * factor));
    return new Series(periodNanos, (long) (random.nextDouble() * periodNanos), ramp);
  }

  /**
   * Returns the inputs of one group's ticks that are due from {@code startNanos} to before the end.
   */
  public long countInputs(int group, long startNanos, long endNanos) {
    Series series = getSeries(group);
    return match.size() * (series.findTick(endNanos) - series.findTick(startNanos));
  }
}
