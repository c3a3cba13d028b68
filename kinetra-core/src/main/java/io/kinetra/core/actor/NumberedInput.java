package io.kinetra.core.actor;

import io.kinetra.api.Codec;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.core.codec.CanonicalBytes;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.StoredValues;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.random.SeededRandom;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One transmission that has an {@link InputHeader}, in its actor's turn. Only here is the check of
 * its sequence atomic with the actor's state. It is also the reply that the handler sees.
 */
public final class NumberedInput<M, R> implements Reply<R> {
  /** The actor's side of an input. */
  public interface Host<M, R> {
    InputSessions getSessions();

    /** Precedes each change of the sessions that an acknowledgement depends on. */
    void markChanged();

    /** Makes the outputs so far wait for the store, even if the actor is replicated. */
    void requireStore();

    /** Returns false if the handler is known to have left the state unchanged. */
    boolean runHandler(M message, Reply<R> reply);

    /** Makes the actor's new calls and timers part of {@code work}; returns the previous value. */
    @Nullable InputWork swapWork(@Nullable InputWork work);

    /**
     * Makes the outputs of the running callback wait for the input's write, because an unwritten
     * input is repeated. Returns false if it is known to have none.
     */
    boolean holdOutputs();

    /**
     * Runs {@code sender} once the sessions, as they are after this callback, survive whatever the
     * actor's state survives.
     *
     * @param isUrgent whether somebody waits for it
     */
    void sendWhenSaved(Runnable sender, boolean isUrgent);

    /** Runs {@code sender} after a new write to the store, even if the actor is replicated. */
    default void sendWhenStored(Runnable sender) {
      sendWhenSaved(sender, true);
    }

    /** Precedes the first change for a keyed call that reaches the handler. */
    default void beginKeyedCall() {}

    /** Follows the handler of a keyed call that has neither changed the state nor answered. */
    default void deferKeyedCall(long streamId) {}

    /** See {@link InputAck#blockerMask}. */
    default long getBlockerMask() {
      return 0;
    }
  }

  /** The sessions of an actor that is not durable end with its state, so nothing waits. */
  private record MemoryHost<M, R>(Activation<M, R> activation) implements Host<M, R> {
    @Override
    public InputSessions getSessions() {
      return activation.getLocal(InputSessions.class, InputSessions::new);
    }

    @Override
    public void markChanged() {}

    @Override
    public void requireStore() {}

    @Override
    public boolean runHandler(M message, Reply<R> reply) {
      Objects.requireNonNull(activation.getActor()).onMessage(activation, message, reply);
      return true;
    }

    @Override
    public @Nullable InputWork swapWork(@Nullable InputWork work) {
      InputWork previous = activation.executor.inputWork;
      activation.executor.inputWork = work;
      return previous;
    }

    @Override
    public boolean holdOutputs() {
      return true;
    }

    @Override
    public void sendWhenSaved(Runnable sender, boolean isUrgent) {
      sender.run();
    }
  }

  /**
   * Stands until the reply, so that a timeout or a crash does not confirm an input without any
   * effect.
   */
  private static final InputOutcome UNANSWERED =
      InputOutcome.createUnknown("its handler has neither changed the state nor replied");

  /** Stands until the reply or the end of the {@link InputWork}. */
  private static final InputOutcome UNFINISHED =
      InputOutcome.createUnknown(
          "its handler has not replied, and began a call or timer that did not end in time");

  private static final InputOutcome EVICTED =
      InputOutcome.createUnknown(
          "the receiver has evicted the sender's session after 30 days, or closed it before the store was accepted");

  private final Activation<M, R> activation;
  private final ReplyChannel<R> channel;
  private final byte[] payload;
  private final long streamId;
  private final InputHeader header;
  private final InputWork work = new InputWork(this);
  private final long deadlineNanos;
  private Host<M, R> host;

  /** The first answer of the handler. */
  private @Nullable InputOutcome outcome;

  /** Whether the handler has called a method of this reply, even without an effect. */
  private boolean isAnswered;

  /** Whether the handler may have changed the state or, for a client, has had an output. */
  private boolean hasEffect;

  /** Set while the handler has returned and the outcome is open. */
  private @Nullable InputSession waitingSession;

