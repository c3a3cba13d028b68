package io.kinetra.core.data.stream;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.InputAck;
import io.kinetra.core.actor.NodeScope;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends one stream's numbered inputs to an actor until each has its outcome. It runs in a node's
 * scope, and keeps nothing that the client cannot give to another node. Each transmission is a
 * request, so routing ends it and no timeout is needed here.
 *
 * <pre>
 * OPENING   the session is opened            FLOWING
 * PROBING   the first input is decided       FLOWING
 * any       a transmission is not decided    WAITING
 * WAITING   none is pending, and a backoff   OPENING without a session, else PROBING; ENDED after a lasting refusal
 * </pre>
 */
public final class InputSender<M> {
  /** Runs on the node's data loop. */
  public interface Listener {
    /**
     * The client must know {@code sessionId} before it sends an input, so that a repeat names the
     * same session.
     */
    void onOpened(long sessionId);

    /** Runs once for each input, in their order. */
    void onOutcome(long sequence, boolean isReplyExpected, InputOutcome outcome, long fencingToken);

    /**
     * Runs last. Inputs below {@code firstUnapplied} that have no outcome are unknown.
     *
     * @param refusal null if the session has ended, and another may take the remaining inputs
     */
    void onEnded(long firstUnapplied, Outcome.@Nullable Refused<?> refusal);
  }

  /**
   * Where a client's stream continues.
   *
   * @param callerId the hash by which an actor limits the sessions of one caller
   * @param sessionId 0 to open a session
   * @param firstUnsent earlier nodes may have sent the inputs below it
   */
  public record Position(
      long streamId, int callerId, long sessionId, long firstUnconfirmed, long firstUnsent) {}

  /**
   * What a client says of one input.
   *
   * @param expiryNanos a time on this node's clock, or {@link #NO_EXPIRY}
   */
  public record Options(long firstUnconfirmed, boolean isReplyExpected, long expiryNanos) {}

  public static final long NO_EXPIRY = Long.MAX_VALUE;

  private static final int MAX_PENDING_COUNT = 256;
  private static final long MIN_BACKOFF_NANOS = 10_000_000;
  private static final long MAX_BACKOFF_NANOS = 200_000_000;

  /** An input that was the only pending one in this many failures of its actor is given up. */
  private static final int MAX_FAILURE_COUNT = 3;

  private static final byte[] NO_PAYLOAD = {};

  private enum State {
    OPENING,
    PROBING,
    FLOWING,
    WAITING,
    ENDED
  }

  private static final class Entry {
    final long sequence;
    final Options options;
    InputHeader.Type type = InputHeader.Type.INPUT;
    byte[] payload = NO_PAYLOAD;

    /** Set while an earlier input lacks its outcome. */
    @Nullable InputOutcome outcome;

    int failureCount;

    Entry(long sequence, Options options) {
      this.sequence = sequence;
      this.options = options;
    }

    /** Only the actor can tell whether an earlier transmission was applied, so it decides. */
    void substituteOutcome(InputOutcome substitute) {
      type = InputHeader.Type.SUBSTITUTE;
      payload = substitute.write(new WireWriter(64)).toByteArray();
    }
  }

  private final NodeScope scope;
  private final ActorRef<M, ?> target;
  private final Position position;
  private final Listener listener;

  /** The inputs whose outcome has not been reported. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(2);

  /** The end of {@link #entries} that this round has not sent. */
  private final ArrayDeque<Entry> unsentEntries = new ArrayDeque<>(2);

  private State state = State.WAITING;
  private long sessionId;
  private long nextSequence;
  private long firstUnconfirmed;

  /** No input from this sequence on can have been applied, except by a pending transmission. */
  private long firstUnapplied;

  private int pendingCount;
  private int openFailureCount;
  private long backoffNanos;
  private long hostToken;
  private ClockBound hostClock = new ClockBound();
  private boolean isPaused;

  /** Whether the backoff has ended during a pause. */
  private boolean isRoundDue;

  /** What ends this sender once no transmission is pending. */
  private @Nullable Runnable ending;

