package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.DirectPort;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Mailbox;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills turns from the mailboxes, runs them on the data loop's thread or passes them to workers,
 * and releases their outputs.
 */
final class Scheduler extends DataComponent implements DirectPort {
  /** The handler time after which an actor gives way to the next. */
  private static final long QUANTUM_NANOS = 250_000;

  /** The time per poll after which no further turn starts on the loop's thread. */
  private static final long POLL_BUDGET_NANOS = 3_000_000;

  /** The share of that time for handlers that are not fast. */
  private static final long MEDIUM_BUDGET_NANOS = 400_000;

  /** The waiting work from which handlers of medium speed go to workers. */
  private static final long BACKLOG_NANOS = 500_000;

  /** The work that each worker may have ahead of it, which bridges the data loop's iterations. */
  private static final long WORKER_WINDOW_NANOS = 1_000_000;

  /** Bounds a poll in which inputs keep causing inputs. */
  private static final int MAX_ROUND_COUNT = 4;

  /**
   * The node's callbacks between clock readings, and the outputs after which a reading is stale.
   */
  private static final int CLOCK_STRIDE = 16;

  /** The replies of one full datagram are a batch. */
  private static final int FAST_BATCH_SIZE = 32;

  /** The time for a batch between two datagrams, so that local work does not starve the socket. */
  private static final long FAST_BUDGET_NANOS = 100_000;

  private static final long WALL_CLOCK_INTERVAL_NANOS = 1_000_000_000;

  /** A turn on a worker; {@code weightNanos} is its share of the workers' window. */
  private record Assignment(ActorMailbox mailbox, @Nullable RunQueue queue, long weightNanos) {}

  private final ExecutorDriver driver;
  private final ExecutorEnvironment environment;
  private final Mailboxes mailboxes;
  private final RunQueues runQueues;
  private final Admission admission;
  private final ActorExecutor serialExecutor;
  private final NodeScope nodeScope;
  private final long workerWindowNanos;
  private final Object2ObjectOpenHashMap<Turn, Assignment> assignments =
      new Object2ObjectOpenHashMap<>(0);
  private final ObjectArrayList<Turn> spareTurns = new ObjectArrayList<>(0);
  private final HandlerBacklog backlog = new HandlerBacklog();
  private final Listener listener;
  final ActorPrefetcher prefetcher;

  /** The node's requests since the last batch; only a {@code tell} has an immediate result. */
  private final ObjectArrayList<Output> nodeCalls = new ObjectArrayList<>(0);

  private ActorExecutor inlineExecutor;
  private Turn inlineTurn = new Turn();

  /** The mailbox whose turn is running on the loop's thread. */
  private @Nullable ActorMailbox inlineMailbox;

  private boolean hasSerialThread = true;
  private long assignedNanos;
  private long spentNanos;
  private long owedNanos;
  private long spentMediumNanos;
  private long wallOffsetNanos;
  private long nextWallClockNanos;

  /** Acts on what turns produce. */
  interface Listener {
    /** Suspends the actors if the lease has lapsed by the loop's time. */
    void checkLease();

    /** Returns whether {@code output} was accepted; {@code source} is null for the node. */
    boolean release(@Nullable HostedActor source, Output output);

    /** Ends a request that no handler will answer. */
    void reject(Delivery request, Outcome<?> outcome);

    /** Runs after a turn of an actor that had ended meanwhile. */
    void onLateTurn(HostedActor actor);
  }

  Scheduler(
      DataContext context,
      ExecutorDriver driver,
      ExecutorEnvironment environment,
      Mailboxes mailboxes,
      Admission admission,
      ActorPrefetcher prefetcher,
      Listener listener) {
    super(context);
    this.prefetcher = prefetcher;
    this.driver = driver;
    this.environment = environment;
    this.mailboxes = mailboxes;
    this.admission = admission;
    this.listener = listener;
    runQueues = mailboxes.runQueues;
    workerWindowNanos =
        ExecutorConfig.getWorkerCount(config, driver.getCoreCount()) * WORKER_WINDOW_NANOS;
    serialExecutor = new ActorExecutor(environment, this);
    inlineExecutor = new ActorExecutor(environment);
    nodeScope = new NodeScope(serialExecutor);
  }

