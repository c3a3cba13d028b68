package io.kinetra.core.actor;

import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.ValueFormats;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records the types that an activation's handlers encode and decode. If no move calls a codec, the
 * state may contain values of any of them. A hand-over and a restore have interceptors of their
 * own.
 */
final class HandlerTypes extends CodecInterceptor {
  private final ActorExecutor executor;

  HandlerTypes(ActorExecutor executor) {
    this.executor = executor;
  }

  @Override
  protected void handleEncoded(ValueFormats.Provider codec, WireWriter writer, int start) {
    Activation<?, ?> activation = executor.isEncoding ? null : findUndeclaredActivation();
    if (activation != null) {
      addType(activation, codec);
    }
  }

  @Override
  protected void handleDecoding(ValueFormats.Provider codec, WireReader reader) {
    Activation<?, ?> activation =
        executor.reader.equals(reader) ? null : findUndeclaredActivation();
    if (activation != null) {
      checkMovedState(activation, codec, reader);
      addType(activation, codec);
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

  /**
   * Throws if {@code reader} has exactly the moved state, which is one value of a sender's type
   * that {@code codec} would misread. The restore cannot know which codec a handler will choose.
   */
  private static void checkMovedState(
      Activation<?, ?> activation, ValueFormats.Provider codec, WireReader reader) {
    StateImport.Remainder remainder = activation.getExtras().importRemainder;
    List<StateTypes.Type> sentTypes = remainder == null ? List.of() : remainder.types().types();
    if (remainder == null
        || sentTypes.stream()
            .anyMatch(sent -> Arrays.equals(sent.schema(), codec.getEncodedSchema()))
        || remainder.stateHash()
            != StateExport.computeHash(
                reader.getBuffer(), reader.getPosition(), reader.getRemaining())) {
      return;
    }
    byte[] state =
        Arrays.copyOfRange(
            reader.getBuffer(), reader.getPosition(), reader.getPosition() + reader.getRemaining());
    List<List<String>> conflicts =
        sentTypes.stream()
            .filter(sent -> UnknownComponents.isSingleValue(state, Schema.fromBytes(sent.schema())))
            .map(sent -> codec.getFormats().compareWithWriter(sent.schema()).getConflicts())
            .toList();
    if (!conflicts.isEmpty() && conflicts.stream().noneMatch(List::isEmpty)) {
      throw UndecodedActor.refuseState(
          activation, state, "this release would misread it: " + conflicts.get(0).get(0));
    }
  }

  private static void addType(Activation<?, ?> activation, ValueFormats.Provider codec) {
    Activation.Extras extras = activation.getExtras();
    for (ValueFormats.Provider known : extras.handlerCodecs) {
      if (Arrays.equals(known.getEncodedSchema(), codec.getEncodedSchema())) {
        return;
      }
    }
    List<ValueFormats.Provider> codecs = new ArrayList<>(extras.handlerCodecs);
    codecs.add(codec);
    extras.handlerCodecs = List.copyOf(codecs);
  }

  /** Returns these types, and those that arrived with the state and that no handler has used. */
  static StateTypes listTypes(Activation<?, ?> activation) {
    Activation.Extras extras = activation.getExtras();
    List<StateTypes.Type> types = new ArrayList<>();
    extras.handlerCodecs.forEach(codec -> types.add(StateProbe.describeType(codec)));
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