  private boolean isAwaitingTimer;

  private NumberedInput(
      Activation<M, R> activation,
      ReplyChannel<R> channel,
      byte[] payload,
      long streamId,
      InputHeader header) {
    this.activation = activation;
    this.channel = channel;
    this.payload = payload;
    this.streamId = streamId;
    this.header = header;
    deadlineNanos =
        header.origin() == InputHeader.Origin.KEY
            ? Long.MAX_VALUE
            : activation.getNanoTime() + activation.executor.environment.requestTimeoutNanos();
    host = new MemoryHost<>(activation);
  }

  @SuppressWarnings("unchecked") // An actor keeps the sessions of its own messages.
  static <M, R> void deliver(
      Activation<M, R> activation, ReplyChannel<R> channel, byte[] payload, StreamStamp stamp) {
    NumberedInput<M, R> input =
        new NumberedInput<>(
            activation, channel, payload, stamp.streamId(), Objects.requireNonNull(stamp.input()));
    if (activation.getActor() instanceof SessionKeeper<?, ?> keeper) {
      ((SessionKeeper<M, R>) keeper).onNumberedInput(input);
    } else if (input.isFromActor()) {
      input.refuseTransmission(
          Refusal.UNKNOWN_KIND, "the receiver of a durable message must be a durable actor");
    } else {
      input.run(input.host);
    }
  }

  /** Returns false if this only maintains a sender's session, or repeats its message or a key. */
  public boolean needsActor(InputSessions sessions) {
    long nowSeconds = activation.getWallTime().getEpochSecond();
    return switch (header.origin()) {
      case CLIENT -> true;
      case ACTOR -> sessions.getSenders().isNextInput(streamId, header);
      case KEY ->
          sessions.getTable(header.origin()).findSession(streamId, header, nowSeconds) == null;
    };
  }

  /** Confirms a durable sender's close at an actor without sessions; false for other inputs. */
  public boolean tryConfirmClose() {
    boolean isClose = isFromActor() && header.type() == InputHeader.Type.CLOSE;
    if (isClose) {
      sendAck(InputAck.Type.ENDED, 0, InputOutcome.APPLIED);
    }
    return isClose;
  }

  long getRemainingNanos() {
    return deadlineNanos - activation.getNanoTime();
  }

  boolean isOf(Scope scope) {
    return activation.equals(scope);
  }

  public boolean isFromActor() {
    return header.origin() == InputHeader.Origin.ACTOR;
  }

  private SessionTable getTable() {
    return host.getSessions().getTable(header.origin());
  }

  /** Refuses this transmission, which is no outcome of the input. */
  public void refuseTransmission(Refusal reason, String detail) {
    channel.refuse(reason, detail);
  }

  /**
   * Applies the input if it is the next of its session, and answers it. Throws what the handler
   * throws.
   */
  public void run(Host<M, R> actorHost) {
    host = actorHost;
    host.getSessions().setReplyCodec(activation.getKind().replyCodec());
    long nowSeconds = activation.getWallTime().getEpochSecond();
    if (header.type() == InputHeader.Type.OPEN) {
      openSession(nowSeconds);
      return;
    }
    if (header.origin() == InputHeader.Origin.KEY) {
      runKeyedCall(nowSeconds);
      return;
    }
    InputSession session = getTable().findSession(streamId, header, nowSeconds);
    // A probe beyond the next sequence shows that the store has lost confirmed inputs, which nobody
    // can repeat.
    if (session == null
        || header.type() == InputHeader.Type.CLOSE
        || (header.isProbe() && header.sequence() > session.lastSequence + 1)) {
      host.markChanged(); // Only a write shows that no other activation has the session.
      if (session != null) {
        getTable().removeSession(streamId);
      }
      if (isFromActor()) {
        sendUnlessInDoubt(
            senders -> senders.mayBeEvicted(header.sessionId()), InputAck.Type.ENDED, 0);
      } else {
        sendWhenSaved(InputAck.Type.ENDED, InputOutcome.APPLIED);
      }
    } else if (header.sequence() <= session.lastSequence) {
      repeatOutcome(session);
    } else if (header.sequence() > session.lastSequence + 1
        || (isFromActor() && session.getRetainedBytes() > 0)
        || mayHaveExpired()) {
      sendAck(InputAck.Type.REPEAT, 0, InputOutcome.APPLIED);
    } else {
      applyInput(session);
    }
  }

