package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.registry.Registrar;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.Consumer;

/**
 * The moved states that have started neither on their target nor here. An activation without
 * application code holds each, and its start is repeated with a doubling delay.
 */
final class HeldStates extends DataComponent {
  private static final long FIRST_DELAY_NANOS = 1_000_000_000;
  private static final long MAX_DELAY_NANOS = 8_000_000_000L;

  private final Registrar<? extends MovableActor> registrar;
  private final Consumer<MovableActor> restarter;
  private final NameMap<Boolean> names = new NameMap<>();
  private final Int2IntOpenHashMap countsByKindId = new Int2IntOpenHashMap(0);

  /** {@code restarter} begins to replace a running holder with a new activation on this node. */
  HeldStates(
      DataContext context,
      Registrar<? extends MovableActor> registrar,
      Consumer<MovableActor> restarter) {
    super(context);
    this.registrar = registrar;
    this.restarter = restarter;
  }

  /** Returns whether a further move of this kind could end in the same way. */
  boolean hasKind(int kindId) {
    return countsByKindId.containsKey(kindId);
  }

  /** Notes that the start of {@code key} has failed, and that a holder succeeds it. */
  void add(ActorKey key) {
    if (names.get(key) == null) {
      names.put(key, true);
      countsByKindId.addTo(key.getKindId(), 1);
      scheduleRetry(key, FIRST_DELAY_NANOS);
    }
  }

  private void scheduleRetry(ActorKey key, long delayNanos) {
    time.scheduleAfter(delayNanos, () -> retryStart(key, delayNanos));
  }

  private void retryStart(ActorKey key, long delayNanos) {
    MovableActor actor = registrar.find(key);
    boolean isIdle = actor != null && actor.isRunning() && !actor.isInTransit();
    if (actor == null || (isIdle && !actor.isHoldingState)) {
      names.remove(key);
      if (countsByKindId.addTo(key.getKindId(), -1) == 1) {
        countsByKindId.remove(key.getKindId());
      }
      return;
    }
    // A drain makes its own attempts, on other members.
    if (isIdle && cluster.isLeased() && !cluster.isDraining()) {
      restarter.accept(actor);
    }
    scheduleRetry(key, Math.min(MAX_DELAY_NANOS, 2 * delayNanos));
  }
}
