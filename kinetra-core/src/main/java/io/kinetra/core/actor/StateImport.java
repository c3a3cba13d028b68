package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.codec.UnsupportedValueException;
import io.kinetra.core.codec.ValueFormats;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code restoreState}, which is accepted only if each of the sender's types has a
 * counterpart here that misreads nothing and loses no component. The counterparts are the kind's
 * declared type and those that {@code restoreState} decodes. For an actor that decodes later, they
 * are those that {@code saveState} uses, or else the classes of the sender's names.
 */
final class StateImport extends CodecInterceptor {
  /**
   * What the next {@link StateExport} needs.
   *
   * @param types they leave with the state again if its hash is still {@code stateHash}
   * @param components those of the outermost record that {@code ownSchema} lacks
   */
  record Remainder(
      StateTypes types, long stateHash, byte[] ownSchema, @Nullable UnknownComponents components) {}

  /** One of this release's types, with what its values have shown for each sent type. */
  private final class OwnType {
    final ValueFormats.Provider codec;
    final @Nullable SchemaComparison[] comparisons = new SchemaComparison[sentTypes.size()];
    final @Nullable String[] lostPaths = new String[sentTypes.size()];
    boolean hasDecoded;

    OwnType(ValueFormats.Provider codec) {
      this.codec = codec;
    }

    boolean canRead(int index) {
      return hasSchemaOf(sentTypes.get(index)) || compareWith(index).getConflicts().isEmpty();
    }

    boolean hasCounterpart() {
      return IntStream.range(0, sentTypes.size()).anyMatch(this::canRead);
    }

    boolean hasSchemaOf(StateTypes.Type sent) {
      return Arrays.equals(sent.schema(), codec.getEncodedSchema());
    }

    SchemaComparison compareWith(int index) {
      SchemaComparison comparison = comparisons[index];
      if (comparison == null) {
        comparison = codec.getFormats().compareWithWriter(sentTypes.get(index).schema());
        comparisons[index] = comparison;
      }
      return comparison;
    }
  }

  private final byte[] state;
  private final StateArrival arrival;
  private final List<StateTypes.Type> sentTypes;
  private final List<OwnType> ownTypes = new ArrayList<>(1);
  private @Nullable String untypedLoss;
  private @Nullable UnknownComponents keptComponents;
  private byte[] keptSchema = StateTypes.NO_BYTES;

  /** Whether the only conflict is with components that the sender kept for another release. */
  private boolean hasDiverged;

  /** Whether a codec cannot hold its value, which no discarding would mend. */
  private boolean isUnsupported;

  private StateImport(byte[] state, StateArrival arrival) {
    this.state = state;
    this.arrival = arrival;
    sentTypes = arrival.types().types();
  }

  /** Returns a new actor, or the holder of a state that has already failed to start here. */
  static <M, R> Actor<M, R> createActor(Activation<M, R> activation, Input.Start start) {
    Actor<M, R> holder = UndecodedActor.holdFailedState(activation, start);
    return holder != null
        ? holder
        : Objects.requireNonNull(activation.getKind().factory().get(), "the factory returned null");
  }