  /**
   * The converted expiry is early by an ack's delay, so only the sender can tell that it has
   * passed.
   */
  private boolean mayHaveExpired() {
    InputHeader.Expiry expiry = header.expiry();
    return expiry != null
        && (expiry.fencingToken() != activation.getFencingToken()
            || activation.getNanoTime() > expiry.nanos());
  }

  /** A key's session has the hash of its message as its id. */
  private void runKeyedCall(long nowSeconds) {
    long callersHash = header.sessionId() >> Integer.SIZE;
    long messageHash = callersHash == 0 ? computeHash(CanonicalBytes.Form.PLAIN) : callersHash;
    InputSession session = getTable().openSession(streamId, header, messageHash, nowSeconds);
    if (session == null) {
      refuseTransmission(Refusal.OVERLOADED, "the actor has no room for another idempotency key");
    } else if (callersHash == 0 && !matchMessage(session, messageHash)) {
      // Another release may encode the same message differently, as with a hand-written codec.
      sendWhenSaved(
          InputAck.Type.DECIDED,
          InputOutcome.createUnknown("a message with other bytes has used this idempotency key"));
    } else if (callersHash != 0 && !matchCallersHash(session, messageHash)) {
      refuseTransmission(Refusal.ALREADY_EXISTS, "another message has used this idempotency key");
    } else if (session.lastSequence == 0) {
      applyInput(session);
    } else {
      repeatOutcome(session);
    }
  }

  /** Returns whether this is the message of {@code session}, which a new one records. */
  private boolean matchMessage(InputSession session, long plainHash) {
    if (session.id == plainHash && session.lastSequence != 0) {
      return true;
    }
    long minimalHash = computeHash(CanonicalBytes.Form.MINIMAL);
    if (session.id == plainHash) {
      session.minimalHash = minimalHash == plainHash ? 0 : minimalHash;
    }
    return minimalHash == (session.minimalHash == 0 ? session.id : session.minimalHash);
  }

  /** Like {@link #matchMessage}. A gateway or host of release 0.4.0 omits the extension. */
  private boolean matchCallersHash(InputSession session, long callersHash) {
    long extension = header.getHashExtension();
    if (session.lastSequence == 0) {
      session.minimalHash = extension;
    }
    return session.id == callersHash
        && (extension == 0 || session.minimalHash == 0 || session.minimalHash == extension);
  }

  private long computeHash(CanonicalBytes.Form form) {
    byte[] bytes = CanonicalBytes.convertValue(payload, activation.getKind().messageCodec(), form);
    return StateExport.computeHash(bytes, 0, bytes.length);
  }

  private void openSession(long nowSeconds) {
    host.markChanged();
    // No id repeats for a stream, so an input of an ended session never fits a later one.
    long newId =
        SeededRandom.deriveSeed(
                SeededRandom.deriveSeed(activation.getClusterId(), activation.getFencingToken()),
                activation.getNanoTime())
            | 1;
    InputSession session = getTable().openSession(streamId, header, newId, nowSeconds);
    if (session == null) {
      refuseTransmission(Refusal.OVERLOADED, "the actor has no room for another input session");
    } else if (isFromActor() && !session.isUsed && header.sessionId() != 0) {
      // The sender's row may precede a session that has applied its messages, and been closed.
      sendUnlessInDoubt(
          senders -> header.sessionId() < senders.getAcceptedNumber(),
          InputAck.Type.OPENED,
          session.id);
    } else if (isFromActor()) {
      // If the session is lost before its first message, the sender opens another.
      sendAck(InputAck.Type.OPENED, session.id, InputOutcome.APPLIED);
    } else {
      host.sendWhenSaved(
          () -> sendAck(InputAck.Type.OPENED, session.id, InputOutcome.APPLIED), true);
    }
  }

  private void repeatOutcome(InputSession session) {
    InputOutcome recorded = session.findOutcome(header.sequence(), activation.getNanoTime());
    if (recorded == null) {
      sendAck(InputAck.Type.REPEAT, 0, InputOutcome.APPLIED);
    } else {
      sendWhenSaved(InputAck.Type.DECIDED, recorded);
    }
  }

