package io.kinetra.node.loop;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Effect;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.model.NodeAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What the data loops of one process share: the heap, its monitor and the effects' threads. */
public final class CoreGroup {
  final int coreCount;
  final HeapMonitor heap = new HeapMonitor(new HeapListener(), this::sumActorCounts);
  private final ExecutorService effectExecutor;
  private final Map<String, EffectLimit> effectLimits = new ConcurrentHashMap<>();
  private final Map<String, Member> membersByAddress = new ConcurrentHashMap<>();

  /** Runs a handler, and returns its stage if it is asynchronous. */
  interface EffectCall {
    @Nullable CompletionStage<?> execute(Consumer<EffectResult> callback);
  }

  private record Member(
      HeapMonitor.Listener listener, ActorThreads threads, IntSupplier actorCount) {}

  public CoreGroup(int coreCount, ExecutorService effectExecutor) {
    this.coreCount = coreCount;
    this.effectExecutor = effectExecutor;
  }

  void addMember(
      NodeAddress address,
      ApplicationCatalog catalog,
      HeapMonitor.Listener listener,
      ActorThreads threads,
      IntSupplier actorCount) {
    membersByAddress.put(address.toString(), new Member(listener, threads, actorCount));
    for (Effect<?, ?> effect : catalog.getEffects()) {
      if (coreCount > 1 && effect.maxConcurrency() > 0) {
        effectLimits.putIfAbsent(effect.name(), new EffectLimit(effect.maxConcurrency()));
      }
    }
  }

  /** Runs on the first core's supervising thread. */
  void checkHeap() {
    heap.checkHeap(
        membersByAddress.values().stream()
            .mapToInt(member -> member.threads.countOldestTurnChecks())
            .max()
            .orElse(0));
  }

  /** See {@link EffectLimit#tryAcquire}. */
  boolean tryAcquirePermit(String effectName, Runnable grantListener) {
    EffectLimit limit = effectLimits.get(effectName);
    return limit == null || limit.tryAcquire(grantListener);
  }

  void releasePermit(String effectName) {
    EffectLimit limit = effectLimits.get(effectName);
    if (limit != null) {
      limit.release();
    }
  }

  /**
   * Starts {@code call} on an effect thread. Returns what cancels it; that runs the application's
   * dependent stages, so it uses such a thread too.
   *
   * <p>A call of the application already has its permit. One to the checkpoint store waits for it
   * here: the store fences a late call, and each core must see its own calls hang to forward them.
   */
  Cancellable startEffect(String name, EffectCall call, Consumer<EffectResult> callback) {
    boolean needsPermit = name.startsWith(ApplicationCatalog.STORE_EFFECT_PREFIX);
    Consumer<EffectResult> receiver =
        needsPermit ? callback.andThen(result -> releasePermit(name)) : callback;
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    if (!needsPermit || tryAcquirePermit(name, () -> permit.complete(true))) {
      permit.complete(true);
    }
    CompletableFuture<@Nullable CompletionStage<?>> started =
        permit.thenApplyAsync(unused -> call.execute(receiver), effectExecutor);
    return () -> {
      var unused =
          started.thenAcceptAsync(
              stage -> {
                if (stage != null) {
                  stage.toCompletableFuture().cancel(true);
                }
              },
              effectExecutor);
    };
  }

  private int sumActorCounts() {
    return membersByAddress.values().stream()
        .mapToInt(member -> member.actorCount.getAsInt())
        .sum();
  }

  /** Passes a decision on an actor to its core, and any other to all. */
  private final class HeapListener implements HeapMonitor.Listener {
    @Override
    public void onHeapLow(boolean isLow) {
      membersByAddress.values().forEach(member -> member.listener.onHeapLow(isLow));
    }

    @Override
    public void setPaused(Activation<?, ?> activation, boolean isPaused) {
      getListener(activation).setPaused(activation, isPaused);
    }

    @Override
    public void onLeak(Activation<?, ?> activation, Throwable evidence) {
      getListener(activation).onLeak(activation, evidence);
    }

    @Override
    public void onHeapExhausted(Throwable failure, boolean canDrain) {
      membersByAddress.values().iterator().next().listener.onHeapExhausted(failure, canDrain);
    }

    private HeapMonitor.Listener getListener(Activation<?, ?> activation) {
      return Objects.requireNonNull(membersByAddress.get(activation.getNodeAddress())).listener;
    }
  }
}
