package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.InputAck;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.actor.Tracing;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.MessageSchema;
import io.kinetra.core.codec.StreamStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers an actor's {@link Outbox} as numbered inputs. Each stream takes these steps, and each
 * step is in the store before the next leaves:
 *
 * <ol>
 *   <li>Its first message is added, and a session is opened.
 *   <li>The session's id is recorded, and the messages are sent with it.
 *   <li>It is empty and idle, and marked as closing. The session is closed.
 *   <li>It is removed.
 * </ol>
 *
 * <p>So neither a stale transmission nor a fenced sender fits a later session. A confirmed message
 * is dropped without a write, because the session removes its duplicates until step 3.
 */
final class OutboxSender {
  /** The sending actor. */
  interface Host {
    /** Runs {@code step} as a callback, even while the actor is stopping, unless it has failed. */
    void runDeliveryStep(Runnable step);

    /** Makes the running step's changes ones that an exception must save first. */
    void requireWrite();

    void handleDeliveryFailure(DeliveryFailure failure);
  }

  private static final int MAX_PENDING_COUNT = 128;

  /** A stream closes after one to two of these without a message. */
  private static final long SWEEP_INTERVAL_MILLIS = 1_000;

  /** The actor's own messages wait meanwhile, so this is well below their limit in a mailbox. */
  private static final long STOP_TIMEOUT_MILLIS = 400;

  /** How long the messages that have started the actor wait for its restored streams. */
  private static final long START_TIMEOUT_MILLIS = 200;

  /**
   * At most one activation in each such interval of the wall clock can fail on a message to itself.
   */
  private static final long FAILURE_INTERVAL_MILLIS = 1_000;

  private static final byte[] NO_PAYLOAD = {};

  private final Activation<?, ?> activation;
  private final DurableState<?> state;
  private final StateWriter writer;
  private final OutputGate gate;
  private final StoreClaim claim;
  private final Host host;
  private final OutcomeBatcher outcomes;
  private final DeliveryBackoff backoff;
  private long checkedVersion = -1;
  private long blockerMask;
  private boolean isSweepArmed;
  private boolean isEnded;
  private boolean isReportingFailure;

  /** Holds the actor's messages during the first round of the restored streams. */
  private @Nullable Cancellable startHold;

  /** Runs after that round, and after the messages that have waited for it. */
  private @Nullable Runnable firstRoundTask;

  /** Whether that round has confirmed a message, or found that a session has ended. */
  private boolean hasProgress;

  /** The restored streams to this actor itself, which may have failed its previous activation. */
  private final List<OutboxStream> delayedStreams = new ArrayList<>(0);

  /** Set while the actor's stop waits for the outbox. */
  private @Nullable Runnable stopTask;

  OutboxSender(
      ActorContext<?, ?> context,
      DurableState<?> state,
      StateWriter writer,
      OutputGate gate,
      Host host) {
    activation = (Activation<?, ?>) context;
    this.state = state;
    this.writer = writer;
    this.gate = gate;
    this.host = host;
    backoff = new DeliveryBackoff(activation, state);
    outcomes = new OutcomeBatcher(this::runStep, step -> scheduleStep(0, step), this::countStreams);
    claim = context.getLocal(StoreClaim.class, StoreClaim::new);
  }

  /**
   * Continues a restored outbox. A copy may have messages that the store lacks, so those are saved
   * first.
   */
  void resumeStreams(boolean isReplicated, StartReason reason) {
    if (reason == StartReason.ON_DEMAND || (reason != StartReason.MIGRATED && needsRoom())) {
      resumeAfterFailure();
    }
    if (isReplicated) {
      long version = saveChange();
      state.getOutbox().getStreams().forEach(stream -> stream.barrierVersion = version);
    }
    armSweep();
  }

