package io.kinetra.gateway.server;

import io.kinetra.core.codec.TraceParent;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.BinaryResult;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.FrameInput;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.MalformedFrameException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A WebSocket of the binary protocol, which docs/reference/protocol.md specifies. */
final class BinaryConnection extends WebSocketConnection<BinaryWriter> {
  private static final int MAX_CHANNEL_COUNT = 256;

  private static final int STREAM_LENGTH = 16;
  private static final String PRESENCE_PREFIX = OnlinePlayers.KIND.name() + "/";

  /** Room for a token, or for the other fields and frames beside a body. */
  private static final int MESSAGE_OVERHEAD = 16 << 10;

  private static final int CONTROL_FRAME_RATE = 200;
  private static final int CONTROL_FRAME_BURST = 1_024;
  private static final long MIN_READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_IGNORED_INPUT_RATE = 8 * InputWindow.MAX_COUNT;

  final Fences fences = new Fences();
  final ClientClock clientClock = new ClientClock();
  final InputWindow inputWindow;
  final SubscriptionGate subscriptionGate = new SubscriptionGate(ioThread, this::handleHeldFrame);
  final EventAllowance eventAllowance = new EventAllowance();
  final InputHandover inputHandover = new InputHandover(this);
  final AcceptedInputs acceptedInputs = new AcceptedInputs(MAX_CHANNEL_COUNT);

  private final Queue<InputChannel> unconfirmedChannels = new ArrayDeque<>(0);
  private final Runnable delayedFlush = this::runDelayedFlush;
  private boolean isFlushDelayed;
  private boolean isPingDue;
  private boolean hasRecentUpdate;

  private final Map<Long, ClientChannel> channels = new HashMap<>(0);

  private final Map<String, ClientChannel> watchesByActor = new HashMap<>(0);

  /** Most inputs of a client go to one actor. */
  private @Nullable InputChannel lastInputChannel;

  private int controlFrameBudget = CONTROL_FRAME_BURST;
  private int ignoredInputCount;
  private long streamId;
  private volatile int epoch;

  private final RenewalTimer renewalTimer = new RenewalTimer();

  /** A new token that waits for a fetch of its issuer's keys. */
  private @Nullable String pendingToken;

  private @Nullable String nextTraceParent;
  private long lastReadNanos;
  private boolean hasPingSinceRead;

  BinaryConnection(GatewayContext gateway, Channel channel) {
    super(
        gateway,
        channel,
        new BinaryWriter(
            channel, gateway, gateway.getIoThread(channel.eventLoop()), gateway::createPing));
    inputWindow = new InputWindow(gateway);
    writer.setFlushListener(this::sendDeferredFrames);
  }

  @Override
  int getMaxMessageSize() {
    return gateway.limits.maxRequestSize() + MESSAGE_OVERHEAD;
  }

  @Override
  void handleMessage(byte[] bytes, boolean isText) {
    try {
      if (isText || bytes.length == 0) {
        throw new MalformedFrameException(
            "a message must be binary and hold a frame; JSON belongs on /v1/websocket");
      }
      for (FrameInput input = new FrameInput(bytes);
          input.hasFrame() && !hasLeft && !isClosing(); ) {
        ClientFrame frame = input.readClientFrame();
        if (!subscriptionGate.tryHold(frame)) {
          handleFrame(frame);
        }
      }
    } catch (Throwable e) {
      handleFrameFailure(e);
    }
  }

  @Override
  void refuseLateRequests(byte[] message) {
    Goodbyes.refuseRequests(message, writer);
  }

  @Override
  void handleInputEnd() {
    subscriptionGate.releaseFrames(/* isForced= */ true);
  }

  private void handleHeldFrame(ClientFrame frame) {
    try {
      if (!hasLeft && !isClosing()) {
        handleFrame(frame);
      }
    } catch (Throwable e) {
      handleFrameFailure(e);
    }
  }

  private void handleFrameFailure(Throwable failure) {
    refuseConnection(
        failure instanceof MalformedFrameException
            ? new Result.Refused(Reason.MALFORMED, String.valueOf(failure.getMessage()))
            : gateway.failures.toRefusal(failure));
  }

