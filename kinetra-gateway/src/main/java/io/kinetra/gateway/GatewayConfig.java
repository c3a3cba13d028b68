package io.kinetra.gateway;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.gateway.server.Limits;
import io.kinetra.node.NodeConfig;
import java.util.List;

/** The limits of a gateway. */
public final class GatewayConfig {
  public static final ConfigKey<Integer> THREAD_COUNT =
      ConfigKey.ofInt(
          "gateway.thread_count",
          4,
          1,
          256,
          "I/O threads, among which the connections are divided; at most one for each processor, and at least one for each of node.cores.");
  public static final ConfigKey<Long> BATCH_INTERVAL =
      ConfigKey.ofDuration(
          "gateway.batch_interval",
          "3ms",
          "0ms",
          "20ms",
          "Time for which a busy I/O thread lets work accumulate, to save CPU time.");
  public static final ConfigKey<Long> MAX_REQUEST_SIZE =
      ConfigKey.ofSize(
          "gateway.max_request_size",
          "64KiB",
          "4KiB",
          "16MiB",
          "Limit on an HTTP body or a WebSocket message.");
  public static final ConfigKey<Integer> MAX_CONNECTIONS =
      ConfigKey.ofInt(
          "gateway.max_connections", 20_000, 1, 1_000_000, "Limit on open client connections.");
  public static final ConfigKey<Integer> MAX_CONNECTIONS_PER_PLAYER =
      ConfigKey.ofInt(
          "gateway.max_connections_per_player",
          16,
          1,
          1_000_000,
          "Limit on one player's WebSockets.");
  public static final ConfigKey<Integer> MAX_PENDING_REQUESTS =
      ConfigKey.ofInt(
          "gateway.max_pending_requests",
          256,
          1,
          65_536,
          "Limit on one connection's unanswered requests.");
  public static final ConfigKey<Integer> MAX_WATCHES =
      ConfigKey.ofInt(
          "gateway.max_watches", 64, 1, 65_536, "Limit on the actors that one WebSocket watches.");
  public static final ConfigKey<Integer> PLAYER_REQUEST_RATE =
      ConfigKey.ofInt(
          "gateway.player_request_rate",
          200,
          1,
          100_000_000,
          "Requests per second of one player on this gateway; a burst may use two seconds' worth.");
  public static final ConfigKey<Integer> SERVICE_REQUEST_RATE =
      ConfigKey.ofInt(
          "gateway.service_request_rate",
          20_000,
          1,
          100_000_000,
          "Requests per second of one service, administrator or monitor, and of one address for pages and health checks.");
  public static final ConfigKey<Long> REQUEST_TIMEOUT =
      ConfigKey.ofDuration(
          "gateway.request_timeout",
          "10s",
          "100ms",
          "10m",
          "Time for a new connection to send its first request, and for a WebSocket to say hello.");
  public static final ConfigKey<Long> IDLE_TIMEOUT =
      ConfigKey.ofDuration(
          "gateway.idle_timeout",
          "60s",
          "100ms",
          "24h",
          "Time without a complete request or a pong after which a connection is closed.");

  public static final ConfigKey<Long> AUTHORIZATION_INTERVAL =
      ConfigKey.ofDuration(
          "gateway.authorization_interval",
          "10s",
          "100ms",
          "24h",
          "Time after which a WebSocket's access to an actor is authorized again.");
  public static final ConfigKey<Long> PRESENCE_INTERVAL =
      ConfigKey.ofDuration(
          "gateway.presence_interval",
          "5s",
          "1s",
          "24h",
          "Time between repetitions of a client's connect message.");

  /**
   * Nothing implies this setting, because a reverse proxy would give the role to everyone; see
   * journal/gateway-defaults.md.
   */
  public static final ConfigKey<Boolean> ALLOW_ANONYMOUS_ADMIN =
      ConfigKey.ofBoolean(
          "gateway.allow_anonymous_admin",
          false,
          "For development: without tokens, a request that names no player has the role admin towards actors.");

  public static final ConfigKey<Boolean> DEVELOPMENT_MODE =
      ConfigKey.ofBoolean(
          "gateway.development_mode",
          false,
          "Allows a gateway without tokens, whose clients can act as any player and see exceptions."
              + " `cluster up` and a node without a key file imply it.");

  public static final List<ConfigKey<?>> KEYS =
      List.of(
          THREAD_COUNT,
          BATCH_INTERVAL,
          MAX_REQUEST_SIZE,
          MAX_CONNECTIONS,
          MAX_CONNECTIONS_PER_PLAYER,
          MAX_PENDING_REQUESTS,
          MAX_WATCHES,
          PLAYER_REQUEST_RATE,
          SERVICE_REQUEST_RATE,
          REQUEST_TIMEOUT,
          IDLE_TIMEOUT,
          AUTHORIZATION_INTERVAL,
          PRESENCE_INTERVAL,
          ALLOW_ANONYMOUS_ADMIN,
          DEVELOPMENT_MODE);

  private GatewayConfig() {}

  static Limits readLimits(Config config) {
    return new Limits(
        config.get(THREAD_COUNT),
        config.get(BATCH_INTERVAL),
        Math.toIntExact(config.get(MAX_REQUEST_SIZE)),
        config.get(MAX_CONNECTIONS),
        config.get(MAX_CONNECTIONS_PER_PLAYER),
        config.get(MAX_PENDING_REQUESTS),
        config.get(MAX_WATCHES),
        config.get(PLAYER_REQUEST_RATE),
        config.get(SERVICE_REQUEST_RATE),
        config.get(REQUEST_TIMEOUT),
        config.get(IDLE_TIMEOUT),
        config.get(AUTHORIZATION_INTERVAL),
        config.get(PRESENCE_INTERVAL),
        config.get(NodeConfig.KEY_RELOAD_INTERVAL),
        config.get(ALLOW_ANONYMOUS_ADMIN));
  }
}
