package io.kinetra.core.actor;

import static io.kinetra.core.actor.StateTypes.NO_BYTES;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.api.Actor;
import io.kinetra.api.ActorLocal;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.ValueFormats;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call of {@code saveState} for a move, with the types that it has encoded. */
public final class StateExport extends CodecInterceptor {
  private static final int HEAD_LENGTH = 16;

  private final List<StateTypes.Type> encodedTypes = new ArrayList<>(1);
  private int valueCount;
  private byte @Nullable [] ownState;
  private byte @Nullable [] sentState;
  private StateTypes types = StateTypes.NONE;
  private byte[] sessions = NO_BYTES;

  private StateExport() {}

  /** Throws what {@code saveState} throws, or if its result has no place for a kept component. */
  static StateExport saveState(Activation<?, ?> activation, Actor<?, ?> actor) {
    StateExport export = new StateExport();
    boolean isDescribed = actor instanceof SelfDescribingActor;
    byte[] state = isDescribed ? actor.saveState() : export.runObserved(actor::saveState);
    export.ownState = state;
    export.sentState = state;
    for (ActorLocal local : activation.getExtras().locals) {
      export.sessions = local instanceof InputSessions kept ? kept.toBytes() : export.sessions;
    }
    if (state != null && !isDescribed) {
      export.describeState(activation, state);
    }
    return export;
  }

  /** Returns the result of {@code saveState}, which is what a recording has. */
  byte @Nullable [] getOwnState() {
    return ownState;
  }

  /** Returns the result of {@code saveState} with the kept components. */
  public byte @Nullable [] getSentState() {
    return sentState;
  }

  /** Returns the encoded {@link InputSessions} of an actor that is not durable. */
  public byte[] getSessions() {
    return sessions;
  }

  public StateTypes getTypes() {
    return types;
  }

  static long computeHash(byte[] buffer, int offset, int length) {
    return Hashing.komihash5_0().hashBytesToLong(buffer, offset, length);
  }

  /** Returns the bytes by which release 0.3.0 recognizes a value. */
  public static byte[] computeFingerprint(byte[] buffer, int offset, int length) {
    return new WireWriter(32)
        .writeVarLong(length)
        .writeLong(computeHash(buffer, offset, Math.min(length, HEAD_LENGTH)))
        .writeLong(computeHash(buffer, offset, length))
        .toByteArray();
  }

  @Override
  protected void handleEncoded(ValueFormats.Provider codec, WireWriter writer, int start) {
    valueCount++;
    for (StateTypes.Type type : encodedTypes) {
      if (Arrays.equals(type.schema(), codec.getEncodedSchema())) {
        return;
      }
    }
    encodedTypes.add(
        new StateTypes.Type(
            codec.getFormats().getClassName(),
            codec.getEncodedSchema(),
            computeFingerprint(writer.getBuffer(), start, writer.getLength() - start)));
  }

  private void describeState(Activation<?, ?> activation, byte[] state) {
    Activation.Extras extras = activation.getExtras();
    StateImport.Remainder remainder = extras.importRemainder;
    boolean isUnchanged =
        valueCount == 0
            && remainder != null
            && remainder.stateHash() == computeHash(state, 0, state.length);
    types = remainder != null && isUnchanged ? remainder.types() : listTypes(activation, state);
    byte[] schema = types.isTyped() && !isUnchanged ? types.types().get(0).schema() : NO_BYTES;
    UnknownComponents kept = extras.claim == null ? null : extras.claim.moveListener.apply(schema);
    if (remainder != null && remainder.components() != null && !isUnchanged) {
      kept = remainder.components();
      if (!Arrays.equals(schema, remainder.ownSchema())) {
        throw new IncompatibleSchemaException(
            "saveState must return one value of the restored type, or it would lose "
                + kept.getOutermostPath());
      }
    }
    if (kept != null) {
      sentState = kept.appendTo(state);
      String className = types.types().get(0).className();
      types =
          new StateTypes(
              List.of(new StateTypes.Type(className, kept.getMergedSchema(), NO_BYTES)),
              true,
              schema);
    }
  }

  private StateTypes listTypes(Activation<?, ?> activation, byte[] state) {
    if (valueCount == 0 && activation.getKind().stateCodec() instanceof Schema.Provider declared) {
      StateTypes.Type type = new StateTypes.Type("", declared.getEncodedSchema(), NO_BYTES);
      return new StateTypes(List.of(type), true, NO_BYTES);
    }
    if (valueCount == 0 && activation.getKind().stateCodec() == null) {
      StateTypes restored = StateProbe.findTypes(activation.getKind(), state);
      return restored.types().isEmpty() ? HandlerTypes.listTypes(activation) : restored;
    }
    boolean isTyped =
        valueCount == 1
            && Arrays.equals(
                encodedTypes.get(0).fingerprint(), computeFingerprint(state, 0, state.length));
    return new StateTypes(encodedTypes, isTyped, NO_BYTES);
  }
}
