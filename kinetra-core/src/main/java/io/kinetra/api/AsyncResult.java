package io.kinetra.api;

import io.kinetra.core.callback.CallbackBinder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Outcome} of one or several calls, to which further steps can be attached. A step runs
 * inside the callback of the call that completes it, so in its actor's own turn, and at once if the
 * result is complete. An exception from a step fails the actor, as one from any callback does. It
 * is not thread-safe.
 *
 * <p>Up to 1,000 steps can wait in a row behind one call; a recursive {@link #thenCompose} has no
 * such limit.
 *
 * <p>Outcomes keep their meaning: a composed result is {@link Outcome.Refused} only if none of its
 * calls was handled. A refusal beside or after a handled call makes it {@link Outcome.Unknown}.
 */
public final class AsyncResult<T> {
  /**
   * Makes {@code target} complete with a step's result. It is a type, so that {@link #complete}
   * follows a recursive chain in a loop.
   */
  private record Forward<T>(AsyncResult<T> target, boolean mayFollowEffect)
      implements Consumer<Outcome<T>> {
    @Override
    public void accept(Outcome<T> outcome) {
      target.complete(convertOutcome(outcome));
    }

    Outcome<T> convertOutcome(Outcome<T> outcome) {
      return mayFollowEffect ? markPartial(outcome) : outcome;
    }
  }

  /** A step may belong to another input than the call that completes it. */
  private CallbackBinder binder;

  private @Nullable Outcome<T> outcome;
  private @Nullable Consumer<Outcome<T>> listener;

  AsyncResult(CallbackBinder binder) {
    this.binder = binder;
  }

  /** Returns a result that is {@link Outcome.Ok}, with no host and the token 0. */
  public static <T> AsyncResult<T> of(T value) {
    return ofOutcome(new Outcome.Ok<>(value, "", 0));
  }

  public static <T> AsyncResult<T> ofOutcome(Outcome<T> outcome) {
    AsyncResult<T> result = new AsyncResult<>(CallbackBinder.NONE);
    result.outcome = Objects.requireNonNull(outcome, "outcome");
    return result;
  }

  /**
   * Returns the values of {@code results} in their order, or a failure. It waits for all of them.
   */
  public static <T> AsyncResult<List<T>> all(List<? extends AsyncResult<? extends T>> results) {
    AsyncResult<List<T>> joined = new AsyncResult<>(findBinder(results));
    List<AsyncResult<? extends T>> parts = List.copyOf(results);
    runAfterAll(parts, () -> joined.complete(joinOutcomes(parts)));
    return joined;
  }

  /** Like {@link #all}, but always succeeds, with each outcome. */
  public static <T> AsyncResult<List<Outcome<T>>> allOutcomes(List<AsyncResult<T>> results) {
    AsyncResult<List<Outcome<T>>> joined = new AsyncResult<>(findBinder(results));
    List<AsyncResult<T>> parts = List.copyOf(results);
    runAfterAll(
        parts,
        () ->
            joined.complete(
                new Outcome.Ok<>(parts.stream().map(AsyncResult::getOutcome).toList(), "", 0)));
    return joined;
  }

  /** Converts the value; a failure passes unchanged. */
  public <U> AsyncResult<U> map(Function<? super T, ? extends U> mapper) {
    AsyncResult<U> next = new AsyncResult<>(binder);
    onComplete(
        result ->
            next.complete(
                result instanceof Outcome.Ok<T> ok
                    ? new Outcome.Ok<>(mapper.apply(ok.value()), ok.host(), ok.fencingToken())
                    : castFailure(result)));
    return next;
  }

  /** Starts {@code step} with the value; a failure passes unchanged. */
  public <U> AsyncResult<U> thenCompose(Function<? super T, AsyncResult<U>> step) {
    AsyncResult<U> next = new AsyncResult<>(binder);
    onComplete(
        result -> {
          if (result instanceof Outcome.Ok<T> ok) {
            step.apply(ok.value()).forwardTo(next, true);
          } else {
            next.complete(castFailure(result));
          }
        });
    return next;
  }

  /** Waits for this result and {@code other}, as {@link #all} does, and combines their values. */
  public <U, V> AsyncResult<V> thenCombine(
      AsyncResult<U> other, BiFunction<? super T, ? super U, ? extends V> combiner) {
    return AsyncResult.<Object>all(List.of(this, other))
        .map(unused -> combiner.apply(getValue(), other.getValue()));
  }

  /** Starts {@code step} with a refused or unknown outcome; a value passes unchanged. */
  public AsyncResult<T> recover(Function<Outcome<T>, AsyncResult<T>> step) {
    AsyncResult<T> next = new AsyncResult<>(binder);
    onComplete(
        result -> {
          if (result instanceof Outcome.Ok) {
            next.complete(result);
          } else {
            step.apply(result).forwardTo(next, result instanceof Outcome.Unknown);
          }
        });
    return next;
  }

  /** Runs {@code callback} with the outcome, after the steps that were attached before. */
  public void onComplete(Consumer<Outcome<T>> callback) {
    Objects.requireNonNull(callback, "callback");
    addListener(outcome == null ? binder.bindToInput(callback) : callback);
  }

  private void forwardTo(AsyncResult<T> target, boolean mayFollowEffect) {
    target.binder = binder;
    addListener(new Forward<>(target, mayFollowEffect));
  }

  private void addListener(Consumer<Outcome<T>> callback) {
    if (outcome != null) {
      callback.accept(outcome);
    } else {
      listener = listener == null ? callback : listener.andThen(callback);
    }
  }

  /**
   * Sends the value as {@code reply}. A failure ends that request as unknown, even a refusal,
   * because this actor has handled it.
   */
  public void replyTo(Reply<? super T> reply) {
    onComplete(
        result -> {
          if (result instanceof Outcome.Ok<T> ok) {
            reply.send(ok.value());
          } else {
            reply.fail("a call of the actor ended as " + result);
          }
        });
  }

  void complete(Outcome<T> result) {
    AsyncResult<T> current = this;
    current.outcome = result;
    while (current.listener instanceof Forward<T> forward) {
      current.listener = null;
      forward.target().outcome = forward.convertOutcome(current.getOutcome());
      current = forward.target();
    }
    Consumer<Outcome<T>> last = current.listener;
    if (last != null) {
      current.listener = null;
      last.accept(current.getOutcome());
    }
  }

  private Outcome<T> getOutcome() {
    return Objects.requireNonNull(outcome);
  }

  private T getValue() {
    return ((Outcome.Ok<T>) getOutcome()).value();
  }

  private static CallbackBinder findBinder(List<? extends AsyncResult<?>> results) {
    for (AsyncResult<?> result : results) {
      if (result.outcome == null) {
        return result.binder;
      }
    }
    return CallbackBinder.NONE;
  }

  private static void runAfterAll(List<? extends AsyncResult<?>> results, Runnable task) {
    int[] remainingCount = {results.size()};
    if (results.isEmpty()) {
      task.run();
    }
    for (AsyncResult<?> result : results) {
      result.onComplete(
          unused -> {
            if (--remainingCount[0] == 0) {
              task.run();
            }
          });
    }
  }

  private static <T> Outcome<List<T>> joinOutcomes(
      List<? extends AsyncResult<? extends T>> results) {
    List<T> values = new ArrayList<>(results.size());
    Outcome<?> refusal = null;
    for (AsyncResult<? extends T> result : results) {
      if (result.outcome instanceof Outcome.Ok) {
        values.add(result.getValue());
      } else if (result.outcome instanceof Outcome.Unknown) {
        return castFailure(result.getOutcome());
      } else if (refusal == null) {
        refusal = result.outcome;
      }
    }
    if (refusal == null) {
      return new Outcome.Ok<>(values, "", 0);
    }
    return castFailure(values.isEmpty() ? refusal : markPartial(refusal));
  }

  /** Converts a refusal that does not cover all calls. */
  private static <T> Outcome<T> markPartial(Outcome<T> outcome) {
    return outcome instanceof Outcome.Refused
        ? new Outcome.Unknown<>("one call may have been handled, and another was " + outcome, true)
        : outcome;
  }

  @SuppressWarnings("unchecked") // Only Ok holds a value.
  private static <T> Outcome<T> castFailure(Outcome<?> failure) {
    return (Outcome<T>) failure;
  }
}
