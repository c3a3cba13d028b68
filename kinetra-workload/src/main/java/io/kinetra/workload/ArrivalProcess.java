package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.Ramp;
import io.kinetra.scenario.Scenario;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs an action at a fixed mean rate, whatever becomes of earlier ones. Each period has one
 * arrival at a random offset, so the rate is exact and nodes do not send in step. A late arrival
 * keeps its scheduled time, so that its latency includes the lateness.
 */
final class ArrivalProcess implements Runnable {
  /** Older arrivals are skipped: a resumed process must not send a whole pause's load at once. */
  static final long MAX_LATENESS_NANOS = 250_000_000;

  private static final long MIN_TIMER_INTERVAL_NANOS = 100_000;

  /** The nodes of one machine together wake up for arrivals at most 30,000 times a second. */
  private static final long MACHINE_TIMER_INTERVAL_NANOS = 33_333;

  /** A backlog is sent in parts, between which the loop reads its socket. */
  private static final int MAX_BATCH_SIZE = 512;

  private final ActorSystem system;
  private final SeededRandom random;
  private final double periodNanos;
  private final Ramp ramp;

  /** Arrivals closer together than this share one timer. */
  private final long timerIntervalNanos;

  private final long originNanos;
  private final long endNanos;
  private final LongConsumer action;
  private LoadTally.@Nullable Counter skipped;
  private long periodIndex;
  private long dueNanos;

  /** All times are on the node's clock; {@code action} receives each arrival's scheduled time. */
  ArrivalProcess(
      ActorSystem system,
      SeededRandom random,
      double ratePerSecond,
      Scenario scenario,
      long originNanos,
      LongConsumer action) {
    this.system = system;
    this.random = random;
    this.periodNanos = 1e9 / ratePerSecond;
    this.originNanos = originNanos;
    this.endNanos = originNanos + scenario.durationNanos();
    this.ramp = scenario.workload().getRamp();
    int nodesPerMachine = scenario.cluster().nodeCount() / scenario.cluster().machineCount();
    this.timerIntervalNanos =
        Math.max(MIN_TIMER_INTERVAL_NANOS, nodesPerMachine * MACHINE_TIMER_INTERVAL_NANOS);
    this.action = action;
  }

  /** Counts the arrivals that a stall skips. */
  void setSkipCounter(LoadTally.Counter counter) {
    skipped = counter;
  }

  void start() {
    long nowNanos = system.getNanoTime();
    skipUntil(Math.max(nowNanos, originNanos));
    scheduleTimer(nowNanos, 0);
  }

  @Override
  public void run() {
    long nowNanos = system.getNanoTime();
    if (nowNanos - dueNanos > MAX_LATENESS_NANOS) {
      long firstIndex = periodIndex;
      long firstDueNanos = dueNanos;
      skipUntil(Math.min(nowNanos, endNanos));
      if (skipped != null) {
        skipped.add(firstDueNanos, periodIndex - firstIndex);
      }
    }
    for (int count = 0; dueNanos <= nowNanos && dueNanos < endNanos; count++) {
      if (count == MAX_BATCH_SIZE) {
        system.schedule(1, this);
        return;
      }
      action.accept(dueNanos);
      advance();
    }
    scheduleTimer(nowNanos, timerIntervalNanos);
  }

  private void skipUntil(long timeNanos) {
    periodIndex = (long) (ramp.toFullRateNanos(timeNanos - originNanos) / periodNanos);
    do {
      advance();
    } while (dueNanos < timeNanos && dueNanos < endNanos);
  }

  private void advance() {
    dueNanos = drawDueNanos(periodIndex++);
  }

  private long drawDueNanos(long period) {
    double offsetNanos = (period + random.nextDouble()) * periodNanos;
    return offsetNanos < endNanos - originNanos
        ? Math.min(endNanos, originNanos + ramp.toScenarioNanos((long) offsetNanos))
        : endNanos;
  }

  private void scheduleTimer(long nowNanos, long minDelayNanos) {
    if (dueNanos < endNanos) {
      long delayNanos = Math.max(minDelayNanos, dueNanos - nowNanos);
      system.schedule(delayNanos, this);
    }
  }
}
