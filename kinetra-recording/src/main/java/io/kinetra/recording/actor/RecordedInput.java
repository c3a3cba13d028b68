package io.kinetra.recording.actor;

import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Input.ClaimCheck;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.actor.StateArrival;
import io.kinetra.core.actor.Timer;
import io.kinetra.core.actor.Watch;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.random.SeededRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One input of an activation.
 *
 * @param elapsedNanos the time since the previous input or header
 * @param wallStepNanos by how much the wall clock's offset has changed since then
 * @param body what {@link #write} puts after these fields for the type
 */
public record RecordedInput(
    Type type, boolean isReady, long elapsedNanos, long wallStepNanos, WireReader body) {
  /** The file stores the index, so new types are only ever appended. */
  public enum Type {
    TELL,
    ASK,
    START,
    SUSPEND,
    RESUME,
    STOP,
    /** A request to move, or the end of its wait. It runs no code unless the actor stops. */
    HAND_OVER,
    RESULT,
    EXPIRY,
    WATCH_CHANGE,
    UPDATE,
    CLAIM_CHECK,
    PERIODIC_CLAIM_CHECK,
    /** A numbered input, or a client's message to an actor that checks its epoch. */
    STAMPED,
    STORE_ACCEPTED,
    SAVES_IN_DOUBT,
    STORE_POSSIBLY_ACCEPTED,
    STORE_REFUSED;

    boolean isCallback() {
      return this == RESULT || this == EXPIRY || this == WATCH_CHANGE || this == UPDATE;
    }
  }

  private static final class StampedMessage extends Input.Message {
    private final StreamStamp stamp;

    StampedMessage(boolean isRequest, StreamStamp stamp, byte[] payload) {
      super(payload, isRequest);
      this.stamp = stamp;
    }

    @Override
    public StreamStamp getStamp() {
      return stamp;
    }
  }

  private static final List<Type> TYPES = List.of(Type.values());
  // The flags of a start.
  private static final int STATE_FLAG = 1;
  private static final int EPOCH_FLAG = 2;

  private static final int READY_FLAG = 0x80;

  /** The forms of an outcome. */
  private static final int BYTES = 0;

  private static final int OWNER = 1;
  private static final int REFUSED = 2;
  private static final int UNKNOWN = 3;

  public static RecordedInput read(WireReader reader) {
    int first = reader.readUnsignedByte();
    if ((first & ~READY_FLAG) >= TYPES.size()) {
      throw new MalformedMessageException("input type=" + (first & ~READY_FLAG) + " is unknown");
    }
    return new RecordedInput(
        TYPES.get(first & ~READY_FLAG),
        (first & READY_FLAG) != 0,
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader);
  }

  /**
   * Rebuilds the input. Returns null for a hand-over, and if it belongs to a call, timer or watch
   * that {@code handles} lacks; {@link #peekHandle} then says which. A start restores {@code
   * random}.
   */
  public @Nullable Input toInput(Handles handles, SeededRandom random, FencedStores stores) {
    return switch (type) {
      case TELL, ASK -> new Input.Message(body.readRawBytes(body.getRemaining()), type == Type.ASK);
      case STAMPED ->
          new StampedMessage(
              body.readBoolean(), StreamStamp.read(body), body.readRawBytes(body.getRemaining()));
      case START -> {
        random.setState(body.readLong());
        StartReason reason = StartReason.valueOf(body.readString());
        int flags = body.readUnsignedByte();
        long storeEpochNumber = (flags & EPOCH_FLAG) == 0 ? 0 : body.readVarLong();
        byte[] state = (flags & STATE_FLAG) == 0 ? null : body.readBytes();
        boolean isForClose = state == null && body.getRemaining() > 0;
        byte[] claim = body.getRemaining() == 0 ? new byte[0] : body.readBytes();
        Input.Start start =
            new Input.Start(
                reason,
                state,
                claim.length == 0 ? null : claim,
                body.getRemaining() == 0 ? null : StateArrival.read(body));
        start.isForClose = isForClose;
        start.storeEpochNumber = storeEpochNumber;
        yield start;
      }
      case SUSPEND -> new Input.Suspend();
      case RESUME -> new Input.Resume();
      case STOP -> {
        Input.Stop stop = new Input.Stop(StopReason.valueOf(body.readString()), readOwner(body));
        stop.doubtedEpochNumber = body.getRemaining() == 0 ? 0 : body.readVarLong();
        yield stop;
      }
      case CLAIM_CHECK -> new ClaimCheck(ClaimCheck.Cause.MERGE, stores::openSession);
      case PERIODIC_CLAIM_CHECK -> new ClaimCheck(ClaimCheck.Cause.PERIOD, stores::openSession);
      case STORE_ACCEPTED ->
          new ClaimCheck(
              ClaimCheck.Cause.ACCEPTANCE,
              body.getRemaining() == 0 ? 0 : body.readVarLong(),
              stores::openSession);
      case STORE_POSSIBLY_ACCEPTED ->
          new ClaimCheck(ClaimCheck.Cause.POSSIBLE_ACCEPTANCE, stores::openSession);
      case SAVES_IN_DOUBT -> new ClaimCheck(ClaimCheck.Cause.DOUBT, stores::openSession);
      case STORE_REFUSED ->
          new ClaimCheck(ClaimCheck.Cause.REFUSAL, body.readVarLong(), stores::openSession);
      case HAND_OVER -> null;
      case RESULT, EXPIRY, WATCH_CHANGE, UPDATE ->
          toCallback(handles.findObject(body.readVarLong()), handles);
    };
  }

  /** Returns the number of the call, timer or watch, without consuming the body. */
  public long peekHandle() {
    return !type.isCallback()
        ? Handles.NONE
        : new WireReader()
            .wrap(body.getBuffer(), body.getPosition(), body.getRemaining())
            .readVarLong();
  }

  private @Nullable Input toCallback(@Nullable Object source, Handles handles) {
    Input input = null;
    if (type == Type.RESULT && source instanceof Call<?> call) {
      call.setOutcome(readOutcome(body));
      input = call;
    } else if (type == Type.EXPIRY && source instanceof Timer timer) {
      input = new Input.Expiry(timer);
    } else if (type == Type.WATCH_CHANGE && source instanceof Watch<?> watch) {
      input = new Input.WatchChange(watch, readOwner(body));
    } else if (type == Type.UPDATE && source instanceof Watch<?> watch) {
      input = new Input.Update(watch, body.readVarLong(), body.readVarLong(), body.readBytes());
    }
    if (input != null) {
      takeHandle(input, handles);
    }
    return input;
  }

  /** Returns the number of the input's source, and forgets a source that has no further input. */
  private static long takeHandle(Input input, Handles handles) {
    if (input instanceof Call<?> call) {
      return handles.remove(call);
    } else if (input instanceof Input.Expiry expiry) {
      return expiry.timer.periodNanos == 0
          ? handles.remove(expiry.timer)
          : handles.find(expiry.timer);
    } else if (input instanceof Input.WatchChange change) {
      return change.owner == null ? handles.remove(change.watch) : handles.find(change.watch);
    }
    return handles.find(((Input.Update) input).watch);
  }

  static Type findType(Input input, Activation<?, ?> activation) {
    if (input instanceof Input.Message message) {
      StreamStamp stamp = message.getStamp();
      if (stamp != null && InputSessions.isChecked(activation, stamp)) {
        return Type.STAMPED;
      }
      return message.isRequest() ? Type.ASK : Type.TELL;
    } else if (input instanceof Input.Expiry) {
      return Type.EXPIRY;
    } else if (input instanceof Call) {
      return Type.RESULT;
    } else if (input instanceof Input.Update) {
      return Type.UPDATE;
    } else if (input instanceof Input.WatchChange) {
      return Type.WATCH_CHANGE;
    } else if (input instanceof Input.Start) {
      return Type.START;
    } else if (input instanceof Input.Stop) {
      return Type.STOP;
    } else if (input instanceof Input.Suspend) {
      return Type.SUSPEND;
    } else if (input instanceof ClaimCheck check) {
      return switch (check.cause) {
        case MERGE -> Type.CLAIM_CHECK;
        case PERIOD -> Type.PERIODIC_CLAIM_CHECK;
        case ACCEPTANCE -> Type.STORE_ACCEPTED;
        case POSSIBLE_ACCEPTANCE -> Type.STORE_POSSIBLY_ACCEPTED;
        case DOUBT -> Type.SAVES_IN_DOUBT;
        case REFUSAL -> Type.STORE_REFUSED;
      };
    }
    return input instanceof Input.Resume ? Type.RESUME : Type.HAND_OVER;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order is the file format.
  static void writeFields(
      WireWriter writer, Type type, boolean isReady, long elapsedNanos, long wallStepNanos) {
    writer
        .writeByte(type.ordinal() | (isReady ? READY_FLAG : 0))
        .writeSignedVarLong(elapsedNanos)
        .writeSignedVarLong(wallStepNanos);
  }

  static void write(
      WireWriter writer, Type type, Input input, Handles handles, Activation<?, ?> activation) {
    if (input instanceof Input.Message message) {
      if (type == Type.STAMPED) {
        Objects.requireNonNull(message.getStamp()).write(writer.writeBoolean(message.isRequest()));
      }
      writer.writeRawBytes(message.getPayload(), 0, message.getPayload().length);
    } else if (input instanceof Input.Start start) {
      writer
          .writeLong(activation.getRandom().getState())
          .writeString(start.reason.name())
          .writeByte(
              (start.state == null ? 0 : STATE_FLAG)
                  | (start.storeEpochNumber == 0 ? 0 : EPOCH_FLAG));
      if (start.storeEpochNumber != 0) {
        writer.writeVarLong(start.storeEpochNumber);
      }
      if (start.state != null) {
        writer.writeBytes(start.state);
      }
      // Only a start for a close has a claim, an empty one, without a state.
      if (start.claim != null || start.arrival != null || start.isForClose) {
        writer.writeBytes(start.claim == null ? new byte[0] : start.claim);
      }
      if (start.arrival != null) {
        start.arrival.write(writer);
      }
    } else if (type == Type.STORE_ACCEPTED || type == Type.STORE_REFUSED) {
      writer.writeVarLong(((ClaimCheck) input).acceptedNumber);
    } else if (input instanceof Input.Stop stop) {
      writeOwner(writer.writeString(stop.reason.name()), stop.winner);
      writer.writeVarLong(stop.doubtedEpochNumber);
    } else if (type.isCallback()) {
      writeCallback(writer.writeVarLong(takeHandle(input, handles)), input);
    }
  }

  private static void writeCallback(WireWriter writer, Input input) {
    if (input instanceof Call<?> call) {
      writeOutcome(writer, Objects.requireNonNull(call.outcome));
    } else if (input instanceof Input.WatchChange change) {
      writeOwner(writer, change.owner);
    } else if (input instanceof Input.Update update) {
      writer
          .writeVarLong(update.fencingToken)
          .writeVarLong(update.sequence)
          .writeBytes(update.payload);
    }
  }

  private static void writeOutcome(WireWriter writer, Outcome<?> outcome) {
    if (outcome instanceof Outcome.Ok<?> ok) {
      if (ok.value() instanceof Owner owner) {
        writeOwner(writer.writeByte(OWNER), owner);
      } else {
        writer.writeByte(BYTES).writeBytes((byte[]) ok.value());
      }
      writer.writeString(ok.host()).writeVarLong(ok.fencingToken());
    } else if (outcome instanceof Outcome.Refused<?> refused) {
      writer.writeByte(REFUSED).writeString(refused.reason().name()).writeString(refused.detail());
    } else if (outcome instanceof Outcome.Unknown<?> unknown) {
      writer.writeByte(UNKNOWN).writeString(unknown.cause()).writeBoolean(unknown.isFailure());
    }
  }

  private static Outcome<?> readOutcome(WireReader reader) {
    int form = reader.readUnsignedByte();
    if (form == REFUSED) {
      return new Outcome.Refused<>(Refusal.valueOf(reader.readString()), reader.readString());
    } else if (form == UNKNOWN) {
      return new Outcome.Unknown<>(reader.readString(), reader.readBoolean());
    }
    Object value = form == OWNER ? Objects.requireNonNull(readOwner(reader)) : reader.readBytes();
    return new Outcome.Ok<>(value, reader.readString(), reader.readVarLong());
  }

  private static void writeOwner(WireWriter writer, @Nullable Owner owner) {
    writer.writeBoolean(owner != null);
    if (owner != null) {
      writer
          .writeString(owner.host())
          .writeVarLong(owner.generation())
          .writeVarLong(owner.refutation())
          .writeVarLong(owner.fencingToken());
    }
  }

  private static @Nullable Owner readOwner(WireReader reader) {
    return reader.readBoolean()
        ? new Owner(
            reader.readString(), reader.readVarInt(), reader.readVarInt(), reader.readVarLong())
        : null;
  }
}