  ActorExecutor getSerialExecutor() {
    return serialExecutor;
  }

  /** Returns whether {@link #poll} has something to run. */
  boolean hasWork() {
    return (hasSerialThread && mailboxes.nodeMailbox.getCount() > 0) || selectQueue(false) != null;
  }

  void execute(Consumer<ActorSystem> task) {
    if (hasSerialThread) {
      nodeScope.runTask(time.getNowNanos(), task);
      releaseNodeCalls();
    }
  }

  /** Runs callbacks and turns for a bounded time. */
  void poll() {
    spentNanos = 0;
    spentMediumNanos = 0;
    owedNanos =
        Math.min(backlog.startPoll(time.getNowNanos(), mailboxes.releasedBytes), POLL_BUDGET_NANOS);
    runNodeCallbacks(POLL_BUDGET_NANOS);
    boolean hasBudget = true;
    for (int round = 0; round < MAX_ROUND_COUNT && hasBudget && hasWork(); round++) {
      hasBudget = runTurns(false);
      runNodeCallbacks(POLL_BUDGET_NANOS);
    }
    links.setHandlerDelay(
        backlog.finishPoll(spentNanos, runQueues.getMailboxCount(), mailboxes.getByteCount()));
  }

  /**
   * Runs callbacks and fast turns once a batch of them waits, while their messages are still in the
   * cache. Slower turns wait for the poll, in which they go first because their queues have
   * received less time.
   */
  void runFastTurns() {
    if (mailboxes.nodeMailbox.getCount() >= FAST_BATCH_SIZE) {
      runNodeCallbacks(FAST_BUDGET_NANOS);
    }
    if (runQueues.getMailboxCount() >= FAST_BATCH_SIZE) {
      spentNanos = POLL_BUDGET_NANOS - FAST_BUDGET_NANOS;
      runTurns(true);
    }
  }

  /** Takes back a turn that a worker has run. */
  void handleTurn(Turn turn) {
    Assignment assignment = removeAssignment(turn);
    if (assignment != null) {
      if (assignment.queue() != null) {
        assignment.queue().observeTurn(turn.getHandlerNanos(), turn.getHandledCount());
      }
      completeTurn(assignment.mailbox(), turn);
      spareTurns.add(turn);
    }
  }

  /** Treats the turn that kept the loop's previous thread as a worker's. */
  void handleTakeover() {
    ActorMailbox mailbox = Objects.requireNonNull(inlineMailbox);
    assignments.put(inlineTurn, new Assignment(mailbox, null, 0));
    hasSerialThread &= mailbox.actor.hostedKind.isParallel;
    inlineExecutor = new ActorExecutor(environment);
    inlineTurn = new Turn();
    inlineMailbox = null;
  }

  /**
   * Gives up a turn whose handler does not return, and returns its actor, or null if the turn has
   * just come back. The outputs are lost, and any of the requests may have been handled.
   */
  @Nullable HostedActor abandonTurn(Turn turn, String cause) {
    Assignment assignment = removeAssignment(turn);
    if (assignment == null) {
      return null;
    }
    turn.cancel();
    ActorMailbox mailbox = assignment.mailbox();
    Outcome.Refused<?> refusal = new Outcome.Refused<>(Refusal.QUARANTINED, cause);
    for (int index = 0; index < turn.getInputCount(); index++) {
      Input input = turn.getInput(index);
      if (!input.isUrgent()) {
        mailboxes.release(mailbox.actor, input);
      }
      if (input instanceof Delivery message) {
        boolean isDropped = !message.isRequest() && index > turn.getHandledCount();
        listener.reject(message, isDropped ? refusal : new Outcome.Unknown<>(cause, true));
      }
    }
    for (Object output : turn.getOutputs().toArray()) { // The stuck thread may still add some.
      if (output instanceof Output.Tell tell) {
        listener.release(null, new Output.Drop(tell.target().key(), tell.payload(), refusal));
      }
    }
    return mailbox.actor; // The mailbox stays in its turn, so the activation never runs again.
  }