  private void applyInput(InputSession session) {
    M message = header.type() == InputHeader.Type.SUBSTITUTE ? null : tryDecodeMessage();
    if (message == null && header.origin() != InputHeader.Origin.CLIENT) {
      if (header.origin() == InputHeader.Origin.KEY) {
        getTable().removeSession(streamId);
      }
      // This is no outcome, because a later release may decode it.
      refuseTransmission(Refusal.MALFORMED, describeCodecFailure());
      return;
    }
    if (header.origin() == InputHeader.Origin.KEY) {
      host.beginKeyedCall();
    }
    host.markChanged();
    session.lastSequence++;
    session.isUsed = true;
    if (header.type() == InputHeader.Type.SUBSTITUTE) {
      outcome = InputOutcome.read(new WireReader().wrap(payload));
    } else if (message == null) {
      refuse(Refusal.MALFORMED, describeCodecFailure());
    } else {
      runHandler(session, message);
    }
    if (outcome != null || !(isRequest() || (work.isPending() && !isAnswered))) {
      decideOutcome(session, outcome == null ? getDefaultOutcome() : outcome);
      return;
    }
    waitingSession = session;
    if (header.origin() == InputHeader.Origin.CLIENT) {
      getTable().addOutcome(streamId, session, header.sequence(), getDefaultOutcome());
    }
    updateTimerWait();
    session.awaitReply(
        header.sequence(),
        nowNanos -> nowNanos < deadlineNanos || (isAwaitingTimer && !activation.isEnded()));
  }

  /** A pause or suspension can delay a timer past the deadline, and must not end the input. */
  void updateTimerWait() {
    if (isAwaitingTimer != (waitingSession != null && work.hasScheduledTimer())) {
      isAwaitingTimer = !isAwaitingTimer;
      activation.getExtras().timerWaitCount += isAwaitingTimer ? 1 : -1;
    }
  }

  /** Returns the outcome if nothing further happens. */
  private InputOutcome getDefaultOutcome() {
    if (isAnswered) {
      return InputOutcome.APPLIED;
    } else if (work.isPending() || work.hasLateTimer()) {
      return UNFINISHED;
    }
    return hasEffect ? InputOutcome.APPLIED : UNANSWERED;
  }

  /** Runs a callback of the {@link InputWork}. */
  void runContinuation(Runnable callback) {
    if (outcome != null) {
      callback.run();
      return;
    }
    InputWork outer = host.swapWork(work);
    try {
      callback.run();
    } finally {
      host.swapWork(outer);
    }
    hasEffect = true;
    host.holdOutputs();
  }

  void handleWorkEnd() {
    if (waitingSession != null && !isRequest()) {
      endWait(getDefaultOutcome());
    }
  }

  private @Nullable M tryDecodeMessage() {
    Codec<M> codec = activation.getKind().messageCodec();
    if (header.type() != InputHeader.Type.STORED_INPUT) {
      return activation.tryDecode(codec, payload);
    }
    WireReader reader = new WireReader().wrap(payload);
    byte[] schema = reader.readBytes();
    byte[] message = reader.readRawBytes(reader.getRemaining());
    String conflict = StoredValues.findConflict(message, schema, codec);
    if (conflict != null) {
      activation.executor.codecFailure = conflict;
      return null;
    }
    return activation.tryDecode(codec, message);
  }

  private String describeCodecFailure() {
    return "the host cannot decode the message: " + activation.executor.codecFailure;
  }

