package io.kinetra.gateway.server;

import io.kinetra.api.Cancellable;
import io.kinetra.events.Revocations;
import io.kinetra.gateway.auth.Authenticator;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RateLimiter;
import io.kinetra.gateway.metrics.GatewayMetrics;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.gateway.route.RouteTable;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.GatewayFrame;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
  final EventFeeds eventFeeds = new EventFeeds(this);
  final PlayerSessions playerSessions;

  /** Null unless the routes expose presence. */
  final @Nullable PresenceFeed presence;

  /** Null unless the node has the {@link Revocations}. */
  private final @Nullable RevocationFeed revocations;

  private final Map<Executor, IoThread> ioThreads = new ConcurrentHashMap<>();
  private final AtomicInteger ioThreadCount = new AtomicInteger();

  /** By core, so that a client's watch and its messages have one sender. */
  final List<Topics> topics;

  final OtherGateways otherGateways;

  volatile boolean isClosing;

  /** False if this gateway serves only health checks and metrics. */
  private volatile boolean hasStartedFeeds;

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
    presence =
        routes.friendSource() == null ? null : new PresenceFeed(limits.presenceIntervalNanos());
    playerSessions = new PlayerSessions(limits.maxConnectionsPerPlayer(), presence);
    revocations =
        Revocations.isConfigured(node.getServices())
            ? new RevocationFeed(node, playerSessions)
            : null;
    otherGateways = new OtherGateways(node);
    topics =
        IntStream.range(0, node.getCoreCount()).mapToObj(core -> new Topics(this, core)).toList();
  }

  /** Returns a task that counts a request against its caller's rate, or throws a refusal. */
  Runnable getAdmission(Caller caller) {
    return getLimiter(caller).getAdmission(caller.id());
  }

  RateLimiter getLimiter(Caller caller) {
    return authenticator.isIdentifiedPlayer(caller) ? playerLimiter : serviceLimiter;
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

  /** Begins to follow the revocations and the online players; the result ends that. */
  Runnable startFeeds() {
    hasStartedFeeds = true;
    List<Cancellable> feeds = new ArrayList<>();
    boolean isStarted =
        node.execute(
            system -> {
              if (revocations != null) {
                feeds.add(revocations.start(system));
              }
              if (presence != null) {
                feeds.add(presence.start(system));
              }
            });
    if (!isStarted && (revocations != null || presence != null)) {
      throw new IllegalStateException("the node has stopped, or node.task_queue_capacity is full");
    }
    return () -> node.execute(system -> feeds.forEach(Cancellable::cancel));
  }

  /** Completes once the node has sent the changes of the online players, or cannot. */
  CompletableFuture<Boolean> reportPresence() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    PresenceFeed feed = presence;
    if (feed == null
        || !node.execute(
            system -> {
              feed.sendLastReports(system);
              result.complete(true);
            })) {
      result.complete(false);
    }
    return result;
  }

  /** See {@link RevocationFeed#suspendForDrain}. */
  CompletableFuture<?> suspendRevocations() {
    return revocations == null
        ? CompletableFuture.completedFuture(false)
        : revocations.suspendForDrain();
  }

  void resumeRevocations() {
    if (revocations != null) {
      revocations.resumeAfterDrain();
    }
  }

  /** Throws a refusal if {@code caller} is a player who is banned, or may be. */
  void checkBan(Caller caller) {
    long unused = checkRevocations(caller, RevocationFeed.NO_CONNECTION);
  }

  /** See {@link RevocationFeed#checkPlayer}; it returns 0 if no revocation can apply. */
  long checkRevocations(Caller caller, long admittedVersion) {
    return revocations != null && authenticator.isIdentifiedPlayer(caller)
        ? revocations.checkPlayer(caller.id(), admittedVersion)
        : 0;
  }

  /** Returns false while a revocation could be answered without this gateway. */
  boolean canServePlayers() {
    return revocations == null || revocations.isReady();
  }

  /** Returns a number that rises with each revocation of this grant, and rarely of another. */
  long countRevokedGrants(Caller caller, Target<?, ?> target) {
    return revocations == null ? 0 : revocations.countRevokedGrants(caller.id(), target.actor());
  }

  /** Returns why this gateway should get no clients, although its node is ready. */
  List<String> findProblems() {
    List<String> problems = new ArrayList<>(node.findServiceProblems());
    if (hasStartedFeeds && !canServePlayers()) {
      problems.add("the gateway has not read the bans yet");
    }
    if (hasStartedFeeds && authenticator.isAwaitingIssuerKeys()) {
      problems.add("the gateway has not fetched gateway.token_jwks_url yet");
    }
    return problems;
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
