package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.ClientMessage;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests of one WebSocket after its hello. */
final class ClientSession {
  /** Where a session's messages go. */
  interface Output {
    void sendResult(long id, Result result);

    void sendText(byte[] message);

    /** Sends a watch's message, which later results may pass. */
    void sendUpdate(byte[] message);

    /** Runs when the last pending request has its result. */
    void handleIdle();
  }

  private final GatewayContext gateway;
  private final ActorCalls calls;
  private final Output output;
  private final Caller caller;
  private final boolean isPlayer;
  private final Runnable admission;
  private final Grants grants;
  private final Watches watches;
  private final ClientStream stream;
  private final TellBarrier tellBarrier;
  private int pendingRequestCount;
  private boolean isClosed;

  /** The flush that awaits its result, or null. */
  private @Nullable ClientMessage pendingFlush;

  /** The latest target, because most messages of a client go to one actor. */
  private @Nullable Target<?, ?> cachedTarget;

  /** The other gateways that the client was last told of; null unless it watches them. */
  private @Nullable List<String> namedGatewayUrls;

  private ClientSession(
      Connection<?> connection, Output output, Caller identity, ClientMessage hello) {
    this.output = output;
    gateway = connection.gateway;
    calls = connection.calls;
    caller = identity.withConnectionId(UUID.randomUUID().toString());
    isPlayer = gateway.authenticator.isIdentifiedPlayer(identity);
    admission = gateway.getAdmission(identity);
    grants = new Grants(connection, caller, this::handleDecision);
    watches = new Watches(connection, caller, grants, output::sendUpdate);
    stream =
        new ClientStream(caller.id(), hello, gateway.limits.idleTimeoutNanos(), System.nanoTime());
    tellBarrier = new TellBarrier(calls, this::reportIfIdle);
  }

  /** Answers {@code hello} and returns its session, or throws a refusal. */
  static ClientSession open(Connection<?> connection, Output output, ClientMessage hello) {
    GatewayContext gateway = connection.gateway;
    ClientSession session =
        new ClientSession(
            connection,
            output,
            gateway.authenticator.authenticate(hello.getToken(), hello.getPlayer()),
            hello);
    session.admission.run();
    connection.calls.checkReady();
    if (session.isPlayer) {
      gateway.addWebSocket(session.caller.id());
      try {
        session.watches.connectPlayer();
      } catch (RefusedException e) {
        session.close();
        throw e;
      }
    }
    List<String> otherUrls = gateway.otherGateways.chooseUrls();
    session.namedGatewayUrls = hello.watchesGateways() ? otherUrls : null;
    Map<String, Object> value = new TreeMap<>();
    value.put("caller", session.caller.id());
    gateway.node.getGatewayUrls().findOwn().ifPresent(url -> value.put("gateway", url));
    value.put("max_request_size", gateway.limits.maxRequestSize());
    value.put("other_gateways", otherUrls);
    output.sendResult(hello.getId(), new Result.Ok(value, 0));
    return session;
  }

  /**
   * Counts {@code message} against the caller's rate, or throws a refusal. The end of a watch is
   * free, because its start was counted.
   */
  void admitRequest(ClientMessage message) {
    if (!isUnwatch(message) || !watches.isWatching(message.getActor())) {
      admission.run();
    }
  }

  private static boolean isUnwatch(ClientMessage message) {
    return message.getOperation().equals("unwatch");
  }

  /**
   * Returns whether no request is pending and the hosts have the one-way messages. Otherwise {@link
   * Output#handleIdle} follows.
   */
  boolean tryFlush() {
    return tellBarrier.tryFlush() && pendingRequestCount == 0;
  }

  /** Handles {@code message}, or throws a refusal. */
  void handleMessage(ClientMessage message) {
    switch (message.getOperation()) {
      case "call", "tell", "create", "lookup", "watch" -> {
        Target<?, ?> target = resolveTarget(message.getActor());
        if (grants.isGranted(target)) {
          runOperation(target, message);
        } else {
          waitForGrant(target, message);
        }
      }
      case "unwatch" -> {
        Target<?, ?> target =
            grants.isPending(message.getActor()) ? resolveTarget(message.getActor()) : null;
        if (target == null || grants.isGranted(target)) {
          unwatchActor(message);
        } else {
          // It must not overtake a watch that waits for its grant.
          waitForGrant(target, message);
        }
      }
      case "flush" -> startFlush(message);
      case "ping" -> output.sendResult(message.getId(), Result.DONE);
      default ->
          throw new RefusedException(
              Reason.MALFORMED,
              "op must be one of call, tell, create, lookup, watch, unwatch, flush, ping");
    }
  }

