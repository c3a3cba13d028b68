package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Poisson requests of 130 bytes between all pairs of a {@link LinkNetwork}, each answered at once.
 */
final class RequestWorkload {
  private final LinkNetwork network;
  private final LongArrayList latencies = new LongArrayList();
  private int requestCount;

  private RequestWorkload(LinkNetwork network) {
    this.network = network;
  }

  /** Runs the workload, then one more second without new requests. */
  static RequestWorkload run(
      LinkNetwork network, double requestsPerSecondPerPair, long durationNanos) {
    RequestWorkload workload = new RequestWorkload(network);
    long endNanos = network.nowNanos + durationNanos;
    for (LinkNetwork.Node node : network.nodes) {
      node.handler = (sender, message) -> workload.handleMessage(node, sender, message);
      for (int slot = 0; slot < network.nodes.size(); slot++) {
        if (slot != node.slot) {
          workload.scheduleRequest(
              node, slot, LinkNetwork.SECOND / requestsPerSecondPerPair, endNanos);
        }
      }
    }
    network.runFor(durationNanos + LinkNetwork.SECOND);
    return workload;
  }

  int getUnansweredCount() {
    return requestCount - latencies.size();
  }

  double getDatagramsPerRequest() {
    return (double) network.getSentDatagramCount() / requestCount;
  }

  double getLatencyMillis(double quantile) {
    latencies.sort(null);
    return latencies.getLong((int) (latencies.size() * quantile)) / 1e6;
  }

  private void scheduleRequest(
      LinkNetwork.Node node, int slot, double meanGapNanos, long endNanos) {
    long gapNanos = (long) (network.random.nextExponential() * meanGapNanos);
    if (network.nowNanos + gapNanos < endNanos) {
      network.schedule(
          gapNanos,
          () -> {
            requestCount++;
            WireWriter request =
                new WireWriter().writeLong(network.nowNanos).writeRawBytes(new byte[122], 0, 122);
            node.sendMessage(slot, request.toByteArray());
            scheduleRequest(node, slot, meanGapNanos, endNanos);
          });
    }
  }

  private void handleMessage(LinkNetwork.Node node, int sender, byte[] message) {
    long startNanos = new WireReader().wrap(message).readLong();
    if (message.length > Long.BYTES) {
      node.sendMessage(sender, new WireWriter().writeLong(startNanos).toByteArray());
    } else {
      latencies.add(network.nowNanos - startNanos);
    }
  }
}
