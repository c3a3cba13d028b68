package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Authenticator;
import io.kinetra.gateway.auth.IssuerKeys;
import io.kinetra.gateway.route.RouteTable;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.security.KeyFileWatcher;
import io.kinetra.node.support.DaemonThreads;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, and runs the periodic checks of readiness, keys and certificates. */
public final class GatewayServer {
  private static final Logger LOGGER = LoggerFactory.getLogger("io.kinetra.gateway");
  private static final int MAX_HEADER_SIZE = 16 << 10;
  private static final int MAX_MONITORING_CONNECTION_COUNT = 256;
  private static final long READINESS_CHECK_MILLIS = 250;
  private static final long CLOSE_POLL_NANOS = 100_000_000;

  /** Enough to keep a worker busy while an I/O thread begins the next admitted handshake. */
  private static final int HANDSHAKE_TASKS_PER_WORKER = 16;

  /** Small buffers keep old updates from queuing for a slow client, which should get the latest. */
  private static final int SEND_BUFFER_SIZE = 64 << 10;

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(8 << 10, 32 << 10);

  private final EventLoopGroup ioGroup;

  /** Half of the processors remain for the established connections and the node. */
  private final int workerCount = (Runtime.getRuntime().availableProcessors() + 1) / 2;

  /** They do the handshakes' public-key operations, which take milliseconds. */
  private final ExecutorService workers =
      Executors.newFixedThreadPool(workerCount, DaemonThreads.createFactory("gateway-worker"));

  private final HandshakeScheduler handshakes =
      new HandshakeScheduler(workers, workerCount * HANDSHAKE_TASKS_PER_WORKER);

