package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits the starts of durable actors at the rate at which the checkpoint store finishes them. A
 * start's calls are its restore, and the write that follows that at once. While the store is
 * saturated, only as many may be unfinished as it has restored in the last window, which is
 * therefore about the time that a start takes. The limit can only grow if the window exceeds the
 * latency of a start, so a distant store has a longer one.
 *
 * <p>That count also falls because of the limit itself, if waits for batches and connections make
 * each start outlast the window. So the limit is at least what the store has lately shown that it
 * can finish without any load: one such batch for each latency of the window.
 *
 * <p>A one-way message is never refused. While starts wait for the store, its start is deferred
 * instead: its restore waits until fewer than half of the limit are unfinished, so that it starves
 * no other start. If no request has needed a start lately, it may use the whole limit.
 */
final class StartLimiter extends DataComponent {
  /** Half of the time for which a request waits for a restore. */
  private static final long MIN_WINDOW_NANOS = 450_000_000;

  /** Other nodes' load also raises the latency, and must not lengthen the window without bound. */
  private static final long MAX_WINDOW_NANOS = 2_000_000_000;

  /** Each call may wait for one batch before its own. The third latency lets the limit grow. */
  private static final int LATENCIES_PER_WINDOW = 3;

  /** A process with fewer unfinished calls is not saturated, however cold or distant its store. */
  private static final int SATURATION_COUNT = 1_024;

  private static final int MIN_LIMIT = 16;

  /** The limit applies for this long after it has last refused a start. */
  private static final long SATURATION_NANOS = 2_000_000_000;

  /** How long after its restore the first write of an actor belongs to its start. */
  private static final long FIRST_WRITE_NANOS = 2_000_000_000;

  /** Exceeds the timeout of a call to the store, and the pause before its repetition. */
  private static final long DEFERRAL_NANOS = 30_000_000_000L;

  /** Half of the limit is reserved for this long after a request has needed a start. */
  private static final long RESERVATION_NANOS = 10_000_000_000L;

  private static final Outcome.Refused<?> BUSY =
      new Outcome.Refused<>(Refusal.OVERLOADED, Call.STORE_BUSY_CAUSE);

  private final IntSet durableKindIds;
  private final int saturationCount;
  private final Object2LongLinkedOpenHashMap<Call<?>> startNanosByCall =
      new Object2LongLinkedOpenHashMap<>(0);
  private final Object2LongLinkedOpenHashMap<HostedActor> writeDeadlinesByActor =
      new Object2LongLinkedOpenHashMap<>(0);
  private final Object2LongLinkedOpenHashMap<ActorKey> deferralEndsByName =
      new Object2LongLinkedOpenHashMap<>(0);
  private final Set<Call<?>> deferredCalls = new ObjectOpenHashSet<>(0);
  private final BatchMeter restores = new BatchMeter();
  private final BatchMeter writes = new BatchMeter();
  private long saturationEndNanos = Long.MIN_VALUE;
  private long reservationEndNanos = Long.MIN_VALUE;
  private long windowEndNanos = Long.MIN_VALUE;
  private boolean isExpiryScheduled;
  private int restoredCount;
  private int previousRestoredCount;
  private int startedDeferredCount;

  /** The starts of this window whose actors have not called the store yet. */
  private int admittedCount;

  private Outcome.Refused<?> refusal = BUSY;

  StartLimiter(DataContext context, ApplicationCatalog catalog, int memberCount) {
    super(context);
    durableKindIds =
        IntOpenHashSet.toSet(
            catalog.getKinds().stream()
                .filter(ApplicationCatalog::isDurable)
                .mapToInt(kind -> ActorKey.computeKindId(kind.name())));
    saturationCount = Math.max(MIN_LIMIT, SATURATION_COUNT / memberCount);
  }

  /** Returns null if the actor of {@code key} may start now, or else the answer to its caller. */
  Outcome.@Nullable Refused<?> admitStart(ActorKey key) {
    if (!durableKindIds.contains(key.getKindId())) {
      return null;
    }
    reservationEndNanos = time.getNowNanos() + RESERVATION_NANOS;
    if (isLimitReached(key)) {
      saturationEndNanos = time.getNowNanos() + SATURATION_NANOS;
      return refusal;
    }
    admittedCount++;
    deferralEndsByName.removeLong(key);
    return null;
  }

  /** Returns whether {@link #admitStart} would refuse {@code key} now. */
  boolean isLimitReached(ActorKey key) {
    if (!durableKindIds.contains(key.getKindId())) {
      return false;
    }
    long nowNanos = time.getNowNanos();
    advanceWindow();
    int count = startNanosByCall.size();
    boolean isSaturated =
        nowNanos < saturationEndNanos || (count > saturationCount && hasOverdueCall());
    return isSaturated && count + admittedCount >= computeLimit(nowNanos);
  }

  /** Admits or defers the start of {@code key} for a one-way message. */
  void addOneWayStart(ActorKey key) {
    if (!durableKindIds.contains(key.getKindId())) {
      return;
    }
    advanceWindow();
    if (hasDeferredCalls()
        || startNanosByCall.size() + admittedCount >= saturationCount
        || (hasManyStarts() && hasOverdueCall())) {
      renewDeferral(key);
    } else {
      admittedCount++;
    }
  }

  private boolean hasOverdueCall() {
    long startNanos = startNanosByCall.getLong(startNanosByCall.firstKey());
    return time.getNowNanos() - startNanos > computeWindowNanos();
  }

  private void renewDeferral(ActorKey key) {
    deferralEndsByName.putAndMoveToLast(key, time.getNowNanos() + DEFERRAL_NANOS);
    scheduleExpiry();
  }