  /** Starts to open or resume the session; {@code system} is that of a node's task. */
  public InputSender(
      ActorSystem system, ActorRef<M, ?> target, Position position, Listener listener) {
    scope = (NodeScope) system;
    this.target = target;
    this.position = position;
    this.listener = listener;
    sessionId = position.sessionId();
    nextSequence = position.firstUnconfirmed();
    firstUnconfirmed = position.firstUnconfirmed();
    firstUnapplied = position.firstUnsent();
    startRound();
  }

  /** Adds the input with the next sequence. */
  public void addInput(M message, Options options) {
    Outcome<byte[]> encoded = scope.encodeMessage(target, message);
    if (encoded instanceof Outcome.Ok<byte[]> ok) {
      Entry entry = new Entry(nextSequence++, options);
      entry.payload = ok.value();
      addEntry(entry);
    } else {
      addRefusal(
          InputOutcome.createRefusal(((Outcome.Refused<?>) encoded).reason().name(), ""), options);
    }
  }

  /**
   * Adds an input with the next sequence that ends in {@code refusal}, unless another node has had
   * it applied.
   */
  public void addRefusal(InputOutcome refusal, Options options) {
    Entry entry = new Entry(nextSequence++, options);
    entry.substituteOutcome(refusal);
    addEntry(entry);
  }

