package io.kinetra.core.actor;

import io.kinetra.core.data.link.AckFence;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frees the names of stopped actors once their last output has been acknowledged, so that no node
 * receives it after a successor has started.
 */
final class Releases {
  private final ActorRuntime runtime;
  private List<Activation<?, ?>> waiting = new ArrayList<>();
  private List<Activation<?, ?>> fenced = new ArrayList<>();
  private @Nullable AckFence fence;

  Releases(ActorRuntime runtime) {
    this.runtime = runtime;
  }

  void add(Activation<?, ?> activation) {
    waiting.add(activation);
  }

  void poll() {
    while (fence == null ? !waiting.isEmpty() : fence.isComplete()) {
      fenced.forEach(runtime.registrar::release);
      fenced = waiting;
      waiting = new ArrayList<>();
      fence = fenced.isEmpty() ? null : runtime.plane.getLinks().createFence();
    }
  }
}
