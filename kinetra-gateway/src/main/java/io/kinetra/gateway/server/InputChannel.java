package io.kinetra.gateway.server;

import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.data.stream.InputSender;
import io.kinetra.gateway.protocol.BinaryResult;
import io.kinetra.gateway.protocol.Payload;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.MalformedFrameException;
import io.kinetra.protocol.Status;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One client's numbered inputs to one actor. They wait here for access and for the caller's rate.
 *
 * <p>Each transmission starts an actor that is activated on demand, and {@code BEGIN} names no
 * method. So a caller who may not create the actor reaches it only once the route has accepted an
 * input. Until then a new channel has a provisional session, which no actor knows.
 */
final class InputChannel extends ClientChannel {
  private record WaitingInput(ClientFrame.Input frame, InputSender.Options options) {}

  /** An actor's session ids are odd, and 0 stands for none. */
  private static final long PROVISIONAL_SESSION_ID = 2;

  private final InputSender.Position position;
  private final Queue<WaitingInput> waitingInputs = new ArrayDeque<>(0);

  /** The body lengths of the inputs without an outcome. */
  private final Queue<Integer> bodyLengths = new ArrayDeque<>(0);

  private @Nullable InputRelay<?, ?> relay;
  private boolean hasSession;
  private boolean isProvisional;

  /** The input that lets this channel reach the actor, until the relay has its message. */
  private AcceptedInputs.@Nullable Input acceptedInput;

  /** How many of {@link #waitingInputs} the route has refused before the relay's start. */
  private int refusedInputCount;

  private boolean isClosedByClient;
  private long nextSequence;

  /** The last of the applied inputs that the client has not been told of, or 0. */
  private long unreportedSequence;

  /** {@code acceptedInput} is the one for which this channel's provisional session has ended. */
  InputChannel(
      BinaryConnection connection,
      ClientSession session,
      ClientFrame.Begin frame,
      AcceptedInputs.@Nullable Input acceptedInput) {
    super(connection, session, frame.channel(), frame.actor());
    hasSession = frame.session().length > 0;
    if ((hasSession && frame.session().length != Long.BYTES)
        || frame.firstUnconfirmed() == 0
        || frame.firstUnsent() < frame.firstUnconfirmed()) {
      throw new MalformedFrameException(
          "BEGIN needs the bytes of a SESSION or none, and 0 < first_unconfirmed <= first_unsent");
    }
    String callerId = session.getCaller().id();
    position =
        new InputSender.Position(
            StreamStamp.computeStreamId(
                callerId, Objects.requireNonNull(session.getStamp()).streamId() + "/" + number),
            (int) StreamStamp.computeStreamId(callerId, ""),
            hasSession ? ByteBuffer.wrap(frame.session()).getLong() : 0,
            frame.firstUnconfirmed(),
            frame.firstUnsent());
    nextSequence = frame.firstUnconfirmed();
    isProvisional = position.sessionId() == PROVISIONAL_SESSION_ID;
    this.acceptedInput = acceptedInput;
  }

  /** Takes the next input, or throws what ends the connection. */
  void addInput(ClientFrame.Input frame) {
    if (!hasSession
        || frame.sequence() != nextSequence
        || frame.confirmedDistance() >= frame.sequence()) {
      throw new MalformedFrameException(
          "INPUT sequence="
              + frame.sequence()
              + " must be "
              + nextSequence
              + ", exceed its confirmed_distance and have a session");
    }
    InputSender.Options options =
        new InputSender.Options(
            frame.sequence() - frame.confirmedDistance(),
            frame.isReplyExpected(),
            connection.clientClock.convertExpiry(frame.expiryMillis()));
    connection.inputWindow.addInput(frame.body().length);
    bodyLengths.add(frame.body().length);
    nextSequence++;
    waitingInputs.add(new WaitingInput(frame, options));
    requestAccess();
  }

  @Override
  void advance(Target<?, ?> target) {
    connection.calls.checkReady();
    if (relay == null) {
      if (!tryAuthorizeRelay(target)) {
        return;
      }
      admitRequest();
      relay = new InputRelay<>(this, target, position);
    }
    relay.updatePause();
    while (!waitingInputs.isEmpty()) {
      admitRequest();
      WaitingInput input = waitingInputs.remove();
      relay.addInput(input.frame(), takeAcceptedMessage(input.frame()), input.options());
    }
    session.grants.renewGrant(target);
  }

  private @Nullable Object takeAcceptedMessage(ClientFrame.Input frame) {
    AcceptedInputs.Input accepted = acceptedInput;
    if (accepted == null || frame.sequence() < accepted.frame().sequence()) {
      return null;
    }
    acceptedInput = null;
    return accepted.isRepeatedBy(frame) ? accepted.message() : null;
  }

  /** Returns whether the actor may get this channel's transmissions, or throws a refusal. */
  private boolean tryAuthorizeRelay(Target<?, ?> target) {
    if (target.route().methods().isEmpty()) {
      throw new RefusedException(Reason.UNKNOWN_METHOD, "actors of this kind have no method");
    }
    if (isProvisional) {
      decideProvisionalInputs(target);
    } else if (acceptedInput != null
        || !target.route().kind().isActivatedOnDemand()
        || connection.calls.canCreate(session.getCaller(), target)) {
      return true;
    } else if (hasSession) {
      return tryAcceptResumedInput(target);
    } else {
      admitRequest();
      isProvisional = true;
      handleSession(PROVISIONAL_SESSION_ID);
    }
    return false;
  }

