package io.kinetra.core.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.ValueFormats;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the types of a state that {@code saveState} has returned without calling a codec. A new
 * actor restores a copy of it, and is discarded.
 */
final class StateProbe extends CodecInterceptor {
  /** A state can take a quarter of the heap, so only this much of it is decoded a second time. */
  private static final int MAX_COPY_LENGTH = 1 << 20;

  private final List<ValueFormats.Provider> codecs = new ArrayList<>(1);
  private final byte[] copy;
  private int valueCount;
  private boolean hasValueAtStart;

  private StateProbe(byte[] state) {
    copy = Arrays.copyOf(state, Math.min(state.length, MAX_COPY_LENGTH));
  }

  static StateTypes findTypes(ActorKind<?, ?> kind, byte[] state) {
    StateProbe probe = new StateProbe(state);
    try {
      probe.runObserved(
          () -> {
            kind.factory().get().restoreState(probe.copy);
            return state;
          });
    } catch (RuntimeException | AssertionError e) {
      // The copy may be cut short. If the state is at fault, its target reports that.
    }
    if (probe.codecs.isEmpty()) {
      return StateTypes.NONE;
    }
    return new StateTypes(
        probe.codecs.stream().map(StateProbe::describeType).toList(),
        probe.valueCount == 1
            && probe.hasValueAtStart
            && UnknownComponents.isSingleValue(state, probe.codecs.get(0).getSchema()),
        StateTypes.NO_BYTES);
  }

  static StateTypes.Type describeType(ValueFormats.Provider codec) {
    return new StateTypes.Type(
        codec.getFormats().getClassName(), codec.getEncodedSchema(), StateTypes.NO_BYTES);
  }

  @Override
  protected void handleDecoding(ValueFormats.Provider codec, WireReader reader) {
    valueCount++;
    hasValueAtStart = reader.getRemaining() == copy.length;
    if (codecs.stream()
        .noneMatch(other -> Arrays.equals(other.getEncodedSchema(), codec.getEncodedSchema()))) {
      codecs.add(codec);
    }
  }

  @Override
  protected void handleEncoded(ValueFormats.Provider codec, WireWriter writer, int start) {}
}
