package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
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
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.routing.DeadLetters;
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
public final class Scheduler extends DataComponent implements DirectPort {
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

  /** A turn on a worker; {@code weightNanos} is its share of the workers' window. */
  private record Assignment(ActorMailbox mailbox, @Nullable RunQueue queue, long weightNanos) {}

  private final ExecutorDriver driver;
  private final ExecutorEnvironment environment;
  private final Mailboxes mailboxes;
  private final RunQueues runQueues;
  private final Admission admission;
  public final ActorExecutor serialExecutor;
  private final NodeScope nodeScope;
  private final long workerWindowNanos;
  private final Object2ObjectOpenHashMap<Turn, Assignment> assignments =
      new Object2ObjectOpenHashMap<>(0);
  private final ObjectArrayList<Turn> spareTurns = new ObjectArrayList<>(0);
  private final HandlerBacklog backlog = new HandlerBacklog();
  private final BlockingTurns blockingTurns;
  private final WallClockOffset wallOffset;
  private final boolean hasSpareCore;
  final ThreadAffinity affinity;
  private final OutputDispatcher outputs;
  private final ActorRuntime runtime;
  private final ActorPrefetcher prefetcher;

  private ActorExecutor inlineExecutor;
  private Turn inlineTurn = createInlineTurn();

  /** The actor whose turn is running on the loop's thread. */
  private @Nullable HostedActor inlineActor;

  private long assignedNanos;
  private long spentNanos;
  private long owedNanos;
  private long spentMediumNanos;

  Scheduler(
      DataContext context,
      ExecutorDriver driver,
      ExecutorEnvironment environment,
      ActorRuntime runtime) {
    super(context);
    prefetcher = runtime.prefetcher;
    this.driver = driver;
    wallOffset = new WallClockOffset(driver);
    hasSpareCore = driver.hasSpareCore();
    this.environment = environment;
    mailboxes = runtime.mailboxes;
    admission = runtime.admission;
    outputs = runtime.outputs;
    this.runtime = runtime;
    runQueues = mailboxes.runQueues;
    blockingTurns = new BlockingTurns(context, mailboxes);
    workerWindowNanos =
        ExecutorConfig.getWorkerCount(config, driver.getCoreCount()) * WORKER_WINDOW_NANOS;
    affinity = new ThreadAffinity(driver, runQueues, workerWindowNanos > 0);
    serialExecutor = new ActorExecutor(environment, this);
    inlineExecutor = new ActorExecutor(environment);
    nodeScope = new NodeScope(serialExecutor);
  }

  /** Returns whether {@link #poll} has something to run. */
  public boolean hasWork() {
    return (affinity.hasSerialThread && mailboxes.nodeMailbox.getCount() > 0)
        || selectQueue(false) != null;
  }