  /**
   * The previous activation may have failed. If a message caused that, the next may too, so the
   * streams go first. If a message to itself did, not every message may repeat that. The wall clock
   * ends that delay, so that it also ends for an actor whose activations are all shorter.
   */
  private void resumeAfterFailure() {
    long nowMillis = activation.getWallTime().toEpochMilli();
    scheduleStep(
        FAILURE_INTERVAL_MILLIS - Math.floorMod(nowMillis, FAILURE_INTERVAL_MILLIS),
        this::startDelayedStreams);
    for (OutboxStream stream : state.getOutbox().getStreams()) {
      stream.isProbing = true;
      if (stream.target.key().equals(activation.getKey())) {
        stream.isWaiting = true;
        delayedStreams.add(stream);
      }
    }
    if (isSending()) {
      startHold = activation.holdMessages();
      activation.runAsStart(
          () ->
              activation.schedule(
                  TimeUnit.MILLISECONDS.toNanos(START_TIMEOUT_MILLIS),
                  (StoreClaim.Task) this::handleStartTimeout));
    }
  }

  /**
   * Runs {@code start} after the first round if the outbox is short of room, and otherwise returns
   * false. An {@code onStart} or a timer that sends could otherwise fail before every delivery.
   */
  boolean tryDelayStart(Runnable start) {
    firstRoundTask = startHold != null && needsRoom() ? start : null;
    return firstRoundTask != null;
  }

  private boolean needsRoom() {
    return state.getOutbox().getStreams().stream().anyMatch(OutboxStream::isHalfFull);
  }

  private boolean isSending() {
    return state.getOutbox().getStreams().stream()
        .anyMatch(stream -> !stream.messages.isEmpty() && !stream.isWaiting);
  }

  private void handleStartTimeout() {
    if (startHold != null) {
      runStep(this::finishFirstRound);
      releaseMessages(); // Also if the actor has failed, and takes no step.
    }
  }

  private void finishFirstRound() {
    if (hasProgress) {
      state.markStreamsChanged();
      host.requireWrite();
    }
    releaseMessages();
  }

  private void releaseMessages() {
    if (startHold != null) {
      startHold.cancel();
      startHold = null;
      Runnable task = firstRoundTask;
      if (task != null) {
        activation.runAsStart(() -> activation.schedule(0, task));
      }
    }
  }

  /** Returns whether the sweep's timer is all that a snapshot of the outbox lacks. */
  boolean isQuiet() {
    return state.getOutbox().getStreams().stream()
        .allMatch(
            stream ->
                stream.messages.isEmpty()
                    && stream.pendingCount == 0
                    && !stream.isClosing
                    && !stream.isWaiting
                    && !stream.isProbing);
  }

  void resumeFromSnapshot() {
    isSweepArmed &= state.hasOutbox();
    if (state.hasOutbox()) {
      armSweep();
    }
  }

  /** The caller must require the write of this change. */
  <T> void addMessage(ActorRef<T, ?> target, T message, boolean isInDurableMessage) {
    if (target.pinnedToken() != 0) {
      throw new IllegalArgumentException("target=" + target + " must not be pinned");
    }
    byte[] payload = Codecs.toBytes(target.kind().messageCodec(), message);
    OutboxStream stream = state.getOutbox().findOpenStream(target.key());
    if (stream == null) {
      stream =
          new OutboxStream(
              target.kind().name(),
              target.getName(),
              activation.getRandom().nextLong(),
              claim.epochNumber);
      state.getOutbox().addStream(stream);
    }
    blockerMask = stream.getBlockerMask();
    stream.checkRoom(isInDurableMessage || isReportingFailure, activation);
    blockerMask = 0;
    MessageSchema schema = MessageSchema.of(target.kind().messageCodec(), message);
    stream.addMessage(
        schema.removeSuffix(payload), schema, persistChange(), Tracing.getTrace(activation));
    armSweep();
  }

  /** Returns that of the stream for which {@link #addMessage} has just thrown, or 0. */
  long getBlockerMask() {
    return blockerMask;
  }

