package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.FrameInput;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.MalformedFrameException;
import io.kinetra.protocol.Status;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The client without I/O or threads. No callback that it gets may call it.
 *
 * <pre>
 * State            Event                                          Next state
 * WAITING          Its deadline                                   AWAITING_TOKEN
 * AWAITING_TOKEN   A token; a failure or its deadline             CONNECTING; WAITING
 * CONNECTING       WELCOME and PING                               READY
 * READY            tryMoveTo                                      LEAVING
 * The last three   GOODBYE, the socket's end, silence, violation  WAITING
 * LEAVING          Its deadline                                   WAITING
 * READY, LEAVING   stop                                           STOPPING
 * STOPPING         GOODBYE, the socket's end, or its deadline     STOPPED
 * Any other        stop, or a GOODBYE that says so                STOPPED
 * </pre>
 */
final class ClientCore {
  private static final int STREAM_LENGTH = 16;
  private static final long MIN_RECONNECT_DELAY_MILLIS = 20;
  private static final long MAX_RECONNECT_DELAY_MILLIS = 2_000;
  private static final long MIN_RENEWAL_DELAY_MILLIS = 250;
  private static final long MAX_RENEWAL_DELAY_MILLIS = 30_000;
  private static final int PINGS_PER_SILENCE_TIMEOUT = 3;
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** A token's and a connection's timeout grow to this multiple, so that a slow one succeeds. */
  private static final int MAX_TIMEOUT_FACTOR = 4;

  /** A connection's timeout grows once each gateway has timed out, or this many have. */
  private static final int MAX_ROUND_LENGTH = 4;

  /** {@code connectTimeoutMillis} is the silence that a gateway may keep before its WELCOME. */
  record Options(
      List<String> urls,
      String player,
      boolean discoversGateways,
      long requestTimeoutMillis,
      long connectTimeoutMillis) {}

  /** The core's clock and I/O. No method blocks or calls back. */
  interface Environment {
    /** Returns a monotonic time from 0. */
    long getMillis();

    /**
     * Returns the part of {@link #getMillis} that was inferred from the wall clock. The times in
     * frames omit it, so that a false step can only expire inputs early.
     */
    long getSuspendedMillis();

    /** The core abandons the socket unless that opens within {@code timeoutMillis}. */
    Socket openSocket(URI url, long timeoutMillis);

    /** Begins a request for a token, which the core cancels if it takes too long. */
    CompletableFuture<String> requestToken();
  }

  private enum State {
    WAITING,
    AWAITING_TOKEN,
    CONNECTING,
    READY,
    LEAVING,
    STOPPING,
    STOPPED
  }

  private final Options options;
  private final Environment environment;
  private final ClientListener listener;
  private final RandomGenerator random;
  private final GatewayList gateways;
  private final Requests requests;
  private final Channels channels;
  private final Parts resultParts = new Parts();
  private final byte[] stream = new byte[STREAM_LENGTH];
  private State state = State.WAITING;

  /** Ends the state. In READY it is the time of the next request for a token. */
  private long deadlineMillis;

  private @Nullable Socket socket;
  private GatewayFrame.@Nullable Welcome welcome;
  private @Nullable CompletableFuture<String> tokenRequest;
  private @Nullable RawOutcome stopRefusal;

  /** That of the first WELCOME, to whom the waiting messages and the channels belong. */
  private @Nullable String caller;

  private String token = "";
  private long epoch;
  private long ticket;
  private int failureCount;

  /** The connections that have timed out since the last one was ready. */
  private int connectTimeoutCount;

  /** The requests for a token that have timed out in a row. */
  private int tokenTimeoutCount;

  private long renewalDelayMillis;
  private long silenceMillis;
  private long lastPollMillis;

  ClientCore(
      Options options, Environment environment, ClientListener listener, RandomGenerator random) {
    this.options = options;
    this.environment = environment;
    this.listener = listener;
    this.random = random;
    gateways = new GatewayList(options.urls());
    requests = new Requests(options.requestTimeoutMillis());
    channels = new Channels(environment::getSuspendedMillis);
    random.nextBytes(stream);
  }