  @Override
  public boolean releaseNow(@Nullable ActivationRecord source, Output output) {
    driver.beginLoopAccess();
    if (source == null && inlineMailbox == null && output instanceof Call) {
      nodeCalls.add(output);
      if (nodeCalls.size() == ActorPrefetcher.BATCH_SIZE) {
        releaseNodeCalls();
      }
      return true;
    }
    releaseNodeCalls();
    if (source != null || inlineMailbox != null) {
      refreshTime();
    }
    if (inlineMailbox != null) {
      releaseOutputs(inlineMailbox.actor, inlineTurn);
    }
    boolean isAccepted = listener.release((HostedActor) source, output);
    driver.endLoopAccess();
    return isAccepted;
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
    if (time.getNowNanos() >= nextWallClockNanos) {
      nextWallClockNanos = time.getNowNanos() + WALL_CLOCK_INTERVAL_NANOS;
      long offsetNanos = driver.readWallMillis() * 1_000_000 - driver.readNanos();
      // Rounding to milliseconds must not make the wall time step back and forth.
      wallOffsetNanos =
          Math.abs(offsetNanos - wallOffsetNanos) > 2_000_000 ? offsetNanos : wallOffsetNanos;
    }
    return wallOffsetNanos;
  }

  private @Nullable Assignment removeAssignment(Turn turn) {
    Assignment assignment = assignments.remove(turn);
    if (assignment != null && assignment.queue() != null) {
      assignedNanos -= assignment.weightNanos();
      assignment.queue().assignedCount--;
    }
    return assignment;
  }

  private void refreshTime() {
    time.advanceTo(driver.readNanos());
    listener.checkLease();
  }

  private void runNodeCallbacks(long budgetNanos) {
    Mailbox mailbox = mailboxes.nodeMailbox;
    int count = hasSerialThread ? mailbox.getCount() : 0;
    long endNanos = time.getNowNanos() + budgetNanos;
    for (int index = 1; index <= count && time.getNowNanos() <= endNanos; index++) {
      nodeScope.runCallback(
          time.getNowNanos(), recheckAnswer(Objects.requireNonNull(mailbox.poll(false))));
      if (index % CLOCK_STRIDE == 0 || index == count) {
        refreshTime();
      }
    }
    releaseNodeCalls();
  }

  /** Gives as many turns as there are runnable actors; returns false if the poll must end. */
  private boolean runTurns(boolean isFastOnly) {
    int count = runQueues.getMailboxCount();
    if (count > 0) {
      refreshTime();
    }
    for (; count > 0; count--) {
      RunQueue queue = selectQueue(isFastOnly);
      if (queue == null) {
        return false;
      }
      if (queue.speed != RunQueue.Speed.FAST && queue.isParallel && needsWorker(queue)) {
        startOnWorker(queue);
      } else if (spentNanos < owedNanos || hasBudget(queue.speed)) {
        runInline(queue);
      } else {
        return false;
      }
    }
    return true;
  }

  private @Nullable RunQueue selectQueue(boolean isFastOnly) {
    return runQueues.selectQueue(
        isFastOnly, workerWindowNanos == 0 || assignedNanos < workerWindowNanos, hasSerialThread);
  }

  private boolean needsWorker(RunQueue queue) {
    ActorMailbox first = queue.getFirst();
    return assignedNanos < workerWindowNanos
        && (queue.speed == RunQueue.Speed.SLOW
            || spentMediumNanos >= MEDIUM_BUDGET_NANOS
            || queue.assignedCount > 0
            || (long) (queue.count + first.getCount()) * first.actor.getCostNanos()
                > BACKLOG_NANOS);
  }

