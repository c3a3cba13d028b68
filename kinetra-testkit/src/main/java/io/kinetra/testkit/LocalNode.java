package io.kinetra.testkit;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.DirectPort;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.NodeClock;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.ThreadSupport;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.data.DataConfig;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs real activations on the test's thread, in virtual time. It replaces routing and scheduling
 * by queues that take no time.
 */
final class LocalNode implements NodeClock, DirectPort {
  static final String ADDRESS = "127.0.0.1:7400";
  static final long REQUEST_TIMEOUT_NANOS = Config.DEFAULT.get(Timeouts.REQUEST_TIMEOUT);

  private static final long WALL_OFFSET_NANOS =
      TimeUnit.SECONDS.toNanos(Instant.parse("2030-01-01T00:00:00Z").getEpochSecond());

  /** Ends a test whose actor calls itself for ever, during which no time would pass. */
  private static final int MAX_TASKS_PER_INSTANT = 10_000_000;

  private static final class Task implements Cancellable, Comparable<Task> {
    final long dueNanos;
    final long index;
    @Nullable Runnable action;

    Task(long dueNanos, long index, Runnable action) {
      this.dueNanos = dueNanos;
      this.index = index;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Task other) {
      return dueNanos == other.dueNanos
          ? Long.compare(index, other.index)
          : Long.compare(dueNanos, other.dueNanos);
    }
  }

  final ActorExecutor executor;
  final Turn turn = new Turn(Long.MAX_VALUE);
  final LocalEffects effects = new LocalEffects();
  final List<Throwable> failures = new ArrayList<>();

  private final Function<ActorRef<?, ?>, ActorKind<?, ?>> kindSelector;
  private final Map<ActorKey, LocalActor> actors = new LinkedHashMap<>();
  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNanos;
  private long taskCount;

  /** {@code kindSelector} gives the kind that runs a name. */
  LocalNode(long seed, Function<ActorRef<?, ?>, ActorKind<?, ?>> kindSelector) {
    this.kindSelector = kindSelector;
    executor =
        new ActorExecutor(
            new ExecutorEnvironment(
                ADDRESS,
                REQUEST_TIMEOUT_NANOS,
                Config.DEFAULT.get(DataConfig.MAX_MESSAGE_SIZE),
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                seed,
                this,
                ActivationObserver.Factory.NONE,
                ThreadSupport.NONE,
                true),
            this);
  }

  LocalActor getActor(ActorRef<?, ?> ref) {
    return actors.computeIfAbsent(
        ref.key(), key -> new LocalActor(this, kindSelector.apply(ref), key));
  }

  Cancellable scheduleAt(long dueNanos, Runnable action) {
    Task task = new Task(Math.max(dueNanos, nowNanos), taskCount++, action);
    tasks.add(task);
    return task;
  }

  /**
   * Runs the tasks up to {@code endNanos}, or up to the first instant after which {@code isDone}
   * holds.
   */
  void runUntil(long endNanos, BooleanSupplier isDone) {
    int instantTaskCount = 0;
    while (!tasks.isEmpty()
        && tasks.element().dueNanos <= (isDone.getAsBoolean() ? nowNanos : endNanos)) {
      Task task = tasks.remove();
      instantTaskCount = task.dueNanos == nowNanos ? instantTaskCount + 1 : 0;
      if (instantTaskCount > MAX_TASKS_PER_INSTANT) {
        throw new AssertionError(
            "the actor ran " + MAX_TASKS_PER_INSTANT + " callbacks without waiting for a timer");
      }
      nowNanos = task.dueNanos;
      if (task.action != null) {
        task.action.run();
      }
    }
    nowNanos = isDone.getAsBoolean() ? nowNanos : endNanos;
  }

  /** Starts {@code call}, whose listener must be set. */
  void startCall(Call<?> call) {
    if (call.outcome != null) {
      Objects.requireNonNull(call.listener).accept(call);
      return;
    } else if (call.type == Call.Type.EFFECT) {
      effects.runEffect(call);
    } else {
      getActor(call.getTarget()).handleCall(call);
    }
    if (call.outcome == null) {
      scheduleAt(
          nowNanos + call.timeoutNanos,
          () -> call.finish(new Outcome.Unknown<>("no reply within the timeout")));
    }
  }

  @Override
  public boolean releaseNow(@Nullable ActivationRecord source, Output output) {
    LocalActor actor = Objects.requireNonNull(actors.get(Objects.requireNonNull(source).getKey()));
    actor.releaseOutputs();
    actor.releaseOutput(output);
    return true;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public long getWallOffsetNanos() {
    return WALL_OFFSET_NANOS;
  }

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readWallMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos + WALL_OFFSET_NANOS);
  }
}
