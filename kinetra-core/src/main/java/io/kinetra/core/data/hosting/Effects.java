package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The effects that have no result yet. Each effect has its own queue, concurrency and memory, so a
 * service that hangs holds back only its own calls.
 */
public final class Effects extends DataComponent {

  /** A drain waits from this part of a limit on; the rest is for the actors that are stopping. */
  private static final int FINAL_CALL_DIVISOR = 8;

  /** Restores fill this part of the heap between two checks of it, and at most this in a batch. */
  private static final int RESTORE_HEAP_DIVISOR = 128;

  private static final List<String> POLL_NAMES =
      List.of(
          Call.STORE_EFFECT_PREFIX + "take_wake_ups",
          Call.STORE_EFFECT_PREFIX + "get_highest_token");
  private static final String STORE_WRITE_SUFFIX = "save";
  private static final String HEAP_LOW_CAUSE =
      "the node has too little free heap to restore the actor's checkpoint";
  private static final long SLOW_STORE_NANOS = 250_000_000;
  private static final long STORE_RECOVERY_NANOS = 5_000_000_000L;

  final class Invocation {
    final long id = nextId++;
    final int generation = cluster.getState().generation();
    final EffectQueue queue;
    final Call<?> call;
    final int size;
    final long deadlineNanos;
    final Cancellable timeout;

    long startNanos;
    boolean isBackground;

    /** The actor to whose start the call belongs, or null. */
    @Nullable HostedActor startingActor;

    Invocation(EffectQueue queue, Call<?> call) {
      this.queue = queue;
      this.call = call;

      size = call.payload.length;
      deadlineNanos = time.getNowNanos() + call.timeoutNanos;
      timeout = time.scheduleAt(deadlineNanos, () -> expire(this));
    }

    void complete(Outcome<?> outcome) {
      if (call.outcome == null
          && !(outcome instanceof Outcome.Ok)
          && queue.name.startsWith(Call.STORE_EFFECT_PREFIX)) {
        storeRecoveryEndNanos = time.getNowNanos() + STORE_RECOVERY_NANOS;
      }
      finishCall(outcome);
    }

    /** Returns whether the result needs memory that the admission of its actor did not count. */
    boolean isFirstRestore() {
      HostedActor actor = findRestoredActor();
      return actor != null && !actor.hasRestored;
    }

    /** The row of an ended actor is loaded only to be completed, which frees memory. */
    private @Nullable HostedActor findRestoredActor() {
      if (!queue.isRestore) {
        return null;
      }
      if (call.rowOwner instanceof HostedActor actor) {
        return actor.isEnded() ? null : actor;
      }
      return call.caller instanceof HostedActor actor ? actor : null;
    }

    /** Fails a first restore while the heap is low. The actor repeats it. */
    boolean tryRejectRestore() {
      boolean isRejected = isHeapLow && isFirstRestore();
      if (isRejected) {
        finishCall(new Outcome.Unknown<>(HEAP_LOW_CAUSE, true));
        rejectedRestoreListener.accept(Objects.requireNonNull(findRestoredActor()));
      }
      return isRejected;
    }

    private void finishCall(Outcome<?> outcome) {
      if (call.outcome == null) {
        timeout.cancel();
        pendingCount--;
        queue.pendingCount--;
        queue.failedCount += outcome instanceof Outcome.Ok ? 0 : 1;
        HostedActor actor = findRestoredActor();
        if (actor != null && outcome instanceof Outcome.Ok) {
          actor.hasRestored = true;
        }
        if (startingActor != null) {
          startLimiter.handleOutcome(startingActor, call, queue.isRestore, outcome);
        }
        call.priorityRaiser = null;
        call.finish(outcome);
      }
    }

    private void enqueue() {
      if (isFirstRestore()) {
        startingActor = Objects.requireNonNull(findRestoredActor());
        isBackground = !startLimiter.tryAddRestore(startingActor, call);
      } else if ((isStoreWrite(call) || call.isCallOf(ReplicaEffects.WRITE_ROW))
          && (call.rowOwner == null ? call.caller : call.rowOwner) instanceof HostedActor actor) {
        startingActor = startLimiter.tryAddWrite(actor, call) ? actor : null;
        isBackground = call.isBackground || (startingActor != null && startLimiter.hasManyStarts());
        call.priorityRaiser = call.isBackground ? this::raisePriority : null;
      }
      (isBackground ? queue.background : queue.waiting).add(this);
    }

