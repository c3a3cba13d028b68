package io.kinetra.core.data;

import io.kinetra.core.codec.WireReader;
import java.util.ArrayDeque;

/**
 * Delays view-stamped messages until this node has installed the sender's view. A sender's stamps
 * never decrease, so its registry messages keep their order. A node that lags loses its lease and
 * then receives nothing, which bounds the queue.
 */
public final class ViewGate {
  /** Receives a message whose {@code senderView} is not ahead of this node's. */
  public interface Handler {
    void handle(MessageType type, int slot, int senderView, WireReader body);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Delayed(MessageType type, int slot, int generation, int senderView, byte[] body) {}

  private final ClusterContext cluster;
  private final Handler handler;
  private final ArrayDeque<Delayed> queue = new ArrayDeque<>();

  public ViewGate(ClusterContext cluster, Handler handler) {
    this.cluster = cluster;
    this.handler = handler;
  }

  public void handleMessage(MessageType type, int slot, WireReader reader) {
    int senderView = reader.readVarInt();
    if (senderView <= cluster.getView().getNumber()) {
      handler.handle(type, slot, senderView, reader);
    } else {
      queue.add(
          new Delayed(
              type,
              slot,
              cluster.getView().getGeneration(slot),
              senderView,
              reader.readRawBytes(reader.getRemaining())));
    }
  }

  /**
   * Delivers the messages that waited for the view just installed; drops those of former members.
   */
  public void handleView() {
    for (int count = queue.size(); count > 0; count--) {
      Delayed message = queue.remove();
      if (cluster.getView().getGeneration(message.slot()) != message.generation()) {
        continue;
      }
      if (message.senderView() > cluster.getView().getNumber()) {
        queue.add(message);
      } else {
        handler.handle(
            message.type(),
            message.slot(),
            message.senderView(),
            new WireReader().wrap(message.body()));
      }
    }
  }
}
