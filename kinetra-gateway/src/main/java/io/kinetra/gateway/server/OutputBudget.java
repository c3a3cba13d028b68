package io.kinetra.gateway.server;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the unsent output of all connections. It disconnects the client with the highest product
 * of unsent bytes and waiting time, which spares a large reply that is being read.
 */
final class OutputBudget {
  private record Backlog(long length, long startNanos) {
    double computeCost(long nowNanos) {
      return length * (1.0 + (nowNanos - startNanos));
    }
  }

  private final long maxTotalLength;
  private final Map<Channel, Backlog> backlogsByChannel = new HashMap<>();
  private long totalLength;

  OutputBudget(long maxTotalLength) {
    this.maxTotalLength = maxTotalLength;
  }

  synchronized void setUnsentLength(Channel channel, long length) {
    long nowNanos = System.nanoTime();
    Backlog previous = backlogsByChannel.getOrDefault(channel, new Backlog(0, nowNanos));
    backlogsByChannel.put(channel, new Backlog(length, previous.startNanos()));
    totalLength += length - previous.length();
    while (totalLength > maxTotalLength) {
      Channel costliest =
          Collections.max(
                  backlogsByChannel.entrySet(),
                  Comparator.comparingDouble(entry -> entry.getValue().computeCost(nowNanos)))
              .getKey();
      releaseChannel(costliest);
      closeChannel(costliest);
    }
  }

  synchronized void noteProgress(Channel channel) {
    backlogsByChannel.computeIfPresent(
        channel, (unused, backlog) -> new Backlog(backlog.length(), System.nanoTime()));
  }

  synchronized void closeStalledChannels(long timeoutNanos) {
    backlogsByChannel.forEach(
        (channel, backlog) -> {
          if (System.nanoTime() - backlog.startNanos() > timeoutNanos) {
            // Later, because the caller may be iterating over the watches that the close ends.
            channel.eventLoop().execute(() -> closeChannel(channel));
          }
        });
  }

  private static void closeChannel(Channel channel) {
    var unused = channel.close();
  }

  synchronized void releaseChannel(Channel channel) {
    Backlog backlog = backlogsByChannel.remove(channel);
    totalLength -= backlog == null ? 0 : backlog.length();
  }
}
