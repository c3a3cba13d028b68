package io.kinetra.recording.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.Watch;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One output of an activation, in a form that all types share.
 *
 * @param isAccepted what {@code tell} returned
 * @param handle the number of the request, call, timer or watch; see {@link Handles}
 * @param number a timer's due time, a pinned token or a token floor
 * @param label an effect's name, a call's key, a reason or an exception's class
 * @param detail text that may differ between two equal runs, such as a stack trace
 */
@SuppressWarnings("ArrayRecordComponent") // Compared only by matches.
public record RecordedOutput(
    Type type,
    boolean isAccepted,
    long handle,
    byte[] payload,
    @Nullable ActorKey target,
    long number,
    String label,
    String detail) {
  /** The file stores the index, so new types are only ever appended. */
  public enum Type {
    REPLY,
    PUBLISH,
    TELL,
    ASK,
    CREATE,
    CREATE_LOCALLY,
    LOOKUP,
    EFFECT,
    WATCH,
    REJECTION,
    TIMER,
    CANCEL,
    STOP,
    EXCEPTION,
    TOKEN_FLOOR,
    STOPPING,
    /** The payload is an {@code InputAck}. */
    INPUT_ACK
  }

  private static final List<Type> TYPES = List.of(Type.values());
  private static final byte[] NO_BYTES = {};

  /** Returns whether {@link #of} may add a handle, or end a request without an answer. */
  static boolean needsHandles(Output output) {
    return output instanceof Output.StartTimer
        || output instanceof Call
        || output instanceof Watch
        || output instanceof Output.Rejection;
  }

  /** Returns null for an output that says nothing about the actor's own code. */
  public static @Nullable RecordedOutput of(Output output, boolean isAccepted, Handles handles) {
    if (output instanceof Output.Answer answer) {
      Type type = answer.request().getInputHeader() == null ? Type.REPLY : Type.INPUT_ACK;
      return ofPayload(type, handles.remove(answer.request()), answer.payload(), "", "");
    } else if (output instanceof Output.Publish publish) {
      return ofPayload(Type.PUBLISH, Handles.NONE, publish.payload(), "", "");
    } else if (output instanceof Output.Tell tell) {
      return ofTarget(Type.TELL, isAccepted, Handles.NONE, tell.payload(), tell.target());
    } else if (output instanceof Output.StartTimer start) {
      return new RecordedOutput(
          Type.TIMER, true, handles.add(start.timer()), NO_BYTES, null, start.dueNanos(), "", "");
    } else if (output instanceof Call<?> call) {
      return call.type == Call.Type.EFFECT
          ? ofPayload(Type.EFFECT, handles.add(call), call.payload, call.getEffect().name(), "")
          : new RecordedOutput(
              Type.valueOf(call.type.name()),
              true,
              handles.add(call),
              call.payload,
              call.getTarget().key(),
              call.getTarget().pinnedToken(),
              describeKey(call.stamp),
              "");
    }
    return ofRareOutput(output, handles);
  }

  /** Returns the hash of the idempotency key in {@code stamp}, or the empty string. */
  public static String describeKey(@Nullable StreamStamp stamp) {
    InputHeader input = stamp == null ? null : stamp.input();
    return stamp != null && input != null && input.origin() == InputHeader.Origin.KEY
        ? "key #" + HexFormat.of().toHexDigits(stamp.streamId())
        : "";
  }

  /** Returns this output as releases up to 0.4.0 record it. */
  public RecordedOutput withoutKey() {
    return type == Type.ASK
        ? new RecordedOutput(type, isAccepted, handle, payload, target, number, "", detail)
        : this;
  }

  private static @Nullable RecordedOutput ofRareOutput(Output output, Handles handles) {
    if (output instanceof Watch<?> watch) {
      return ofTarget(Type.WATCH, true, handles.add(watch), NO_BYTES, watch.getTarget());
    } else if (output instanceof Output.Cancel cancel) {
      return ofPayload(Type.CANCEL, handles.remove(cancel.subscription()), NO_BYTES, "", "");
    } else if (output instanceof Output.Rejection rejection) {
      String reason =
          rejection.outcome() instanceof Outcome.Refused<?> refused
              ? refused.reason().name()
              : "UNKNOWN";
      return ofPayload(Type.REJECTION, handles.remove(rejection.request()), NO_BYTES, reason, "");
    } else if (output instanceof Output.Stopped stopped) {
      return ofStop(Type.STOP, stopped.reason(), stopped.state());
    } else if (output instanceof Output.Stopping stopping) {
      return ofStop(Type.STOPPING, stopping.reason(), stopping.state());
    } else if (output instanceof Output.Failure failure) {
      return ofPayload(
          Type.EXCEPTION,
          Handles.NONE,
          NO_BYTES,
          failure.failure().getClass().getName(),
          StackTraces.format(failure.failure()));
    }
    return output instanceof Output.RaiseTokenFloor floor
        ? new RecordedOutput(
            Type.TOKEN_FLOOR, true, Handles.NONE, NO_BYTES, null, floor.token(), "", "")
        : null;
  }

  private static RecordedOutput ofStop(Type type, StopReason reason, byte @Nullable [] state) {
    return ofPayload(
        type, Handles.NONE, Objects.requireNonNullElse(state, NO_BYTES), reason.name(), "");
  }

  private static RecordedOutput ofPayload(
      Type type, long handle, byte[] payload, String label, String detail) {
    return new RecordedOutput(type, true, handle, payload, null, 0, label, detail);
  }

  private static RecordedOutput ofTarget(
      Type type, boolean isAccepted, long handle, byte[] payload, ActorRef<?, ?> target) {
    return new RecordedOutput(
        type, isAccepted, handle, payload, target.key(), target.pinnedToken(), "", "");
  }

  /** Returns whether the actor did the same in both. */
  public boolean matches(RecordedOutput other) {
    return matchesExceptPayload(other) && Arrays.equals(payload, other.payload);
  }

  public boolean matchesExceptPayload(RecordedOutput other) {
    return type == other.type
        && handle == other.handle
        && Objects.equals(target, other.target)
        && number == other.number
        && label.equals(other.label);
  }

  /** A reply and an update, which are most outputs, end after their payload. */
  @SuppressWarnings("EnumOrdinal") // The declaration order is the file format.
  void write(WireWriter writer) {
    writer.writeByte(type.ordinal()).writeVarLong(handle).writeBytes(payload);
    if (type != Type.REPLY && type != Type.PUBLISH) {
      writer.writeBoolean(isAccepted).writeBoolean(target != null);
      if (target != null) {
        target.write(writer);
      }
      writer.writeSignedVarLong(number);
      if (!label.isEmpty()) {
        writer.writeString(label).writeString(detail);
      }
    }
  }

  public static RecordedOutput read(WireReader reader) {
    Type type = reader.readChoice(TYPES);
    long handle = reader.readVarLong();
    byte[] payload = reader.readBytes();
    if (reader.getRemaining() == 0) {
      return ofPayload(type, handle, payload, "", "");
    }
    return new RecordedOutput(
        type,
        reader.readBoolean(),
        handle,
        payload,
        reader.readBoolean() ? ActorKey.read(reader) : null,
        reader.readSignedVarLong(),
        reader.getRemaining() == 0 ? "" : reader.readString(),
        reader.getRemaining() == 0 ? "" : reader.readString());
  }
}