  /** Handles {@code frame}, or throws what ends the connection. */
  private void handleFrame(ClientFrame frame) {
    if (session == null) {
      if (!(frame instanceof ClientFrame.Hello hello)) {
        throw new MalformedFrameException("the first frame must be HELLO");
      }
      handleHello(hello);
    } else if (frame instanceof ClientFrame.Input input) {
      checkBody(input.body());
      // The inputs that were under way when their channel was closed are ignored.
      InputChannel inputChannel = findInputChannel(input.channel());
      if (inputChannel != null) {
        inputChannel.addInput(input);
      } else if (++ignoredInputCount > MAX_IGNORED_INPUT_RATE) {
        throw new RefusedException(
            Reason.RATE_LIMITED,
            "the limit is "
                + MAX_IGNORED_INPUT_RATE
                + " inputs per second on channels that are not open");
      }
    } else if (frame instanceof ClientFrame.Request request) {
      checkBody(request.body());
      handleRequest(session, request);
    } else if (frame instanceof ClientFrame.Trace trace) {
      if (nextTraceParent != null) {
        throw new MalformedFrameException("a REQUEST has at most one TRACE");
      }
      nextTraceParent = trace.traceparent();
    } else if (--controlFrameBudget < 0) {
      throw new RefusedException(
          Reason.RATE_LIMITED,
          "the limit is " + CONTROL_FRAME_RATE + " frames per second, beside REQUEST and INPUT");
    } else {
      handleControlFrame(session, frame);
    }
  }

  private @Nullable InputChannel findInputChannel(long number) {
    if (lastInputChannel == null
        || lastInputChannel.number != number
        || lastInputChannel.isEnded()) {
      lastInputChannel = channels.get(number) instanceof InputChannel found ? found : null;
    }
    return lastInputChannel;
  }

  private void handleControlFrame(ClientSession openSession, ClientFrame frame) {
    if (frame instanceof ClientFrame.Watch watch) {
      handleWatch(openSession, watch);
    } else if (frame instanceof ClientFrame.Begin begin) {
      if (tryAdmitChannel(begin.channel(), begin.firstUnsent())) {
        openChannel(new InputChannel(this, openSession, begin, acceptedInputs.takeInput(begin)));
      }
    } else if (frame instanceof ClientFrame.Subscribe subscribe) {
      if (tryAdmitChannel(subscribe.channel(), 0)) {
        openChannel(new EventChannel(this, openSession, subscribe));
      }
    } else if (frame instanceof ClientFrame.Close close) {
      ClientChannel closed = channels.get(close.channel());
      if (closed != null) {
        closed.handleClientClose();
      }
    } else if (frame instanceof ClientFrame.Token token) {
      pendingToken = token.token();
      applyPendingToken();
    } else if (frame instanceof ClientFrame.Leave) {
      hasLeft = true;
      leave();
    } else if (frame instanceof ClientFrame.Pong pong) {
      clientClock.addPong(
          gateway.getPingNanos(pong.pingId()), pong.clientMillis(), gateway.node.getNanoTime());
    } else {
      throw new MalformedFrameException("a connection has one HELLO");
    }
  }

  private void checkBody(byte[] body) {
    if (body.length > gateway.limits.maxRequestSize()) {
      throw new RefusedException(
          Reason.TOO_LARGE, "the limit is " + gateway.limits.maxRequestSize() + " bytes per body");
    }
  }

