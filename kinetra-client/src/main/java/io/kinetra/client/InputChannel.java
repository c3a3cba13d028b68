package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The numbered inputs to one actor. An input gets its sequence when it is first sent, so one that
 * still waits can be refused without a gap.
 *
 * <pre>
 * State on this connection   Event                            Next state
 * CLOSED                     A flush with inputs, no session  OPENING
 * CLOSED                     A flush with inputs, a session   OPEN
 * OPENING                    A SESSION frame                  OPEN
 * Any                        A CLOSED frame, a detachment     CLOSED
 * </pre>
 */
final class InputChannel extends Channel {
  private static final byte[] NO_SESSION = {};
  private static final RawOutcome APPLIED = new RawOutcome(Status.OK_WITHOUT_REPLY, 0, new byte[0]);
  private static final RawOutcome EXPIRED =
      RawOutcome.createRefusal(Status.EXPIRED, "the input expired before it could be sent");

  /** {@code expiryMillis} is a time on the core's clock, or {@link ClientFrame.Input#NO_EXPIRY}. */
  record Input(
      String method,
      byte[] body,
      boolean isReplyExpected,
      long expiryMillis,
      Consumer<RawOutcome> onOutcome) {}

  private enum State {
    CLOSED,
    OPENING,
    OPEN
  }

  /** The inputs with the sequences from {@link #firstUnconfirmed} on. */
  private final Queue<Input> unconfirmed = new ArrayDeque<>();

  private final Queue<Input> waiting = new ArrayDeque<>();
  private final Consumer<Input> onInputEnded;
  private State state = State.CLOSED;
  private byte[] session = NO_SESSION;
  private long firstUnconfirmed = 1;

  /** Whether the unconfirmed inputs have been sent since the last BEGIN. */
  private boolean hasRepeated;

  InputChannel(long number, String actor, Consumer<Input> onInputEnded) {
    super(number, actor);
    this.onInputEnded = onInputEnded;
  }

  boolean isIdle() {
    return unconfirmed.isEmpty() && waiting.isEmpty();
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** Returns whether it has inputs, of which none was sent. */
  boolean hasOnlyWaitingInputs() {
    return unconfirmed.isEmpty() && !waiting.isEmpty();
  }

  /** Returns a channel that takes over the waiting inputs. */
  InputChannel createSuccessor(long newNumber) {
    InputChannel successor = new InputChannel(newNumber, actor, onInputEnded);
    successor.waiting.addAll(waiting);
    waiting.clear();
    return successor;
  }

  void addInput(Input input) {
    waiting.add(input);
  }

  /**
   * Sends what this connection has not had yet.
   *
   * @param isContended whether another channel awaits a slot. New inputs then wait for the outcomes
   *     of the sent ones
   */
  void flushInputs(Socket socket, long maxBodySize, long suspendedMillis, boolean isContended) {
    if (state == State.CLOSED && !isIdle()) {
      boolean hasSession = session.length > 0;
      long firstUnsent = firstUnconfirmed + (hasSession ? unconfirmed.size() : 0);
      socket.sendFrame(
          new ClientFrame.Begin(number, actor, session, firstUnconfirmed, firstUnsent));
      state = hasSession ? State.OPEN : State.OPENING;
      hasRepeated = false;
    }
    if (state != State.OPEN) {
      return;
    }
    if (!hasRepeated) {
      hasRepeated = true;
      int distance = 0;
      for (Input input : unconfirmed) {
        sendInput(socket, input, distance++, suspendedMillis);
      }
    }
    refuseWaiting(input -> Outcomes.checkBodySize(input.body(), maxBodySize));
    if (isContended && !unconfirmed.isEmpty()) {
      return;
    }
    while (!waiting.isEmpty()) {
      sendInput(socket, waiting.element(), unconfirmed.size(), suspendedMillis);
      unconfirmed.add(waiting.remove());
    }
  }

  void refuseExpired(long nowMillis) {
    refuseWaiting(
        input ->
            input.expiryMillis() != ClientFrame.Input.NO_EXPIRY && nowMillis > input.expiryMillis()
                ? EXPIRED
                : null);
  }

  @Override
  void handleFrame(GatewayFrame frame) {
    if (frame instanceof GatewayFrame.Session opened
        && state == State.OPENING
        && opened.session().length > 0) {
      session = opened.session();
      state = State.OPEN;
    } else if (frame instanceof GatewayFrame.Outcome outcome
        && state == State.OPEN
        && outcome.sequence() < firstUnconfirmed + unconfirmed.size()) {
      RawOutcome last = new RawOutcome(outcome.status(), 0, parts.takeAll(outcome.body()));
      endInputsBelow(outcome.sequence(), APPLIED);
      endInputsBelow(outcome.sequence() + 1, last);
    } else if (frame instanceof GatewayFrame.Closed closed) {
      handleClosed(closed);
    } else {
      throw createViolation(frame);
    }
  }

  @Override
  void detach() {
    state = State.CLOSED;
    parts.clear();
  }

  /** Ends the sent inputs as unknown, and the others with {@code refusal}. */
  void endInputs(RawOutcome refusal) {
    endInputsBelow(Long.MAX_VALUE, RawOutcome.createUnknown(refusal.getMessage()));
    refuseWaiting(input -> refusal);
  }

  private void handleClosed(GatewayFrame.Closed frame) {
    detach();
    session = NO_SESSION;
    endInputsBelow(frame.firstUnapplied(), RawOutcome.createUnknown(frame.message()));
    if (frame.status() != Status.SESSION_ENDED) {
      RawOutcome refusal = RawOutcome.createRefusal(frame.status(), frame.message());
      endInputsBelow(Long.MAX_VALUE, refusal);
      refuseWaiting(input -> refusal);
    }
  }

  private void sendInput(Socket socket, Input input, int distance, long suspendedMillis) {
    socket.sendFrame(
        new ClientFrame.Input(
            number,
            firstUnconfirmed + distance,
            distance,
            input.isReplyExpected(),
            input.expiryMillis() == ClientFrame.Input.NO_EXPIRY
                ? ClientFrame.Input.NO_EXPIRY
                : Math.max(0, input.expiryMillis() - suspendedMillis),
            input.method(),
            input.body()));
  }

  private void endInputsBelow(long sequence, RawOutcome outcome) {
    for (; firstUnconfirmed < sequence && !unconfirmed.isEmpty(); firstUnconfirmed++) {
      endInput(unconfirmed.remove(), outcome);
    }
  }

  private void refuseWaiting(Function<Input, @Nullable RawOutcome> checkInput) {
    for (Iterator<Input> inputs = waiting.iterator(); inputs.hasNext(); ) {
      Input input = inputs.next();
      RawOutcome refusal = checkInput.apply(input);
      if (refusal != null) {
        inputs.remove();
        endInput(input, refusal);
      }
    }
  }

  private void endInput(Input input, RawOutcome outcome) {
    onInputEnded.accept(input);
    input.onOutcome().accept(outcome);
  }
}