    private void raisePriority() {
      if (queue.background.remove(this)) {
        isBackground = false;
        queue.waiting.add(this);
        startWaiting(queue);
      }
    }
  }

  final FinalWrites finalWrites;
  final StartLimiter startLimiter;
  private final ExecutorDriver driver;
  private final StoreForwarder forwarder;
  private final Consumer<HostedActor> rejectedRestoreListener;
  private final long maxRestoreBytes;
  private final String nodeAddress;
  private final int maxPendingCount;
  private final int maxWaitingCount;
  private final long maxBytes;
  private final Object2ObjectLinkedOpenHashMap<String, EffectQueue> queues =
      new Object2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectOpenHashMap<List<Invocation>> running = new Long2ObjectOpenHashMap<>();
  private long nextId = 1;
  private int pendingCount;
  private boolean isClosed;
  private boolean isHeapLow;
  private boolean isAwaitingHeapCheck;
  private long uncheckedRestoreBytes;
  private long storeRecoveryEndNanos = Long.MIN_VALUE;

  Effects(
      DataContext context,
      ApplicationCatalog catalog,
      ExecutorDriver driver,
      String nodeAddress,
      Mailboxes mailboxes,
      StoreForwarder forwarder,
      Consumer<HostedActor> rejectedRestoreListener) {
    super(context);
    this.forwarder = forwarder;
    this.rejectedRestoreListener = rejectedRestoreListener;
    this.driver = driver;
    maxRestoreBytes = driver.getMaxHeapBytes() / RESTORE_HEAP_DIVISOR;
    this.nodeAddress = nodeAddress;
    finalWrites = new FinalWrites(context, this);
    startLimiter = new StartLimiter(context, catalog, driver.getMemberCount());
    maxPendingCount = config.get(DataConfig.MAX_PENDING_EFFECTS);
    maxWaitingCount = config.get(ExecutorConfig.EFFECT_QUEUE_CAPACITY);
    maxBytes = config.get(ExecutorConfig.MAX_EFFECT_SIZE);
    int threadCount = config.get(ExecutorConfig.EFFECT_THREAD_COUNT);
    for (Effect<?, ?> effect : catalog.getEffects()) {
      EffectQueue queue = new EffectQueue(effect, catalog, threadCount);
      queues.put(effect.name(), queue);
      if (queue.isRestore) {
        queue.pacer =
            new RestorePacer(
                context,
                maxRestoreBytes,
                () -> mailboxes.storeResultBytes + countStoreInputBytes(),
                () -> startWaiting(queue));
      }
    }
  }

  /** Returns the number of calls whose callers have no outcome yet. */
  public int getPendingCount() {
    return pendingCount;
  }

  /**
   * Returns whether a drain need await no call. The node's polls of the store hold no data, and may
   * overlap for as long as an outage lasts, so they count only until the effects are closed.
   */
  boolean areCallsComplete() {
    return pendingCount == 0
        || (isClosed
            && queues.values().stream()
                .allMatch(queue -> queue.pendingCount == 0 || POLL_NAMES.contains(queue.name)));
  }

  /** Returns whether no call to the checkpoint store is slow now or has failed lately. */
  boolean isStoreResponsive() {
    long nowNanos = time.getNowNanos();
    return nowNanos >= storeRecoveryEndNanos
        && running.values().stream()
            .map(batch -> batch.get(0))
            .noneMatch(
                call ->
                    nowNanos - call.startNanos > SLOW_STORE_NANOS
                        && call.queue.name.startsWith(Call.STORE_EFFECT_PREFIX));
  }

  /** Takes the result of a measurement of the heap, for which restores may have waited. */
  void setHeapLow(boolean isHeapLow) {
    this.isHeapLow = isHeapLow;
    if (isAwaitingHeapCheck) {
      isAwaitingHeapCheck = false;
      startRestores();
    }
  }

  private long countStoreInputBytes() {
    long byteCount = 0;
    for (EffectQueue queue : queues.values()) {
      byteCount += queue.isOwn || queue.pacer != null ? 0 : queue.byteCount;
    }
    return byteCount;
  }

  /** Sets whether further calls are refused, other than those to the checkpoint store. */
  void setClosed(boolean isClosed) {
    this.isClosed = isClosed;
  }