  private void runHandler(InputSession session, M message) {
    // A key's repeat is unknown without a reply in any case.
    InputWork outer = host.swapWork(header.origin() == InputHeader.Origin.KEY ? null : work);
    try {
      hasEffect = host.runHandler(message, this);
      if (header.origin() == InputHeader.Origin.KEY && !hasEffect && !isAnswered) {
        host.deferKeyedCall(streamId);
      }
      boolean hasOutput = host.holdOutputs();
      if (hasOutput && isFromActor()) {
        host.requireStore();
      }
      hasEffect |= hasOutput && !isFromActor();
      // Confirming it would lose what a later callback was to do. Repeating it until then could
      // apply it twice.
      if (isFromActor() && !hasEffect && !isAnswered) {
        throw new IllegalStateException(
            "onMessage has neither changed the state nor answered a durable message. Such a message takes effect in onMessage itself, so save there what remains to be done");
      }
    } catch (ThreadAbandonedError nodeFailure) {
      throw nodeFailure;
    } catch (Throwable failure) {
      outcome = InputOutcome.createUnknown(Scope.truncateCause(FailureText.describe(failure)));
      if (host instanceof MemoryHost) {
        // An activation that now holds its state keeps its sessions too.
        getTable().addOutcome(streamId, session, header.sequence(), outcome);
      }
      sendAck(InputAck.Type.FAILED, 0, outcome);
      throw failure;
    } finally {
      host.swapWork(outer);
    }
  }

  private void decideOutcome(InputSession session, InputOutcome decided) {
    outcome = decided;
    getTable().addOutcome(streamId, session, header.sequence(), decided);
    sendWhenSaved(InputAck.Type.DECIDED, decided);
  }

  private void sendWhenSaved(InputAck.Type type, InputOutcome sent) {
    if (isFromActor()) {
      // The sender forgets the message, so no loss of copies may take it back. That holds for a
      // repeat too, whose first write may have reached only a copy.
      host.sendWhenStored(() -> sendAck(type, 0, sent));
    } else {
      host.sendWhenSaved(
          () -> sendAck(type, 0, sent), header.isReplyExpected() || header.isProbe());
    }
  }

  /** The actor may learn of an acceptance only during the write, so the test follows that. */
  private void sendUnlessInDoubt(
      Predicate<SenderSessions> isInDoubt, InputAck.Type type, long sessionId) {
    host.sendWhenStored(
        () -> {
          if (isInDoubt.test(host.getSessions().getSenders())) {
            sendAck(InputAck.Type.ENDED, 0, EVICTED);
          } else {
            sendAck(type, sessionId, InputOutcome.APPLIED);
          }
        });
  }

  private void sendAck(InputAck.Type type, long sessionId, InputOutcome sent) {
    long blockerMask = type == InputAck.Type.FAILED && isFromActor() ? host.getBlockerMask() : 0;
    channel.sendEncoded(
        new InputAck(type, activation.getNanoTime(), sessionId, sent, blockerMask).encode());
  }

  private void setOutcome(InputOutcome answer) {
    if (!isRequest() && outcome != null && outcome.isSameAs(InputOutcome.APPLIED) && !isAnswered) {
      activation.reportFailure(
          activation.toString(),
          new IllegalStateException(
              "the message counted as applied when onMessage and its calls and timers had ended, so its sender does not get the later "
                  + InputAck.toFailure(answer)));
    }
    isAnswered = true;
    endWait(answer);
  }

  private void endWait(InputOutcome answer) {
    InputSession session = waitingSession;
    waitingSession = null;
    updateTimerWait();
    if (session != null && !activation.isEnded() && session.tryEndWait(header.sequence())) {
      host.markChanged();
      decideOutcome(session, answer);
    } else if (outcome == null) {
      outcome = answer;
    }
  }

  @Override
  public void send(R value) {
    activation.checkAccess();
    isAnswered = true;
    handleWorkEnd();
    if (!isRequest() || outcome != null) {
      return;
    }
    Refusal refusal = activation.encode(activation.getKind().replyCodec(), value);
    if (refusal == null) {
      setOutcome(
          new InputOutcome(InputOutcome.Type.REPLIED, "", activation.executor.takeEncoded()));
    } else {
      activation.reportFailure(
          activation.toString(),
          new IllegalArgumentException("the reply cannot be sent: " + refusal));
      setOutcome(InputOutcome.APPLIED);
    }
  }

  @Override
  public void fail(String cause) {
    activation.checkAccess();
    setOutcome(InputOutcome.createUnknown(Scope.truncateCause(cause)));
  }

  @Override
  public void refuse(Refusal reason, String detail) {
    activation.checkAccess();
    setOutcome(InputOutcome.createRefusal(reason.name(), Scope.truncateCause(detail)));
  }

  @Override
  public boolean isRequest() {
    return header.isReplyExpected();
  }
}