  void execute(Consumer<ActorSystem> task) {
    if (affinity.hasSerialThread) {
      nodeScope.runTask(time.getNowNanos(), task);
      runtime.deliveries.deliverNodeRequests();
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
  public void runFastTurns() {
    if (mailboxes.nodeMailbox.getCount() >= FAST_BATCH_SIZE) {
      runNodeCallbacks(FAST_BUDGET_NANOS);
    }
    if (runQueues.getMailboxCount() + runQueues.countBatchedInputs() >= FAST_BATCH_SIZE) {
      spentNanos = POLL_BUDGET_NANOS - FAST_BUDGET_NANOS;
      runTurns(true);
    }
  }

  /**
   * Returns how long slow actors have blocked the loop since the last call, as far as that does not
   * count against the node.
   */
  public long takeExcusedNanos() {
    return blockingTurns.takeExcusedNanos();
  }

  /** Takes back a turn that a worker has run. */
  public void handleTurn(Turn turn) {
    Assignment assignment = removeAssignment(turn);
    if (assignment != null) {
      if (assignment.queue() != null) {
        assignment.queue().observeTurn(turn.getHandlerNanos(), turn.handledCount);
      }
      completeTurn(assignment.mailbox().actor, turn);
      spareTurns.add(turn);
    }
  }

  /** Lets no running turn start a further handler, although its copy of the lease allows one. */
  void cancelTurns() {
    assignments.keySet().forEach(Turn::cancel);
    if (inlineActor != null) {
      inlineTurn.cancel();
    }
  }

  /** Treats the turn that kept the loop's previous thread as a worker's. */
  public void handleTakeover() {
    ActorMailbox mailbox = mailboxes.getMailbox(Objects.requireNonNull(inlineActor));
    mailbox.turn = inlineTurn;
    assignments.put(inlineTurn, new Assignment(mailbox, null, 0));
    affinity.hasSerialThread &= mailbox.actor.hostedKind.isParallel;
    serialExecutor.bindThread();
    inlineExecutor = new ActorExecutor(environment);
    inlineTurn = createInlineTurn();
    inlineActor = null;
  }

  private static Turn createInlineTurn() {
    Turn turn = new Turn(QUANTUM_NANOS);
    turn.replyWriter = new WireWriter();
    turn.callWriter = new WireWriter();
    return turn;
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
    for (int index = 0; index < turn.inputCount; index++) {
      Input input = turn.getInput(index);
      if (!input.isUrgent()) {
        mailboxes.release(mailbox.actor, input);
      }
      if (input instanceof Delivery message) {
        boolean isDropped = !message.isRequest() && index > turn.handledCount;
        outputs.reject(message, isDropped ? refusal : new Outcome.Unknown<>(cause, true));
      }
    }
    for (Object output : turn.outputs.toArray()) { // The stuck thread may still add some.
      if (output instanceof Output.Tell tell) {
        outputs.release(null, new Output.Drop(tell.target().key(), tell.payload(), refusal));
      }
    }
    return mailbox.actor; // The mailbox stays in its turn, so the activation never runs again.
  }

  @Override
  public boolean releaseNow(@Nullable ActivationRecord source, Output output) {
    driver.beginLoopAccess();

    runtime.deliveries.deliverNodeRequests();
    // A one-way message only enters a queue, and each queue waits for the check after this turn.
    if (inlineActor == null
        ? source != null
        : !(output instanceof Output.Tell && !inlineTurn.hasOutputs())) {
      refreshTime();
    }
    if (inlineActor != null) {
      releaseOutputs(inlineActor, inlineTurn);
      if (output instanceof Output.Tell tell) {
        prefetcher.observeTell(tell.target());
      }
    }
    boolean isAccepted = outputs.release((HostedActor) source, output);
    driver.endLoopAccess();
    return isAccepted;
  }

  @Override
  public boolean trySendNow(Call<?> request, WireWriter payload) {
    if (inlineActor != null) {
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
  public boolean isReady() {
    return cluster.isLeased() && !cluster.isDraining();
  }

  @Override
  public long getClusterId() {
    return cluster.getState().clusterId();
  }

  @Override
  public long getWallOffsetNanos() {
    return wallOffset.getNanos(time.getNowNanos());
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
    runtime.checkLease();
  }

  private void runNodeCallbacks(long budgetNanos) {
    Mailbox mailbox = mailboxes.nodeMailbox;
    int count = affinity.hasSerialThread ? mailbox.getCount() : 0;
    long endNanos = time.getNowNanos() + budgetNanos;
    for (int index = 1; index <= count && time.getNowNanos() <= endNanos; index++) {
      nodeScope.runCallback(
          time.getNowNanos(), admission.recheckAnswer(Objects.requireNonNull(mailbox.poll(false))));
      if (index % CLOCK_STRIDE == 0 || index == count) {
        refreshTime();
      }
    }
    runtime.deliveries.deliverNodeRequests();
  }

  /** Gives as many turns as there are runnable actors; returns false if the poll must end. */
  private boolean runTurns(boolean isFastOnly) {
    int count = runQueues.countRunnable();
    if (count > 0) {
      refreshTime();
      copyNodeState(inlineTurn);
    }
    for (; count > 0; count--) {
      RunQueue queue = selectQueue(isFastOnly);
      if (queue == null) {
        return false;
      }
      if (queue.speed != RunQueue.Speed.FAST && queue.isParallel && needsWorker(queue)) {
        startOnWorker(queue);
      } else if (spentNanos >= owedNanos && !hasBudget(queue.speed)) {
        return false;
      } else if (queue instanceof InputBatch batch) {
        runBatch(batch);
      } else {
        runMailbox(queue);
      }
    }
    return true;
  }

  private @Nullable RunQueue selectQueue(boolean isFastOnly) {
    return runQueues.selectQueue(
        isFastOnly, affinity.getRunnableClasses(assignedNanos < workerWindowNanos));
  }

  private boolean needsWorker(RunQueue queue) {
    ActorMailbox first = queue.getFirst();
    return assignedNanos < workerWindowNanos
        && (hasSpareCore || queue.speed == RunQueue.Speed.SLOW)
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

  /** Gives each input of {@code batch} a turn. What one quantum leaves over waits in mailboxes. */
  private void runBatch(InputBatch batch) {
    long startNanos = spentNanos;
    for (int index = 0, count = batch.count; index < count; index++) {
      prefetchQueue(batch);
      HostedActor actor = batch.getActor(0);
      boolean awaitsSuspension = !actor.isRunning() && actor.mailbox == null;
      if (spentNanos - startNanos >= QUANTUM_NANOS || awaitsSuspension) {
        mailboxes.spillBatch(batch);
        break;
      }
      Input input = batch.removeFirstInput();
      if (input != null && tryAddInput(actor, input, inlineTurn)) {
        runInline(actor, actor.hostedKind.getFastQueue(input));
      }
    }
    runQueues.chargeTime(batch, spentNanos - startNanos);
  }

  private void runMailbox(RunQueue queue) {
    prefetchQueue(queue);
    ActorMailbox mailbox = runQueues.removeFirst(queue);
    if (!blockingTurns.tryDefer(mailbox) && tryFillTurn(mailbox, inlineTurn)) {
      runQueues.chargeTime(queue, runInline(mailbox.actor, queue));
    }
  }

  private void prefetchQueue(RunQueue queue) {
    if (prefetcher.tryPrefetchQueue(queue)) {
      refreshTime();
    }
  }

  /** Runs the inputs of {@link #inlineTurn}, and returns their handler time. */
  private long runInline(HostedActor actor, RunQueue queue) {
    Turn turn = inlineTurn;
    if (turn.getInput(0) instanceof Delivery message && message.isRequest()) {
      backlog.addWait(time.getNowNanos() - message.queuedNanos);
    }
    turn.setActivation(actor.activation);
    prefetcher.beginTurn(actor, !queue.isParallel && turn.getInput(0) instanceof Input.Expiry);
    inlineActor = actor;
    turn.maxExcusedNanos = blockingTurns.getMaxExcusedNanos(time.getNowNanos());
    driver.runInline(queue.isParallel ? inlineExecutor : serialExecutor, turn, time.getNowNanos());
    inlineActor = null;
    long handlerNanos = Math.max(1, turn.getHandlerNanos());

    if (handlerNanos >= BlockingTurns.MIN_TURN_NANOS) {
      blockingTurns.recordTurn(
          actor, turn.inputNanos[0], handlerNanos, driver.getBlockedNanos(turn));
    }
    queue.observeTurn(handlerNanos, turn.handledCount);
    spentNanos += handlerNanos;
    spentMediumNanos +=
        queue.speed == RunQueue.Speed.FAST && handlerNanos < QUANTUM_NANOS ? 0 : handlerNanos;
    boolean hasManyOutputs = turn.outputs.size() > CLOCK_STRIDE;
    completeTurn(actor, turn);
    if (hasManyOutputs) {
      refreshTime();
    }
    return handlerNanos;
  }

  private void startOnWorker(RunQueue queue) {
    ActorMailbox mailbox = runQueues.removeFirst(queue);
    Turn turn = spareTurns.isEmpty() ? new Turn(QUANTUM_NANOS) : spareTurns.pop();
    if (!tryFillTurn(mailbox, turn)) {
      spareTurns.add(turn);
      return;
    }
    long expectedNanos =
        turn.inputCount
            * Math.max(
                Math.max(mailbox.actor.getCostNanos(), queue.getMinCostNanos()),
                WORKER_WINDOW_NANOS / 256);
    Assignment assignment =
        new Assignment(mailbox, queue, Math.min(expectedNanos, WORKER_WINDOW_NANOS));
    runQueues.chargeTime(queue, expectedNanos);
    queue.assignedCount++;
    assignedNanos += assignment.weightNanos();
    assignments.put(turn, assignment);
    turn.setActivation(mailbox.actor.activation);
    copyNodeState(turn);
    driver.startTurn(environment, turn);
  }

  /** Moves about a quantum of inputs into {@code turn}; returns false if there was none. */
  private boolean tryFillTurn(ActorMailbox mailbox, Turn turn) {
    HostedActor actor = mailbox.actor;
    mailboxes.announceTurn(actor);
    if (mailbox.turn != null) {
      return false; // It was queued during a turn from the batch, which then lost the loop's
      // thread.
    } else if (mailbox.urgentInput != null) {
      turn.addInput(mailbox.urgentInput);
      mailbox.urgentInput = null;
    } else if (actor.isRunning() && mailbox.isResumeDue) {
      turn.addInput(new Input.Resume());
    } else if (actor.isRunning()) {
      takeInputs(mailbox, turn);
    }
    if (turn.inputCount == 0) {
      mailboxes.schedule(mailbox);
      return false;
    }
    mailbox.turn = turn;
    return true;
  }

  private void copyNodeState(Turn turn) {
    turn.setNodeState(
        getClusterId(),
        cluster.getState().leaseExpiryNanos(),
        cluster.isDraining(),
        getWallOffsetNanos());
  }

  private void takeInputs(ActorMailbox mailbox, Turn turn) {
    HostedActor actor = mailbox.actor;
    long expectedNanos = 0;
    while (expectedNanos < QUANTUM_NANOS && turn.inputCount < Turn.MAX_INPUT_COUNT) {
      Input input = mailbox.poll(mailbox.isGateClosed);
      if (input == null) {
        return;
      }
      expectedNanos += tryAddInput(actor, input, turn) ? actor.getCostNanos() : 0;
    }
  }

  /** Adds {@code input} to {@code turn}, unless it is a request that must be refused after all. */
  private boolean tryAddInput(HostedActor actor, Input input, Turn turn) {
    if (input instanceof Delivery message && message.isRequest()) {
      String cause = admission.findRefusalCause(message);
      if (cause != null) {
        mailboxes.release(actor, input);
        actor.hostedKind.overloadedCount++;
        outputs.reject(message, new Outcome.Refused<>(Refusal.OVERLOADED, cause));
        return false;
      }
    }
    turn.addInput(admission.recheckAnswer(input));
    return true;
  }

  /** The lease is checked on the clock reading that followed the last handler. */
  private void completeTurn(HostedActor actor, Turn turn) {
    int messageCount = 0;
    for (int index = turn.inputCount - 1; index > 0; index--) {
      messageCount += completeInput(actor, turn, index);
    }
    messageCount += completeInput(actor, turn, 0); // Most turns have one input, and skip the loop.
    time.advanceTo(turn.getEndNanos());
    runtime.checkLease();
    if (turn.handledCount > 0) {
      actor.addTurn(time.getNowNanos(), turn.getHandlerNanos(), turn.handledCount, messageCount);
    }
    if (actor.mailbox != null || actor.activation.isHoldingMessages()) {
      mailboxes.getMailbox(actor).observeTurn(turn);
    }
    if (!actor.isRunning()) {
      runtime.activations.catchUp(actor);
    }
    boolean hadEnded = actor.isEnded();
    releaseOutputs(actor, turn);
    turn.clear();
    if (hadEnded) {
      runtime.activations.refuseMessages(actor, DeadLetters.LEASE_LOST);
    }
    if (actor.mailbox != null) {
      actor.mailbox.turn = null;
      mailboxes.schedule(actor.mailbox);
    }
  }

  /** Returns 1 if the input at {@code index} is a message that was handled, or else 0. */
  private int completeInput(HostedActor actor, Turn turn, int index) {
    Input input = turn.getInput(index);
    boolean isHandled = index < turn.handledCount;
    if (input.isUrgent()) {
      ActorMailbox mailbox = mailboxes.getMailbox(actor);
      mailbox.isResumeDue &=
          !(isHandled && input instanceof Input.Resume && mailbox.urgentInput == null);
      return 0;
    }
    if (!isHandled) {
      mailboxes.getMailbox(actor).addFirst(input);
      return 0;
    }
    mailboxes.release(actor, input);
    if (input instanceof Delivery request && request.isReplyDeferred) {
      outputs.addOwedReply(actor, request);
    }
    actor.hostedKind.addInput(input, turn.inputNanos[index], turn.inputNanos[index + 1]);
    return input instanceof Delivery ? 1 : 0;
  }

  private void releaseOutputs(HostedActor actor, Turn turn) {
    if (turn.answeredRequest != null) {
      WireWriter reply = Objects.requireNonNull(turn.replyWriter);
      outputs.releaseReply(
          actor, (Delivery) turn.answeredRequest, reply.getBuffer(), reply.getLength());
    }
    if (!turn.outputs.isEmpty()) {
      releaseAll(actor, turn.outputs);
    }
    turn.clearOutputs();
  }

  private void releaseAll(HostedActor actor, List<Output> batch) {
    for (int index = 0; index < batch.size(); index++) {
      if (index % ActorPrefetcher.BATCH_SIZE == 0
          && batch.size() - index >= ActorPrefetcher.MIN_BATCH_SIZE) {
        prefetcher.prefetchTargets(batch, index);
      }
      outputs.release(actor, batch.get(index));
    }
  }
}