  private Target<?, ?> resolveTarget(String actor) {
    if (cachedTarget == null || !cachedTarget.actor().equals(actor)) {
      cachedTarget = Target.resolve(gateway.routes, caller, actor);
    }
    return cachedTarget;
  }

  private void waitForGrant(Target<?, ?> target, ClientMessage message) {
    checkPendingLimit();
    grants.requestGrant(
        target,
        refusal -> {
          pendingRequestCount--;
          if (!isClosed || message.getOperation().equals("tell")) {
            gateway.failures.runUnlessRefused(
                isUnwatch(message) ? null : refusal,
                () -> runOperation(target, message),
                cause -> output.sendResult(message.getId(), cause));
          }
          reportIfIdle();
        });
    pendingRequestCount++;
  }

  private void runOperation(Target<?, ?> target, ClientMessage message) {
    long id = message.getId();
    if (message.getOperation().equals("watch")) {
      watches.addWatch(target);
      output.sendResult(id, Result.DONE);
    } else if (message.getOperation().equals("unwatch")) {
      unwatchActor(message);
    } else if (id == ClientMessage.NO_ID && message.getOperation().equals("tell")) {
      sendTell(target, message, refusal -> output.sendResult(id, refusal));
    } else {
      startRequest(target, message);
    }
  }

  private void startRequest(Target<?, ?> target, ClientMessage message) {
    checkPendingLimit();
    long id = message.getId();
    Consumer<Result> callback =
        result -> {
          pendingRequestCount--;
          output.sendResult(id, result);
          reportIfIdle();
        };
    switch (message.getOperation()) {
      case "call" ->
          calls.ask(
              caller, target, message.getMethod(), message.getBody(), stream.getStamp(), callback);
      case "tell" -> sendTell(target, message, callback);
      case "create" -> calls.create(caller, target, callback);
      default -> calls.lookup(caller, target, callback);
    }
    pendingRequestCount++;
  }

  private void sendTell(Target<?, ?> target, ClientMessage message, Consumer<Result> callback) {
    calls.tell(
        caller,
        target,
        message.getMethod(),
        message.getBody(),
        stream.getStamp(),
        /* reportsAcceptance= */ message.getId() != ClientMessage.NO_ID,
        callback);
    tellBarrier.addTell(target.ref());
  }

  private void startFlush(ClientMessage message) {
    if (pendingFlush != null) {
      throw new RefusedException(Reason.OVERLOADED, "an earlier flush is pending");
    }
    pendingFlush = message;
    reportIfIdle();
  }

  private void checkPendingLimit() {
    if (pendingRequestCount >= gateway.limits.maxPendingRequestCount()) {
      throw new RefusedException(
          Reason.OVERLOADED,
          "the limit is "
              + gateway.limits.maxPendingRequestCount()
              + " pending requests per connection");
    }
  }

  private void reportIfIdle() {
    if (pendingFlush != null && tryFlush()) {
      output.sendResult(pendingFlush.getId(), Result.DONE);
      pendingFlush = null;
    }
    if (pendingRequestCount == 0) {
      output.handleIdle();
    }
  }

  private void unwatchActor(ClientMessage message) {
    watches.removeWatch(message.getActor());
    output.sendResult(message.getId(), Result.DONE);
  }

  void sendWaitingUpdates() {
    watches.sendWaitingUpdates();
  }

  List<FrameWriter.UnrenderedUpdates> sendLastUpdates() {
    return watches.sendLastUpdates();
  }

  void sendGatewaysIfOutdated() {
    if (namedGatewayUrls != null && gateway.otherGateways.isOutdated(namedGatewayUrls)) {
      namedGatewayUrls = gateway.otherGateways.chooseUrls();
      output.sendText(MessageWriter.writeGateways(namedGatewayUrls));
    }
  }

  /** Runs about once a second. */
  void runPeriodicTasks(long nowNanos) {
    sendGatewaysIfOutdated();
    stream.updateRetention(nowNanos);
    watches.sendWaitingUpdates();
    watches.renewPresences(nowNanos);
    grants.removeExpiredGrants(nowNanos);
    watches.listTargets().forEach(grants::renewGrant);
  }

  private void handleDecision(String actor, Result.@Nullable Refused refusal) {
    if (refusal == null) {
      watches.resumeWatch(actor);
    } else if (Grants.isDenial(refusal) && watches.isWatching(actor)) {
      watches.removeWatch(actor);
      output.sendText(MessageWriter.writeWatchEnded(actor, refusal));
    }
  }

  /** Ends the presences, but lets the watches and the pending requests continue. */
  void endPresences() {
    watches.endPresences();
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      watches.removeAll();
      if (isPlayer) {
        gateway.removeWebSocket(caller.id());
      }
    }
  }
}
