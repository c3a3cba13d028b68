package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Authenticator;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RateLimiter;
import io.kinetra.gateway.metrics.GatewayMetrics;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.gateway.route.RouteTable;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.GatewayFrame;
import io.netty.util.internal.PlatformDependent;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The limits and thread-safe services that all connections of one gateway share. */
final class GatewayContext {
  final KinetraNode node;
  final RouteTable routes;
  final Limits limits;
  final Authenticator authenticator;

  final GatewayMetrics metrics;

  final StaticFiles staticFiles;
  final RateLimiter addressLimiter;
  final OutputBudget outputBudget = new OutputBudget(PlatformDependent.maxDirectMemory() / 4);
  final UpdateBudget updateBudget =
      new UpdateBudget(
          Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory()) / 8,
          outputBudget);

  /** Bounds the long bodies that are kept as the bases of deltas. */
  final UpdateBudget baseBudget =
      new UpdateBudget(Runtime.getRuntime().maxMemory() / 16, outputBudget);

  /** The memory of the unconfirmed inputs of all connections. */
  final LongAdder heldInputBytes = new LongAdder();

  /** The latest connection of each client of the binary protocol. */
  final Map<Long, BinaryConnection> connectionsByStream = new ConcurrentHashMap<>();

  final FailureLog failures = new FailureLog();

  final Set<Connection<?>> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> webSocketCountsByPlayer = new ConcurrentHashMap<>();
  private final Map<Executor, IoThread> ioThreads = new ConcurrentHashMap<>();
  private final AtomicInteger ioThreadCount = new AtomicInteger();

  /** By core, so that a client's watch and its messages have one sender. */
  final List<Topics> topics;

  final OtherGateways otherGateways;

  volatile boolean isClosing;

  private final long originNanos;
  private final RateLimiter playerLimiter;
  private final RateLimiter serviceLimiter;

  GatewayContext(KinetraNode node, RouteTable routes, Limits limits, Authenticator authenticator) {
    this.node = node;
    originNanos = node.getNanoTime();
    this.routes = routes;
    this.limits = limits;
    this.authenticator = authenticator;
    metrics = new GatewayMetrics();
    staticFiles = new StaticFiles(routes);
    playerLimiter = new RateLimiter(limits.playerRequestRate());
    serviceLimiter = new RateLimiter(limits.serviceRequestRate());
    addressLimiter = new RateLimiter(limits.serviceRequestRate());
    otherGateways = new OtherGateways(node);
    topics =
        IntStream.range(0, node.getCoreCount()).mapToObj(core -> new Topics(this, core)).toList();
  }

  /** Returns a task that counts a request against its caller's rate, or throws a refusal. */
  Runnable getAdmission(Caller caller) {
    return (authenticator.isIdentifiedPlayer(caller) ? playerLimiter : serviceLimiter)
        .getAdmission(caller.id());
  }

  IoThread getIoThread(ScheduledExecutorService eventLoop) {
    return ioThreads.computeIfAbsent(
        eventLoop,
        unused ->
            new IoThread(eventLoop, node, ioThreadCount.getAndIncrement() % node.getCoreCount()));
  }

  /** Returns a ping whose id is the time, so that a connection need not remember it. */
  GatewayFrame createPing() {
    return new GatewayFrame.Ping(TimeUnit.NANOSECONDS.toMillis(node.getNanoTime() - originNanos));
  }

  /**
   * Returns a time on the node's clock that is no later than the sending of the ping with {@code
   * pingId}.
   */
  long getPingNanos(long pingId) {
    return originNanos + TimeUnit.MILLISECONDS.toNanos(pingId);
  }

  /** Counts a player's WebSocket, or throws a refusal. */
  void addWebSocket(String player) {
    if (webSocketCountsByPlayer.merge(player, 1, Integer::sum) > limits.maxConnectionsPerPlayer()) {
      removeWebSocket(player);
      throw new RefusedException(
          Reason.RATE_LIMITED,
          "the limit is " + limits.maxConnectionsPerPlayer() + " connections per player");
    }
  }

  void removeWebSocket(String player) {
    webSocketCountsByPlayer.computeIfPresent(
        player, (unused, count) -> count == 1 ? null : count - 1);
  }

  /** Counts {@code result} and encodes it, or an unknown outcome if its value cannot be written. */
  <T> T encodeResult(Result result, Function<Result, T> encoder) {
    try {
      T encoded = encoder.apply(result);
      metrics.countResult(result);
      return encoded;
    } catch (Throwable e) {
      return encodeResult(failures.reportUnwritableReply(e), encoder);
    }
  }
}
