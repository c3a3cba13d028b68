package io.kinetra.core.data.placement;

import io.kinetra.core.wire.Load;

/**
 * Turns a node's counters into one smoothed cost, in nanoseconds of work per second.
 *
 * <p>The cost is a fixed amount for each message, which stands for the runtime's work and a cheap
 * handler, one for each actor, which stands for its memory, and the time of slower handlers beyond
 * a tenth of a core. Below that, the load of the machine decides how long handlers seem to take.
 */
final class LoadMeter {
  static final long COST_PER_ACTOR = 2_000;
  private static final long NANOS_PER_MESSAGE = 2_000;
  private static final double IGNORED_HANDLER_NANOS_PER_SECOND = 100_000_000;
  private static final double MAX_SPIKE_NANOS_PER_SECOND = 100_000_000;
  private static final double SMOOTHING_NANOS = 4e9;
  private static final long IDLE_NANOS = 2_000_000_000;

  /** A load is outdated while more than this share of it is due to messages that have ended. */
  private static final double MAX_OUTDATED_SHARE = 0.05;

  private long lastNanos;
  private long lastActiveNanos;
  private WorkCounters lastWork = new WorkCounters(0, 0, 0);
  private double messageRate;
  private double handlerRate;
  private double slowHandlerRate;
  private int actorCount;

  /** What moves have added to the load, as far as the smoothed rates do not show it yet. */
  private double correction;

  /** The actors that are about to arrive, or if negative to leave. */
  private double expectedCount;

  LoadMeter(long nowNanos) {
    lastNanos = nowNanos;
  }

  /** Takes the node's cumulative counters. */
  void update(long nowNanos, WorkCounters work, int currentActorCount) {
    double elapsedNanos = Math.max(1, nowNanos - lastNanos);
    double weight = elapsedNanos / (elapsedNanos + SMOOTHING_NANOS);
    messageRate +=
        weight
            * ((work.handledCount() - lastWork.handledCount()) * 1e9 / elapsedNanos - messageRate);
    handlerRate +=
        weight
            * ((work.handlerNanos() - lastWork.handlerNanos()) * 1e9 / elapsedNanos - handlerRate);
    double sampleRate =
        (work.slowHandlerNanos() - lastWork.slowHandlerNanos()) * 1e9 / elapsedNanos;
    slowHandlerRate +=
        weight
            * Math.min(sampleRate - slowHandlerRate, slowHandlerRate + MAX_SPIKE_NANOS_PER_SECOND);
    correction -= weight * correction;
    double remainingCount = expectedCount - (currentActorCount - actorCount);
    expectedCount =
        (1 - weight)
            * Math.max(
                Math.min(0, expectedCount), Math.min(Math.max(0, expectedCount), remainingCount));
    if (!work.equals(lastWork) || currentActorCount != actorCount) {
      lastActiveNanos = nowNanos;
    }
    actorCount = currentActorCount;
    lastNanos = nowNanos;
    lastWork = work;
  }

  /** Applies a move at once, which is negative for actors that leave. */
  void add(Load moved) {
    correction += moved.cost() - COST_PER_ACTOR * moved.actorCount();
    expectedCount += moved.actorCount();
  }

  /** Returns whether no actor has run, arrived or left for a while. */
  boolean isIdle() {
    return lastNanos - lastActiveNanos >= IDLE_NANOS;
  }

  /** Returns whether the node is idle, but its smoothed load does not show that yet. */
  boolean isOutdated() {
    return isIdle()
        && computeActivityCost(messageRate, handlerRate)
            > MAX_OUTDATED_SHARE * COST_PER_ACTOR * (actorCount + 1);
  }

  Load getLoad() {
    double activity = computeActivityCost(messageRate, handlerRate) + correction;
    int count = (int) Math.max(0, Math.round(actorCount + expectedCount));
    return new Load(Math.max(0, (long) activity) + COST_PER_ACTOR * count, count);
  }

  /**
   * Returns the standard deviation that random arrivals of messages give a cost like {@code load}.
   */
  static double estimateNoise(Load load) {
    double messageCost = Math.max(0, load.cost() - COST_PER_ACTOR * load.actorCount());
    return Math.sqrt(messageCost * NANOS_PER_MESSAGE / (2 * SMOOTHING_NANOS / 1e9));
  }

  /** Returns what an actor with these rates per second contributes to this node's cost. */
  long computeActorCost(double actorMessageRate, double actorHandlerRate) {
    return (long) computeActivityCost(actorMessageRate, actorHandlerRate) + COST_PER_ACTOR;
  }

  private double computeActivityCost(double messages, double handlerNanos) {
    double countedShare =
        Math.max(0, slowHandlerRate - IGNORED_HANDLER_NANOS_PER_SECOND) / Math.max(1, handlerRate);
    return messages * NANOS_PER_MESSAGE + handlerNanos * countedShare;
  }
}
