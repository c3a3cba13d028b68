package io.kinetra.core.data.hosting;

import io.kinetra.core.data.link.AckFence;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.data.registry.Registrar;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frees the names of stopped actors once their last output has been acknowledged, so that no node
 * receives it after a successor has started.
 */
final class Releases {
  private final Registrar<HostedActor> registrar;
  private final LinkLayer links;
  private List<HostedActor> waiting = new ArrayList<>();
  private List<HostedActor> fenced = new ArrayList<>();
  private @Nullable AckFence fence;

  Releases(Registrar<HostedActor> registrar, LinkLayer links) {
    this.registrar = registrar;
    this.links = links;
  }

  void add(HostedActor actor) {
    waiting.add(actor);
  }

  void poll() {
    while (fence == null ? !waiting.isEmpty() : fence.isComplete()) {
      fenced.forEach(registrar::release);
      fenced = waiting;
      waiting = new ArrayList<>();
      fence = fenced.isEmpty() ? null : links.createFence();
    }
  }
}
