package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.Owner;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the inputs of an {@link Activation}, and changes its phase. It has no instances, and the
 * phases are bytes, because an idle actor may take only 256 of them.
 *
 * <p>Transitions: NEW to RUNNING on a start; RUNNING to SUSPENDED and back; any of these to ENDED;
 * and ENDED to RUNNING, if the stop callback has left a write for which the end must wait.
 */
final class ActivationLifecycle {
  /** No code of the actor has run. */
  static final byte NEW = 0;

  static final byte RUNNING = 1;

  /** The node's lease has lapsed, so nothing may be sent. */
  static final byte SUSPENDED = 2;

  /** The stop callbacks have begun. They may send if the actor could, and still has its name. */
  static final byte ENDED = 3;

  private ActivationLifecycle() {}

  /** Runs or defers {@code input}. An observer sees each input only when it runs. */
  static <M, R> void handleInput(Activation<M, R> activation, Input input) {
    Activation.Extras state = activation.extras;
    if (state != null
        && state.handOver != null
        && state.handOver.tryDeferInput(activation, input)) {
      state.deferredInputs = Objects.requireNonNullElseGet(state.deferredInputs, ArrayDeque::new);
      state.deferredInputs.add(input);
    } else {
      runInput(activation, input);
    }
    while (state != null
        && state.deferredInputs != null
        && activation.phase == RUNNING
        && (state.handOver == null || !state.handOver.isDeferringInputs(activation))) {
      Input deferred = state.deferredInputs.remove();
      state.deferredInputs = state.deferredInputs.isEmpty() ? null : state.deferredInputs;
      runInput(activation, deferred);
    }
  }

  /** Runs the application code that {@code input} calls for. */
  private static <M, R> void runInput(Activation<M, R> activation, Input input) {
    if (activation.phase == NEW && input instanceof Input.Start) {
      attachObserver(activation);
    }
    ActivationObserver observer = activation.extras == null ? null : activation.extras.observer;
    if (observer != null) {
      observer.onInput(
          input,
          activation.executor.nowNanos,
          activation.executor.getWallNanos(),
          activation.executor.isReady());
    }
    try {
      if (input instanceof Input.Message message) {
        ReplyChannel.deliver(activation, message);
      } else if (!activation.tryRunCallback(input)) {
        handleLifecycle(activation, input);
      }
      if (activation.isStopRequested) {
        end(
            activation,
            StoreClaim.getStopReason(activation.extras == null ? null : activation.extras.claim),
            null,
            null,
            null);
      } else if (activation.extras != null
          && activation.extras.claim != null
          && activation.extras.claim.dueStop != null) {
        activation.extras.claim.dueStop.run();
      } else if (activation.extras != null
          && activation.extras.handOver != null
          && activation.phase == RUNNING
          && activation.extras.handOver.poll(activation, input)) {
        activation.extras.handOver = null;
      }
    } catch (Throwable failure) {
      UndecodedActor.endUnlessHeld(
          activation, failure, activation.reportFailure(activation.toString(), failure));
    }
    if (observer != null) {
      observer.onInputHandled();
    }
  }

  private static <M, R> void attachObserver(Activation<M, R> activation) {
    ActivationObserver observer =
        activation.executor.environment.observers().createObserver(activation);
    if (observer != null) {
      activation.getExtras().observer = observer;
    }
  }