  boolean isConnected() {
    return state == State.READY;
  }

  /** Returns whether the client has stopped, and its last socket has ended. */
  boolean isStopped() {
    return state == State.STOPPED;
  }

  Channels getChannels() {
    return channels;
  }

  void sendRequest(Requests.Request request) {
    if (stopRefusal != null) {
      request.onOutcome().accept(stopRefusal);
    } else {
      requests.addRequest(request, environment.getMillis());
    }
  }

  boolean tryMoveTo(String url) {
    long nowMillis = environment.getMillis();
    if (state != State.READY || !gateways.tryPrefer(url, nowMillis)) {
      return false;
    }
    requests.suspend();
    channels.suspend();
    sendFrame(new ClientFrame.Leave());
    setState(State.LEAVING, nowMillis + options.requestTimeoutMillis());
    return true;
  }

  /** Ends everything that is pending, and gives {@code refusal} to all later messages. */
  void stop(RawOutcome refusal) {
    if (stopRefusal != null) {
      return;
    }
    stopRefusal = refusal;
    cancelTokenRequest();
    requests.endPendingExceptTells(RawOutcome.createUnknown(refusal.getMessage()));
    requests.refuseWaiting(refusal);
    channels.stop(refusal);
    if (state == State.READY) {
      sendFrame(new ClientFrame.Leave());
    }
    if (state == State.READY || state == State.LEAVING) {
      // A reset would discard the messages that the gateway has not read yet, and their refusals.
      setState(State.STOPPING, environment.getMillis() + options.requestTimeoutMillis());
    } else {
      abortSocket();
      setState(State.STOPPED, NO_DEADLINE);
    }
  }

  /** Applies the timeouts. A client that {@code isBacklogged} with callbacks has no connection. */
  void poll(boolean isBacklogged) {
    long nowMillis = environment.getMillis();
    long timeoutMillis =
        welcome == null
            ? getConnectTimeoutMillis()
            : PINGS_PER_SILENCE_TIMEOUT * welcome.pingMillis();
    // A long time between two polls is a pause of this process, and not the gateway's silence.
    long elapsedMillis =
        Math.min(nowMillis - lastPollMillis, timeoutMillis / PINGS_PER_SILENCE_TIMEOUT + 1);
    silenceMillis += elapsedMillis;
    lastPollMillis = nowMillis;
    requests.applyTimeouts(nowMillis);
    channels.refuseExpired(nowMillis);
    if (socket != null
        && state != State.STOPPING
        && (isBacklogged || silenceMillis > timeoutMillis)) {
      connectTimeoutCount += welcome == null && !isBacklogged ? 1 : 0;
      handleClose(socket, isBacklogged ? "the listeners are too slow" : "the gateway is silent");
    }
    pollToken();
    if (nowMillis >= deadlineMillis && !(isBacklogged && state == State.WAITING)) {
      handleDeadline();
    }
  }

  private long getConnectTimeoutMillis() {
    int roundLength = Math.min(gateways.getCount(), MAX_ROUND_LENGTH);
    return extendTimeout(options.connectTimeoutMillis(), connectTimeoutCount / roundLength);
  }

  private static long extendTimeout(long timeoutMillis, int stepCount) {
    return timeoutMillis * Math.min(1L + stepCount, MAX_TIMEOUT_FACTOR);
  }

  void handleOpen(Socket source) {
    if (source == socket) {
      silenceMillis = 0;
      sendFrame(
          new ClientFrame.Hello(Frame.VERSION, stream, epoch, token, options.player(), ticket));
    }
  }

  void handleMessage(Socket source, byte[] message) {
    try {
      FrameInput input = new FrameInput(message);
      while (source == socket && input.hasFrame()) {
        silenceMillis = 0;
        GatewayFrame frame = input.readGatewayFrame();
        if (frame != null) {
          handleFrame(source, frame);
        }
      }
    } catch (MalformedFrameException e) {
      String cause = "the gateway violated the protocol: " + e.getMessage();
      handleClose(source, cause);
      listener.onRefused(new Outcome.Refused<>(Status.UNAVAILABLE, cause));
    }
  }

