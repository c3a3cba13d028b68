package io.kinetra.node.loop;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.core.DataLoop;
import io.kinetra.core.DataStatus;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.actor.ThreadAbandonedError;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.hosting.ActorLoad;
import io.kinetra.core.data.hosting.ActorScan;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.link.LinkCounters;
import io.kinetra.core.data.migration.DrainListener;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.node.support.DaemonThreads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Constructs the {@link DataLoop}, owns its threads, passes other threads' inputs to it, and runs
 * its effects.
 */
public final class DataDriver {
  /** How long a node that must exit goes on, so that the others learn which name to quarantine. */
  private static final long NOTICE_MILLIS = 500;

  /** How long a thread with work keeps the loop from the other. A switch takes about 20 µs. */
  private static final long THREAD_QUANTUM_NANOS = 250_000;

  /** The node around the loop; any thread may call it. */
  public interface Owner {
    void submitCommands(List<ControlCommand> commands);

    /** Stops the node as in a crash. */
    void fail(Throwable failure);

    /** Drains the node, which then ends with {@code failure}. */
    void drainAndFail(Throwable failure);
  }

  private final ChannelStack stack;
  private final ApplicationCatalog catalog;
  private final CoreGroup cores;
  private final boolean isHeapSupervisor;
  private final Owner owner;
  private final ActorThreads threads;
  private final DataLoop loop;
  private final CrowdingMonitor crowding;

  /** The effects without a result; only the loop's thread uses it. */
  private final Map<Long, Cancellable> startedEffects = new HashMap<>();

  private final List<Consumer<ActorSystem>> submittedTasks = new ArrayList<>(0);
  private long switchNanos;
  private volatile boolean hasLoopEnded;

  public DataDriver(
      ChannelStack stack,
      NodeIdentity identity,
      Config config,
      ApplicationCatalog catalog,
      ActivationObserver.Factory observers,
      CoreGroup cores,
      Owner owner,
      LongSupplier wallClock,
      long nowNanos) {
    this.stack = stack;
    crowding = new CrowdingMonitor(stack.getEventLoop());
    this.catalog = catalog;
    this.cores = cores;
    isHeapSupervisor = identity.profile().core().index() == 0;
    this.owner = owner;
    Output output = new Output();
    threads = new ActorThreads(config, stack.getClock(), wallClock, observers, cores, output);
    stack.getObserver().onStart(nowNanos, identity, config, new byte[0]);
    loop =
        new DataLoop(
            identity,
            config,
            catalog,
            stack.createTransport(),
            output,
            stack.getEvents(),
            threads,
            nowNanos);
    cores.addMember(identity.address(), catalog, output, threads, loop::getActorCount);
    stack.getEventLoop().setIterationHook(this::switchThreadIfNeeded);
    stack.getEventLoop().setTrafficSource(this::readTraffic);
  }

  /** Starts the thread that drives the loop until its event loop is stopped. */
  public void start() {
    startLoopThread(false);
  }

  /** Waits for the loop's thread after its event loop was stopped, and ends the workers. */
  public void awaitStop(long timeoutMillis) throws InterruptedException {
    Thread thread = threads.getLoopThread();
    try {
      if (thread != null) {
        thread.join(timeoutMillis);
      }
    } finally {
      threads.shutDown();
    }
  }

  /** Must precede {@link #start}. */
  public void addFinalStates(List<FinalState> states) {
    loop.addFinalStates(states);
  }

  /**
   * Follows {@link #awaitStop}. It does not wait for a handler, but for the loop's own code, which
   * a starved machine can delay. Returns null if that has not ended after {@code timeoutNanos}.
   */
  public @Nullable List<FinalState> listFinalStates(long timeoutNanos) {
    long startNanos = System.nanoTime();
    while (!hasLoopEnded && !threads.tryRevokeLoop()) {
      if (System.nanoTime() - startNanos >= timeoutNanos) {
        return null;
      }
      LockSupport.parkNanos(1_000_000);
    }
    return loop.listFinalStates();
  }

  /** Returns the loop's present thread, or null while it is being replaced. */
  public @Nullable Thread getThread() {
    return threads.getLoopThread();
  }

