package io.kinetra.core.data.link;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;

/** The settings of the link layer. All members of a cluster should use the same ack delays. */
public record LinkConfig(
    long ackDelayNanos,
    long lazyAckDelayNanos,
    long stallTimeoutNanos,
    long peerQueueBytes,
    long totalQueueBytes,
    long receiveBufferBytes,
    boolean isRelayEnabled,
    int routerThreshold,
    int nodesPerRouter,
    long routerFlushDelayNanos) {
  public static final ConfigKey<Long> ACK_DELAY =
      ConfigKey.ofDuration(
          "link.ack_delay",
          "5ms",
          "100us",
          "1s",
          "How long an ack waits for a datagram to carry it. A retransmission waits twice as long.");
  public static final ConfigKey<Long> LAZY_ACK_DELAY =
      ConfigKey.ofDuration(
          "link.lazy_ack_delay",
          "200ms",
          "100us",
          "10s",
          "The ack delay for data whose loss the receiver would notice, such as a reply.");
  public static final ConfigKey<Long> STALL_TIMEOUT =
      ConfigKey.ofDuration(
          "link.stall_timeout",
          "200ms",
          "10ms",
          "1m",
          "How long sent data may go without an ack before the link counts as stalled.");
  public static final ConfigKey<Long> PEER_QUEUE =
      ConfigKey.ofSize(
          "link.peer_queue",
          "4MiB",
          "16KiB",
          "32MiB",
          "The bytes queued for one peer above which new requests to it are refused.");
  public static final ConfigKey<Long> TOTAL_QUEUE =
      ConfigKey.ofSize(
          "link.total_queue",
          "64MiB",
          "16KiB",
          "4GiB",
          "The bytes queued for all peers above which new requests on busy links are refused.");
  public static final ConfigKey<Long> RECEIVE_BUFFER =
      ConfigKey.ofSize(
          "link.receive_buffer",
          "64MiB",
          "16KiB",
          "4GiB",
          "The limit on out-of-order data, and separately on partly received messages, of all peers.");
  public static final ConfigKey<Boolean> RELAY =
      ConfigKey.ofBoolean(
          "link.relay", true, "Whether a stalled link tries a path through a third member.");

  public static final ConfigKey<Integer> ROUTER_THRESHOLD =
      ConfigKey.ofInt(
          "link.router_threshold",
          15_000,
          0,
          1_000_000_000,
          "The messages per second to other machines from which a machine's nodes share datagrams through routers; 0 means always.");
  public static final ConfigKey<Integer> NODES_PER_ROUTER =
      ConfigKey.ofInt(
          "link.nodes_per_router",
          10,
          1,
          1_024,
          "One of this many nodes on a machine also works as its router; with node.cores, each core counts as three.");
  public static final ConfigKey<Long> ROUTER_FLUSH_DELAY =
      ConfigKey.ofDuration(
          "link.router_flush_delay",
          "1500us",
          "0ms",
          "5ms",
          "How long a router waits for more messages to fill a datagram.");

  static LinkConfig from(Config config) {
    return new LinkConfig(
        config.get(ACK_DELAY),
        config.get(LAZY_ACK_DELAY),
        config.get(STALL_TIMEOUT),
        config.get(PEER_QUEUE),
        config.get(TOTAL_QUEUE),
        config.get(RECEIVE_BUFFER),
        config.get(RELAY),
        config.get(ROUTER_THRESHOLD),
        config.get(NODES_PER_ROUTER),
        config.get(ROUTER_FLUSH_DELAY));
  }
}
