package io.kinetra.gateway.server;

import io.kinetra.core.codec.StreamStamp;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.Credential;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests and watches of one WebSocket after its hello, in either protocol. */
final class ClientSession {
  /** Where a session's messages go. */
  interface Output {
    UpdateFormat getUpdateFormat();

    /** Runs when a watch of {@code actor} begins. */
    Watches.Sink getUpdateSink(String actor);

    /** Runs when the caller has lost the access to {@code actor}, after its watch has ended. */
    void handleWatchEnd(String actor, Result.Refused refusal);

    /** Runs when the caller has lost the access to {@code actor}, to end its other channels. */
    default void handleDenial(String actor, Result.Refused refusal) {}

    /** Runs when the last pending request has its result. */
    void handleIdle();

    /** Tells the client why the connection ends, and closes it. */
    void refuseConnection(Result.Refused refusal);

    /** Runs when the grants of the actors that pass {@code actorFilter} have been revoked. */
    default void recheckAccess(Predicate<String> actorFilter) {}
  }

  /**
   * What a client says of itself; an absent text is empty.
   *
   * @param revocationVersion that of its last connection, or {@link RevocationFeed#NO_CONNECTION}
   */
  record Hello(String token, String player, String stream, int epoch, long revocationVersion) {}

  final Grants grants;
  final Watches watches;
  final IoThread ioThread;

  private final GatewayContext gateway;
  private final ActorCalls calls;
  private final Output output;
  private final boolean isPlayer;
  private final Runnable admission;
  private final ClientStream stream;
  final TellBarrier tellBarrier;
  private Caller caller;
  private Credential credential;
  private long revocationVersion;
  private int pendingRequestCount;

  /** Those of the pending requests that are tells in the node's task queue, which bounds them. */
  private int queuedTellCount;

  private boolean isClosed;

  // Other threads read these through the PlayerSessions.
  private volatile boolean isSilent;
  private volatile boolean isOffline;

  /**
   * Whether a later connection has taken its slot; {@link PlayerSessions} keeps it under its lock.
   */
  boolean isReplaced;

  /** The latest target, because most messages of a client go to one actor. */
  private @Nullable Target<?, ?> cachedTarget;

  private ClientSession(
      Connection<?> connection, Output output, Credential credential, Hello hello) {
    Caller identity = credential.getCaller();
    this.output = output;
    gateway = connection.gateway;
    calls = connection.calls;
    ioThread = connection.ioThread;
    caller = identity.withConnectionId(UUID.randomUUID().toString());
    this.credential = credential;
    isPlayer = gateway.authenticator.isIdentifiedPlayer(identity);
    admission = gateway.getLimiter(identity).getSeriesAdmission(identity.id());
    grants = new Grants(connection, this::getCaller, this::handleDecision);
    watches = new Watches(connection, this::getCaller, grants, output);
    stream =
        new ClientStream(
            caller.id(),
            hello.stream(),
            hello.epoch(),
            gateway.limits.idleTimeoutNanos(),
            System.nanoTime());
    tellBarrier = new TellBarrier(calls, this::reportIfIdle);
  }

  /** Returns the session of {@code hello}, or throws a refusal. */
  static ClientSession open(Connection<?> connection, Output output, Hello hello) {
    GatewayContext gateway = connection.gateway;
    Credential credential = gateway.authenticator.authenticate(hello.token(), hello.player());
    ClientSession session = new ClientSession(connection, output, credential, hello);
    session.admitRequest();
    connection.calls.checkReady();
    if (session.isPlayer) {
      gateway.playerSessions.addSession(session);
      try {
        // A later revocation finds the session.
        session.revocationVersion =
            gateway.checkRevocations(session.caller, hello.revocationVersion());
        session.watches.connectPlayer();
      } catch (RefusedException e) {
        session.close();
        throw e;
      }
    }
    return session;
  }

  Caller getCaller() {
    return caller;
  }

  /** Returns the version of the revocations at which this session was admitted. */
  long getRevocationVersion() {
    return revocationVersion;
  }

  /** Returns null if the client has named no stream. */
  @Nullable StreamStamp getStamp() {
    return stream.getStamp();
  }

  /** Counts a request against the caller's rate, or throws a refusal. */
  void admitRequest() {
    admission.run();
    if (isPlayer && !gateway.canServePlayers()) {
      throw RevocationFeed.createNotReadyRefusal();
    }
  }

