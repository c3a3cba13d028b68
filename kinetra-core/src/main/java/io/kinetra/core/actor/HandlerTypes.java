package io.kinetra.core.actor;

import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.ValueFormats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The types that an activation's handlers have passed to {@code Codecs}. If no move calls a codec,
 * the state may contain values of any of them.
 */
final class HandlerTypes {
  private HandlerTypes() {}

  static void add(Activation<?, ?> activation, ValueFormats.Provider codec) {
    // A hand-over observes the codecs by itself, and so does a start with a moved state.
    if (activation.getKind().stateCodec() != null
        || activation.getActor() instanceof SelfDescribingActor
        || CodecInterceptor.isObserving()) {
      return;
    }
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
