package io.kinetra.gateway.server;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Bounds the unsent output of all WebSockets, by disconnecting the client that has the most. */
final class OutputBudget {
  private final long maxTotalLength;
  private final Map<Channel, Long> lengthsByChannel = new HashMap<>();
  private long totalLength;

  OutputBudget(long maxTotalLength) {
    this.maxTotalLength = maxTotalLength;
  }

  synchronized void setUnsentLength(Channel channel, long length) {
    releaseChannel(channel);
    lengthsByChannel.put(channel, length);
    totalLength += length;
    if (totalLength > maxTotalLength) {
      Channel largest =
          Collections.max(lengthsByChannel.entrySet(), Map.Entry.comparingByValue()).getKey();
      releaseChannel(largest);
      var unused = largest.close();
    }
  }

  synchronized void releaseChannel(Channel channel) {
    Long length = lengthsByChannel.remove(channel);
    totalLength -= length == null ? 0 : length;
  }
}
