package io.kinetra.core.actor;

import io.kinetra.api.Cancellable;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The calls and one-shot timers that the handler of a {@link NumberedInput} begins, and those that
 * their callbacks begin. They exist only in memory, so a client's input is undecided until they
 * have ended, and a durable message may begin none.
 */
public final class InputWork {
  /** One timer, which ends when it has run or is cancelled. */
  private final class BoundTimer implements Cancellable {
    private final boolean isLate;
    private Cancellable timer = () -> {};
    private boolean isEnded;
    private boolean isScheduled;

    BoundTimer(boolean isLate) {
      this.isLate = isLate;
    }

    void runTask(Runnable task) {
      markEnded();
      pendingCount++;
      runCallback(task);
    }

    @Override
    public void cancel() {
      timer.cancel();
      setScheduled(false);
      if (!isEnded) {
        markEnded();
        reportIfIdle();
      }
    }

    void setScheduled(boolean value) {
      if (!isLate && isScheduled != value) {
        isScheduled = value;
        scheduledTimerCount += value ? 1 : -1;
        input.updateTimerWait();
      }
    }

    private void markEnded() {
      isEnded = true;
      addCount(-1);
    }

    void addCount(int delta) {
      if (isLate) {
        lateTimerCount += delta;
      } else {
        pendingCount += delta;
      }
    }
  }

  private final NumberedInput<?, ?> input;

  /** The calls, the timers that are due before the input's deadline, and the running callbacks. */
  private int pendingCount;

  private int lateTimerCount;

  /** The timers that are due before the input's deadline and have not expired yet. */
  private int scheduledTimerCount;

  InputWork(NumberedInput<?, ?> input) {
    this.input = input;
  }

  /** Returns what to run, once, in place of {@code callback}. */
  public <T> Consumer<T> bindCallback(Consumer<T> callback) {
    checkAllowed();
    pendingCount++;
    return value -> runCallback(() -> callback.accept(value));
  }

  /**
   * {@code scheduler} starts a timer of {@code delayNanos} for the task that it is given. At its
   * expiry, {@code runner} runs the callback, or skips it if the actor is ending.
   */
  public Cancellable startTimer(
      long delayNanos,
      Runnable task,
      Function<Runnable, Cancellable> scheduler,
      Consumer<Runnable> runner) {
    checkAllowed();
    BoundTimer bound = new BoundTimer(delayNanos >= input.getRemainingNanos());
    bound.timer =
        scheduler.apply(
            () -> {
              bound.setScheduled(false);
              runner.accept(() -> bound.runTask(task));
            });
    bound.addCount(1);
    bound.setScheduled(true);
    return bound;
  }

  /** Precedes all work. A periodic timer or a watch needs only this, because no input awaits it. */
  public void checkAllowed() {
    if (input.isFromActor()) {
      throw new IllegalStateException(
          "a durable message takes effect in onMessage itself, because a crash would lose a later callback. Save what remains to be done and set a reminder, or start a call, timer, watch or saveInBackground that may be lost in context.runAsStart");
    }
  }

  public boolean isOfDurableMessage() {
    return input.isFromActor();
  }

  boolean isOf(Scope scope) {
    return input.isOf(scope);
  }

  /** Returns whether the work may still end before the input's deadline. */
  boolean isPending() {
    return pendingCount > 0;
  }

  boolean hasScheduledTimer() {
    return scheduledTimerCount > 0;
  }

  boolean hasLateTimer() {
    return lateTimerCount > 0;
  }

  /** The work of a callback that throws never ends, so its input stays unknown. */
  private void runCallback(Runnable callback) {
    input.runContinuation(callback);
    pendingCount--;
    reportIfIdle();
  }

  private void reportIfIdle() {
    if (pendingCount == 0) {
      input.handleWorkEnd();
    }
  }
}
