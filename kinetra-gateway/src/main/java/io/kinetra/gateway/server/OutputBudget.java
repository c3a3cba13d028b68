package io.kinetra.gateway.server;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the unsent output of all connections. It disconnects the client with the highest product
 * of unsent bytes and waiting time, which spares a large reply that is being read.
 */
final class OutputBudget {
  static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Backlog(long length, long startNanos) {
    double computeCost(long nowNanos) {
      return length * (1.0 + (nowNanos - startNanos));
    }
  }

  private final long maxTotalLength;
  private final Map<Channel, Backlog> backlogsByChannel = new HashMap<>();
  private final Map<Channel, String> operationsByChannel = new HashMap<>();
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

  /** Counts the HTTP response to a request for {@code operation}. */
  synchronized void addResponse(Channel channel, long length, String operation) {
    operationsByChannel.put(channel, operation);
    setUnsentLength(channel, length);
  }

  /** Returns whether the budget is half full, and a long response to {@code operation} is in it. */
  synchronized boolean isCongested(String operation) {
    return totalLength > maxTotalLength / 2 && operationsByChannel.containsValue(operation);
  }

  synchronized void noteProgress(Channel channel) {
    backlogsByChannel.computeIfPresent(
        channel, (unused, backlog) -> new Backlog(backlog.length(), System.nanoTime()));
  }

  synchronized void closeStalledChannels() {
    backlogsByChannel.forEach(
        (channel, backlog) -> {
          if (System.nanoTime() - backlog.startNanos() > STALL_TIMEOUT_NANOS) {
            // Later, because the caller may be iterating over the watches that the close ends.
            channel.eventLoop().execute(() -> closeChannel(channel));
          }
        });
  }

  private static void closeChannel(Channel channel) {
    var unused = channel.close();
  }

  synchronized void releaseChannel(Channel channel) {
    operationsByChannel.remove(channel);
    Backlog backlog = backlogsByChannel.remove(channel);
    totalLength -= backlog == null ? 0 : backlog.length();
  }
}
