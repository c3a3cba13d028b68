package io.kinetra.core.data.hosting;

import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.DirectPort;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs turns on the data loop's thread, and is the loop as the code on that thread sees it.
 *
 * <p>It is idle, or in the turn of {@link #runningActor}. A turn ends when its handlers return, or
 * with a takeover, after which it belongs to {@link WorkerTurns}.
 */
final class InlineTurns extends DataComponent implements DirectPort {
  /**
   * The node's callbacks between clock readings, and the outputs after which a reading is stale.
   */
  static final int CLOCK_STRIDE = 16;

  final ActorExecutor serialExecutor;
  final BriefTurns briefTurns;
  final BlockingTurns blockingTurns;

  /** The next turn, or the running one. */
  Turn turn = createTurn();

  /** The handler time of the present poll, or of the turns between two datagrams. */
  long spentNanos;

  /** The handler time of the present poll that was not fast. */
  long spentMediumNanos;

  private final ExecutorDriver driver;
  private final ExecutorEnvironment environment;
  private final ActorRuntime runtime;
  private final OutputDispatcher outputs;
  private final ActorPrefetcher prefetcher;
  private final TurnFiller filler;
  private final TurnCompleter completer;
  private ActorExecutor parallelExecutor;
  private @Nullable HostedActor runningActor;

  InlineTurns(
      DataContext context,
      ExecutorDriver driver,
      ExecutorEnvironment environment,
      ActorRuntime runtime) {
    super(context);
    this.driver = driver;
    this.environment = environment;
    this.runtime = runtime;
    outputs = runtime.outputs;
    prefetcher = runtime.prefetcher;
    filler = runtime.turnFiller;
    completer = runtime.turnCompleter;
    briefTurns = new BriefTurns(context, runtime);
    blockingTurns = new BlockingTurns(context, runtime.mailboxes);
    serialExecutor = new ActorExecutor(environment, this);
    parallelExecutor = new ActorExecutor(environment);
  }

  private static Turn createTurn() {
    Turn created = new Turn(Scheduler.QUANTUM_NANOS);
    created.replyWriter = new WireWriter();
    created.callWriter = new WireWriter();
    return created;
  }

  void refreshTime() {
    time.advanceTo(driver.readNanos());
    runtime.checkLease();
  }

  /** Precedes turns between which no snapshot of the cluster is installed. */
  void prepareTurns() {
    refreshTime();
    filler.copyNodeState(turn);
    turn.maxExcusedNanos = blockingTurns.getMaxExcusedNanos(time.getNowNanos());
  }

  /** Runs the inputs of {@link #turn}, and returns their handler time. */
  long runTurn(HostedActor actor, RunQueue queue) {
    if (turn.getInput(0) instanceof Input.Expiry) {
      prefetcher.prefetchLocalTargets(actor);
    }
    turn.maxExcusedNanos = blockingTurns.getMaxExcusedNanos(time.getNowNanos());
    runHandlers(actor, queue, time.getNowNanos());
    return completeTurn(actor, queue);
  }

  /** Runs one message, and returns whether its turn has joined {@link #briefTurns}. */
  boolean runMessage(HostedActor actor, RunQueue queue, Delivery message) {
    turn.addInput(message);
    runHandlers(actor, queue, briefTurns.getEndNanos());
    long handlerNanos = Math.max(1, turn.getHandlerNanos());
    if (briefTurns.tryAdd(actor, message, turn)) {
      spentNanos += handlerNanos;
      return true;
    }
    briefTurns.complete();
    completeTurn(actor, queue);
    return false;
  }

  /** Lets the running turn start no further handler. */
  void cancelTurn() {
    if (runningActor != null) {
      turn.cancel();
    }
  }

  /** Passes the turn that kept the loop's previous thread to {@code workers}; returns its actor. */
  HostedActor handleTakeover(WorkerTurns workers) {
    HostedActor actor = Objects.requireNonNull(runningActor);
    workers.adoptTurn(actor, turn);
    serialExecutor.bindThread();
    parallelExecutor = new ActorExecutor(environment);
    turn = createTurn();
    runningActor = null;
    briefTurns.complete();
    return actor;
  }

  @Override
  public boolean releaseNow(@Nullable ActivationRecord source, Output output) {
    driver.beginLoopAccess();
    briefTurns.complete();
    runtime.nodeBatch.flush();
    // A one-way message only enters a queue, and each queue waits for the check after this turn.
    if (runningActor == null
        ? source != null
        : !(output instanceof Output.Tell && !turn.hasOutputs())) {
      refreshTime();
    }
    if (runningActor != null) {
      completer.releaseOutputs(runningActor, turn);
    }
    boolean isAccepted = outputs.release((HostedActor) source, output);
    driver.endLoopAccess();
    return isAccepted;
  }

  @Override
  public boolean trySendNow(Call<?> request, WireWriter payload) {
    if (runningActor != null) {
      return false;
    }
    driver.beginLoopAccess();
    return outputs.trySendNodeRequest(request, payload);
  }

  @Override
  public Refusal getLastNodeRefusal() {
    return outputs.lastNodeRefusal;
  }

  @Override
  public long getNextMessageId() {
    return runtime.router.getOutputs().getNextMessageId();
  }

  @Override
  public boolean mayHaveLostOneWayMessage(ActorKey key, long firstId) {
    return runtime.router.getOutputs().mayHaveLostOneWayMessage(key, firstId);
  }

  @Override
  public boolean isReady() {
    return cluster.isLeased() && !cluster.isDraining();
  }

  @Override
  public long getClusterId() {
    return cluster.getState().clusterId();
  }

  @Override
  public long getWallOffsetNanos() {
    return filler.getWallOffsetNanos();
  }

  private void runHandlers(HostedActor actor, RunQueue queue, long startNanos) {
    turn.setActivation(actor.activation);
    runningActor = actor;
    driver.runInline(queue.isParallel ? parallelExecutor : serialExecutor, turn, startNanos);
    runningActor = null;
  }

  private long completeTurn(HostedActor actor, RunQueue queue) {
    if (turn.getInput(0) instanceof Delivery message && message.isRequest()) {
      runtime.handlerBacklog.addWait(turn.inputNanos[0] - message.queuedNanos);
    }
    long handlerNanos = Math.max(1, turn.getHandlerNanos());

    if (handlerNanos >= BlockingTurns.MIN_TURN_NANOS) {
      blockingTurns.recordTurn(
          actor, turn.inputNanos[0], handlerNanos, driver.getBlockedNanos(turn));
    }
    queue.observeTurn(handlerNanos, turn.handledCount);
    spentNanos += handlerNanos;
    spentMediumNanos +=
        queue.speed == RunQueue.Speed.FAST && handlerNanos < Scheduler.QUANTUM_NANOS
            ? 0
            : handlerNanos;
    boolean hasManyOutputs = turn.outputs.size() > CLOCK_STRIDE;
    completer.completeTurn(actor, turn);
    if (hasManyOutputs) {
      refreshTime();
    }
    return handlerNanos;
  }
}
