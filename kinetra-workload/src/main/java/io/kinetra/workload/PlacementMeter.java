package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.Member;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.trace.PlacementCounters;

/** Counts one process's moves, where its messages come from, and its load at the end of the run. */
final class PlacementMeter implements EventSink {
  private static final long LOAD_WINDOW_NANOS = 10_000_000_000L;

  private final LoadTally tally;
  private final long durationNanos;
  private final int node;

  /** The nodes of this machine are consecutive. */
  private final int firstNeighbor;

  private final int lastNeighbor;
  private final LoadTally.Counter fromSameNode;
  private final LoadTally.Counter fromSameMachine;
  private final LoadTally.Counter fromOtherMachine;
  private long windowStartNanos = Long.MAX_VALUE;
  private long firstNanos = Long.MAX_VALUE;
  private long firstHandlerNanos;
  private long lastNanos = Long.MIN_VALUE;
  private long lastHandlerNanos;
  private long firstHandledCount;
  private long lastHandledCount;

  PlacementMeter(Scenario scenario, int node, LoadTally tally) {
    this.tally = tally;
    this.node = node;
    durationNanos = scenario.durationNanos();
    ClusterSpec cluster = scenario.cluster();
    int first = node;
    while (first > 0 && cluster.getMachine(first - 1) == cluster.getMachine(node)) {
      first--;
    }
    int last = node;
    while (last + 1 < cluster.nodeCount()
        && cluster.getMachine(last + 1) == cluster.getMachine(node)) {
      last++;
    }
    firstNeighbor = first;
    lastNeighbor = last;
    fromSameNode = tally.getCounter(PlacementCounters.FROM_SAME_NODE);
    fromSameMachine = tally.getCounter(PlacementCounters.FROM_SAME_MACHINE);
    fromOtherMachine = tally.getCounter(PlacementCounters.FROM_OTHER_MACHINE);
  }

  /** Starts to measure the load; {@code originNanos} is the node's time at scenario time 0. */
  void start(ActorSystem system, long originNanos) {
    long endNanos = originNanos + durationNanos;
    windowStartNanos = Math.max(originNanos, endNanos - LOAD_WINDOW_NANOS);
    if (endNanos > system.getNanoTime()) {
      system.schedule(endNanos - system.getNanoTime(), () -> recordLoad(endNanos - 1));
    }
  }

  void countMessage(long nowNanos, int sender) {
    if (sender == node) {
      fromSameNode.add(nowNanos, 1);
    } else {
      (sender >= firstNeighbor && sender <= lastNeighbor ? fromSameMachine : fromOtherMachine)
          .add(nowNanos, 1);
    }
  }

  void countNewActor(long nowNanos) {
    if (windowStartNanos != Long.MAX_VALUE) {
      tally.getCounter(PlacementCounters.NEW_ACTORS).add(nowNanos, 1);
    }
  }

  @Override
  public void onMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      Member target,
      MoveCause cause,
      long pauseNanos) {
    tally.getCounter(PlacementCounters.getCounterName(cause)).add(nowNanos, 1);
    tally.getDistribution(PlacementCounters.MOVE_PAUSE).add(nowNanos, pauseNanos / 1_000);
  }

  @Override
  public void onLoad(long nowNanos, long handlerNanos, long handledCount) {
    if (nowNanos >= windowStartNanos && nowNanos < firstNanos) {
      firstNanos = nowNanos;
      firstHandlerNanos = handlerNanos;
      firstHandledCount = handledCount;
    }
    lastNanos = nowNanos;
    lastHandlerNanos = handlerNanos;
    lastHandledCount = handledCount;
  }

  private void recordLoad(long timeNanos) {
    if (lastNanos > firstNanos) {
      long microsPerSecond =
          (long) (1e6 * (lastHandlerNanos - firstHandlerNanos) / (lastNanos - firstNanos));
      tally.getDistribution(PlacementCounters.NODE_LOAD).add(timeNanos, microsPerSecond);
      long messageRate =
          (long) (1e9 * (lastHandledCount - firstHandledCount) / (lastNanos - firstNanos));
      tally.getDistribution(PlacementCounters.NODE_MESSAGE_RATE).add(timeNanos, messageRate);
    }
  }
}