  /**
   * Returns {@code actor} with {@code state} restored, or an {@link UndecodedActor} if the state is
   * refused and cannot return. Otherwise a refusal throws {@link IncompatibleSchemaException}.
   *
   * @param arrival null in a recording of 0.3.0 or earlier
   */
  static <M, R> Actor<M, R> restoreState(
      Activation<M, R> activation,
      Actor<M, R> actor,
      byte[] state,
      @Nullable StateArrival arrival) {
    if (arrival != null && arrival.sessions().length > 0) {
      activation.getLocal(InputSessions.class, InputSessions::new).replaceAll(arrival.sessions());
    }
    if (actor instanceof UndecodedActor) {
      return actor;
    }
    if (actor instanceof SelfDescribingActor) {
      actor.restoreState(state);
      return actor;
    }
    StateImport attempt =
        new StateImport(
            state, arrival == null ? new StateArrival(StateTypes.NONE, false, true) : arrival);
    String refusal = attempt.tryRestore(activation, actor);
    if (attempt.hasDiverged && attempt.arrival.mayDiscard()) {
      return attempt.restoreWithoutKeptComponents(activation);
    }
    if (refusal != null && attempt.arrival.isRefusable()) {
      activation.replaceActor(null);
      throw new IncompatibleSchemaException("the moved state is refused: " + refusal);
    }
    if (refusal != null || attempt.keptComponents != null || attempt.isDecodedLater()) {
      activation.getExtras().importRemainder =
          new Remainder(
              attempt.arrival.getForwardedTypes(),
              StateExport.computeHash(state, 0, state.length),
              attempt.keptSchema,
              refusal == null ? attempt.keptComponents : null);
    }
    return refusal == null ? actor : UndecodedActor.replaceActor(activation, state, refusal);
  }

  private <M, R> Actor<M, R> restoreWithoutKeptComponents(Activation<M, R> activation) {
    byte[] schema = arrival.types().senderSchema();
    StateTypes.Type type =
        new StateTypes.Type(sentTypes.get(0).className(), schema, StateTypes.NO_BYTES);
    return restoreState(
        activation,
        activation.getKind().factory().get(),
        UnknownComponents.removeOutermost(state, Schema.fromBytes(schema)),
        new StateArrival(
            new StateTypes(List.of(type), true, StateTypes.NO_BYTES), arrival.isRefusable(), true));
  }

  private boolean isDecodedLater() {
    return !sentTypes.isEmpty() && ownTypes.stream().noneMatch(own -> own.hasDecoded);
  }

  /** Returns why the state is refused, or null. */
  private @Nullable String tryRestore(Activation<?, ?> activation, Actor<?, ?> actor) {
    if (SelfDescribingActor.hasMagic(state)) {
      return "it has the unsaved changes of a durable actor, and this kind is not durable";
    }
    RuntimeException failure = null;
    try {
      runObserved(
          () -> {
            actor.restoreState(state);
            return state;
          });
    } catch (RuntimeException e) {
      failure = e; // A conflict of the types explains it better.
    }
    isUnsupported = failure instanceof UnsupportedValueException;
    if (activation.getKind().stateCodec() instanceof ValueFormats.Provider declared) {
      addOwnType(declared);
    }
    String refusal = untypedLoss;
    for (int index = 0; refusal == null && index < sentTypes.size(); index++) {
      refusal = checkType(index, failure == null ? actor : null);
    }
    if (refusal == null && failure != null && !isUnsupported) {
      throw failure;
    }
    return refusal == null && failure != null ? failure.getMessage() : refusal;
  }

  /** Judges one sent type; {@code actor} is null if its restore has thrown. */
  private @Nullable String checkType(int index, @Nullable Actor<?, ?> actor) {
    StateTypes.Type sent = sentTypes.get(index);
    if (actor != null && !hasReader(index)) {
      observeSave(actor);
    }
    if (actor != null
        && !hasReader(index)
        && !sent.className().isEmpty()
        && ownTypes.stream().allMatch(OwnType::hasCounterpart)) {
      ValueFormats.Provider namesake = findCodec(sent.className(), actor);
      if (namesake == null) {
        return describeLoss("its value of class=" + sent.className() + ", which it does not read");
      }
      addOwnType(namesake);
    }
    if (ownTypes.stream().anyMatch(own -> own.hasSchemaOf(sent))) {
      return null;
    }
    List<OwnType> readers = ownTypes.stream().filter(own -> own.canRead(index)).toList();
    if (readers.isEmpty()) {
      return ownTypes.stream()
          .filter(own -> !own.hasCounterpart())
          .findFirst()
          .map(own -> describeConflict(own, index))
          .orElse(null);
    }
    if (arrival.types().isTyped()) {
      return checkTypedState(readers.get(0));
    }
    return readers.stream()
        .map(
            own -> own.hasDecoded ? own.lostPaths[index] : own.compareWith(index).findUnknownPath())
        .filter(Objects::nonNull)
        .findFirst()
        .map(this::describeLoss)
        .orElse(null);
  }

