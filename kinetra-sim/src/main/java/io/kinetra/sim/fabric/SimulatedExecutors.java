package io.kinetra.sim.fabric;

import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.data.hosting.ExecutorDriver;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The actor threads of one process. A turn runs at one instant and then keeps its thread busy for
 * its modelled handler time. The seed decides when a worker wakes up, and so how turns interleave.
 */
final class SimulatedExecutors implements ExecutorDriver {
  /** Fixed, because a run must not depend on the machine that simulates it. */
  private static final int CORE_COUNT = 4;

  /** The wall time at which every run begins: the start of 2030. */
  private static final long START_WALL_MILLIS = 1_893_456_000_000L;

  private static final long MIN_WAKE_NANOS = 5_000;
  private static final long MAX_EXTRA_WAKE_NANOS = 50_000;

  private final SimulatedNode node;
  private final ProcessClock clock;
  private final LoopDriver<DataLoop> dataLoop;
  private final ActivationObserver.Factory observers;
  private final SeededRandom random;

  private final ArrayDeque<Turn> waitingTurns = new ArrayDeque<>(0);
  private final Map<Turn, Long> endNanosByTurn = new LinkedHashMap<>();
  private @Nullable ActorExecutor workerExecutor;
  private int idleWorkerCount;
  private @Nullable Turn runningTurn;
  private long spentNanos;
  private boolean isRunnable = true;

  SimulatedExecutors(
      SimulatedNode node,
      ProcessClock clock,
      LoopDriver<DataLoop> dataLoop,
      Config config,
      ActivationObserver.Factory observers,
      SeededRandom random) {
    this.node = node;
    this.clock = clock;
    this.dataLoop = dataLoop;
    this.observers = observers;
    this.random = random;

    idleWorkerCount = ExecutorConfig.getWorkerCount(config, CORE_COUNT);
  }

  /** Adds {@code nanos} to the handler time of the running turn. */
  void spendCpu(long nanos) {
    if (runningTurn != null) {
      spentNanos += nanos;
      runningTurn.extraNanos += (long) (nanos * dataLoop.getCpuFactor());
    }
  }

  void setRunnable(boolean isRunnable) {
    this.isRunnable = isRunnable;
    wakeWorkers();
  }

  /**
   * Multiplies the rest of each worker's turn by {@code ratio}, because the CPU's speed changed.
   */
  void rescaleBusyTime(double ratio) {
    for (Turn turn : List.copyOf(endNanosByTurn.keySet())) {
      long remainingNanos = endNanosByTurn.getOrDefault(turn, 0L) - node.getNowNanos();
      scheduleFinish(turn, (long) (remainingNanos * ratio));
    }
  }

  @Override
  public long readNanos() {
    return clock.read(node.getNowNanos());
  }

  @Override
  public long readWallMillis() {
    return START_WALL_MILLIS + node.getNowNanos() / 1_000_000;
  }

  @Override
  public int getCoreCount() {
    return CORE_COUNT;
  }

  @Override
  public int getMemberCount() {
    return node.getCore().count();
  }

  @Override
  public ActivationObserver.Factory getObservers() {
    return observers;
  }

  @Override
  public void runInline(ActorExecutor executor, Turn turn, long nowNanos) {
    long startNanos = dataLoop.getProgressNanos();
    dataLoop.chargeCpu(run(executor, turn, nowNanos));
    long excusedNanos = Math.min(turn.extraNanos, turn.maxExcusedNanos);
    for (long nanos = PROGRESS_INTERVAL_NANOS / 2;
        nanos < excusedNanos;
        nanos += PROGRESS_INTERVAL_NANOS) {
      node.schedule(
          startNanos + nanos,
          () -> {
            if (isRunnable) {
              Objects.requireNonNull(node.getProcess())
                  .sendCommand(new ControlCommand.ReportBlockedLoop());
            }
          });
    }
  }

  @Override
  public void startTurn(ExecutorEnvironment environment, Turn turn) {
    workerExecutor = workerExecutor == null ? new ActorExecutor(environment) : workerExecutor;
    waitingTurns.add(turn);
    wakeWorkers();
  }

  /** Returns the turn's CPU time on a node of normal speed. */
  private long run(ActorExecutor executor, Turn turn, long nowNanos) {
    spentNanos = 0;
    runningTurn = turn;
    executor.run(turn, nowNanos);
    spendCpu(turn.handledCount * CpuCosts.HANDLER_NANOS);
    runningTurn = null;
    return spentNanos;
  }

  private void wakeWorkers() {
    while (isRunnable && idleWorkerCount > 0 && !waitingTurns.isEmpty()) {
      Turn turn = waitingTurns.remove();
      idleWorkerCount--;
      node.schedule(
          node.getNowNanos() + MIN_WAKE_NANOS + random.nextLong(MAX_EXTRA_WAKE_NANOS),
          () -> runOnWorker(turn));
    }
  }

  private void runOnWorker(Turn turn) {
    if (!isRunnable) {
      idleWorkerCount++;
      waitingTurns.add(turn);
      return;
    }
    run(Objects.requireNonNull(workerExecutor), turn, readNanos());
    node.afterApplicationCode();
    scheduleFinish(turn, turn.getHandlerNanos());
  }

  private void scheduleFinish(Turn turn, long delayNanos) {
    long endNanos = node.getNowNanos() + delayNanos;
    endNanosByTurn.put(turn, endNanos);
    node.schedule(
        endNanos,
        () -> {
          if (endNanosByTurn.remove(turn, endNanos)) {
            finishOnWorker(turn);
          }
        });
  }

  private void finishOnWorker(Turn turn) {
    dataLoop.submit(node.getNowNanos(), (loop, localNanos) -> loop.handleTurn(localNanos, turn));
    if (waitingTurns.isEmpty()) {
      idleWorkerCount++;
    } else {
      runOnWorker(waitingTurns.remove());
    }
  }
}
