package io.kinetra.node.loop;

import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.ThreadAbandonedError;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.data.hosting.ExecutorDriver;
import io.kinetra.node.support.DaemonThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run actors. The data loop's thread runs cheap turns itself, and workers are
 * added as turns wait for one.
 *
 * <p>Java cannot preempt a handler. If one keeps the loop's thread, the loop moves to a new thread
 * instead; if one keeps any thread beyond {@code actor.handler_timeout}, that thread is given up.
 * Time is counted in calls of {@link #checkProgress}, so a pause of the process accuses no actor.
 */
final class ActorThreads implements ExecutorDriver {

  /** Stuck threads may each spin on a core, so the node exits at this many. */
  private static final int MAX_STUCK_COUNT = 8;

  // The phases in the low bits of inlineState.
  private static final int IN_HANDLER = 0;
  private static final int IN_LOOP_ACCESS = 1;
  private static final int ENDED = 2;
  private static final int PHASE_MASK = 3;

  /** Receives what the threads and their supervision produce, on any thread. */
  interface Listener {
    /** Some turns are in {@link #pollCompletedTurn}. */
    void onTurnsCompleted();

    /** A new thread must continue the loop, and first call {@link #adoptLoop}. */
    void onTakeover();

    /** An excused turn keeps the loop from reporting its progress, which is due. */
    void onExcusedInterval();

    /** A handler of {@code key} is filling the heap, or that handler has ended. */
    void onSuspicion(ActorKey key, boolean isSuspected);

    void onStuckTurn(Turn turn, Throwable evidence);

    /** The node cannot continue; {@code needsNotice} leaves it time to quarantine a name. */
    void onFatalFailure(Throwable failure, boolean needsNotice);
  }

  /** A turn on a thread other than the loop's. */
  private static final class Run {
    final Turn turn;
    final Thread thread;

    /** The checks that have seen this run; only the supervising thread uses it. */
    int checkCount;

    final ActorKey key;
    final RunawayDetector runaway;

    Run(Turn turn, ActorKey key, Thread thread) {
      this.key = key;
      runaway = new RunawayDetector(thread);
      this.turn = turn;
      this.thread = thread;
    }
  }

  private final LongSupplier clock;
  private final LongSupplier wallClock;
  private final ActivationObserver.Factory observers;
  private final Listener listener;
  private final int maxWorkerCount;
  private final long checkIntervalNanos;
  private final long parallelTimeoutNanos;
  private final long serialTimeoutNanos;
  private final long drainTimeoutNanos;
  private final ThreadPoolExecutor workers;

  @SuppressWarnings("ThreadLocalUsage") // Only this node's workers use it, and they end with it.
  private final ThreadLocal<ActorExecutor> executors = new ThreadLocal<>();

  private final Map<Thread, Run> runs = new ConcurrentHashMap<>();
  private final Set<Thread> stuckThreads = ConcurrentHashMap.newKeySet();
  private final Queue<Turn> completedTurns = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCompletionReported = new AtomicBoolean();

  /**
   * The sequence number of the last turn on the loop's thread, plus its phase. Whoever changes that
   * from {@code IN_HANDLER} owns the loop.
   */
  private final AtomicLong inlineState = new AtomicLong(ENDED);

  private final HeapMonitor heap;

  /** The members of this process, which have equal shares of its processors and its heap. */
  private final int memberCount;

  private final Semaphore activity = new Semaphore(0);

  /** Whether no application code has started since the last {@link #awaitActivity}. */
  private volatile boolean isIdle;

  final LoopThreads loopThreads = new LoopThreads();
  private @Nullable Turn inlineTurn;

  /** The sequence number of the running turn, or 0. */
  private long inlineSequence;

  private long lastSequence;
  private int startedCount;

  /** The turn that must stay out of the loop, so that the next check can take that over. */
  private volatile long overdueSequence;

  private volatile boolean isLoopDamaged;

  private final List<Run> suspects = new ArrayList<>();
  private volatile byte @Nullable [] heapReserve = createHeapReserve();

  private volatile long checkedSequence;

  /** The checks after the first that have seen the turn with {@link #checkedSequence}. */
  private volatile int inlineCheckCount;

  ActorThreads(
      Config config,
      LongSupplier clock,
      LongSupplier wallClock,
      ActivationObserver.Factory observers,
      CoreGroup cores,
      Listener listener) {
    this.clock = clock;
    this.wallClock = wallClock;
    this.observers = observers;
    heap = cores.heap;
    memberCount = cores.coreCount;
    this.listener = listener;
    maxWorkerCount = ExecutorConfig.getWorkerCount(config, getCoreCount());
    checkIntervalNanos = getCheckIntervalNanos(config);
    drainTimeoutNanos = config.get(LoopConfig.DRAIN_TIMEOUT);
    parallelTimeoutNanos = config.get(ExecutorConfig.HANDLER_TIMEOUT);
    serialTimeoutNanos = ExecutorConfig.getSerialTimeoutNanos(config);
    workers = DaemonThreads.createPool("actor", 1, new LinkedBlockingQueue<>());
    workers.setMaximumPoolSize(maxWorkerCount + MAX_STUCK_COUNT + 1);
    workers.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
  }

  static long getCheckIntervalNanos(Config config) {
    return config.get(LoopConfig.BLOCKED_LOOP_THRESHOLD) / LoopWatchdog.CHECKS_PER_THRESHOLD;
  }

  @Override
  public long readNanos() {
    return clock.getAsLong();
  }

  @Override
  public long readWallMillis() {
    return wallClock.getAsLong();
  }

  /** Each member keeps one worker, so that a slow actor does not delay its others. */
  @Override
  public int getCoreCount() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return Math.min(processorCount, Math.max(2, processorCount / memberCount));
  }

  @Override
  public int getMemberCount() {
    return memberCount;
  }

  @Override
  public boolean hasSpareCore() {
    return memberCount == 1 || Runtime.getRuntime().availableProcessors() >= 2 * memberCount;
  }

  @Override
  public long getDrainTimeoutNanos() {
    return drainTimeoutNanos;
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory() / memberCount;
  }

  /** The usage includes garbage. A node that still starts actors has at least the second term. */
  @Override
  public long estimateFreeHeapBytes() {
    return Math.max(
        getMaxHeapBytes() - HeapMonitor.readHeapBytes() / memberCount,
        (long) ((1 - HeapMonitor.COLLECTION_SHARE) * getMaxHeapBytes()));
  }

  @Override
  public boolean tryStartHeapCheck() {
    noteActivity();
    return heap.tryRequestCollection();
  }

  @Override
  public ActivationObserver.Factory getObservers() {
    return observers;
  }

  @Override
  public Object getCurrentThread() {
    return Thread.currentThread();
  }

  @Override
  public void releaseHeapReserve() {
    heapReserve = null;
  }

  /**
   * G1 reuses only whole regions, each of which is at least 1 MiB and about 1/2,048 of the heap.
   */
  private static byte[] createHeapReserve() {
    return new byte
        [(int) Math.min(32 << 20, Math.max(1 << 20, Runtime.getRuntime().maxMemory() >> 10))];
  }

  /** Makes the calling thread the loop's. */
  void adoptLoop() {
    inlineSequence = 0;
    loopThreads.adoptLoop();
  }

  @Nullable Thread getLoopThread() {
    return loopThreads.getOwner();
  }

  /** Returns, on any thread, the actor that is running on the loop's thread, or null. */
  @Nullable String getInlineActorName() {
    Turn turn = (inlineState.get() & PHASE_MASK) == ENDED ? null : inlineTurn;
    return turn == null ? null : turn.describeActivation();
  }

  @Override
  public boolean canRunInline(boolean isParallel) {
    return loopThreads.canRun(isParallel);
  }

  @Override
  public void runInline(ActorExecutor executor, Turn turn, long nowNanos) {
    noteActivity();
    if (!turn.isParallel()) {
      loopThreads.recordSerialTurn();
    }
    long sequence = lastSequence += PHASE_MASK + 1;
    inlineTurn = turn;
    inlineSequence = sequence;
    inlineState.lazySet(sequence + IN_HANDLER);
    boolean unused = Thread.interrupted(); // Other application code may have left the flag set.
    heap.runTurn(executor, turn, nowNanos);
    awaitTakeoverIfDue(sequence);
    if (!inlineState.compareAndSet(sequence + IN_HANDLER, sequence + ENDED)) {
      if (turn.isParallel() && !isLoopDamaged) { // Any other turn has been given up.
        runs.remove(Thread.currentThread());
        complete(turn);
      }
      throw new ThreadAbandonedError();
    }
    inlineSequence = 0;
  }

  @Override
  public long getBlockedNanos(Turn turn) {
    int maxIntervalCount = checkedSequence == lastSequence ? inlineCheckCount + 2 : 1;
    return Math.min(turn.getHandlerNanos(), maxIntervalCount * checkIntervalNanos);
  }

  @Override
  public void beginLoopAccess() {
    long sequence = inlineSequence;
    if (!Thread.currentThread().equals(getLoopThread())) {
      throw new IllegalStateException(
          "thread '"
              + Thread.currentThread().getName()
              + "' is not the data loop's; use KinetraNode.execute");
    }
    if (sequence != 0) {
      awaitTakeoverIfDue(sequence);
      if (!inlineState.compareAndSet(sequence + IN_HANDLER, sequence + IN_LOOP_ACCESS)) {
        throw new ThreadAbandonedError();
      }
    }
  }

  /**
   * Keeps the thread of an overdue turn out of the loop. A turn in which an error has interrupted
   * the loop's own code counts as stuck too, because that code may have left its state half
   * changed.
   */
  private void awaitTakeoverIfDue(long sequence) {
    if (inlineState.get() == sequence + IN_LOOP_ACCESS) {
      isLoopDamaged = true;
      overdueSequence = sequence;
      inlineState.set(sequence + IN_HANDLER);
    }
    while (overdueSequence == sequence
        && inlineState.get() == sequence + IN_HANDLER
        && !workers.isShutdown()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public void endLoopAccess() {
    if (inlineSequence != 0) {
      inlineState.lazySet(inlineSequence + IN_HANDLER);
    }
  }

  @Override
  public void startTurn(ExecutorEnvironment environment, Turn turn) {
    startedCount++;
    int coreSize = workers.getCorePoolSize();
    if (startedCount > coreSize
        && coreSize < maxWorkerCount + Math.min(stuckThreads.size(), MAX_STUCK_COUNT)) {
      workers.setCorePoolSize(coreSize + 1);
    }
    workers.execute(() -> runOnWorker(environment, turn));
  }

  /** Runs on the loop's thread before it takes the completed turns. */
  void beginPollingTurns() {
    isCompletionReported.set(false);
  }

  @Nullable Turn pollCompletedTurn() {
    Turn turn = completedTurns.poll();
    startedCount = Math.max(0, startedCount - (turn == null ? 0 : 1));
    return turn;
  }

  /** Runs on one thread at the interval of {@link #getCheckIntervalNanos}. */
  void checkProgress() {
    checkLoopThread();
    for (Run run : List.copyOf(runs.values())) {
      if (++run.checkCount * checkIntervalNanos > parallelTimeoutNanos
          && runs.remove(run.thread, run)) {
        abandon(run, parallelTimeoutNanos);
      }
    }
    stuckThreads.removeIf(thread -> !thread.isAlive());
    checkAllocations();
  }

  /** Returns how many calls of {@link #checkProgress} have seen the oldest running turn. */
  int countOldestTurnChecks() {
    int inlineCount = (inlineState.get() & PHASE_MASK) == ENDED ? 0 : inlineCheckCount + 1;
    return runs.values().stream().mapToInt(run -> run.checkCount).reduce(inlineCount, Math::max);
  }

  private void checkAllocations() {
    for (Run suspect : List.copyOf(suspects)) {
      if (!suspect.equals(runs.get(suspect.thread))) {
        suspects.remove(suspect);
        listener.onSuspicion(suspect.key, false);
      }
    }
    long longLivedBytes = runs.isEmpty() ? 0 : heap.readLongLivedBytes();
    for (Run run : runs.values()) {
      if (longLivedBytes > 0
          && !suspects.contains(run)
          && run.runaway.isFillingHeap(longLivedBytes)) {
        suspects.add(run);
        listener.onSuspicion(run.key, true);
      }
    }
    if (heapReserve == null
        && HeapMonitor.readHeapBytes() / memberCount < getMaxHeapBytes() / 4 * 3) {
      heapReserve = createHeapReserve();
    }
  }

  /** Blocks the supervising thread for up to a second, if there is nothing to supervise. */
  void awaitActivity() throws InterruptedException {
    if (!isIdle) {
      activity.drainPermits();
      isIdle = true;
    } else if (runs.isEmpty()) {
      boolean unused = activity.tryAcquire(1, TimeUnit.SECONDS);
    }
  }

  /** Ends {@link #awaitActivity} before application code runs; any thread may call it. */
  void noteActivity() {
    if (isIdle) {
      isIdle = false;
      activity.release();
    }
  }

  /**
   * Takes the loop from a thread that is in application code; returns false if none is. That thread
   * never enters the loop again.
   */
  boolean tryRevokeLoop() {
    long state = inlineState.get();
    return (state & PHASE_MASK) == IN_HANDLER
        && inlineState.compareAndSet(state, (state & ~PHASE_MASK) + ENDED);
  }

  void shutDown() {
    noteActivity();
    workers.shutdownNow();
  }

  private void runOnWorker(ExecutorEnvironment environment, Turn turn) {
    Thread thread = Thread.currentThread();
    try {
      ActorExecutor executor = executors.get();
      if (executor == null) {
        executor = new ActorExecutor(environment);
        executors.set(executor);
      }
      runs.put(thread, new Run(turn, turn.getActivation().getKey(), thread));
      noteActivity();
      heap.runTurn(executor, turn, clock.getAsLong());
      runs.remove(thread);
      stuckThreads.remove(thread);
      complete(turn);
    } catch (RuntimeException | Error failure) {
      listener.onFatalFailure(failure, false);
    }
  }

  private void complete(Turn turn) {
    completedTurns.add(turn);
    if (!isCompletionReported.get() && !isCompletionReported.getAndSet(true)) {
      listener.onTurnsCompleted();
    }
  }

  private void checkLoopThread() {
    long state = inlineState.get();
    long sequence = state & ~PHASE_MASK;
    if (state == sequence + ENDED) {
      return;
    }
    int checkCount = sequence == checkedSequence ? inlineCheckCount + 1 : 0;
    inlineCheckCount = checkCount;
    checkedSequence = sequence;
    Turn turn = inlineTurn;
    Thread thread = getLoopThread();
    Activation<?, ?> activation = turn == null ? null : turn.findActivation();
    if (checkCount == 0 || turn == null || activation == null || thread == null) {
      return;
    }
    boolean isParallel = turn.isParallel();
    long runningNanos = checkCount * checkIntervalNanos;
    if (!isParallel && !isLoopDamaged && runningNanos < serialTimeoutNanos) {
      // The loop's own last report is up to one interval older than the turn.
      if (runningNanos < turn.maxExcusedNanos
          && (runningNanos + PROGRESS_INTERVAL_NANOS / 2) % PROGRESS_INTERVAL_NANOS
              < checkIntervalNanos) {
        listener.onExcusedInterval();
      }
      return;
    }
    overdueSequence = sequence;
    Run run = new Run(turn, activation.getKey(), thread);
    runs.put(thread, run);
    if (!inlineState.compareAndSet(sequence + IN_HANDLER, sequence + ENDED)) {
      runs.remove(thread);
      return;
    }
    loopThreads.revokeLoop();
    thread.setName("kinetra-actor");
    listener.onTakeover();
    if (!isParallel || isLoopDamaged) {
      runs.remove(thread);
      abandon(run, serialTimeoutNanos);
    }
  }

  private void abandon(Run run, long timeoutNanos) {
    Throwable evidence =
        new IllegalStateException(
            "a handler of actor "
                + run.turn.describeActivation()
                + (isLoopDamaged
                    ? " exhausted the stack or the heap inside the data loop's code"
                    : " did not return within actor.handler_timeout="
                        + TimeUnit.NANOSECONDS.toMillis(timeoutNanos)
                        + "ms"));
    evidence.setStackTrace(run.thread.getStackTrace());
    boolean isParallel = run.turn.isParallel();
    stuckThreads.add(run.thread);
    listener.onStuckTurn(run.turn, evidence);
    if (!isParallel || isLoopDamaged) {
      listener.onFatalFailure(
          new IllegalStateException(
              "an actor of a kind without parallel execution is stuck, and may hold state that others share",
              evidence),
          true);
    } else if (stuckThreads.size() >= MAX_STUCK_COUNT) {
      listener.onFatalFailure(
          new IllegalStateException(MAX_STUCK_COUNT + " threads are stuck in actors", evidence),
          true);
    }
  }
}