  /**
   * Looks for stuck handlers and a full heap; it runs on one thread, twice per {@code
   * node.blocked_loop_threshold}, and blocks for up to a second while the node is idle.
   */
  public void supervise() {
    try {
      threads.checkProgress();
      if (isHeapSupervisor) {
        cores.checkHeap();
      }
      boolean isNeededByOthers = isHeapSupervisor && cores.coreCount > 1;
      if (stack.getEventLoop().getBusyIteration() < 0 && !isNeededByOthers) {
        threads.awaitActivity();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException | Error failure) {
      owner.fail(failure);
    }
  }

  /** Queues {@code state} from any thread; it is never dropped. */
  public void submitClusterState(ClusterState state) {
    submitInput(
        nowNanos -> {
          loop.handleClusterState(nowNanos, state);
          crowding.update(nowNanos, state, loop.getLinkCounters());
        });
  }

  /** Queues {@code task} from any thread; returns false if the queue is full or the loop ended. */
  public boolean offerTask(Consumer<ActorSystem> task) {
    threads.noteActivity();
    return stack.getEventLoop().offerTask(nowNanos -> loop.execute(nowNanos, task));
  }

  /** Like {@link #offerTask}, without a limit. All waiting tasks share one input of the loop. */
  public void submitTask(Consumer<ActorSystem> task) {
    threads.noteActivity();
    synchronized (submittedTasks) {
      submittedTasks.add(task);
      if (submittedTasks.size() == 1) {
        submitInput(this::takeSubmittedTasks);
      }
    }
  }

  private void takeSubmittedTasks(long nowNanos) {
    List<Consumer<ActorSystem>> tasks;
    synchronized (submittedTasks) {
      tasks = List.copyOf(submittedTasks);
      submittedTasks.clear();
    }
    tasks.forEach(task -> loop.execute(nowNanos, task));
  }

  /** See {@link DataLoop#areFinalStatesUsed}. */
  public CompletableFuture<Boolean> queryFinalStatesUsed() {
    return stack.runQuery(nowNanos -> loop.areFinalStatesUsed());
  }

  public CompletableFuture<DataStatus> requestStatus() {
    return stack.runQuery(nowNanos -> loop.getStatus());
  }

  /** Starts a drain from any thread, or makes a commanded one forced. */
  public void submitDrain(boolean isForced, DrainListener listener) {
    submitInput(nowNanos -> loop.startDrain(nowNanos, isForced, listener));
  }

  public CompletableFuture<Boolean> requestCanaries(NodeAddress target, int countPerKind) {
    return stack.runQuery(nowNanos -> loop.tryMoveCanaries(nowNanos, target, countPerKind));
  }

  /** Finds at most {@code count} actors, by descending handler time in the last few seconds. */
  public CompletableFuture<List<ActorLoad>> requestHottestActors(int count) {
    return scanActors(scan -> scan.findHottestActors(count));
  }

  /** Finds the running actors of one kind, in several parts. */
  public CompletableFuture<List<List<ActorKey>>> requestRunningKeys(int kindId) {
    List<List<ActorKey>> steps = new ArrayList<>();
    return scanActors(scan -> steps.add(scan.listRunningKeys(kindId))).thenApply(unused -> steps);
  }

  /** Returns the result of the last {@code step}, on another thread than the loop's. */
  private <T> CompletableFuture<T> scanActors(Function<ActorScan, T> step) {
    return stack
        .runQuery(nowNanos -> loop.startActorScan())
        .thenCompose(scan -> continueScan(scan, step));
  }

  /** The delay puts each step into a turn of its own. */
  private <T> CompletableFuture<T> continueScan(ActorScan scan, Function<ActorScan, T> step) {
    return stack
        .runQuery(nowNanos -> step.apply(scan))
        .thenComposeAsync(
            result ->
                scan.isComplete()
                    ? CompletableFuture.completedFuture(result)
                    : continueScan(scan, step),
            CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run));
  }

  /** Returns, on any thread, the actor whose callback is running on the loop's thread, or null. */
  public @Nullable String getRunningActorName() {
    return threads.getInlineActorName();
  }

  private void startLoopThread(boolean isTakeover) {
    DaemonThreads.createFactory("data").newThread(() -> runLoop(isTakeover)).start();
  }

  private void runLoop(boolean isTakeover) {
    try {
      threads.adoptLoop();
      if (isTakeover) {
        loop.handleTakeover(threads.readNanos());
      }
      stack.run(loop);
      hasLoopEnded = true;
      threads.loopThreads.stop();
    } catch (ThreadAbandonedError expected) {
      // Another thread drives the loop now.
    } catch (IOException | RuntimeException | Error failure) {
      hasLoopEnded = true;
      threads.loopThreads.stop();
      owner.fail(failure); // The loop may have broken its invariants.
    }
  }