  private static <M, R> void handleLifecycle(Activation<M, R> activation, Input input) {
    if (input instanceof Input.Start start) {
      start(activation, start);
    } else if (input instanceof Input.Stop stop) {
      StoreClaim.handleStop(activation, stop);
      end(activation, stop.reason, stop.winner, null, null);
    } else if (input instanceof HandOver handOver && !handOver.isFinished()) {
      activation.getExtras().handOver = handOver.replace(activation.getExtras().handOver);
    } else if (input instanceof Input.HandOverTimeout timeout && !timeout.handOver.isFinished()) {
      timeout.handOver.isOverdue = true;
      activation.getExtras().handOver = timeout.handOver.replace(activation.getExtras().handOver);
    } else if (input instanceof Input.ClaimCheck check && activation.phase != ENDED) {
      check.checkClaim(activation);
    } else if (input instanceof Input.Suspend && activation.phase == RUNNING) {
      setPhase(activation, SUSPENDED);
      Objects.requireNonNull(activation.actor).onSuspend(activation);
    } else if (input instanceof Input.Resume && activation.phase == SUSPENDED) {
      setPhase(activation, RUNNING);
      Objects.requireNonNull(activation.actor).onResume(activation);
    }
  }

  private static <M, R> void start(Activation<M, R> activation, Input.Start start) {
    setPhase(activation, RUNNING);
    activation.actor = StateImport.createActor(activation, start);
    if (start.state != null) {
      activation.actor =
          StateImport.restoreState(activation, activation.actor, start.state, start.arrival);
    }
    if (start.claim != null) {
      activation.getLocal(StoreClaim.class, StoreClaim::new).encoded = start.claim;
    }
    if (start.storeEpochNumber != 0) {
      activation.getLocal(StoreClaim.class, StoreClaim::new).epochNumber = start.storeEpochNumber;
    }
    if (start.isForClose && activation.actor instanceof SessionKeeper) {
      activation.getLocal(StoreClaim.class, StoreClaim::new).isStartedForClose = true;
    }
    activation.runAsStart(
        () -> Objects.requireNonNull(activation.actor).onStart(activation, start.reason));
    // An actor that stops here has run. On demand, each successor would leave the same message.
    if ((!activation.isStopRequested || start.reason != StartReason.ON_DEMAND)
        && (activation.extras == null
            || activation.extras.claim == null
            || !activation.extras.claim.isStartDeferred)) {
      activation.emit(new Output.Started());
    }
  }

  static <M, R> void end(
      Activation<M, R> activation,
      StopReason reason,
      @Nullable Owner winner,
      byte @Nullable [] state,
      @Nullable String cause) {
    if (activation.phase == ENDED) {
      return;
    }
    activation.phase = ENDED;
    activation.canSend &= reason != StopReason.LOST;
    if (activation.extras != null && activation.extras.handOver != null) {
      activation.extras.handOver.withdrawRefusals();
    }
    Actor<M, R> stopping = activation.actor;
    if (stopping != null) {
      runStopCallback(activation, () -> stopping.onStop(activation, reason, winner));
    }
    if (activation.extras != null
        && activation.extras.claim != null
        && activation.extras.claim.stopWaiter != null) {
      activation.phase = RUNNING;
      activation.extras.claim.startStopWaiter(activation, reason, state, cause);
      return;
    }
    if (activation.extras != null && activation.extras.claim != null) {
      activation.extras.claim.stopReason = reason;
    }
    for (int index = 0;
        activation.extras != null && index < activation.extras.locals.size();
        index++) {
      runStopCallback(activation, activation.extras.locals.get(index)::onStop);
    }
    activation.canSend = false;
    activation.actor = null;
    activation.emit(
        new Output.Stopped(
            reason, state, cause, activation.extras == null ? null : activation.extras.claim));
    if (activation.extras != null) {
      // A pending call or a departure still references this activation.
      activation.extras.locals.clear();
      activation.extras.claim = null;
      activation.extras.importRemainder = null;
      activation.extras.observer = null;
      activation.extras.deferredInputs = null;
    }
  }

  private static <M, R> void runStopCallback(Activation<M, R> activation, Runnable callback) {
    try {
      callback.run();
    } catch (Throwable failure) {
      activation.reportFailure(activation.toString(), failure);
    }
  }

  private static <M, R> void setPhase(Activation<M, R> activation, byte next) {
    activation.phase = next;
    activation.canSend = next == RUNNING;
  }
}