  private void handleHello(ClientFrame.Hello hello) {
    if (hello.version() != Frame.VERSION) {
      throw new MalformedFrameException("version=" + hello.version() + " must be " + Frame.VERSION);
    }
    if (hello.stream().length != STREAM_LENGTH || hello.epoch() > Integer.MAX_VALUE) {
      throw new MalformedFrameException("stream must have 16 bytes, and epoch must be below 2^31");
    }
    String stream = HexFormat.of().formatHex(hello.stream());
    epoch = (int) hello.epoch();
    ClientSession opened =
        ClientSession.open(
            this,
            this,
            new ClientSession.Hello(
                hello.token(),
                hello.player(),
                stream,
                epoch,
                epoch == 0 ? RevocationFeed.NO_CONNECTION : hello.ticket()));
    session = opened;
    Caller caller = opened.getCaller();
    streamId = Objects.requireNonNull(opened.getStamp()).streamId();
    gateway.connectionsByStream.merge(streamId, this, BinaryConnection::chooseLater);
    renewalTimer.scheduleFor(caller);
    sendFrame(
        new GatewayFrame.Welcome(
            caller.id(),
            gateway.node.getGatewayUrls().findOwn().orElse(""),
            TimeUnit.NANOSECONDS.toMillis(startPings()),
            gateway.limits.maxRequestSize(),
            MAX_CHANNEL_COUNT,
            InputWindow.MAX_COUNT,
            inputWindow.getMaxSize(),
            opened.getRevocationVersion()));
    namedGatewayUrls = gateway.otherGateways.chooseUrls();
    sendGateways(namedGatewayUrls);
    sendFrame(gateway.createPing());
  }

