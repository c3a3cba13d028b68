package io.kinetra.gateway.server;

import io.kinetra.core.config.Config;
import io.kinetra.gateway.GatewayConfig;
import io.kinetra.gateway.Routes;
import io.kinetra.gateway.auth.Authenticator;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RateLimiter;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.KinetraNode;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The limits and thread-safe services that all connections of one gateway share. */
final class GatewayContext {
  final KinetraNode node;
  final Routes routes;
  final Authenticator authenticator;

  final GatewayMetrics metrics;

  final StaticFiles staticFiles;
  final RateLimiter addressLimiter;
  final FailureLog failures = new FailureLog();

  final Set<Connection<?>> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> webSocketCountsByPlayer = new ConcurrentHashMap<>();
  final Topics topics;

  final int maxRequestSize;
  final int maxConnectionCount;
  final int maxConnectionsPerPlayer;
  final int maxPendingRequestCount;
  final int maxWatchCount;
  final long requestTimeoutNanos;
  final long idleTimeoutNanos;

  volatile boolean isClosing;

  private final RateLimiter playerLimiter;
  private final RateLimiter serviceLimiter;

  GatewayContext(KinetraNode node, Routes routes, Config config, Authenticator authenticator) {
    this.node = node;
    this.routes = routes;
    this.authenticator = authenticator;

    metrics = new GatewayMetrics();

    staticFiles = new StaticFiles(routes);
    maxRequestSize = Math.toIntExact(config.get(GatewayConfig.MAX_REQUEST_SIZE));
    maxConnectionCount = config.get(GatewayConfig.MAX_CONNECTIONS);
    maxConnectionsPerPlayer = config.get(GatewayConfig.MAX_CONNECTIONS_PER_PLAYER);
    maxPendingRequestCount = config.get(GatewayConfig.MAX_PENDING_REQUESTS);
    maxWatchCount = config.get(GatewayConfig.MAX_WATCHES);
    requestTimeoutNanos = config.get(GatewayConfig.REQUEST_TIMEOUT);
    idleTimeoutNanos = config.get(GatewayConfig.IDLE_TIMEOUT);
    playerLimiter = new RateLimiter(config.get(GatewayConfig.PLAYER_REQUEST_RATE));
    serviceLimiter = new RateLimiter(config.get(GatewayConfig.SERVICE_REQUEST_RATE));
    addressLimiter = new RateLimiter(config.get(GatewayConfig.SERVICE_REQUEST_RATE));
    topics = new Topics(this);
  }

  /** Counts a request against its caller's rate, or throws a refusal. */
  void admitRequest(Caller caller) {
    (authenticator.isIdentifiedPlayer(caller) ? playerLimiter : serviceLimiter)
        .admitRequest(caller.id());
  }

  /** Counts a player's WebSocket, or throws a refusal. */
  void addWebSocket(String player) {
    if (webSocketCountsByPlayer.merge(player, 1, Integer::sum) > maxConnectionsPerPlayer) {
      removeWebSocket(player);
      throw new RefusedException(
          Reason.RATE_LIMITED,
          "the limit is " + maxConnectionsPerPlayer + " connections per player");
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
    } catch (UncheckedIOException e) {
      return encodeResult(failures.reportUnwritableReply(e), encoder);
    }
  }
}
