package io.kinetra.core.data;

import io.kinetra.core.wire.DataMessage;
import java.util.ArrayDeque;

/**
 * Delays view-stamped messages until this node has installed the sender's view. A sender's stamps
 * never decrease, so its registry messages keep their order. A node that lags loses its lease and
 * then receives nothing, which bounds the queue.
 */
public final class ViewGate {
  /** Receives a message whose {@code senderView} is not ahead of this node's. */
  public interface Handler {
    void handle(int slot, int senderView, DataMessage message);
  }

  private record Delayed(int slot, int generation, int senderView, DataMessage body) {}

  private final ClusterContext cluster;
  private final Handler handler;
  private final ArrayDeque<Delayed> queue = new ArrayDeque<>();

  public ViewGate(ClusterContext cluster, Handler handler) {
    this.cluster = cluster;
    this.handler = handler;
  }

  public void handleMessage(int slot, int senderView, DataMessage message) {
    if (senderView <= cluster.getView().getNumber()) {
      handler.handle(slot, senderView, message);
    } else {
      queue.add(new Delayed(slot, cluster.getView().getGeneration(slot), senderView, message));
    }
  }

  /**
   * Delivers the messages that waited for the view just installed; drops those of former members.
   */
  public void handleView() {
    for (int count = queue.size(); count > 0; count--) {
      Delayed message = queue.remove();
      if (cluster.getView().getGeneration(message.slot()) == message.generation()) {
        handleMessage(message.slot(), message.senderView(), message.body());
      }
    }
  }
}