  /** A slow turn waits for the next poll, so that the outputs of earlier turns leave before it. */
  private boolean hasBudget(RunQueue.Speed speed) {
    return switch (speed) {
      case FAST -> spentNanos < POLL_BUDGET_NANOS;
      case MEDIUM -> spentNanos < POLL_BUDGET_NANOS && spentMediumNanos < MEDIUM_BUDGET_NANOS;
      case SLOW -> spentNanos == 0;
    };
  }

  private void runInline(RunQueue queue) {
    if (--queue.prefetchedCount < 0 && queue.count >= ActorPrefetcher.MIN_BATCH_SIZE) {
      prefetcher.prefetchQueue(queue.getFirst());
      queue.prefetchedCount = Math.min(queue.count, ActorPrefetcher.BATCH_SIZE) - 1;
      refreshTime();
    }
    ActorMailbox mailbox = runQueues.removeFirst(queue);
    if (mailbox.isFirstRequest()) {
      backlog.addWait(mailbox.getDelayNanos(time.getNowNanos()));
    }
    Turn turn = inlineTurn;
    if (!tryFillTurn(mailbox, turn)) {
      return;
    }
    inlineMailbox = mailbox;
    driver.runInline(queue.isParallel ? inlineExecutor : serialExecutor, turn, time.getNowNanos());
    inlineMailbox = null;
    long handlerNanos = Math.max(1, turn.getHandlerNanos());
    queue.virtualNanos += handlerNanos;
    queue.observeTurn(handlerNanos, turn.getHandledCount());
    spentNanos += handlerNanos;
    spentMediumNanos +=
        queue.speed == RunQueue.Speed.FAST && handlerNanos < QUANTUM_NANOS ? 0 : handlerNanos;
    boolean hasManyOutputs = turn.getOutputs().size() > CLOCK_STRIDE;
    completeTurn(mailbox, turn);
    if (hasManyOutputs) {
      refreshTime();
    }
  }

  private void startOnWorker(RunQueue queue) {
    ActorMailbox mailbox = runQueues.removeFirst(queue);
    Turn turn = spareTurns.isEmpty() ? new Turn() : spareTurns.pop();
    if (!tryFillTurn(mailbox, turn)) {
      spareTurns.add(turn);
      return;
    }
    long expectedNanos =
        turn.getInputCount()
            * Math.max(
                Math.max(mailbox.actor.getCostNanos(), queue.getMinCostNanos()),
                WORKER_WINDOW_NANOS / 256);
    Assignment assignment =
        new Assignment(mailbox, queue, Math.min(expectedNanos, WORKER_WINDOW_NANOS));
    queue.virtualNanos += expectedNanos;
    queue.assignedCount++;
    assignedNanos += assignment.weightNanos();
    assignments.put(turn, assignment);
    driver.startTurn(environment, turn);
  }

  /** Moves about a quantum of inputs into {@code turn}; returns false if there was none. */
  private boolean tryFillTurn(ActorMailbox mailbox, Turn turn) {
    HostedActor actor = mailbox.actor;
    if (mailbox.urgentInput != null) {
      turn.addInput(mailbox.urgentInput);
      mailbox.urgentInput = null;
    } else if (actor.isRunning() && mailbox.isResumeDue) {
      turn.addInput(new Input.Resume());
    } else if (actor.isRunning()) {
      takeInputs(mailbox, turn);
    }
    if (turn.getInputCount() == 0) {
      mailboxes.schedule(mailbox);
      return false;
    }
    mailbox.turn = turn;
    turn.begin(actor.activation, QUANTUM_NANOS);
    turn.setNodeState(
        getClusterId(),
        cluster.getState().leaseExpiryNanos(),
        cluster.isDraining(),
        getWallOffsetNanos());
    return true;
  }