  boolean hasUnfinishedActorCall() {
    return Stream.concat(
            queues.values().stream()
                .flatMap(queue -> Stream.of(queue.waiting, queue.background, queue.suspended))
                .flatMap(ObjectLinkedOpenHashSet::stream),
            running.values().stream().flatMap(List::stream))
        .anyMatch(invocation -> invocation.call.caller != null && invocation.call.outcome == null);
  }

  /**
   * Returns whether some effect fills up, and its latest waiting call is that of an ended actor.
   */
  boolean hasWaitingFinalCall() {
    return queues.values().stream()
        .anyMatch(
            queue ->
                !queue.waiting.isEmpty()
                    && !hasCapacity(queue, FINAL_CALL_DIVISOR)
                    && queue.waiting.last().call.caller instanceof HostedActor actor
                    && actor.isEnded());
  }

  /** Such calls may exceed the limits, because the drain stops no further actor while they wait. */
  private boolean isFinalCallOfDrain(Call<?> call) {
    return cluster.isDraining()
        && call.caller instanceof HostedActor actor
        && actor.activation.isEnded();
  }

  /** Fails a drain if the actor that made the refused {@code call} can no longer learn of that. */
  private void reportIfFinal(Call<?> call) {
    String name = call.getEffect().name();
    boolean isHarmless =
        name.equals(EffectQueue.STORE_LOAD_PREFIX) || name.equals(Call.RELEASE_EFFECT_NAME);
    if (cluster.isDraining()
        && !isHarmless
        && call.caller instanceof HostedActor actor
        && actor.isEnded()) {
      events.onMoveFailure(
          time.getNowNanos(),
          actor.getKindName(),
          actor.getKey(),
          actor.getFencingToken(),
          "its last call of effect '" + call.getEffect().name() + "' was refused");
    }
  }

  /** Runs for each outcome that is left in the mailbox of an actor that has ended. */
  void handleDiscardedOutcome(HostedActor actor, Call<?> call) {
    if (call.type == Call.Type.EFFECT
        && call.outcome instanceof Outcome.Refused
        && !actor.hasLostName()
        && !call.getEffect().name().startsWith(Call.STORE_EFFECT_PREFIX)) {
      reportIfFinal(call);
    }
  }

  List<EffectStatus> getStatuses() {
    return queues.values().stream().map(EffectQueue::getStatus).toList();
  }

  /** Returns whether {@code call} writes to this node's checkpoint store. */
  boolean isStoreWrite(Call<?> call) {
    String name = call.type == Call.Type.EFFECT ? call.getEffect().name() : "";
    return name.startsWith(Call.STORE_EFFECT_PREFIX)
        && name.endsWith(STORE_WRITE_SUFFIX)
        && queues.containsKey(name);
  }

  /** Returns whether {@link #start} would accept {@code call}, whose effect this node must have. */
  boolean hasCapacity(Call<?> call) {
    return hasCapacity(Objects.requireNonNull(queues.get(call.getEffect().name())), 1);
  }

  /**
   * Returns whether {@code queue} is below its limits divided by {@code divisor}. An effect keeps
   * its equal part of the node's limit, however many calls the others have.
   */
  private boolean hasCapacity(EffectQueue queue, int divisor) {
    int pendingLimit = maxPendingCount / divisor;
    return (pendingCount < pendingLimit || queue.pendingCount < pendingLimit / queues.size())
        && queue.waiting.size() < maxWaitingCount / divisor
        && queue.byteCount < maxBytes / divisor;
  }

  private boolean isBackground(EffectQueue queue, Call<?> call) {
    return call.isBackground
        || (queue.isRestore
            && (call.rowOwner == null ? call.caller : call.rowOwner) instanceof HostedActor actor
            && startLimiter.tryRenewDeferral(actor));
  }

  /** Starts or queues {@code call}. */
  void start(Call<?> call) {
    EffectQueue queue = queues.get(call.getEffect().name());
    if (queue == null) {
      call.finish(new Outcome.Refused<>(Refusal.UNKNOWN_KIND));
    } else if (isClosed && !queue.name.startsWith(Call.STORE_EFFECT_PREFIX)) {
      call.finish(new Outcome.Refused<>(Refusal.UNAVAILABLE, "the node is leaving"));
    } else if ((!hasCapacity(queue, 1) && !isFinalCallOfDrain(call))
        || (queue.background.size() >= maxWaitingCount && isBackground(queue, call))) {
      queue.failedCount++;
      reportIfFinal(call);
      call.finish(queue.createRefusal("has too many unfinished calls", time.getNowNanos()));
    } else {
      Invocation invocation = new Invocation(queue, call);
      pendingCount++;
      queue.pendingCount++;
      queue.byteCount += invocation.size;
      invocation.enqueue();
      startWaiting(queue);
    }
  }