  /** Sends what the writes since the last call have released. */
  void sendSavedMessages() {
    if (checkedVersion != writer.getStoredVersion()) {
      checkedVersion = writer.getStoredVersion();
      state.getOutbox().getStreams().forEach(this::sendNext);
    }
  }

  /**
   * Runs {@code task} once the outbox is empty or after a timeout; the store then wakes the actor
   * for the rest.
   */
  void finishBefore(Runnable task) {
    startDelayedStreams(); // An actor that stops after each message would never send.
    stopTask = task;
    activation.schedule(
        TimeUnit.MILLISECONDS.toNanos(STOP_TIMEOUT_MILLIS),
        (StoreClaim.Task) () -> runStep(this::finishStop));
    continueStop();
    writer.flush();
  }

  private void startDelayedStreams() {
    List<OutboxStream> streams = List.copyOf(delayedStreams);
    delayedStreams.clear();
    streams.forEach(this::startRound);
  }

  private void continueStop() {
    if (stopTask != null
        && state.getOutbox().getStreams().stream().allMatch(stream -> stream.messages.isEmpty())) {
      state.getOutbox().getStreams().forEach(this::beginClose);
      if (!state.hasOutbox()) {
        finishStop();
      }
    }
  }

  private void finishStop() {
    isEnded = true;
    if (state.hasOutbox()) {
      state.markWakeUpChanged();
      writer.markPersisted();
      state.getOutbox().wakeMillis = activation.getWallTime().toEpochMilli();
    }
    Objects.requireNonNull(stopTask).run();
  }

  private void runStep(Runnable step) {
    if (!isEnded) {
      host.runDeliveryStep(step);
    }
  }

  /** Returns the new version. */
  private long markChanged() {
    long nowMillis = activation.getWallTime().toEpochMilli();
    if (state.getOutbox().needsRenewal(nowMillis)) {
      state.getOutbox().wakeMillis = nowMillis + Outbox.WAKE_UP_DELAY_MILLIS;
      state.markWakeUpChanged();
    } else {
      state.markStreamsChanged();
    }
    return state.getVersion();
  }

  /** Like {@link #markChanged}, and makes the running callback's outputs wait for the store. */
  private long persistChange() {
    long version = markChanged();
    writer.markPersisted();
    return version;
  }

  /** Like {@link #markChanged}, and requests a write for which no output waits. */
  private long saveChange() {
    long version = markChanged();
    writer.requestStore(version);
    return version;
  }

  private void sendNext(OutboxStream stream) {
    long savedVersion = writer.getStoredVersion();
    if (isEnded || stream.isWaiting || stream.barrierVersion > savedVersion) {
      return;
    }
    boolean hasSession = stream.sessionId != 0 && !stream.isClosing;
    int maxPendingCount = hasSession && !stream.isProbing ? MAX_PENDING_COUNT : 1;
    if (stream.isClosing && stream.pendingCount == 0) {
      transmit(stream, InputHeader.Type.CLOSE, null);
    }
    while (stream.pendingCount < maxPendingCount
        && !stream.unsentMessages.isEmpty()
        && stream.unsentMessages.element().version() <= savedVersion) {
      if (hasSession) {
        OutboxStream.Message message = stream.unsentMessages.remove();
        transmit(
            stream,
            message.isRestored() ? InputHeader.Type.STORED_INPUT : InputHeader.Type.INPUT,
            message);
      } else {
        transmit(stream, InputHeader.Type.OPEN, null);
      }
    }
  }

