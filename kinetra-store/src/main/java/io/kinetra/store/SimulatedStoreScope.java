package io.kinetra.store;

import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Isolates one simulated cluster from real databases. Simulated nodes would outrank a live
 * cluster's fencing tokens, and fire its reminders by a virtual wall clock.
 *
 * <p>The scope belongs to the thread, so that it also covers a store that an application has
 * wrapped, or calls from its own effect. It is for the simulator, and not for applications.
 */
public final class SimulatedStoreScope {
  private static final ThreadLocal<@Nullable SimulatedStoreScope> CURRENT = new ThreadLocal<>();

  private final CheckpointStore replacement;
  private final Predicate<CheckpointStore> isReplaced;

  /** A store that is configured in this scope and meets {@code isReplaced} is never called. */
  public SimulatedStoreScope(CheckpointStore replacement, Predicate<CheckpointStore> isReplaced) {
    this.replacement = replacement;
    this.isReplaced = isReplaced;
  }

  /** Returns the result of {@code task}, in which each operation of a JDBC store fails. */
  public <T> T callTask(Supplier<T> task) {
    SimulatedStoreScope outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return task.get();
    } finally {
      CURRENT.set(outer);
    }
  }

  /** Like {@link #callTask}, for a task without a result. */
  public void runTask(Runnable task) {
    var unused =
        callTask(
            () -> {
              task.run();
              return true;
            });
  }

  static boolean isActive() {
    return CURRENT.get() != null;
  }

  /** Returns the store that handles the effects of {@code target} on this thread's node. */
  static CheckpointStore selectStore(CheckpointStore target, CheckpointStore caller) {
    SimulatedStoreScope scope = CURRENT.get();
    return scope != null && scope.isReplaced.test(target) ? scope.replacement : caller;
  }
}