  /**
   * The first accepted input ends the provisional session, because the client must have the actor's
   * session before that input can be applied.
   */
  private void decideProvisionalInputs(Target<?, ?> target) {
    while (!waitingInputs.isEmpty()) {
      ClientFrame.Input input = waitingInputs.element().frame();
      Result.Refused refusal = acceptInput(target, input);
      if (refusal == null) {
        connection.acceptedInputs.addInput(
            Objects.requireNonNull(acceptedInput), connection.inputWindow.getMaxSize());
        handleEnd(input.sequence(), null);
        return;
      }
      waitingInputs.remove();
      handleOutcome(
          input.sequence(), connection.gateway.encodeResult(refusal, BinaryResult::encode));
    }
  }

  /**
   * A client can invent a session. If the route refuses all repeated inputs, they end as unknown,
   * because only the actor could tell whether another gateway has had them applied.
   */
  private boolean tryAcceptResumedInput(Target<?, ?> target) {
    for (WaitingInput input : waitingInputs.stream().skip(refusedInputCount).toList()) {
      if (acceptInput(target, input.frame()) == null) {
        return true;
      }
      refusedInputCount++;
    }
    if (refusedInputCount > 0 && nextSequence >= position.firstUnsent()) {
      handleEnd(position.firstUnsent(), null);
    }
    return false;
  }

  /**
   * Sets {@link #acceptedInput}, returns the route's refusal, or throws that of the caller's rate.
   */
  private Result.@Nullable Refused acceptInput(Target<?, ?> target, ClientFrame.Input input) {
    admitRequest();
    try {
      Object message =
          target.createMessage(
              session.getCaller(),
              input.method(),
              new Payload(input.body(), 0, input.body().length));
      acceptedInput = new AcceptedInputs.Input(actor, input, message);
      return null;
    } catch (Throwable e) {
      return connection.gateway.failures.toRefusal(e);
    }
  }

  @Override
  void recheckAccess() {
    if (relay != null) {
      relay.updatePause();
    }
    requestAccess();
  }

  @Override
  boolean isResumed() {
    return hasSession;
  }

  @Override
  void runPeriodicTasks() {
    if (relay != null) {
      relay.forgetNotedToken();
      // The sender repeats an open or an input until it is decided, which needs the grant.
      if (!isEnded() && (!hasSession || !bodyLengths.isEmpty())) {
        recheckAccess();
      }
    }
  }

  void handleSession(long sessionId) {
    hasSession = true;
    connection.sendFrame(
        new GatewayFrame.Session(
            number, ByteBuffer.allocate(Long.BYTES).putLong(sessionId).array()));
  }

  /** {@code result} is null for an applied input without a reply, which may share a later frame. */
  void handleOutcome(long sequence, @Nullable BinaryResult result) {
    connection.inputWindow.removeInput(bodyLengths.remove());
    if (!hasRelayedInput()) {
      connection.inputHandover.handleSettledChannel();
    }
    if (result != null) {
      unreportedSequence = 0;
      connection.sendReply(
          number,
          result.body(),
          rest -> new GatewayFrame.Outcome(number, sequence, result.status(), rest));
    } else {
      boolean isFirst = unreportedSequence == 0;
      unreportedSequence = sequence;
      if (isFirst) {
        connection.deferConfirmation(this);
      }
    }
  }

  /** Returns whether an input without an outcome may have reached the actor from this gateway. */
  boolean hasRelayedInput() {
    return bodyLengths.size() > waitingInputs.size();
  }

  /** Lets the client continue in a new session, if no gateway has relayed an unconfirmed input. */
  void endSettledSession() {
    long firstWaiting = nextSequence - waitingInputs.size();
    if (hasSession && !hasRelayedInput() && firstWaiting >= position.firstUnsent()) {
      handleEnd(firstWaiting, null);
    }
  }

  void sendConfirmation() {
    if (unreportedSequence != 0) {
      connection.sendFrame(
          new GatewayFrame.Outcome(number, unreportedSequence, Status.OK, new byte[0]));
      unreportedSequence = 0;
    }
  }

  /** {@code refusal} is null if the session has ended. */
  void handleEnd(long firstUnapplied, Result.@Nullable Refused refusal) {
    sendConfirmation();
    end();
    if (refusal == null) {
      connection.sendFrame(
          new GatewayFrame.Closed(
              number,
              Status.SESSION_ENDED,
              firstUnapplied,
              "the actor no longer has this session"));
    } else {
      connection.refuseChannel(number, firstUnapplied, refusal);
    }
  }

  @Override
  void refuse(Result.Refused refusal) {
    long firstWaiting = nextSequence - waitingInputs.size();
    handleEnd(
        isProvisional ? firstWaiting : Math.max(position.firstUnsent(), firstWaiting), refusal);
  }

  @Override
  void handleClientClose() {
    isClosedByClient = true;
    end();
  }

  @Override
  void releaseResources() {
    bodyLengths.forEach(connection.inputWindow::removeInput);
    bodyLengths.clear();
    waitingInputs.clear();
    connection.inputHandover.handleSettledChannel();
    if (relay != null) {
      relay.stop(/* endsSession= */ isClosedByClient);
    }
  }
}
