package io.kinetra.core.actor;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Owner;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.StreamStamp;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One reason to run the code of an activation, or a callback of the node. */
public abstract class Input {
  /** The memory that an input takes beyond its payload, roughly. */
  static final int OVERHEAD_BYTES = 192;

  /** Since when the input has waited on this node. */
  public long queuedNanos;

  /** The memory that this input holds while it waits. */
  public int size = OVERHEAD_BYTES;

  Input() {}

  /**
   * Returns whether somebody may wait for this input: it is no one-way message, update or timer.
   */
  public final boolean isAwaited() {
    return this instanceof Message message
        ? message.isRequest()
        : !(this instanceof Expiry || this instanceof Update);
  }

  /** Returns whether this input is never in a mailbox, because it goes before all others. */
  public final boolean isUrgent() {
    return this instanceof Suspend
        || this instanceof Resume
        || (this instanceof Stop stop && stop.reason == StopReason.LOST)
        || (this instanceof ClaimCheck check && check.cause == ClaimCheck.Cause.REFUSAL);
  }

  /** Returns whether a write to the checkpoint store, or a restore, waits for this input. */
  public final boolean isForStore() {
    return this instanceof Call<?> call
        ? call.isStoreCall()
        : this instanceof Expiry expiry
            && StoreClaim.Task.class.isAssignableFrom(expiry.timer.getCallbackClass());
  }

  /** Returns whether this input waits while the actor holds its messages. */
  final boolean isGated() {
    return this instanceof Message || (this instanceof HandOver handOver && !handOver.isRelease);
  }

  /** A {@code tell} or an {@code ask}. The data loop's subclass adds the return path. */
  public static class Message extends Input {
    private final byte[] payload;
    private final boolean isRequest;

    /** Whether the handler of this request has returned without a reply. */
    public boolean isReplyDeferred;

    public Message(byte[] payload, boolean isRequest) {
      size += payload.length;
      this.payload = payload;
      this.isRequest = isRequest;
    }

    public final byte[] getPayload() {
      return payload;
    }

    public final boolean isRequest() {
      return isRequest;
    }

    /** Returns the stream for which a node has sent this message, or null. */
    public @Nullable StreamStamp getStamp() {
      return null;
    }

    /** Returns the header of a numbered input, or null. */
    public final @Nullable InputHeader getInputHeader() {
      StreamStamp stamp = getStamp();
      return stamp == null ? null : stamp.input();
    }

    /**
     * Returns how long the caller waits if that is not {@code actor.request_timeout}, or else 0.
     */
    public long getTimeoutNanos() {
      return 0;
    }
  }

  /** The first input; {@code state} is that of the previous host. */
  public static final class Start extends Input {
    public final StartReason reason;
    public final byte @Nullable [] state;

    /** The content of the {@link StoreClaim} that has moved with {@code state}. */
    public final byte @Nullable [] claim;

    /** Null without {@code state}, and in a recording of 0.3.0 or earlier. */
    public final @Nullable StateArrival arrival;

    /** Whether the message that has started the actor only closes a durable sender's session. */
    public boolean isForClose;

    /** See {@link StoreClaim#epochNumber}. It is 0 unless the kind is durable. */
    public long storeEpochNumber;

    public Start(StartReason reason, byte @Nullable [] state, byte @Nullable [] claim) {
      this(reason, state, claim, null);
    }

    public Start(
        StartReason reason,
        byte @Nullable [] state,
        byte @Nullable [] claim,
        @Nullable StateArrival arrival) {
      this.arrival = arrival;
      size += state == null ? 0 : state.length;
      this.claim = claim;
      this.reason = reason;
      this.state = state;
    }
  }

  /** The node's lease has lapsed. */
  public static final class Suspend extends Input {}

  /** The lease is back, and the name had no other owner. */
  public static final class Resume extends Input {}

  /** The store may no longer have what this activation has claimed or saved. */
  public static final class ClaimCheck extends Input {
    /** Why the check is due. */
    public enum Cause {
      /** An activation on another side of a split may have taken the {@link StoreClaim}. */
      MERGE,
      /** The same, but the check makes one attempt and holds no message. */
      PERIOD,
      /** An operator has accepted a database that may lack saves. */
      ACCEPTANCE,
      /** A member of release 0.4.0 has reported an epoch, which may be an acceptance. */
      POSSIBLE_ACCEPTANCE,
      /** An acceptance may follow, and the activation is about to be asked to move. */
      DOUBT,
      /** The node refuses its database, which an operator may accept. */
      REFUSAL
    }

    public final Cause cause;

    /** The store's epoch that has begun with an acceptance or precedes a refusal, and else 0. */
    public final long acceptedNumber;

    private final Consumer<ActorContext<?, ?>> sessionOpener;

    /** See {@link FencedStores#openSession} for {@code sessionOpener}. */
    public ClaimCheck(Cause cause, Consumer<ActorContext<?, ?>> sessionOpener) {
      this(cause, 0, sessionOpener);
    }

    public ClaimCheck(
        Cause cause, long acceptedNumber, Consumer<ActorContext<?, ?>> sessionOpener) {
      this.cause = cause;
      this.acceptedNumber = acceptedNumber;
      this.sessionOpener = sessionOpener;
    }

    void checkClaim(ActorContext<?, ?> context) {
      sessionOpener.accept(context);
      StoreClaim claim = context.getLocal(StoreClaim.class, StoreClaim::new);
      claim.epochNumber = Math.max(claim.epochNumber, acceptedNumber);
      switch (cause) {
        case MERGE -> claim.checker.run();
        case PERIOD -> claim.periodicChecker.run();
        case ACCEPTANCE, POSSIBLE_ACCEPTANCE ->
            claim.acceptanceListener.accept(cause == Cause.ACCEPTANCE);
        case DOUBT -> claim.doubtListener.run();
        case REFUSAL -> claim.refusalListener.run();
      }
    }
  }

  /** Ends the activation without saving its state. */
  public static final class Stop extends Input {
    public final StopReason reason;
    public final @Nullable Owner winner;

    /** The store's epoch if the store may lack this activation's saves, and otherwise 0. */
    public long doubtedEpochNumber;

    public Stop(StopReason reason, @Nullable Owner winner) {

      this.reason = reason;
      this.winner = winner;
    }
  }

  /** Ends the wait of {@code handOver}, unless it has been answered. */
  public static final class HandOverTimeout extends Input {
    public final HandOver handOver;

    public HandOverTimeout(HandOver handOver) {

      this.handOver = handOver;
    }
  }

  /** The deadline of {@code timer} has passed. */
  public static final class Expiry extends Input {
    public final Timer timer;

    public Expiry(Timer timer) {

      this.timer = timer;
    }
  }

  /** The host has accepted {@code watch}; a null {@code owner} is the end of the watch instead. */
  public static final class WatchChange extends Input {
    public final Watch<?> watch;
    public final @Nullable Owner owner;

    public WatchChange(Watch<?> watch, @Nullable Owner owner) {

      this.watch = watch;
      this.owner = owner;
    }
  }

  /** An update that the watched activation has published. */
  public static final class Update extends Input {
    public final Watch<?> watch;
    public final long fencingToken;
    public final long sequence;
    public final byte[] payload;

    public Update(Watch<?> watch, long fencingToken, long sequence, byte[] payload) {
      size += payload.length;
      this.watch = watch;
      this.fencingToken = fencingToken;
      this.sequence = sequence;
      this.payload = payload;
    }
  }
}