  /** Returns the promised interval of pings, and adds those that the periodic tasks do not send. */
  private long startPings() {
    long intervalNanos = gateway.node.getTimeouts().getClientPingNanos();
    if (intervalNanos < CHECK_INTERVAL_NANOS) {
      Future<?> pings =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(
                  this::sendPeriodicPing, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
      var unused = channel.closeFuture().addListener(closed -> pings.cancel(false));
    }
    return intervalNanos;
  }

  /** Ends the connection of the lower epoch, which its client has abandoned. */
  private static BinaryConnection chooseLater(BinaryConnection previous, BinaryConnection next) {
    BinaryConnection earlier = next.epoch < previous.epoch ? next : previous;
    if (next.epoch != previous.epoch) {
      earlier.ioThread.execute(
          () -> earlier.refuseConnection(new Result.Refused(Reason.SUPERSEDED)));
    }
    return earlier == next ? previous : next;
  }

  private void applyPendingToken() {
    if (pendingToken != null && session != null && session.tryReplaceToken(pendingToken)) {
      pendingToken = null;
      renewalTimer.scheduleFor(session.getCaller());
      recheckAccess(actor -> true);
    }
  }

  private void handleRequest(ClientSession openSession, ClientFrame.Request request) {
    TraceParent trace = TraceParent.parse(nextTraceParent);
    nextTraceParent = null;
    Fences.Fence fence = fences.acquireFence(request.actor());
    long version = fence.getVersion();
    Consumer<Result> callback =
        result -> {
          boolean isFenced =
              result instanceof Result.Ok ok
                  && ok.fencingToken() != 0
                  && !fence.tryAcceptReply(ok.fencingToken(), version);
          fences.releaseFence(fence);
          sendResult(
              request.id(),
              isFenced
                  ? new Result.Unknown("the reply came from an activation that has been replaced")
                  : result);
        };
    ClientRequest.Operation operation =
        switch (request.operation()) {
          case CALL -> ClientRequest.Operation.CALL;
          case TELL -> ClientRequest.Operation.TELL;
          case CREATE -> ClientRequest.Operation.CREATE;
          case LOOKUP -> ClientRequest.Operation.LOOKUP;
        };
    Payload body = new Payload(request.body(), 0, request.body().length);
    try {
      openSession.admitRequest();
      openSession.handleRequest(
          new ClientRequest(
              operation,
              request.actor(),
              request.method(),
              body,
              /* isResultExpected= */ true,
              trace),
          callback);
    } catch (Throwable e) {
      Result.Refused refusal = gateway.failures.toRefusal(e);
      callback.accept(refusal);
      handleRefusal(refusal);
    }
  }

  private void sendResult(long id, Result result) {
    if (!isClosing()) {
      BinaryResult encoded = gateway.encodeResult(result, BinaryResult::encode);
      writer.writeReply(
          0,
          encoded.body(),
          rest -> new GatewayFrame.Result(id, encoded.status(), encoded.fencingToken(), rest));
    }
  }

  private void handleWatch(ClientSession openSession, ClientFrame.Watch frame) {
    if (!tryAdmitChannel(frame.channel(), 0)) {
      return;
    }
    if (watchesByActor.containsKey(frame.actor())) {
      refuseChannel(
          frame.channel(),
          0,
          new Result.Refused(Reason.ALREADY_EXISTS, "another channel watches this actor"));
      return;
    }
    ClientChannel watch =
        gateway.presence != null && frame.actor().startsWith(PRESENCE_PREFIX)
            ? new PresenceChannel(this, openSession, frame, gateway.presence.table)
            : new WatchChannel(this, openSession, frame);
    watchesByActor.put(watch.actor, watch);
    openChannel(watch);
  }

  /** The caller's request rate has paid for the frames that open and close one channel. */
  void refundChannelFrames() {
    controlFrameBudget += 2;
  }

  private void openChannel(ClientChannel opened) {
    channels.put(opened.number, opened);
    opened.requestAccess();
  }

  @Override
  public void recheckAccess(Predicate<String> actorFilter) {
    List.copyOf(channels.values()).stream()
        .filter(open -> actorFilter.test(open.actor))
        .forEach(ClientChannel::recheckAccess);
  }

  @Override
  public void handleDenial(String actor, Result.Refused refusal) {
    channels.values().stream()
        .filter(open -> open.actor.equals(actor))
        .toList()
        .forEach(open -> open.refuse(refusal));
  }

  @Override
  void resumeBlockedChannels() {
    eventAllowance.beginRound();
    ClientChannel.resumeBlockedChannels(channels.values());
  }

  private boolean tryAdmitChannel(long number, long firstUnapplied) {
    if (number == 0 || channels.containsKey(number)) {
      throw new MalformedFrameException("channel=" + number + " must be above 0, and not open");
    }
    if (channels.size() >= MAX_CHANNEL_COUNT) {
      refuseChannel(
          number,
          firstUnapplied,
          new Result.Refused(
              Reason.OVERLOADED, "the limit is " + MAX_CHANNEL_COUNT + " channels per connection"));
    }
    return channels.size() < MAX_CHANNEL_COUNT;
  }

  void refuseChannel(long number, long firstUnapplied, Result.Refused refusal) {
    gateway.metrics.countResult(refusal);
    sendFrame(
        new GatewayFrame.Closed(
            number, refusal.reason().getStatus(), firstUnapplied, refusal.message()));
  }

  void removeChannel(ClientChannel removed) {
    channels.remove(removed.number);
    watchesByActor.remove(removed.actor, removed);
  }

  void sendFrame(GatewayFrame frame) {
    if (!isClosing()) {
      writer.writeMessage(frame);
    }
  }

  void sendReply(long channelNumber, byte[] body, Function<byte[], GatewayFrame> toFrame) {
    if (!isClosing()) {
      writer.writeReply(channelNumber, body, toFrame);
    }
  }

  /** Lets {@code inputChannel} send its confirmation with the next flush. */
  void deferConfirmation(InputChannel inputChannel) {
    unconfirmedChannels.add(inputChannel);
    deferFrames();
  }

  /** While updates flow, a confirmation or a ping waits for the next one, which saves a packet. */
  private void deferFrames() {
    writer.requestListener();
    if (isFlushDelayed) {
      return;
    }
    if (hasRecentUpdate) {
      isFlushDelayed = true;
      hasRecentUpdate = false;
      ioThread.delayedTasks.addTask(delayedFlush);
    } else {
      writer.deferFlush();
    }
  }

  private void runDelayedFlush() {
    isFlushDelayed = false;
    writer.flushIfListenerDue();
  }

  private void sendDeferredFrames() {
    sendConfirmations();
    if (isPingDue) {
      isPingDue = false;
      sendFrame(gateway.createPing());
    }
  }

  private void sendConfirmations() {
    while (!unconfirmedChannels.isEmpty()) {
      unconfirmedChannels.remove().sendConfirmation();
    }
  }

  /** Sends a frame of a watch, or a channel's refusal, after the unfinished ones. */
  void sendChannelFrame(long channelNumber, byte[] body, Function<byte[], GatewayFrame> toFrame) {
    sendChannelFrame(channelNumber, body, toFrame, /* isEvent= */ false);
  }

  void sendChannelFrame(
      long channelNumber, byte[] body, Function<byte[], GatewayFrame> toFrame, boolean isEvent) {
    hasRecentUpdate = true;
    if (!isClosing() || writer.isCloseDeferred()) {
      writer.writeUpdate(channelNumber, body, toFrame, isEvent);
    }
  }

  @Override
  public UpdateFormat getUpdateFormat() {
    return UpdateFormat.BODY;
  }

  @Override
  public Watches.Sink getUpdateSink(String actor) {
    return (WatchChannel) Objects.requireNonNull(watchesByActor.get(actor));
  }

  @Override
  public void handleWatchEnd(String actor, Result.Refused refusal) {
    Objects.requireNonNull(watchesByActor.get(actor)).refuse(refusal);
  }

  @Override
  void sendGateways(List<String> otherUrls) {
    sendFrame(new GatewayFrame.Gateways(otherUrls));
  }

  @Override
  void runPeriodicTasks(long nowNanos) {
    controlFrameBudget = Math.min(CONTROL_FRAME_BURST, controlFrameBudget + CONTROL_FRAME_RATE);
    ignoredInputCount = 0;
    gateway.failures.runUnlessRefused(null, this::applyPendingToken, this::refuseConnection);
    List.copyOf(channels.values()).forEach(ClientChannel::runPeriodicTasks);
    if (renewalTimer.pollExpiry()) {
      sendFrame(new GatewayFrame.Renew());
    }
    sendPeriodicPing();
  }

  /**
   * A client whose bytes no longer arrive must notice a silence too, and go elsewhere. One ping
   * follows every read, because a pause of this thread can use up the timeout.
   */
  private void sendPeriodicPing() {
    long timeoutNanos =
        Math.max(MIN_READ_TIMEOUT_NANOS, 3 * gateway.node.getTimeouts().getClientPingNanos());
    if (!hasPingSinceRead || gateway.node.getNanoTime() - lastReadNanos < timeoutNanos) {
      hasPingSinceRead = true;
      isPingDue = true;
      deferFrames();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    lastReadNanos = gateway.node.getNanoTime();
    hasPingSinceRead = false;
    super.channelReadComplete(context);
  }

  @Override
  public void refuseConnection(Result.Refused refusal) {
    if (!isClosing()) {
      gateway.metrics.countResult(refusal);
      hasLeft = true; // Frames may have been skipped, so no later one is handled.
      sendClose(refusal);
    }
  }

  @Override
  boolean tryFinishInputs() {
    return isClosing() || inputHandover.tryEndSessions(channels.values());
  }

  @Override
  boolean canDeferClose() {
    return true;
  }

  @Override
  boolean writeClose(int code, String explanation, Result.@Nullable Refused cause) {
    sendConfirmations();
    boolean isUnavailable = code == CLOSE_CODE_BASE + Reason.UNAVAILABLE.getHttpStatus();
    if (isUnavailable && session != null && session.hasUnconfirmedTell()) {
      writer.writeMessage(new GatewayFrame.Unconfirmed());
    }
    Runnable close =
        () -> {
          if (cause != null) {
            writer.writeMessage(Goodbyes.createGoodbye(cause));
          }
          writer.writeFrame(new CloseWebSocketFrame(code, explanation));
        };
    boolean isDeferred = isUnavailable && writer.isSendingLastUpdate();
    if (isDeferred) {
      writer.deferClose(close);
    } else {
      close.run();
    }
    return isDeferred;
  }

  @Override
  void closeSession() {
    List.copyOf(channels.values()).forEach(ClientChannel::end);
    gateway.connectionsByStream.remove(streamId, this);
    super.closeSession();
  }
}
