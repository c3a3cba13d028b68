package io.kinetra.store;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Handles the outcomes of an outbox's transmissions in order, and lets the delivery failures of a
 * large outbox share steps. Each step with a failure ends by encoding all streams, so one step for
 * each failure of a fan-out would take quadratic time.
 */
final class OutcomeBatcher {
  /** The most streams that are encoded for each outcome of a full batch. */
  private static final int STREAMS_PER_OUTCOME = 16;

  private final Consumer<Runnable> stepRunner;
  private final Consumer<Runnable> stepScheduler;
  private final IntSupplier streamCountSource;
  private final ArrayDeque<Runnable> handlers = new ArrayDeque<>(0);

  /**
   * An exception takes back its whole step. So each activation begins with one outcome and doubles
   * that, lest a callback that always throws keep the earlier ones from ever being saved.
   */
  private int batchSize = 1;

  /** {@code stepRunner} runs a step at once, and {@code stepScheduler} after the waiting inputs. */
  OutcomeBatcher(
      Consumer<Runnable> stepRunner,
      Consumer<Runnable> stepScheduler,
      IntSupplier streamCountSource) {
    this.stepRunner = stepRunner;
    this.stepScheduler = stepScheduler;
    this.streamCountSource = streamCountSource;
  }

  /** Runs or queues the {@code handler} of an outcome; {@code isFailure} if it fails a message. */
  void addOutcome(Runnable handler, boolean isFailure) {
    if (!handlers.isEmpty()) {
      handlers.add(handler);
    } else if (isFailure && getMaxBatchSize() > 1) {
      handlers.add(handler);
      stepScheduler.accept(this::runBatch);
    } else {
      stepRunner.accept(handler);
    }
  }

  private int getMaxBatchSize() {
    return Math.max(1, streamCountSource.getAsInt() / STREAMS_PER_OUTCOME);
  }

  private void runBatch() {
    for (int count = Math.min(batchSize, handlers.size()); count > 0; count--) {
      handlers.remove().run();
    }
    batchSize = Math.min(2 * batchSize, getMaxBatchSize());
    if (!handlers.isEmpty()) {
      stepScheduler.accept(this::runBatch);
    }
  }
}