  void handleClose(Socket source, String cause) {
    if (source == socket) {
      requests.setLastError(gateways.getCurrentUrl() + ": " + cause);
      endConnection(RawOutcome.createUnknown("the connection ended: " + cause), 0);
    }
  }

  private void handleFrame(Socket source, GatewayFrame frame) {
    if (frame instanceof GatewayFrame.Goodbye goodbye) {
      handleGoodbye(goodbye);
    } else if (frame instanceof GatewayFrame.Welcome first && welcome == null) {
      source.noteWelcome();
      handleWelcome(first);
    } else if (frame instanceof GatewayFrame.Ping ping && welcome != null) {
      handlePing(source, ping, welcome);
    } else if (frame instanceof GatewayFrame.Gateways named && welcome != null) {
      if (options.discoversGateways()) {
        gateways.addNamedUrls(named.urls());
      }
    } else if (state == State.CONNECTING || frame instanceof GatewayFrame.Welcome) {
      throw new MalformedFrameException(
          "a connection in state=" + state + " expects no " + frame.getClass().getSimpleName());
    } else if (frame instanceof GatewayFrame.Renew && state == State.READY) {
      renewalDelayMillis = MIN_RENEWAL_DELAY_MILLIS;
      requestToken();
    } else if (frame instanceof GatewayFrame.Unconfirmed) {
      listener.onRefused(
          RawOutcome.createRefusal(
                  Status.INTERNAL_ERROR, "a host has not confirmed the tells of this connection")
              .toRefused());
    } else if (frame instanceof GatewayFrame.Result result) {
      handleResult(result);
    } else if (frame instanceof GatewayFrame.Part part && part.channel() == 0) {
      resultParts.addBytes(part.bytes());
    } else if (frame instanceof GatewayFrame.OfChannel channelFrame) {
      channels.handleFrame(channelFrame.channel(), frame);
    }
  }

  private void handleWelcome(GatewayFrame.Welcome frame) {
    if (caller != null && !caller.equals(frame.caller())) {
      RawOutcome refusal =
          RawOutcome.createRefusal(
              Status.UNAUTHENTICATED,
              "the token is for caller="
                  + frame.caller()
                  + ", expected "
                  + caller
                  + "; create a new client");
      listener.onRefused(refusal.toRefused());
      stop(refusal);
      return;
    }
    caller = frame.caller();
    welcome = frame;
    epoch++;
    ticket = frame.ticket();
    gateways.handleWelcome(frame.url());
  }

  private void handlePing(Socket source, GatewayFrame.Ping ping, GatewayFrame.Welcome limits) {
    long suspendedMillis = environment.getSuspendedMillis();
    long nowMillis = environment.getMillis();
    sendFrame(new ClientFrame.Pong(ping.pingId(), nowMillis - suspendedMillis));
    if (state == State.CONNECTING) {
      failureCount = 0;
      connectTimeoutCount = 0;
      channels.resume(source, limits);
      requests.resume(source, limits.maxBodySize(), nowMillis);
      setState(State.READY, NO_DEADLINE);
    }
  }

  private void handleResult(GatewayFrame.Result frame) {
    byte[] body = resultParts.takeAll(frame.body());
    Requests.Request request = requests.takePending(frame.id());
    if (request != null) {
      if (frame.status() == Status.OK) {
        channels.handleReply(request.actor(), frame.fencingToken());
      }
      request.onOutcome().accept(new RawOutcome(frame.status(), frame.fencingToken(), body));
    }
  }

  private void handleGoodbye(GatewayFrame.Goodbye frame) {
    RawOutcome refusal = RawOutcome.createRefusal(frame.status(), frame.message());
    boolean isUnavailable = frame.status() == Status.UNAVAILABLE;
    if (!isUnavailable || state == State.CONNECTING) {
      listener.onRefused(refusal.toRefused());
    }
    requests.setLastError(gateways.getCurrentUrl() + ": " + frame.message());
    endConnection(
        isUnavailable
            ? refusal
            : RawOutcome.createUnknown("the connection ended: " + frame.message()),
        frame.delayMillis());
    if (frame.action() == GatewayFrame.Action.STOP) {
      stop(refusal);
    }
  }