  public void handleResult(long effectId, EffectResult result) {
    List<Invocation> batch = running.get(effectId);
    if (batch == null) {
      return;
    }
    Invocation first = batch.get(0);
    first.queue.observeResult(batch.size(), result, maxRestoreBytes);
    long durationNanos = time.getNowNanos() - first.startNanos;
    first.queue.observeDuration(batch.size(), first.isBackground, durationNanos);
    if (result.isSuccess()) {
      first.queue.recordProgress(time.getNowNanos());
      if (first.startingActor != null) {
        startLimiter.observeBatch(first.queue.isRestore, batch.size(), durationNanos);
      }
    }
    List<EffectResult> results =
        result.isSuccess() && batch.get(0).queue.isBatched
            ? Codecs.fromBytes(ApplicationCatalog.BATCH_CODEC, result.bytes()).stream()
                .map(EffectResult::decode)
                .toList()
            : Collections.nCopies(batch.size(), result);
    for (int index = 0; index < batch.size(); index++) {
      byte[] bytes = results.get(index).bytes();
      Outcome<?> outcome =
          results.get(index).isSuccess()
              ? new Outcome.Ok<>(bytes, nodeAddress, 0)
              : new Outcome.Unknown<>(new String(bytes, StandardCharsets.UTF_8), true);
      Invocation invocation = batch.get(index);
      if (!invocation.tryRejectRestore()) {
        uncheckedRestoreBytes += invocation.isFirstRestore() ? bytes.length : 0;
        invocation.complete(outcome);
      }
    }
    if (uncheckedRestoreBytes >= maxRestoreBytes && !isAwaitingHeapCheck) {
      uncheckedRestoreBytes = 0;
      isAwaitingHeapCheck = driver.tryStartHeapCheck();
    }
    finish(effectId);
  }

  /** A blocking handler keeps its thread, and so its share of the concurrency, until it returns. */
  private void expire(Invocation invocation) {
    EffectQueue queue = invocation.queue;
    if (queue.waiting.remove(invocation)
        || queue.background.remove(invocation)
        || queue.suspended.remove(invocation)) {
      refuseAsLate(invocation);
      startWaiting(queue);
      finalWrites.startWaiting();
      return;
    }
    invocation.complete(
        new Outcome.Unknown<>(
            queue.isStoreProgressing(time.getNowNanos())
                ? Call.STORE_BUSY_CAUSE
                : "effect '" + queue.name + "' did not finish within its timeout"));
    if (queue.isAsync) {
      output.cancelEffect(invocation.id);
      finish(invocation.id);
    }
  }

  private void refuseAsLate(Invocation invocation) {
    invocation.queue.byteCount -= invocation.size;
    reportIfFinal(invocation.call);
    invocation.complete(
        invocation.queue.createRefusal("did not start within its timeout", time.getNowNanos()));
  }

  private void finish(long effectId) {
    List<Invocation> batch = running.remove(effectId);
    EffectQueue queue = batch.get(0).queue;
    queue.runningCount--;
    queue.isBackgroundRunning &= !batch.get(0).isBackground;
    if (queue.isOwn) {
      output.releaseEffectPermit(queue.name);
    }
    queue.unfinishedCount -= batch.size();
    for (Invocation invocation : batch) {
      queue.byteCount -= invocation.size;
      queue.totalNanos += time.getNowNanos() - invocation.startNanos;
      queue.latencies.add(
          time.getNowNanos() - invocation.deadlineNanos + invocation.call.timeoutNanos);
    }
    startWaiting(queue);
    finalWrites.startWaiting();
    if (startLimiter.hasDeferredCalls()) {
      startRestores();
    }
  }

  /** Starts the calls that have waited for the lease. */
  void handleLeaseReturn() {
    for (EffectQueue queue : queues.values()) {
      while (!queue.suspended.isEmpty()) {
        queue.waiting.addAndMoveToFirst(queue.suspended.removeLast());
      }
      startWaiting(queue);
    }
  }