  /** Throws a refusal if the token has expired, or its key has been retired. */
  void checkToken() {
    credential.checkValidity();
  }

  /**
   * Takes the claims of {@code newToken} and ends the watches that they exclude, or throws a
   * refusal. Returns false, and keeps the present token, while the issuer's keys lack the new
   * one's.
   */
  boolean tryReplaceToken(String newToken) {
    if (!gateway.authenticator.requiresTokens()) {
      return true;
    }
    Credential renewed = gateway.authenticator.findCredential(newToken, "");
    if (renewed == null) {
      return false;
    }
    Caller identity = renewed.getCaller();
    if (!identity.id().equals(caller.id()) || identity.role() != caller.role()) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED, "a new token must have the sub and the role of the last");
    }
    caller = identity.withConnectionId(caller.connectionId());
    credential = renewed;
    cachedTarget = null;
    for (Target<?, ?> target : watches.listTargets()) {
      gateway.failures.runUnlessRefused(
          null,
          () -> resolveTarget(target.actor()),
          refusal -> handleDecision(target.actor(), refusal));
    }
    return true;
  }

  /** Returns whether this session shows its player as online. */
  boolean isOnline() {
    return !isSilent && !isOffline;
  }

  void setSilent(boolean newIsSilent) {
    if (isSilent != newIsSilent) {
      isSilent = newIsSilent;
      updatePresence();
    }
  }

  /** Runs when this gateway stops, whose last report must not list the player. */
  void setOffline() {
    if (isPlayer && !isClosed && isOnline()) {
      gateway.playerSessions.handOverPresence(caller.id());
    }
    isOffline = true;
    updatePresence();
  }

  private void updatePresence() {
    if (isPlayer) {
      gateway.playerSessions.updatePresence(caller.id());
    }
  }

  /** Returns whether this is a connection of the same client as {@code other}, and no later one. */
  boolean precedes(ClientSession other) {
    return stream.precedes(other.stream);
  }

  /** Ends the connection on the server's behalf. */
  void disconnect(Result.Refused refusal) {
    output.refuseConnection(refusal);
  }

  /** Ends the connection without waiting for results, because a revocation may not wait either. */
  void handleUnknownRevocations() {
    if (!gateway.canServePlayers()) {
      disconnect(
          new Result.Refused(getCloseReason(), "this gateway may lack a ban; try another gateway"));
    }
  }

  /** Suspends the access to {@code actor}, or to all if that is empty, until its hook decides. */
  void revokeGrants(String actor) {
    if (!isClosed) {
      Predicate<String> actorFilter = name -> actor.isEmpty() || actor.equals(name);
      grants.revokeGrants(actorFilter);
      watches.listTargets().forEach(grants::renewGrant);
      output.recheckAccess(actorFilter);
    }
  }

  /**
   * Returns whether no request is pending and {@link #hasUnconfirmedTell} is final. Otherwise
   * {@link Output#handleIdle} follows.
   */
  boolean tryFlush() {
    return tellBarrier.tryFlush() && pendingRequestCount == 0;
  }

  boolean hasUnconfirmedTell() {
    return !tellBarrier.isConfirmed();
  }

  /**
   * {@code unavailable} says that no unanswered request was handled, and that no tell is at risk.
   */
  Reason getCloseReason() {
    return hasPendingRequest() || hasUnconfirmedTell() ? Reason.INTERNAL_ERROR : Reason.UNAVAILABLE;
  }

  boolean hasPendingRequest() {
    return pendingRequestCount > 0;
  }

  /** Either throws a refusal, or runs {@code callback} once. */
  void handleRequest(ClientRequest request, Consumer<Result> callback) {
    // The end of a watch must not overtake its start, which may wait for a grant.
    if (request.operation() == ClientRequest.Operation.UNWATCH
        && !grants.isPending(request.actor())) {
      watches.removeWatch(request.actor());
      callback.accept(Result.DONE);
      return;
    }
    Target<?, ?> target = resolveTarget(request.actor());
    if (grants.isGranted(target)) {
      runOperation(target, request, callback);
      grants.renewGrant(target);
    } else {
      waitForGrant(target, request, callback);
    }
  }

  /** Returns the target if the caller's token allows it, or throws a refusal. */
  Target<?, ?> resolveTarget(String actor) {
    if (cachedTarget == null || !cachedTarget.actor().equals(actor)) {
      cachedTarget = Target.resolve(gateway.routes, caller, actor);
    }
    return cachedTarget;
  }

  private void waitForGrant(Target<?, ?> target, ClientRequest request, Consumer<Result> callback) {
    checkPendingLimit();
    grants.requestGrant(
        target,
        refusal -> {
          pendingRequestCount--;
          if (!isClosed || request.operation() == ClientRequest.Operation.TELL) {
            gateway.failures.runUnlessRefused(
                request.operation() == ClientRequest.Operation.UNWATCH ? null : refusal,
                () -> runOperation(recheckTarget(target, request), request, callback),
                callback::accept);
          }
          reportIfIdle();
        });
    pendingRequestCount++;
  }

  /** The token may have changed or ended while {@code request} has waited, also after the close. */
  private Target<?, ?> recheckTarget(Target<?, ?> target, ClientRequest request) {
    if (request.operation() == ClientRequest.Operation.UNWATCH) {
      return target;
    }
    checkToken();
    long unused = gateway.checkRevocations(caller, revocationVersion);
    return resolveTarget(target.actor());
  }

  private void runOperation(Target<?, ?> target, ClientRequest request, Consumer<Result> callback) {
    switch (request.operation()) {
      case WATCH -> {
        watches.addWatch(target);
        callback.accept(Result.DONE);
      }
      case UNWATCH -> {
        watches.removeWatch(target.actor());
        callback.accept(Result.DONE);
      }
      case CALL ->
          startRequest(
              callback,
              end ->
                  calls.ask(
                      caller,
                      target,
                      request.method(),
                      request.body(),
                      StreamStamp.addTrace(getStamp(), request.trace()),
                      end));
      case CREATE -> startRequest(callback, end -> calls.create(caller, target, end));
      case LOOKUP -> startRequest(callback, end -> calls.lookup(caller, target, end));
      case TELL -> {
        if (request.isResultExpected()) {
          trackRequest(
              result -> {
                queuedTellCount--;
                callback.accept(result);
              },
              end -> sendTell(target, request, end));
          queuedTellCount++;
        } else {
          sendTell(target, request, callback);
        }
      }
    }
  }

  private void startRequest(Consumer<Result> callback, Consumer<Consumer<Result>> starter) {
    checkPendingLimit();
    trackRequest(callback, starter);
  }

  /**
   * Counts a request as pending until it has passed its result to the argument of {@code starter}.
   */
  private void trackRequest(Consumer<Result> callback, Consumer<Consumer<Result>> starter) {
    starter.accept(
        result -> {
          pendingRequestCount--;
          callback.accept(result);
          reportIfIdle();
        });
    pendingRequestCount++;
  }

  private void sendTell(Target<?, ?> target, ClientRequest request, Consumer<Result> callback) {
    tellBarrier.addTell(
        target.ref(),
        tells ->
            calls.tell(
                caller,
                target,
                request.method(),
                request.body(),
                getStamp(),
                tells,
                /* reportsAcceptance= */ request.isResultExpected(),
                callback));
  }

  private void checkPendingLimit() {
    if (pendingRequestCount - queuedTellCount >= gateway.limits.maxPendingRequestCount()) {
      throw new RefusedException(
          Reason.OVERLOADED,
          "the limit is "
              + gateway.limits.maxPendingRequestCount()
              + " pending requests per connection");
    }
  }

  private void reportIfIdle() {
    if (pendingRequestCount == 0) {
      output.handleIdle();
    }
  }

  /** Runs about once a second. */
  void runPeriodicTasks(long nowNanos) {
    stream.updateRetention(nowNanos);
    watches.sendWaitingUpdates();
    watches.renewPresences(nowNanos);
    grants.removeExpiredGrants(nowNanos);
    watches.listTargets().forEach(grants::renewGrant);
  }

  private void handleDecision(String actor, Result.@Nullable Refused refusal) {
    if (refusal == null) {
      watches.resumeWatch(actor);
    } else if (Grants.isDenial(refusal)) {
      if (watches.isWatching(actor)) {
        watches.removeWatch(actor);
        output.handleWatchEnd(actor, refusal);
      }
      output.handleDenial(actor, refusal);
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      watches.removeAll();
      if (isPlayer) {
        gateway.playerSessions.removeSession(this);
      }
    }
  }
}
