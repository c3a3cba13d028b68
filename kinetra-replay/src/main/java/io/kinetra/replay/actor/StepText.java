package io.kinetra.replay.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.InputAck;
import io.kinetra.core.actor.Output;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.WireReader;
import io.kinetra.recording.actor.Handles;
import io.kinetra.recording.actor.RecordedInput;
import io.kinetra.recording.actor.RecordedOutput;
import io.kinetra.trace.Records;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes inputs and outputs with the application's codecs. */
final class StepText {
  private final Map<Integer, ActorKind<?, ?>> kindsById = new HashMap<>();
  private final Map<String, Effect<?, ?>> effectsByName = new HashMap<>();

  StepText(ApplicationCatalog catalog) {
    catalog.getKinds().forEach(this::addKind);
    catalog.getEffects().forEach(effect -> effectsByName.put(effect.name(), effect));
  }

  /**
   * Learns the codecs of a kind or an effect that the actor calls and its application does not
   * host.
   */
  void learnCodecs(Output output) {
    if (output instanceof Output.Tell tell) {
      addKind(tell.target().kind());
    } else if (output instanceof Call<?> call && call.type == Call.Type.EFFECT) {
      effectsByName.put(call.getEffect().name(), call.getEffect());
    } else if (output instanceof Call<?> call && !isNumbered(call)) {
      addKind(call.getTarget().kind());
    }
  }

  String describeInput(
      ActorKind<?, ?> kind, RecordedInput.Type type, @Nullable Input input, long handle) {
    if (input instanceof Input.Message message) {
      return describeDelivery(kind, message);
    } else if (input instanceof Input.Start start) {
      return "start ("
          + Records.formatConstant(start.reason)
          + ")"
          + (start.state == null ? "" : " with the previous host's state");
    } else if (input instanceof Input.Stop stop) {
      return "stop ("
          + Records.formatConstant(stop.reason)
          + ")"
          + (stop.winner == null ? "" : "; the owner is " + stop.winner.host());
    } else if (input instanceof Call<?> call) {
      return "outcome of call " + handle + ": " + describeOutcome(call);
    } else if (input instanceof Input.Update update) {
      return "update of "
          + update.watch.getTarget()
          + ": "
          + decode(update.watch.getTarget().kind().replyCodec(), update.payload);
    } else if (input instanceof Input.WatchChange change) {
      return "watch of "
          + change.watch.getTarget()
          + (change.owner == null ? " ends" : " attaches to " + change.owner.host());
    }
    return switch (type) {
      case EXPIRY -> handle == Handles.NONE ? "a cancelled timer is due" : "timer " + handle;
      case HAND_OVER -> "request to move";
      default -> Records.formatConstant(type);
    };
  }

  private String describeDelivery(ActorKind<?, ?> kind, Input.Message message) {
    InputHeader header = message.getInputHeader();
    if (header == null) {
      return (message.isRequest() ? "ask " : "tell ")
          + decode(kind.messageCodec(), message.getPayload());
    }
    return switch (header.type()) {
      case OPEN, CLOSE -> Records.formatConstant(header.type()) + " an input session";
      case SUBSTITUTE -> "input " + header.sequence() + ", which its sender has given up";
      case STORED_INPUT -> {
        WireReader reader = new WireReader().wrap(message.getPayload());
        byte[] unusedSchema = reader.readBytes();
        yield "input "
            + header.sequence()
            + " "
            + decode(kind.messageCodec(), reader.readRawBytes(reader.getRemaining()));
      }
      case INPUT ->
          "input "
              + header.sequence()
              + " "
              + decode(kind.messageCodec(), message.getPayload())
              + formatKey(RecordedOutput.describeKey(message.getStamp()));
    };
  }

  private static String formatKey(String key) {
    return key.isEmpty() ? "" : " (" + key + ")";
  }

  private String describeAck(ActorKind<?, ?> kind, InputAck ack) {
    InputOutcome outcome = ack.outcome();
    if (ack.type() != InputAck.Type.DECIDED) {
      return Records.formatConstant(ack.type());
    }
    return outcome.type() == InputOutcome.Type.REPLIED
        ? "reply " + decode(kind.replyCodec(), outcome.body())
        : (Records.formatConstant(outcome.type()) + " " + outcome.reason().toLowerCase(Locale.ROOT))
            .strip();
  }