  private void takeInputs(ActorMailbox mailbox, Turn turn) {
    HostedActor actor = mailbox.actor;
    long expectedNanos = 0;
    while (expectedNanos < QUANTUM_NANOS && turn.getInputCount() < Turn.MAX_INPUT_COUNT) {
      Input input = mailbox.poll(mailbox.isGateClosed);
      if (input == null) {
        return;
      }
      if (input instanceof Delivery message
          && message.isRequest()
          && admission.isExpired(message)) {
        mailboxes.release(actor, input);
        actor.hostedKind.overloadedCount++;
        listener.reject(
            message,
            new Outcome.Refused<>(
                Refusal.OVERLOADED, "the request waited too long in the actor's mailbox"));
      } else {
        turn.addInput(recheckAnswer(input));
        expectedNanos += actor.getCostNanos();
      }
    }
  }

  /**
   * Returns {@code input}, unless it is an answer whose owner may have been replaced while it
   * waited.
   */
  private Input recheckAnswer(Input input) {
    if (!(input instanceof Input.Result result && result.outcome instanceof Outcome.Ok<?> ok)) {
      return input;
    }
    if (result.call.getType() == Call.Type.LOOKUP) {
      return cluster.isLeased() && cluster.isLive((Owner) ok.value())
          ? input
          : new Input.Result(result.call, new Outcome.Refused<>(Refusal.UNAVAILABLE));
    }
    return cluster.isLeased() || result.call.getType() == Call.Type.EFFECT
        ? input
        : new Input.Result(result.call, new Outcome.Unknown<>("the caller lost its lease"));
  }

  /** The lease is checked on the clock reading that followed the last handler. */
  private void completeTurn(ActorMailbox mailbox, Turn turn) {
    HostedActor actor = mailbox.actor;
    int messageCount = 0;
    for (int index = turn.getInputCount() - 1; index >= 0; index--) {
      Input input = turn.getInput(index);
      boolean isHandled = index < turn.getHandledCount();
      if (input.isUrgent()) {
        mailbox.isResumeDue &=
            !(isHandled && input instanceof Input.Resume && mailbox.urgentInput == null);
      } else if (!isHandled) {
        mailbox.addFirst(input, input.getQueuedNanos());
      } else {
        mailboxes.release(actor, input);
        messageCount += input instanceof Delivery ? 1 : 0;
        actor.hostedKind.addInput(input, turn.getStartNanos(index), turn.getStartNanos(index + 1));
      }
    }
    time.advanceTo(turn.getEndNanos());
    listener.checkLease();
    if (turn.getHandledCount() > 0) {
      actor.addTurn(
          time.getNowNanos(), turn.getHandlerNanos(), turn.getHandledCount(), messageCount);
      mailbox.addCostSample(turn.getHandlerNanos() / turn.getHandledCount());
    }
    mailbox.isGateClosed = actor.activation.isHoldingMessages();
    boolean hadEnded = actor.isEnded();
    releaseOutputs(actor, turn);
    turn.clear();
    mailbox.turn = null;
    if (hadEnded) {
      listener.onLateTurn(actor);
    }
    mailboxes.schedule(mailbox);
  }

  private void releaseOutputs(HostedActor actor, Turn turn) {
    releaseAll(actor, turn.getOutputs());
    turn.clearOutputs();
  }

  private void releaseNodeCalls() {
    if (!nodeCalls.isEmpty()) {
      releaseAll(null, nodeCalls);
      nodeCalls.clear();
    }
  }

  private void releaseAll(@Nullable HostedActor source, List<Output> outputs) {
    for (int index = 0; index < outputs.size(); index++) {
      if (index % ActorPrefetcher.BATCH_SIZE == 0
          && outputs.size() - index >= ActorPrefetcher.MIN_BATCH_SIZE) {
        prefetcher.prefetchTargets(outputs, index);
      }
      listener.release(source, outputs.get(index));
    }
  }
}
