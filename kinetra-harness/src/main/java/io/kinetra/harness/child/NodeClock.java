package io.kinetra.harness.child;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.TimelineEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The clocks of one process under the scenario's {@code clock} and {@code slow} faults. Each
 * process has its own origin, as on separate machines. It is thread-safe.
 */
final class NodeClock implements LongSupplier {
  private static final long MAX_OFFSET_NANOS = 1_000_000_000_000L;
  private static final long UNSCHEDULED = Long.MAX_VALUE / 2;

  /** From scenario time {@code startNanos} on; {@code errorNanos} is the drift until then. */
  private record Period(
      long startNanos, long errorNanos, int driftPpm, long wallStepNanos, double cpuFactor) {
    long getErrorAt(long scenarioNanos) {
      return driftPpm == 0
          ? errorNanos
          : errorNanos + (long) ((scenarioNanos - startNanos) * (driftPpm * 1e-6));
    }
  }

  private final long originNanos;
  private final long offsetNanos;
  private final List<Period> periods = new ArrayList<>();
  private volatile long scenarioStartNanos = UNSCHEDULED;

  /** Creates the clock of {@code node}; {@code originNanos} is the machine's time at run time 0. */
  NodeClock(FaultTimeline timeline, int node, long originNanos, long seed) {
    this.originNanos = originNanos;
    this.offsetNanos = 1 + new SeededRandom(seed).nextLong(MAX_OFFSET_NANOS);
    Period last = new Period(-UNSCHEDULED, 0, 0, 0, 1);
    periods.add(last);
    for (TimelineEvent event : timeline.events()) {
      if (event instanceof TimelineEvent.OnNode step && step.node() == node) {
        int driftPpm =
            step instanceof TimelineEvent.SetClockDrift drift ? drift.driftPpm() : last.driftPpm();
        double cpuFactor =
            step instanceof TimelineEvent.SetCpuFactor slow ? slow.factor() : last.cpuFactor();
        long stepNanos =
            step instanceof TimelineEvent.StepWallClock wall && !wall.isExternal()
                ? wall.stepNanos()
                : 0;
        if (driftPpm != last.driftPpm() || cpuFactor != last.cpuFactor() || stepNanos != 0) {
          last =
              new Period(
                  step.timeNanos(),
                  last.getErrorAt(step.timeNanos()),
                  driftPpm,
                  last.wallStepNanos() + stepNanos,
                  cpuFactor);
          periods.add(last);
        }
      }
    }
  }

  /** Places scenario time 0 at {@code runNanos}; until then every scenario time is negative. */
  void schedule(long runNanos) {
    scenarioStartNanos = runNanos;
  }

  @Override
  public long getAsLong() {
    return toNodeTime(System.nanoTime() - originNanos);
  }

  long getWallClockMillis() {
    long scenarioNanos = toScenarioTime(getAsLong());
    Period period = findPeriod(scenarioNanos);
    return System.currentTimeMillis()
        + (period.wallStepNanos() + period.getErrorAt(scenarioNanos)) / 1_000_000;
  }

  double getCpuFactor(long scenarioNanos) {
    return findPeriod(scenarioNanos).cpuFactor();
  }

  long toNodeTime(long runNanos) {
    long scenarioNanos = runNanos - scenarioStartNanos;
    return runNanos + offsetNanos + findPeriod(scenarioNanos).getErrorAt(scenarioNanos);
  }

  long toRunTime(long nodeNanos) {
    long driftedNanos = nodeNanos - offsetNanos - scenarioStartNanos;
    int index = periods.size() - 1;
    while (index > 0
        && periods.get(index).startNanos() + periods.get(index).errorNanos() > driftedNanos) {
      index--;
    }
    Period period = periods.get(index);
    long undriftedNanos = nodeNanos - offsetNanos - period.errorNanos();
    if (period.driftPpm() == 0) {
      return undriftedNanos;
    }
    long elapsedNanos = driftedNanos - period.startNanos() - period.errorNanos();
    return undriftedNanos
        - elapsedNanos
        + Math.round(elapsedNanos / (1 + period.driftPpm() * 1e-6));
  }

  long toScenarioTime(long nodeNanos) {
    return toRunTime(nodeNanos) - scenarioStartNanos;
  }

  private Period findPeriod(long scenarioNanos) {
    int index = periods.size() - 1;
    while (index > 0 && periods.get(index).startNanos() > scenarioNanos) {
      index--;
    }
    return periods.get(index);
  }
}
