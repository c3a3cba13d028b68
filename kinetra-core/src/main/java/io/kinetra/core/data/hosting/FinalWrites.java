package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.Call;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The writes to the checkpoint store that activations start as they end. No callback can repeat
 * them, so the node does: they wait for room in their effect's queue, and a drain waits for them.
 * So does the release of a name, because a successor's restore would fence them.
 */
final class FinalWrites extends DataComponent {
  private static final long RETRY_NANOS = 250_000_000;

  /** Longer than a database's failover. The writes of a drain last as long as the process. */
  private static final long TIMEOUT_NANOS = 30_000_000_000L;

  /** Only this node may have lost the store, and its names must answer again within 15 s (S7). */
  private static final long BARRIER_TIMEOUT_NANOS = 10_000_000_000L;

  /** {@code call} keeps the payload, and each attempt is a copy of it. */
  private record Write(HostedActor actor, Call<?> call, long deadlineNanos) {}

  /** The unfinished writes of one activation. */
  private static final class Barrier {
    int writeCount;
    Runnable listener = () -> {};
    Cancellable timer = () -> {};
    boolean hasTimedOut;
    boolean isRedundant;

    /** The store also rejects an earlier write that this one has overtaken. */
    @Nullable Write lastWrite;
  }

  private final Effects effects;
  private final long maxBytes;
  private final ArrayDeque<Write> waiting = new ArrayDeque<>(0);
  private final Object2ObjectOpenHashMap<HostedActor, Barrier> barriersByActor =
      new Object2ObjectOpenHashMap<>(0);
  private int count;
  private long byteCount;
  private boolean isRetryScheduled;

  /** Whether the drain is a commanded one, so that no successor may fence its writes. */
  boolean isRetaining;

  FinalWrites(DataContext context, Effects effects) {
    super(context);
    this.effects = effects;
    maxBytes = config.get(ExecutorConfig.MAX_EFFECT_SIZE);
  }

  int getCount() {
    return count;
  }

  /**
   * A draining node starts no actors, and each write replaces one in memory, so it needs no limit.
   */
  void add(HostedActor actor, Call<?> call) {
    Write write =
        new Write(
            actor,
            call,
            cluster.isDraining() ? Long.MAX_VALUE : time.getNowNanos() + TIMEOUT_NANOS);
    if (!actor.isRunning()) {
      reportLoss(write, "its node had no lease");
    } else if (byteCount >= maxBytes && !cluster.isDraining()) {
      reportLoss(write, "the waiting writes of stopped actors exceed actor.max_effect_size");
    } else {
      count++;
      Barrier barrier = barriersByActor.computeIfAbsent(actor, unused -> new Barrier());
      barrier.writeCount++;
      barrier.lastWrite = write;
      byteCount += call.payload.length;
      waiting.add(write);
      startWaiting();
    }
  }

  /** Runs {@code listener} when the ended {@code actor} has no write left, or after a timeout. */
  void awaitWrites(HostedActor actor, Runnable listener) {
    Barrier barrier = count == 0 ? null : barriersByActor.get(actor);
    if (barrier == null || barrier.isRedundant) {
      listener.run();
    } else if (isRetaining
        && Objects.requireNonNull(barrier.lastWrite).deadlineNanos() == Long.MAX_VALUE) {
      barrier.listener = listener;
    } else {
      barrier.listener = listener;
      barrier.timer =
          time.scheduleAfter(
              BARRIER_TIMEOUT_NANOS,
              () -> {
                barrier.hasTimedOut = true;
                barrier.listener = () -> {};
                listener.run();
              });
    }
  }

  /** Notes that the moved state of {@code actor} contains what its writes would save. */
  void markRedundant(HostedActor actor) {
    Barrier barrier = barriersByActor.get(actor);
    if (barrier != null) {
      barrier.isRedundant = true;
    }
  }

  /** Starts the writes for which there is room, unless one has just failed. */
  void startWaiting() {
    while (!isRetryScheduled
        && !waiting.isEmpty()
        && effects.hasCapacity(waiting.element().call())) {
      Write write = waiting.remove();
      Call<?> attempt = write.call().copyRequest();
      attempt.listener = finished -> handleOutcome(write, finished);
      effects.start(attempt);
    }
  }

  private void handleOutcome(Write write, Call<?> attempt) {
    boolean hasFailed = !(attempt.outcome instanceof Outcome.Ok);
    if (hasFailed && (cluster.isDraining() || time.getNowNanos() < write.deadlineNanos())) {
      waiting.add(write);
      scheduleRetry();
      return;
    }
    count--;
    byteCount -= write.call().payload.length;
    if (hasFailed) {
      reportLoss(write, String.valueOf(attempt.outcome));
    }
    Barrier barrier = Objects.requireNonNull(barriersByActor.get(write.actor()));
    if (barrier.hasTimedOut
        && write.equals(barrier.lastWrite)
        && attempt.outcome instanceof Outcome.Ok<?> ok
        && isFenced((byte[]) ok.value())) {
      reportLoss(write, "a successor had claimed the checkpoint");
    }
    if (--barrier.writeCount == 0) {
      barrier.timer.cancel();
      barriersByActor.remove(write.actor());
      barrier.listener.run();
    }
  }

  /** A write's result is a boolean, or a record that has one after its length. */
  private static boolean isFenced(byte[] result) {
    return result[result.length == 1 ? 0 : Integer.BYTES] == 0;
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      time.scheduleAfter(
          RETRY_NANOS,
          () -> {
            isRetryScheduled = false;
            startWaiting();
          });
    }
  }

  private void reportLoss(Write write, String cause) {
    HostedActor actor = write.actor();
    String reason = "its last write did not reach the checkpoint store: " + cause;
    if (cluster.isDraining()) {
      events.onMoveFailure(
          time.getNowNanos(), actor.getKindName(), actor.getKey(), actor.getFencingToken(), reason);
    } else {
      events.onApplicationFailure(
          time.getNowNanos(), actor.toString(), new IllegalStateException(reason));
    }
  }
}