  private boolean hasReader(int index) {
    return ownTypes.stream().anyMatch(own -> own.canRead(index));
  }

  private String describeConflict(OwnType own, int index) {
    String conflict = own.compareWith(index).getConflicts().get(0);
    byte[] senderSchema = arrival.types().senderSchema();
    hasDiverged =
        senderSchema.length > 0
            && new SchemaComparison(Schema.fromBytes(senderSchema), own.codec.getSchema())
                .getConflicts()
                .isEmpty();
    return hasDiverged
        ? UnknownComponents.describeLoss("a component of a rolled-back release: " + conflict)
        : "this release would misread it: " + conflict;
  }

  private @Nullable String checkTypedState(OwnType own) {
    try {
      UnknownComponents components =
          new UnknownComponents(new WireReader().wrap(state), own.compareWith(0));
      keptComponents = components.getOutermostPath() == null ? null : components;
      keptSchema = own.codec.getEncodedSchema();
      return describeLoss(components.getNestedPath());
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      return e.getMessage();
    }
  }

  private @Nullable String describeLoss(@Nullable String path) {
    return path == null || arrival.mayDiscard() || isUnsupported
        ? null
        : UnknownComponents.describeLoss(path);
  }

  private void observeSave(Actor<?, ?> actor) {
    try {
      runObserved(actor::saveState);
    } catch (RuntimeException e) {
      // The actor has not started, so it need not be able to save. Its codecs have been seen.
    }
  }

  private static ValueFormats.@Nullable Provider findCodec(String className, Actor<?, ?> actor) {
    try {
      Class<?> type = Class.forName(className, false, actor.getClass().getClassLoader());
      return (ValueFormats.Provider) Codecs.forType(type);
    } catch (ClassNotFoundException | IllegalArgumentException e) {
      return null;
    }
  }

  private OwnType addOwnType(ValueFormats.Provider codec) {
    for (OwnType own : ownTypes) {
      if (Arrays.equals(own.codec.getEncodedSchema(), codec.getEncodedSchema())) {
        return own;
      }
    }
    OwnType own = new OwnType(codec);
    ownTypes.add(own);
    return own;
  }

  @Override
  protected void handleEncoded(ValueFormats.Provider codec, WireWriter writer, int start) {
    addOwnType(codec);
  }

  @Override
  protected void handleDecoding(ValueFormats.Provider codec, WireReader reader) {
    OwnType own = addOwnType(codec);
    own.hasDecoded = true;
    if (sentTypes.isEmpty() && untypedLoss == null) {
      // The bytes were encoded before saveState, so only their length shows a new component.
      SchemaComparison identity = codec.getFormats().compareWithWriter(codec.getEncodedSchema());
      untypedLoss = describeLoss(findLostPath(reader, identity));
    }
    for (int index = 0; !arrival.types().isTyped() && index < sentTypes.size(); index++) {
      if (own.lostPaths[index] == null
          && !own.hasSchemaOf(sentTypes.get(index))
          && own.canRead(index)
          && own.compareWith(index).findUnknownPath() != null) {
        own.lostPaths[index] = findLostPath(reader, own.compareWith(index));
      }
    }
  }

  private static @Nullable String findLostPath(WireReader reader, SchemaComparison comparison) {
    try {
      UnknownComponents components = new UnknownComponents(reader, comparison);
      String nestedPath = components.getNestedPath();
      return nestedPath == null ? components.getOutermostPath() : nestedPath;
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      return null; // The value has another sent type, or its codec is about to reject it.
    }
  }
}
