package io.kinetra.core.data.hosting;

import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.link.AckFence;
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
  private final DataSender sender;
  private final ClusterContext cluster;
  private final LoopTime time;
  private List<HostedActor> waiting = new ArrayList<>();
  private List<HostedActor> fenced = new ArrayList<>();
  private @Nullable AckFence fence;

  Releases(
      Registrar<HostedActor> registrar, DataSender sender, ClusterContext cluster, LoopTime time) {
    this.cluster = cluster;
    this.time = time;
    this.registrar = registrar;
    this.sender = sender;
  }

  void add(HostedActor actor) {
    waiting.add(actor);
  }

  /**
   * An evicted peer acknowledges nothing, but can accept late output until its lease has expired.
   */
  private boolean isOutputComplete(AckFence outputFence) {
    return outputFence.isComplete() && time.getNowNanos() >= cluster.getState().fenceNanos();
  }

  long getNextDeadlineNanos() {
    long fenceNanos = cluster.getState().fenceNanos();
    return fence != null && fenceNanos > time.getNowNanos() ? fenceNanos : Long.MAX_VALUE;
  }

  void poll() {
    while (fence == null ? !waiting.isEmpty() : isOutputComplete(fence)) {
      fenced.forEach(registrar::release);
      fenced = waiting;
      waiting = new ArrayList<>();
      fence = fenced.isEmpty() ? null : sender.createFence();
    }
  }
}