  String describeOutput(ActorKind<?, ?> kind, RecordedOutput output, long nowNanos) {
    String type = Records.formatConstant(output.type());
    String request = output.handle() == Handles.NONE ? "" : " to request " + output.handle();
    return switch (output.type()) {
      case REPLY, PUBLISH -> type + request + " " + decode(kind.replyCodec(), output.payload());
      case INPUT_ACK ->
          "acknowledgement" + request + ": " + describeAck(kind, InputAck.decode(output.payload()));
      case TELL -> type + " " + describeMessage(output) + (output.isAccepted() ? "" : " (refused)");
      case ASK, CREATE, CREATE_LOCALLY, LOOKUP ->
          "call "
              + output.handle()
              + ": "
              + type
              + " "
              + describeMessage(output)
              + formatKey(output.label());
      case EFFECT -> {
        Effect<?, ?> effect = effectsByName.get(output.label());
        yield "call "
            + output.handle()
            + ": effect "
            + output.label()
            + " "
            + decode(effect == null ? null : effect.inputCodec(), output.payload());
      }
      case WATCH -> "watch " + output.handle() + " of " + describeMessage(output);
      case TIMER ->
          String.format(
              Locale.ROOT,
              "timer %d in %.3f ms",
              output.handle(),
              (output.number() - nowNanos) / 1e6);
      case CANCEL -> "cancel " + output.handle();
      case REJECTION -> "no reply" + request + " (" + output.label().toLowerCase(Locale.ROOT) + ")";
      case STOP, STOPPING -> type + " (" + output.label().toLowerCase(Locale.ROOT) + ")";
      case EXCEPTION -> "throw " + output.detail().lines().findFirst().orElse(output.label());
      case TOKEN_FLOOR -> "raise the token floor to " + output.number();
    };
  }

  /** Compares the decoded payloads of two outputs of one type; null if no codec is known. */
  @Nullable ValueComparison comparePayloads(
      ActorKind<?, ?> kind, RecordedOutput recorded, RecordedOutput replayed) {
    Codec<?> codec = findCodec(kind, recorded);
    return codec == null
        ? null
        : ValueComparison.compare(decodeValue(codec, recorded), decodeValue(codec, replayed));
  }

  private static @Nullable Object decodeValue(Codec<?> codec, RecordedOutput output) {
    try {
      return Codecs.fromBytes(codec, output.payload());
    } catch (RuntimeException e) {
      return output.payload();
    }
  }

  static List<String> compareFields(Map<String, String> before, Map<String, String> after) {
    return findChanges(before, after).keySet().stream()
        .map(
            path ->
                (path.isEmpty() ? "value" : path)
                    + ": "
                    + before.getOrDefault(path, "absent")
                    + " -> "
                    + after.getOrDefault(path, "absent"))
        .toList();
  }

  /** Returns the new text of each changed path, and the empty string for a removed one. */
  static Map<String, String> findChanges(Map<String, String> before, Map<String, String> after) {
    Map<String, String> changes = new LinkedHashMap<>(after);
    changes.entrySet().removeIf(field -> field.getValue().equals(before.get(field.getKey())));
    before.keySet().stream()
        .filter(path -> !after.containsKey(path))
        .forEach(path -> changes.put(path, ""));
    return changes;
  }

  private @Nullable Codec<?> findCodec(ActorKind<?, ?> kind, RecordedOutput output) {
    ActorKind<?, ?> target =
        output.target() == null ? null : kindsById.get(output.target().getKindId());
    Effect<?, ?> effect = effectsByName.get(output.label());
    return switch (output.type()) {
      case REPLY, PUBLISH -> kind.replyCodec();
      case TELL, ASK -> target == null ? null : target.messageCodec();
      case EFFECT -> effect == null ? null : effect.inputCodec();
      default -> null;
    };
  }

  private void addKind(ActorKind<?, ?> kind) {
    kindsById.put(ActorKey.computeKindId(kind.name()), kind);
  }

  private String describeMessage(RecordedOutput output) {
    ActorKey key = Objects.requireNonNull(output.target());
    ActorKind<?, ?> target = kindsById.get(key.getKindId());
    boolean hasMessage =
        output.type() == RecordedOutput.Type.TELL || output.type() == RecordedOutput.Type.ASK;
    return (target == null ? "" : target.name() + "/")
        + key.getName()
        + (hasMessage
            ? " " + decode(target == null ? null : target.messageCodec(), output.payload())
            : "");
  }

  private static boolean isNumbered(Call<?> call) {
    return call.stamp != null && call.stamp.input() != null;
  }

  private static String describeOutcome(Call<?> call) {
    if (!(call.outcome instanceof Outcome.Ok<?> ok)) {
      return String.valueOf(call.outcome);
    } else if (!(ok.value() instanceof byte[] bytes)) {
      return ValueText.format(ok.value());
    } else if (isNumbered(call)) {
      InputAck ack = InputAck.decode(bytes);
      return ack.type() + " " + ack.outcome().type();
    } else {

      return decode(
          call.type == Call.Type.EFFECT
              ? call.getEffect().outputCodec()
              : call.getTarget().kind().replyCodec(),
          bytes);
    }
  }

  private static String decode(@Nullable Codec<?> codec, byte[] payload) {
    try {
      return ValueText.format(codec == null ? payload : Codecs.fromBytes(codec, payload));
    } catch (RuntimeException e) {
      return ValueText.format(payload) + " (undecodable: " + e.getMessage() + ")";
    }
  }
}
