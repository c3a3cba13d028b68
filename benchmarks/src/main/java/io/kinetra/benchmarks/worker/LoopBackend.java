package io.kinetra.benchmarks.worker;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A backend whose one lane is a data loop. */
abstract class LoopBackend implements Backend {
  private @Nullable ActorSystem system;

  abstract boolean offerTask(Consumer<ActorSystem> task);

  @Override
  public int getLaneCount() {
    return 1;
  }

  @Override
  public void execute(int lane, Runnable task) {
    boolean isQueued =
        offerTask(
            loopSystem -> {
              system = loopSystem;
              task.run();
            });
    if (!isQueued) {
      throw new IllegalStateException("the node refused a task");
    }
  }

  @Override
  public void repeat(long periodNanos, BooleanSupplier task) {
    AtomicReference<Cancellable> timer = new AtomicReference<>();
    execute(
        0,
        () ->
            timer.set(
                getSystem()
                    .scheduleAtFixedRate(
                        periodNanos,
                        (skippedCount, latenessNanos) -> {
                          if (!task.getAsBoolean()) {
                            Objects.requireNonNull(timer.get()).cancel();
                          }
                        })));
  }

  final ActorSystem getSystem() {
    return Objects.requireNonNull(system);
  }
}
