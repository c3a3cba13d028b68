package io.kinetra.gateway.server;

import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.stream.InputSender;
import io.kinetra.gateway.protocol.BinaryResult;
import io.kinetra.gateway.protocol.Reason;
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
 */
final class InputChannel extends ClientChannel {
  private record WaitingInput(ClientFrame.Input frame, InputSender.Options options) {}

  private final InputSender.Position position;
  private final Queue<WaitingInput> waitingInputs = new ArrayDeque<>(0);

  /** The body lengths of the inputs without an outcome. */
  private final Queue<Integer> bodyLengths = new ArrayDeque<>(0);

  private @Nullable InputRelay<?, ?> relay;
  private boolean hasSession;
  private boolean isClosedByClient;
  private long nextSequence;

  /** The last of the applied inputs that the client has not been told of, or 0. */
  private long unreportedSequence;

  InputChannel(BinaryConnection connection, ClientSession session, ClientFrame.Begin frame) {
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
      if (connection.gateway.node.getWireVersion() < WireVersions.V6) {
        refuse(
            new Result.Refused(
                Reason.UNAVAILABLE, "numbered inputs need `kinetra cluster upgrade`"));
        return;
      }
      session.admitRequest();
      relay = new InputRelay<>(this, target, position);
    }
    while (!waitingInputs.isEmpty()) {
      session.admitRequest();
      WaitingInput input = waitingInputs.remove();
      relay.addInput(input.frame(), input.options());
    }
    session.grants.renewGrant(target);
  }

  @Override
  boolean isResumed() {
    return hasSession;
  }

  @Override
  void runPeriodicTasks() {
    if (relay != null) {
      relay.forgetNotedToken();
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
    handleEnd(Math.max(position.firstUnsent(), nextSequence - waitingInputs.size()), refusal);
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
    if (relay != null) {
      relay.stop(/* endsSession= */ isClosedByClient);
    }
  }
}
