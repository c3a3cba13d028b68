package io.kinetra.core.actor;

import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.ValueFormats;
import io.kinetra.core.codec.ValueTree;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records the types that an activation's handlers encode and decode. If no move calls a codec, the
 * state may contain values of any of them. A hand-over and a restore have interceptors of their
 * own.
 */
final class HandlerTypes extends CodecInterceptor {
  /** A type, with the latest value that a handler has encoded, or else decoded. */
  static final class UsedType {
    private final ValueFormats.Provider codec;
    private byte[] fingerprint = StateTypes.NO_BYTES;
    private boolean hasEncoded;

    private UsedType(ValueFormats.Provider codec) {
      this.codec = codec;
    }
  }

  private final ActorExecutor executor;

  HandlerTypes(ActorExecutor executor) {
    this.executor = executor;
  }

  @Override
  protected void handleEncoded(ValueFormats.Provider codec, WireWriter writer, int start) {
    Activation<?, ?> activation = executor.isEncoding ? null : findUndeclaredActivation();
    if (activation != null) {
      UsedType type = addType(activation, codec);
      type.hasEncoded = true;
      type.fingerprint =
          StateExport.computeFingerprint(writer.getBuffer(), start, writer.getLength() - start);
    }
  }

  @Override
  protected void handleDecoding(ValueFormats.Provider codec, WireReader reader) {
    Activation<?, ?> activation =
        executor.reader.equals(reader) ? null : findUndeclaredActivation();
    if (activation != null) {
      checkMovedState(activation, codec, reader);
      UsedType type = addType(activation, codec);
      if (!type.hasEncoded) {
        type.fingerprint = computeFingerprint(reader, codec.getSchema());
      }
    }
  }

  /** Returns the running activation, unless the type of its state is known. */
  private @Nullable Activation<?, ?> findUndeclaredActivation() {
    Activation<?, ?> activation = executor.turn == null ? null : executor.turn.getActivation();
    return activation == null
            || activation.getKind().stateCodec() != null
            || activation.getActor() instanceof SelfDescribingActor
        ? null
        : activation;
  }

  /** Returns the fingerprint of the next value in {@code reader}, without advancing it. */
  private static byte[] computeFingerprint(WireReader reader, Schema schema) {
    return StateExport.computeFingerprint(
        reader.getBuffer(), reader.getPosition(), UnknownComponents.measureValue(reader, schema));
  }

  /**
   * Throws if {@code codec} would misread the next value in {@code reader}, and that is the moved
   * state or a sender's value from within it, however the handler has unwrapped that. The restore
   * cannot know which codec a handler will choose.
   */
  private static void checkMovedState(
      Activation<?, ?> activation, ValueFormats.Provider codec, WireReader reader) {
    StateImport.Remainder remainder = activation.getExtras().importRemainder;
    List<StateTypes.Type> sentTypes = remainder == null ? List.of() : remainder.types().types();
    if (remainder == null
        || sentTypes.stream()
            .anyMatch(sent -> Arrays.equals(sent.schema(), codec.getEncodedSchema()))) {
      return;
    }
    boolean isWholeState =
        remainder.stateHash()
            == StateExport.computeHash(
                reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    List<List<String>> conflicts =
        sentTypes.stream()
            .filter(sent -> isValueOf(sent, reader, isWholeState))
            .filter(sent -> isWholeState || isMisreadValue(activation, codec, sent, reader))
            .map(sent -> codec.getFormats().compareWithWriter(sent.schema()).getConflicts())
            .toList();
    if (conflicts.isEmpty() || conflicts.stream().anyMatch(List::isEmpty)) {
      return;
    }
    String refusal = "this release would misread it: " + conflicts.get(0).get(0);
    // Earlier handlers may have changed other parts of a wrapped state.
    byte[] state =
        isWholeState
            ? Arrays.copyOfRange(
                reader.getBuffer(),
                reader.getPosition(),
                reader.getPosition() + reader.getRemaining())
            : runUnobserved(Objects.requireNonNull(activation.getActor())::saveState);
    throw state == null
        ? new IncompatibleSchemaException("the moved state is refused: " + refusal)
        : UndecodedActor.refuseState(activation, state, refusal);
  }

  private static boolean isValueOf(StateTypes.Type sent, WireReader reader, boolean isWholeState) {
    if (isWholeState) {
      return UnknownComponents.measureValue(reader, Schema.fromBytes(sent.schema()))
          == reader.getRemaining();
    }
    int length =
        sent.fingerprint().length == 0 ? 0 : new WireReader().wrap(sent.fingerprint()).readVarInt();
    return length > 0
        && length <= reader.getRemaining()
        && Arrays.equals(
            sent.fingerprint(),
            StateExport.computeFingerprint(reader.getBuffer(), reader.getPosition(), length));
  }

  /**
   * Equal bytes do not prove a common origin: {@code Position(0, 0)} has those of {@code
   * Velocity(0, 0)}. So a component that both types have must change its value, and the bytes must
   * have no other known source.
   */
  private static boolean isMisreadValue(
      Activation<?, ?> activation,
      ValueFormats.Provider codec,
      StateTypes.Type sent,
      WireReader reader) {
    int length = new WireReader().wrap(sent.fingerprint()).readVarInt();
    byte[] value =
        Arrays.copyOfRange(reader.getBuffer(), reader.getPosition(), reader.getPosition() + length);
    return ValueTree.hasDifferentComponent(
            Schema.fromBytes(sent.schema()), codec.getSchema(), value)
        && !hasEncoded(activation, codec, sent.fingerprint())
        && !(activation.getRunningInput() instanceof Input.Message message
            && new String(message.getPayload(), StandardCharsets.ISO_8859_1)
                .contains(new String(value, StandardCharsets.ISO_8859_1)));
  }

  private static boolean hasEncoded(
      Activation<?, ?> activation, ValueFormats.Provider codec, byte[] fingerprint) {
    return activation.getExtras().handlerTypes.stream()
        .anyMatch(
            used ->
                used.hasEncoded
                    && Arrays.equals(used.fingerprint, fingerprint)
                    && Arrays.equals(used.codec.getEncodedSchema(), codec.getEncodedSchema()));
  }

  private static UsedType addType(Activation<?, ?> activation, ValueFormats.Provider codec) {
    Activation.Extras extras = activation.getExtras();
    for (UsedType known : extras.handlerTypes) {
      if (Arrays.equals(known.codec.getEncodedSchema(), codec.getEncodedSchema())) {
        return known;
      }
    }
    UsedType type = new UsedType(codec);
    List<UsedType> types = new ArrayList<>(extras.handlerTypes);
    types.add(type);
    extras.handlerTypes = List.copyOf(types);
    return type;
  }

  /** Returns these types, and those that arrived with the state and that no handler has used. */
  static StateTypes listTypes(Activation<?, ?> activation) {
    Activation.Extras extras = activation.getExtras();
    List<StateTypes.Type> types = new ArrayList<>();
    for (UsedType used : extras.handlerTypes) {
      types.add(
          new StateTypes.Type(
              used.codec.getFormats().getClassName(),
              used.codec.getEncodedSchema(),
              used.fingerprint));
    }
    if (extras.importRemainder != null) {
      for (StateTypes.Type sent : extras.importRemainder.types().types()) {
        if (types.stream().noneMatch(own -> own.className().equals(sent.className()))) {
          types.add(sent);
        }
      }
    }
    return new StateTypes(types, /* isTyped= */ false, StateTypes.NO_BYTES);
  }
}