  /** Returns whether the start of {@code actor} is deferred, as it then is for its next call. */
  boolean tryRenewDeferral(HostedActor actor) {
    boolean isDeferred = deferralEndsByName.containsKey(actor.getKey());
    if (isDeferred) {
      renewDeferral(actor.getKey());
    }
    return isDeferred;
  }

  boolean hasDeferredCalls() {
    return !deferredCalls.isEmpty();
  }

  /** Returns how many deferred restores may start now. Each window has some, whatever the load. */
  int getDeferredAllowance() {
    advanceWindow();
    long nowNanos = time.getNowNanos();
    long limit = computeLimit(nowNanos);
    long count = (nowNanos < reservationEndNanos ? limit / 2 : limit) - startNanosByCall.size();
    return (int) Math.max(0, Math.max(count, MIN_LIMIT - startedDeferredCount));
  }

  /** Counts a deferred restore from now on. */
  void startDeferredCall(Call<?> call) {
    if (deferredCalls.remove(call)) {
      startedDeferredCount++;
      startNanosByCall.put(call, time.getNowNanos());
    }
  }

  private long computeLimit(long nowNanos) {
    long restoreCount = restores.getUnloadedCount(nowNanos, 0);
    long batchCount = Math.min(restoreCount, writes.getUnloadedCount(nowNanos, restoreCount));
    long unloadedLimit = Math.min(saturationCount, 2 * LATENCIES_PER_WINDOW * batchCount);
    return Math.max(
        Math.max(MIN_LIMIT, unloadedLimit), Math.max(restoredCount, previousRestoredCount));
  }

  /**
   * Returns whether the writes of starts are bulk work. A few must not wait behind the rows of
   * moves and takeovers, because their callers await them.
   */
  boolean hasManyStarts() {
    return startNanosByCall.size() >= EffectQueue.MIN_BULK_BATCH_COUNT;
  }

  /** Returns false if {@code call} must wait for {@link #getDeferredAllowance}. */
  boolean tryAddRestore(HostedActor actor, Call<?> call) {
    if (tryRenewDeferral(actor)) {
      deferredCalls.add(call);
      return false;
    }
    admittedCount = Math.max(0, admittedCount - 1);
    startNanosByCall.put(call, time.getNowNanos());
    return true;
  }

  /** Counts {@code call} and returns true if this write belongs to the start of {@code actor}. */
  boolean tryAddWrite(HostedActor actor, Call<?> call) {
    boolean isStart = writeDeadlinesByActor.containsKey(actor) && !actor.activation.isEnded();
    writeDeadlinesByActor.removeLong(actor);
    if (isStart) {
      startNanosByCall.put(call, time.getNowNanos());
    }
    return isStart;
  }

  /**
   * Takes the outcome of a call that {@link #tryAddRestore} or {@link #tryAddWrite} has counted.
   */
  void handleOutcome(HostedActor actor, Call<?> call, boolean isRestore, Outcome<?> outcome) {
    startNanosByCall.removeLong(call);
    deferredCalls.remove(call);
    boolean isOk = outcome instanceof Outcome.Ok;
    if (isOk) {
      refusal = BUSY;
      advanceWindow();
      restoredCount += isRestore ? 1 : 0;
      deferralEndsByName.removeLong(actor.getKey());
    } else if (outcome instanceof Outcome.Unknown<?> unknown) {
      refusal =
          unknown.cause().equals(Call.STORE_BUSY_CAUSE)
              ? BUSY
              : new Outcome.Refused<>(Refusal.UNAVAILABLE, unknown.cause());
    }
    if (isOk == isRestore) { // The first write follows, or its repetition.
      scheduleExpiry();
      writeDeadlinesByActor.putAndMoveToLast(actor, time.getNowNanos() + FIRST_WRITE_NANOS);
    }
  }

  /** Takes the time in the store of a batch of starts that has succeeded. */
  void observeBatch(boolean isRestore, int callCount, long durationNanos) {
    long epochId = cluster.getView().getStoreEpoch().id();
    (isRestore ? restores : writes).addBatch(time.getNowNanos(), epochId, callCount, durationNanos);
  }

  private long computeWindowNanos() {
    long nanos = LATENCIES_PER_WINDOW * (restores.getLatencyNanos() + writes.getLatencyNanos());
    return Math.max(MIN_WINDOW_NANOS, Math.min(nanos, MAX_WINDOW_NANOS));
  }

  private void advanceWindow() {
    long nowNanos = time.getNowNanos();
    if (nowNanos >= windowEndNanos) {
      long windowNanos = computeWindowNanos();
      boolean isAdjacent = nowNanos < windowEndNanos + windowNanos;
      previousRestoredCount = isAdjacent ? restoredCount : 0;
      restoredCount = 0;
      admittedCount = 0;
      startedDeferredCount = 0;
      windowEndNanos = (isAdjacent ? windowEndNanos : nowNanos) + windowNanos;
    }
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled) {
      isExpiryScheduled = true;
      time.scheduleAfter(FIRST_WRITE_NANOS, this::removeExpiredActors);
    }
  }

  private void removeExpiredEntries(Object2LongLinkedOpenHashMap<?> deadlines) {
    while (!deadlines.isEmpty() && deadlines.getLong(deadlines.firstKey()) <= time.getNowNanos()) {
      deadlines.removeFirstLong();
    }
  }

  private void removeExpiredActors() {
    isExpiryScheduled = false;
    removeExpiredEntries(writeDeadlinesByActor);
    removeExpiredEntries(deferralEndsByName);
    if (writeDeadlinesByActor.isEmpty() && deferralEndsByName.isEmpty()) {
      writeDeadlinesByActor.trim();
      deferralEndsByName.trim();
    } else {
      scheduleExpiry();
    }
  }
}