  /** A paused sender starts no transmission, but reports the outcomes of the pending ones. */
  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    if (isRoundDue) {
      startRound();
    } else {
      sendEntries();
    }
  }

  /** Stops without a further callback. The session stays, for the client's next connection. */
  public void stop() {
    state = State.ENDED;
    entries.clear();
    unsentEntries.clear();
  }

  /** Stops, and asks the last known activation to drop the session, which otherwise expires. */
  public void closeSession() {
    if (state != State.ENDED && sessionId != 0 && hostToken != 0) {
      InputHeader header =
          new InputHeader(InputHeader.Type.CLOSE, sessionId, 0, 0, false, false, null);
      scope.sendInput(
          target.pinTo(hostToken),
          new StreamStamp(position.streamId(), header),
          NO_PAYLOAD,
          unused -> {});
    }
    stop();
  }

  private void addEntry(Entry entry) {
    if (state != State.ENDED) {
      firstUnconfirmed =
          Math.max(
              firstUnconfirmed,
              Math.min(entry.options.firstUnconfirmed(), getFirstUndecided(entry.sequence)));
      entries.add(entry);
      unsentEntries.add(entry);
      sendEntries();
    }
  }

  private long getFirstUndecided(long defaultSequence) {
    return entries.isEmpty() ? defaultSequence : entries.element().sequence;
  }

  private void startRound() {
    isRoundDue = isPaused;
    if (state != State.WAITING || isPaused) {
      return;
    }
    if (sessionId == 0) {
      state = State.OPENING;
      sendHeader(
          new InputHeader(
              InputHeader.Type.OPEN,
              position.callerId(),
              firstUnconfirmed,
              firstUnconfirmed,
              false,
              true,
              null),
          null);
    } else {
      state = State.PROBING;
      unsentEntries.clear();
      entries.stream().filter(entry -> entry.outcome == null).forEach(unsentEntries::add);
      sendEntries();
    }
  }

  private void sendEntries() {
    int maxCount = state == State.FLOWING ? MAX_PENDING_COUNT : state == State.PROBING ? 1 : 0;
    while (!isPaused && pendingCount < maxCount && !unsentEntries.isEmpty()) {
      Entry entry = unsentEntries.remove();
      if (entry.type == InputHeader.Type.INPUT
          && scope.getNanoTime() > entry.options.expiryNanos()) {
        entry.substituteOutcome(InputOutcome.EXPIRED);
      }
      sendHeader(
          new InputHeader(
              entry.type,
              sessionId,
              entry.sequence,
              firstUnconfirmed,
              entry.options.isReplyExpected(),
              state == State.PROBING,
              convertExpiry(entry)),
          entry);
    }
  }

  private InputHeader.@Nullable Expiry convertExpiry(Entry entry) {
    long expiryNanos = entry.options.expiryNanos();
    if (expiryNanos == NO_EXPIRY || entry.type != InputHeader.Type.INPUT) {
      return null;
    }
    return hostClock.isFresh(scope.getNanoTime())
        ? new InputHeader.Expiry(hostToken, hostClock.convertTime(expiryNanos))
        : new InputHeader.Expiry(0, 0);
  }

  /** {@code entry} is null for the open. */
  private void sendHeader(InputHeader header, @Nullable Entry entry) {
    pendingCount++;
    scope.sendInput(
        target,
        new StreamStamp(position.streamId(), header),
        entry == null ? NO_PAYLOAD : entry.payload,
        outcome -> handleOutcome(entry, header.isProbe(), outcome));
  }

  private void handleOutcome(@Nullable Entry entry, boolean isProbe, Outcome<byte[]> outcome) {
    pendingCount--;
    if (state == State.ENDED) {
      return;
    }
    if (outcome instanceof Outcome.Ok<byte[]> ok) {
      handleAck(entry, InputAck.decode(ok.value()), ok.fencingToken());
    } else if (outcome instanceof Outcome.Refused<byte[]> refused) {
      state = State.WAITING;
      handleRefusal(refused);
    } else {
      state = State.WAITING;
      handleUnknown(entry, isProbe, (Outcome.Unknown<byte[]>) outcome);
    }
    if (state != State.WAITING) {
      sendEntries();
    } else if (pendingCount == 0 && ending != null) {
      ending.run();
      stop();
    } else if (pendingCount == 0) {
      scope.schedule(backoffNanos, this::startRound);
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, 2 * backoffNanos));
    }
  }

  private void handleAck(@Nullable Entry entry, InputAck ack, long fencingToken) {
    if (fencingToken != hostToken) {
      hostToken = fencingToken;
      hostClock = new ClockBound();
      backoffNanos = 0;
    }
    long nowNanos = scope.getNanoTime();
    hostClock.addSample(ack.hostNanos() - nowNanos, nowNanos);
    switch (ack.type()) {
      case OPENED -> {
        sessionId = ack.sessionId();
        state = State.FLOWING;
        listener.onOpened(sessionId);
      }
      case DECIDED -> {
        markSent(Objects.requireNonNull(entry));
        entry.outcome = ack.outcome();
        state = state == State.PROBING ? State.FLOWING : state;
        reportOutcomes();
      }
      case FAILED -> {
        markSent(Objects.requireNonNull(entry));
        entry.substituteOutcome(ack.outcome());
        state = State.WAITING;
      }
      case REPEAT -> state = State.WAITING;
      case ENDED -> {
        state = State.WAITING;
        ending = this::reportSessionEnd;
      }
    }
  }

  private void handleRefusal(Outcome.Refused<?> refused) {
    switch (refused.reason()) {
      // This node knows the kind, so UNKNOWN_KIND means that its hosts are down.
      case UNAVAILABLE, OVERLOADED, QUARANTINED, UNKNOWN_KIND -> {}
      default -> ending = () -> reportRefusal(refused);
    }
  }

  private void handleUnknown(@Nullable Entry entry, boolean isProbe, Outcome.Unknown<?> unknown) {
    if (entry == null) {
      if (unknown.isFailure() && ++openFailureCount >= MAX_FAILURE_COUNT) {
        ending = () -> reportRefusal(new Outcome.Refused<>(Refusal.START_FAILED, unknown.cause()));
      }
      return;
    }
    markSent(entry);
    // Such an input may leave a state that cannot be written, or on which a later callback throws.
    if (isProbe && unknown.isFailure() && ++entry.failureCount >= MAX_FAILURE_COUNT) {
      entry.substituteOutcome(InputOutcome.createUnknown(unknown.cause()));
    }
  }

  private void markSent(Entry entry) {
    firstUnapplied = Math.max(firstUnapplied, entry.sequence + 1);
  }

  private void reportOutcomes() {
    while (!entries.isEmpty() && entries.element().outcome != null) {
      Entry entry = entries.remove();
      backoffNanos = 0;
      listener.onOutcome(
          entry.sequence,
          entry.options.isReplyExpected(),
          Objects.requireNonNull(entry.outcome),
          hostToken);
    }
  }

  private void reportRefusal(Outcome.Refused<?> refusal) {
    listener.onEnded(firstUnapplied, refusal);
  }

  /**
   * If the actor may have lost an input, its successor gets none of those that were made before the
   * client learns that.
   */
  private void reportSessionEnd() {
    boolean isInDoubt = firstUnapplied > getFirstUndecided(nextSequence);
    listener.onEnded(isInDoubt ? Math.max(firstUnapplied, nextSequence) : firstUnapplied, null);
  }
}