  private void transmit(
      OutboxStream stream, InputHeader.Type type, OutboxStream.@Nullable Message message) {
    InputHeader header =
        new InputHeader(
            type,
            stream.getHeaderId(type),
            message == null ? stream.getFirstSequence() : message.sequence(),
            stream.getFirstSequence(),
            false,
            stream.isProbing,
            null,
            InputHeader.Origin.ACTOR);
    stream.pendingCount++;
    claim.backgroundCallCount++;
    activation.sendInput(
        stream.target,
        new StreamStamp(stream.id, 0, 0, header, message == null ? null : message.trace()),
        message == null
            ? NO_PAYLOAD
            : message.isRestored() ? message.encodeWithSchema() : message.getPayload(),
        outcome -> {
          claim.backgroundCallCount--;
          InputAck ack =
              outcome instanceof Outcome.Ok<byte[]> ok ? InputAck.decode(ok.value()) : null;
          outcomes.addOutcome(
              () -> handleOutcome(stream, header, outcome, ack), isFailure(stream, ack));
        });
  }

  /** Returns whether {@code ack} may run {@code onDeliveryFailure}. */
  private static boolean isFailure(OutboxStream stream, @Nullable InputAck ack) {
    return ack != null
        && !stream.messages.isEmpty()
        && (ack.type() == InputAck.Type.ENDED
            || (ack.type() == InputAck.Type.DECIDED
                && ack.outcome().type() != InputOutcome.Type.APPLIED));
  }

  private int countStreams() {
    return state.getOutbox().getStreams().size();
  }

  private void handleOutcome(
      OutboxStream stream, InputHeader header, Outcome<byte[]> outcome, @Nullable InputAck ack) {
    if (isEnded) {
      return; // An earlier outcome of this step has finished the stop.
    }
    stream.pendingCount--;
    if (header.type() != InputHeader.Type.OPEN
        && header.sessionId() != 0
        && (ack == null || ack.type() != InputAck.Type.ENDED)) {
      stream.lastSentSequence = Math.max(stream.lastSentSequence, header.sequence());
    }
    if (ack != null) {
      handleAck(stream, header, ack);
    } else {
      stream.isWaiting = true;
      boolean isFailure =
          outcome instanceof Outcome.Refused<?> refused
              ? refused.reason() != Refusal.UNAVAILABLE && refused.reason() != Refusal.OVERLOADED
              : ((Outcome.Unknown<?>) outcome).isFailure() && header.isProbe();
      stream.failure = isFailure ? outcome.toString() : stream.failure;
    }
    if (stream.isWaiting && stream.pendingCount == 0) {
      scheduleStep(backoff.computeRoundDelayMillis(stream), () -> startRound(stream));
    } else if (header.type() != InputHeader.Type.CLOSE) {
      sendNext(stream);
    }
    if (stream.messages.isEmpty()) {
      continueStop();
    }
    if (startHold != null && (stream.isWaiting || stream.messages.isEmpty()) && !isSending()) {
      finishFirstRound();
    }
  }

  private void handleAck(OutboxStream stream, InputHeader header, InputAck ack) {
    switch (ack.type()) {
      case OPENED -> {
        stream.sessionId = ack.sessionId();
        stream.barrierVersion = saveChange();
      }
      case DECIDED -> handleDecision(stream, header.sequence(), ack.outcome());
      case FAILED -> {
        stream.isWaiting = true;
        stream.failure = ack.outcome().getMessage();
        stream.indirectBlockerMask = ack.blockerMask();
      }
      case REPEAT -> stream.isWaiting = true;
      case ENDED -> {
        if (header.type() == InputHeader.Type.CLOSE) {
          removeStream(stream);
        } else {
          handleSessionEnd(stream, header, ack.outcome());
        }
      }
    }
  }

  /**
   * A receiver takes no message after an unconfirmed refusal, so it has applied all earlier ones.
   */
  private void handleDecision(OutboxStream stream, long sequence, InputOutcome outcome) {
    stream.isProbing = false;
    stream.retryCount = 0;
    stream.failureCount = 0;
    while (stream.getFirstSequence() <= sequence) {
      if (stream.getFirstSequence() < sequence || outcome.type() == InputOutcome.Type.APPLIED) {
        stream.removeFirstMessage();
        hasProgress = true;
      } else if (tryDelayCallback(stream)) {
        return;
      } else {
        failFirstMessage(stream, outcome);
      }
    }
  }