  /**
   * Refuses or suspends the call of an actor that may have a successor. The checkpoint store needs
   * no such check, because it fences each call.
   */
  private boolean tryWithhold(Invocation invocation) {
    EffectQueue queue = invocation.queue;
    if (!(invocation.call.caller instanceof HostedActor caller)
        || queue.name.startsWith(Call.STORE_EFFECT_PREFIX)) {
      return false;
    }
    boolean isReplaced = caller.hasLostName() || caller.phase == HostedActor.FENCED;
    if (isReplaced || invocation.generation != cluster.getState().generation()) {
      queue.byteCount -= invocation.size;
      if (!isReplaced) {
        reportIfFinal(invocation.call);
      }
      invocation.complete(
          new Outcome.Refused<>(
              Refusal.UNAVAILABLE, "the actor lost its lease before the effect started"));
      return true;
    }
    return !cluster.isLeased() && queue.suspended.add(invocation);
  }

  public void handlePermit(String effectName) {
    EffectQueue queue = Objects.requireNonNull(queues.get(effectName));
    queue.isAwaitingPermit = false;
    queue.hasSparePermit = true;
    startWaiting(queue);
  }

  /** A call stays in {@code waiting} until then, where its timeout and its lease still apply. */
  private boolean tryAcquirePermit(EffectQueue queue) {
    if (queue.isOwn && !queue.hasSparePermit && !queue.isAwaitingPermit) {
      queue.hasSparePermit = output.tryAcquireEffectPermit(queue.name);
      queue.isAwaitingPermit = !queue.hasSparePermit;
    }
    return !queue.isOwn || queue.hasSparePermit;
  }

  /** Returns the calls from which the next batch is taken, which may be none. */
  private ObjectLinkedOpenHashSet<Invocation> selectCalls(EffectQueue queue) {
    return queue.background.isEmpty()
            || queue.isBackgroundRunning
            || getMaxBatchCount(queue, /* isBackground= */ true) == 0
        ? queue.waiting
        : queue.background;
  }

  private int getMaxBatchCount(EffectQueue queue, boolean isBackground) {
    int count = queue.getMaxBatchCount(isBackground);
    return isBackground && queue.isRestore
        ? Math.min(count, startLimiter.getDeferredAllowance())
        : count;
  }

  private void startRestores() {
    queues.values().stream().filter(queue -> queue.isRestore).forEach(this::startWaiting);
  }

  private void startWaiting(EffectQueue queue) {
    // A call whose deadline has come is about to be refused, which is better than an unknown
    // outcome.
    while (queue.runningCount < queue.maxRunningCount
        && !selectCalls(queue).isEmpty()
        && selectCalls(queue).first().deadlineNanos > time.getNowNanos()
        && !(queue.isRestore && isAwaitingHeapCheck)
        && (queue.pacer == null || queue.pacer.tryStartBatch())
        && tryAcquirePermit(queue)) {
      List<Invocation> batch = new ArrayList<>(1);
      List<byte[]> inputs = new ArrayList<>(1);
      ObjectLinkedOpenHashSet<Invocation> calls = selectCalls(queue);
      boolean isBackground = calls.first().isBackground;
      int maxCount = getMaxBatchCount(queue, isBackground);
      long byteCount = 0;
      do {
        Invocation invocation = calls.removeFirst();
        if (invocation.tryRejectRestore()) {
          queue.byteCount -= invocation.size;
        } else if (queue.isTooLate(invocation, time.getNowNanos())) {
          refuseAsLate(invocation);
        } else if (!tryWithhold(invocation)) {
          invocation.startNanos = time.getNowNanos();
          startLimiter.startDeferredCall(invocation.call);
          byteCount += invocation.size;
          batch.add(invocation);
          inputs.add(invocation.call.takePayload());
        }
      } while (queue.isBatched
          && !calls.isEmpty()
          && batch.size() < maxCount
          && byteCount < EffectQueue.MAX_BATCH_BYTES);
      if (batch.isEmpty()) {
        continue;
      }
      queue.hasSparePermit = false;
      queue.runningCount++;
      queue.isBackgroundRunning |= isBackground;
      queue.unfinishedCount += batch.size();
      queue.startedCount += batch.size();
      long effectId = batch.get(0).id;
      running.put(effectId, batch);
      forwarder.startEffect(
          effectId,
          queue.name,
          queue.isBatched ? Codecs.toBytes(ApplicationCatalog.BATCH_CODEC, inputs) : inputs.get(0));
    }
    if (queue.hasSparePermit) {
      queue.hasSparePermit = false;
      output.releaseEffectPermit(queue.name);
    }
  }
}