  private void switchThreadIfNeeded() {
    if (loop.needsOtherThread()
        && (!loop.hasInlineWork() || threads.readNanos() - switchNanos >= THREAD_QUANTUM_NANOS)) {
      switchNanos = threads.readNanos();
      threads.loopThreads.switchThread(() -> startLoopThread(false));
    }
    loop.bindThread();
  }

  private BatchPolicy.Traffic readTraffic() {
    LinkCounters links = loop.getLinkCounters();
    return new BatchPolicy.Traffic(
        links.receivedMessageCount - loop.getCopies().getAckCount(),
        links.routedMessageCount + links.forwardedFrameCount + loop.getCopies().getUrgentCount());
  }

  private void submitInput(LongConsumer input) {
    stack.getEventLoop().submitProtocolInput(input);
  }

  private void takeCompletedTurns(long nowNanos) {
    threads.beginPollingTurns();
    for (Turn turn = threads.pollCompletedTurn();
        turn != null;
        turn = threads.pollCompletedTurn()) {
      loop.handleTurn(threads.readNanos(), turn);
    }
  }

  private Cancellable runEffect(long effectId, String effectName, byte[] input) {
    Consumer<EffectResult> callback =
        result ->
            submitInput(
                nowNanos -> {
                  startedEffects.remove(effectId);
                  loop.handleEffectResult(nowNanos, effectId, result);
                });
    return cores.startEffect(
        effectName, receiver -> catalog.executeEffect(effectName, input, receiver), callback);
  }

  private final class Output implements DataOutput, ActorThreads.Listener, HeapMonitor.Listener {
    private final CommandBatcher commands =
        new CommandBatcher(DataDriver.this::submitInput, owner::submitCommands);

    @Override
    public void sendCommand(ControlCommand command) {
      commands.add(command);
    }

    @Override
    public void startEffect(long effectId, String effectName, byte[] input) {
      startedEffects.put(effectId, runEffect(effectId, effectName, input));
    }

    @Override
    public boolean tryAcquireEffectPermit(String effectName) {
      return cores.tryAcquirePermit(
          effectName, () -> submitInput(nowNanos -> loop.handleEffectPermit(nowNanos, effectName)));
    }

    @Override
    public void releaseEffectPermit(String effectName) {
      cores.releasePermit(effectName);
    }

    @Override
    public void cancelEffect(long effectId) {
      Objects.requireNonNull(startedEffects.remove(effectId)).cancel();
    }

    @Override
    public void onTurnsCompleted() {
      submitInput(DataDriver.this::takeCompletedTurns);
    }

    @Override
    public void onExcusedInterval() {
      owner.submitCommands(List.of(new ControlCommand.ReportBlockedLoop()));
    }

    @Override
    public void onSuspicion(ActorKey key, boolean isSuspected) {
      submitInput(nowNanos -> loop.setSuspected(nowNanos, key, isSuspected));
    }

    @Override
    public void onTakeover() {
      startLoopThread(true);
    }

    @Override
    public void onStuckTurn(Turn turn, Throwable evidence) {
      submitInput(nowNanos -> loop.handleStuckTurn(nowNanos, turn, evidence));
    }

    @Override
    public void onFatalFailure(Throwable failure, boolean needsNotice) {
      if (needsNotice) {
        CompletableFuture.delayedExecutor(NOTICE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
            .execute(() -> owner.fail(failure));
      } else {
        owner.fail(failure);
      }
    }

    @Override
    public void onHeapLow(boolean isLow) {
      submitInput(nowNanos -> loop.setHeapLow(isLow));
    }

    @Override
    public void setPaused(Activation<?, ?> activation, boolean isPaused) {
      submitInput(nowNanos -> loop.setPaused(nowNanos, activation, isPaused));
    }

    @Override
    public void onLeak(Activation<?, ?> activation, Throwable evidence) {
      submitInput(nowNanos -> loop.handleLeak(nowNanos, activation, evidence));
    }

    @Override
    public void onHeapExhausted(Throwable failure, boolean canDrain) {
      if (canDrain) {
        owner.drainAndFail(failure);
      } else {
        onFatalFailure(failure, true);
      }
    }
  }
}