  private void handleDeadline() {
    if (state == State.WAITING) {
      setState(State.AWAITING_TOKEN, NO_DEADLINE);
      requestToken();
    } else if (state == State.AWAITING_TOKEN) {
      tokenTimeoutCount++;
      handleTokenFailure("the request for a token timed out");
    } else if (state == State.READY) {
      requestToken();
    } else if (socket != null) {
      handleClose(socket, "no GOODBYE has answered LEAVE");
    }
  }

  private void requestToken() {
    cancelTokenRequest();
    deadlineMillis =
        environment.getMillis() + extendTimeout(options.requestTimeoutMillis(), tokenTimeoutCount);
    tokenRequest = environment.requestToken();
  }

  private void cancelTokenRequest() {
    if (tokenRequest != null) {
      tokenRequest.cancel(true);
      tokenRequest = null;
    }
  }

  private void pollToken() {
    CompletableFuture<String> request = tokenRequest;
    if (request == null || !request.isDone()) {
      return;
    }
    tokenRequest = null;
    try {
      handleToken(request.join());
    } catch (CompletionException e) {
      handleTokenFailure(String.valueOf(e.getCause()));
    }
  }

  private void handleToken(String newToken) {
    if (state == State.AWAITING_TOKEN) {
      token = newToken;
      silenceMillis = 0;
      tokenTimeoutCount = 0;
      socket = environment.openSocket(gateways.getCurrentUrl(), getConnectTimeoutMillis());
      setState(State.CONNECTING, NO_DEADLINE);
    } else if (state == State.READY && !newToken.equals(token)) {
      token = newToken;
      deadlineMillis = NO_DEADLINE;
      sendFrame(new ClientFrame.Token(token));
    } else {
      handleTokenFailure("the token has not changed");
    }
  }

  private void handleTokenFailure(String cause) {
    if (state == State.AWAITING_TOKEN) {
      String message = "cannot get a token: " + cause;
      requests.setLastError(message);
      scheduleReconnect(0);
      listener.onRefused(new Outcome.Refused<>(Status.UNAVAILABLE, message));
    } else if (state == State.READY) {
      deadlineMillis = environment.getMillis() + renewalDelayMillis;
      renewalDelayMillis = Math.min(2 * renewalDelayMillis, MAX_RENEWAL_DELAY_MILLIS);
    }
  }

  private void endConnection(RawOutcome pendingOutcome, long minDelayMillis) {
    abortSocket();
    welcome = null;
    resultParts.clear();
    requests.endPending(pendingOutcome);
    if (state == State.STOPPING) {
      setState(State.STOPPED, NO_DEADLINE);
      return;
    }
    if (state != State.CONNECTING) {
      channels.detach();
    }
    scheduleReconnect(minDelayMillis);
  }

  /** The delay doubles once every gateway has been tried, and jitter spreads the clients. */
  private void scheduleReconnect(long minDelayMillis) {
    cancelTokenRequest();
    long nowMillis = environment.getMillis();
    int roundCount = Math.min(failureCount++ / gateways.getCount(), Short.SIZE);
    long backoffMillis =
        Math.min(MAX_RECONNECT_DELAY_MILLIS, MIN_RECONNECT_DELAY_MILLIS << roundCount);
    gateways.selectNext(nowMillis);
    long delayMillis = minDelayMillis + random.nextLong(backoffMillis / 2, backoffMillis);
    setState(State.WAITING, nowMillis + delayMillis);
  }

  private void setState(State newState, long newDeadlineMillis) {
    boolean wasConnected = isConnected();
    state = newState;
    deadlineMillis = newDeadlineMillis;
    if (wasConnected != isConnected()) {
      listener.onConnectionChanged(isConnected());
    }
  }

  private void sendFrame(ClientFrame frame) {
    if (socket != null) {
      socket.sendFrame(frame);
    }
  }

  private void abortSocket() {
    if (socket != null) {
      socket.abort();
      socket = null;
    }
  }
}
