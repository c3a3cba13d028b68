package io.kinetra.node.loop;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Effect;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.model.NodeAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** What the data loops of one process share: the heap, its monitor and the effects' threads. */
public final class CoreGroup {
  final int coreCount;
  final HeapMonitor heap = new HeapMonitor(new HeapListener(), this::sumActorCounts);
  private final ExecutorService effectExecutor;
  private final Map<String, EffectLimit> effectLimits = new ConcurrentHashMap<>();
  private final Map<String, Member> membersByAddress = new ConcurrentHashMap<>();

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
        effectLimits.putIfAbsent(
            effect.name(), new EffectLimit(effect.maxConcurrency(), effectExecutor));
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

  /**
   * Starts {@code call} on an effect thread, within the effect's limit for the process. Returns
   * what cancels it; that runs the application's dependent stages, so it uses such a thread too.
   */
  Cancellable startEffect(String name, EffectLimit.Call call, Consumer<EffectResult> callback) {
    EffectLimit limit = effectLimits.get(name);
    return limit == null
        ? EffectLimit.startNow(call, callback, effectExecutor)
        : limit.start(call, callback);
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
