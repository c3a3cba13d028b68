package io.kinetra.sim.fabric;

import io.kinetra.api.Codecs;
import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The effect threads of one process. A handler runs after a random delay, and its result returns
 * after another. A pause holds the handler back, so a write can reach a store long after its actor
 * was replaced; a crash does not, because the request may already be on its way.
 */
final class EffectExecutor {
  private static final long MIN_DELAY_NANOS = 250_000;
  private static final long MEAN_EXTRA_DELAY_NANOS = 750_000;

  private final SimulatedNode node;
  private final NodeSoftware software;
  private final ApplicationCatalog catalog;
  private final LoopDriver<DataLoop> dataLoop;
  private final SeededRandom random;
  private final List<Runnable> heldHandlers = new ArrayList<>();
  private boolean isPaused;

  EffectExecutor(
      SimulatedNode node,
      NodeSoftware software,
      ApplicationCatalog catalog,
      LoopDriver<DataLoop> dataLoop,
      SeededRandom random) {
    this.node = node;
    this.software = software;
    this.catalog = catalog;
    this.dataLoop = dataLoop;
    this.random = random;
    catalog.setFailureObserver(software::onEffectFailure);
  }

  void startEffect(long effectId, String effectName, byte[] input) {
    Runnable handler = () -> runHandler(effectId, effectName, input);
    StoreCapacity capacity = software.findStoreCapacity();
    if (capacity == null || !effectName.startsWith(ApplicationCatalog.STORE_EFFECT_PREFIX)) {
      runAfterDelay(handler);
    } else {
      int rowCount =
          catalog.isBatchEffect(effectName)
              ? Codecs.fromBytes(ApplicationCatalog.BATCH_CODEC, input).size()
              : 1;
      runAfterDelay(() -> capacity.runAfterRows(node, rowCount, handler));
    }
  }

  void pause() {
    isPaused = true;
  }

  void resume() {
    isPaused = false;
    heldHandlers.forEach(this::runAfterDelay);
    heldHandlers.clear();
  }

  private void runHandler(long effectId, String effectName, byte[] input) {
    if (isPaused) {
      heldHandlers.add(() -> runHandler(effectId, effectName, input));
      return;
    }
    long stallNanos = software.computeEffectStallNanos(node.getNowNanos(), effectName);
    if (stallNanos > 0) {
      node.schedule(
          node.getNowNanos() + stallNanos, () -> startEffect(effectId, effectName, input));
      return;
    }
    software
        .getStoreScope()
        .runTask(
            () ->
                catalog.executeEffect(effectName, input, result -> returnResult(effectId, result)));
    node.afterApplicationCode();
  }

  private void returnResult(long effectId, EffectResult result) {
    runAfterDelay(
        () ->
            dataLoop.submit(
                node.getNowNanos(),
                (loop, localNanos) -> loop.handleEffectResult(localNanos, effectId, result)));
  }

  private void runAfterDelay(Runnable task) {
    long delayNanos = MIN_DELAY_NANOS + (long) (random.nextExponential() * MEAN_EXTRA_DELAY_NANOS);
    node.schedule(node.getNowNanos() + delayNanos, task);
  }
}