  /** Returns true if a later round must ask for the outcome of the first message again. */
  private boolean tryDelayCallback(OutboxStream stream) {
    stream.isCallbackDelayed = backoff.getCallbackDelayMillis(stream) > 0;
    stream.isWaiting |= stream.isCallbackDelayed;
    return stream.isCallbackDelayed;
  }

  private void handleSessionEnd(OutboxStream stream, InputHeader header, InputOutcome outcome) {
    boolean isInDoubt =
        (stream.sessionId != 0 || header.type() == InputHeader.Type.OPEN)
            && outcome.type() == InputOutcome.Type.UNKNOWN;
    if (isInDoubt && tryDelayCallback(stream)) {
      return;
    }
    while (isInDoubt && stream.mayHaveAppliedFirstMessage()) {
      failFirstMessage(stream, outcome);
    }
    stream.sessionId = 0; // Until here, an exception saves the messages, which need this id.
    stream.isWaiting = true;
    hasProgress = true;
  }

  /**
   * The receiver keeps the outcome until a later transmission, which therefore waits for this
   * write.
   */
  private void failFirstMessage(OutboxStream stream, InputOutcome outcome) {
    // An earlier callback of this step has an output, and an exception takes it back too.
    if (stream.messages.element().isRestored() && !gate.hasUnsealedOutput()) {
      backoff.prepareCallback(stream, writer);
    }
    OutboxStream.Message message = stream.removeFirstMessage();
    byte[] payload = message.getPayload();
    stream.isWaiting = true;
    stream.barrierVersion = persistChange();
    Outcome<?> failure = InputAck.toFailure(outcome);
    Refusal reason =
        failure instanceof Outcome.Refused<?> refused ? refused.reason() : Refusal.UNAVAILABLE;
    gate.addOutput(
        () -> activation.dropMessage(stream.target, payload, reason, outcome.getMessage()),
        null,
        payload.length);
    isReportingFailure = true;
    host.handleDeliveryFailure(
        new DeliveryFailure(
            stream.target.kind().name(),
            stream.target.getName(),
            payload,
            message.schema().getSchema(),
            failure));
    isReportingFailure = false;
  }

  private void startRound(OutboxStream stream) {
    stream.isWaiting = false;
    stream.isProbing = true;
    stream.unsentMessages.clear();
    stream.unsentMessages.addAll(stream.messages);
    sendNext(stream);
    continueStop();
  }

  private void armSweep() {
    if (!isSweepArmed) {
      isSweepArmed = true;
      scheduleStep(SWEEP_INTERVAL_MILLIS, this::closeIdleStreams);
    }
  }

  private void closeIdleStreams() {
    isSweepArmed = false;
    for (OutboxStream stream : state.getOutbox().getStreams()) {
      if (stream.isIdle) {
        beginClose(stream);
      }
      stream.isIdle = stream.messages.isEmpty();
    }
    if (state.getOutbox().getStreams().stream().anyMatch(stream -> !stream.isClosing)) {
      armSweep();
    }
  }

  /** Waits for the round's end, so that each outcome of a closing stream is that of its close. */
  private void beginClose(OutboxStream stream) {
    if (!stream.isClosing && stream.pendingCount == 0) {
      state.getOutbox().beginClose(stream);
      stream.barrierVersion = saveChange();
    }
  }

  private void removeStream(OutboxStream stream) {
    state.getOutbox().removeClosedStream(stream);
    saveChange();
    if (!state.hasOutbox()) {
      state.getOutbox().wakeMillis = 0;
      state.markWakeUpChanged();
      writer.requestStore(state.getVersion());
    }
  }

  /** A successor continues the outbox, so these timers keep the actor from no move. */
  private void scheduleStep(long delayMillis, Runnable step) {
    activation.runAsStart(
        () -> activation.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> runStep(step)));
  }
}