  private final ScheduledExecutorService fileReloader =
      Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("gateway-files"));

  /** A slow issuer must not delay the reloads of files. Its thread starts with its first task. */
  private final ScheduledExecutorService keyFetcher =
      Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("gateway-keys"));

  private final GatewayContext gateway;

  private Runnable stopFeeds = () -> {};
  private volatile @Nullable SslContext sslContext;
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();

  /** Binds the ports of {@code endpoints} and starts to serve. */
  public GatewayServer(KinetraNode node, RouteTable routes, Limits limits, Endpoints endpoints)
      throws IOException {
    TlsFiles tlsFiles = endpoints.tlsFiles();
    KeyFileWatcher tokenKeys = endpoints.tokenKeys();
    IssuerKeys issuerKeys = endpoints.issuerKeys();
    sslContext = tlsFiles == null ? null : tlsFiles.loadContext();
    ioGroup =
        IoThreadGroups.createGroup(
            endpoints.clientAddress() == null
                ? 1
                : Math.max(
                    Math.min(limits.threadCount(), Runtime.getRuntime().availableProcessors()),
                    node.getCoreCount()),
            limits.batchIntervalNanos());
    gateway =
        new GatewayContext(
            node,
            routes,
            limits,
            new Authenticator(tokenKeys, issuerKeys, limits.allowsAnonymousAdmin()));
    if (endpoints.clientAddress() != null) {
      stopFeeds = gateway.startFeeds();
      bindPort(endpoints.clientAddress(), /* isMonitoringPort= */ false);
      LOGGER.info(
          "The gateway listens on {}://{} {}",
          tlsFiles == null ? "http" : "https",
          NetUtil.toSocketAddressString(endpoints.clientAddress()),
          !gateway.authenticator.requiresTokens()
              ? "without tokens, so every client that reaches it can act as any player"
              : "and requires tokens");
    }
    if (endpoints.monitoringAddress() != null) {
      bindPort(endpoints.monitoringAddress(), /* isMonitoringPort= */ true);
      LOGGER.info(
          "Health and metrics are on http://{}",
          NetUtil.toSocketAddressString(endpoints.monitoringAddress()));
    }
    long reloadMillis = TimeUnit.NANOSECONDS.toMillis(limits.keyReloadIntervalNanos());
    if (tokenKeys != null) {
      scheduleTask(fileReloader, tokenKeys::reload, reloadMillis);
    }
    if (issuerKeys != null) {
      scheduleTask(keyFetcher, issuerKeys::reloadIfDue, IssuerKeys.CHECK_INTERVAL_MILLIS);
    }
    if (tlsFiles != null) {
      scheduleTask(fileReloader, () -> reloadCertificate(tlsFiles), reloadMillis);
    }
    scheduleTask(ioGroup, this::checkReadiness, READINESS_CHECK_MILLIS);
    node.runBeforeDrain(this::prepareDrain);
  }

  private void bindPort(InetSocketAddress address, boolean isMonitoringPort) throws IOException {
    ConnectionLimit limit =
        new ConnectionLimit(
            isMonitoringPort
                ? MAX_MONITORING_CONNECTION_COUNT
                : gateway.limits.maxConnectionCount());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(ioGroup)
            .channel(IoThreadGroups.getServerChannelType())
            .handler(limit)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_SIZE)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    limit.register(channel);
                    acceptConnection(channel, isMonitoringPort);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new BindException(
          "cannot bind TCP "
              + NetUtil.toSocketAddressString(address)
              + ": "
              + binding.cause().getMessage());
    }
    listeners.add(binding.channel());
  }

  private void acceptConnection(Channel channel, boolean isMonitoringPort) {
    SslContext tls = sslContext;
    if (tls != null && !isMonitoringPort) {
      channel.pipeline().addLast(new HandshakeGate(tls, handshakes));
    }
    HttpConnection connection = new HttpConnection(gateway, channel, isMonitoringPort);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_SIZE)),
            connection.createAggregator(),
            connection);
  }

  private static void scheduleTask(
      ScheduledExecutorService executor, Runnable task, long intervalMillis) {
    var unused =
        executor.scheduleWithFixedDelay(
            task, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private void reloadCertificate(TlsFiles tlsFiles) {
    try {
      sslContext = tlsFiles.loadContext();
    } catch (IOException e) {
      LOGGER.warn("Keeping the previous certificate: {}", e.getMessage());
    }
  }

  /** Sends WebSocket clients to another gateway when this node drains or loses its lease. */
  private void checkReadiness() {
    if (!gateway.node.isReady()) {
      forEachConnection(Connection::handleNodeUnavailable);
    } else if (!gateway.canServePlayers() && !gateway.isClosing) {
      gateway.resumeRevocations();
      gateway.playerSessions.forAllSessions(ClientSession::handleUnknownRevocations);
    }
  }

  /**
   * Completes once the node has queued the disconnect messages and the last report of the online
   * players, which it would later refuse, and the gateway has deregistered if it must.
   */
  private CompletableFuture<?> prepareDrain() {
    forEachConnection(Connection::handleDrain);
    return CompletableFuture.allOf(
            gateway.connections.stream()
                .map(connection -> connection.ioThread)
                .distinct()
                .map(IoThread::flushToNode)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(unused -> gateway.reportPresence())
        .thenCompose(unused -> gateway.suspendRevocations());
  }

  private void forEachConnection(Consumer<Connection<?>> action) {
    gateway.connections.forEach(
        connection -> connection.ioThread.execute(() -> action.accept(connection)));
  }

  /** Closes the port, sends the results that have arrived, then closes every connection. */
  public void close() {
    if (!listeners.isEmpty() && !gateway.isClosing) {
      gateway.isClosing = true;
      listeners.forEach(listener -> listener.close().awaitUninterruptibly(1, TimeUnit.SECONDS));
      waitForQueuedTasks(); // No WebSocket opens after this.
      forEachConnection(Connection::handleGatewayClose);
      // Shutting down closes channels at once, so the threads first run these tasks' flushes.
      waitForQueuedTasks();
      waitForQueuedTasks();
      var unused = gateway.reportPresence();
      waitForCloseHandshakes();
    }
    stopFeeds.run();
    ioGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    workers.shutdownNow();
    fileReloader.shutdownNow();
    keyFetcher.shutdownNow();
  }

  private void waitForQueuedTasks() {
    ioGroup.forEach(thread -> thread.submit(() -> {}).awaitUninterruptibly(1, TimeUnit.SECONDS));
  }

  /** Closing a socket with unread input resets it, which would discard the close frame. */
  private void waitForCloseHandshakes() {
    long deadlineNanos =
        System.nanoTime() + WebSocketConnection.getDeferredCloseTimeoutNanos(gateway.limits);
    for (Connection<?> connection : gateway.connections) {
      while (connection.channel.isOpen()) {
        long nowNanos = System.nanoTime();
        long waitNanos = Math.min(deadlineNanos - nowNanos, connection.getRemainingNanos(nowNanos));
        if (waitNanos <= 0) {
          break;
        }
        // In steps, because a connection's deadline gets earlier when its close begins.
        connection
            .channel
            .closeFuture()
            .awaitUninterruptibly(Math.min(waitNanos, CLOSE_POLL_NANOS), TimeUnit.NANOSECONDS);
      }
    }
  }
}
