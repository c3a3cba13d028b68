package io.kinetra.recording.actor;

import io.kinetra.api.ActorLocal;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActorFields;
import io.kinetra.core.actor.Timer;
import io.kinetra.core.actor.Watch;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An idle activation between two inputs.
 *
 * @param state the result of {@link Actor#saveSnapshot}
 * @param fields see {@link ActorFields}
 * @param locals the result of {@link ActorLocal#saveSnapshot}, by class name
 * @param sources its timers and watches, whose callbacks cannot be stored
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ActivationSnapshot(
    byte[] state,
    long randomState,
    long handleCount,
    byte[] fields,
    Map<String, byte[]> locals,
    List<Source> sources) {
  /**
   * A timer or a watch; {@code signature} is equal for the one that a new start creates in its
   * place.
   */
  public record Source(long handle, String signature, long dueNanos) {}

  /**
   * A lambda's name differs in each process, but its enclosing class and what it captures do not.
   */
  private static final ClassValue<String> CALLBACK_SIGNATURES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          return type.getName().replaceFirst("\\$\\$Lambda.*", "")
              + Stream.of(type.getDeclaredFields())
                  .map(field -> field.getType().getSimpleName())
                  .toList();
        }
      };

  /** Returns the signature of a timer or a watch, and otherwise null. */
  public static @Nullable String findSignature(Object source) {
    if (source instanceof Timer timer) {
      return timer.periodNanos + " ns " + CALLBACK_SIGNATURES.get(timer.getCallbackClass());
    }
    return source instanceof Watch<?> watch ? "watch of " + watch.getTarget() : null;
  }

  static ActivationSnapshot take(
      Activation<?, ?> activation, byte[] state, Handles handles, List<ActorLocal> locals) {
    Map<String, byte[]> localStates = new LinkedHashMap<>();
    locals.forEach(local -> localStates.put(local.getClass().getName(), local.saveSnapshot()));
    List<Source> sources = new ArrayList<>();
    for (Object source : handles.listObjects()) {
      String signature = findSignature(source);
      if (signature != null) {
        sources.add(
            new Source(
                handles.find(source),
                signature,
                source instanceof Timer timer ? timer.dueNanos : 0));
      }
    }
    return new ActivationSnapshot(
        state,
        activation.getRandom().getState(),
        handles.getCount(),
        ActorFields.saveFields(Objects.requireNonNull(activation.getActor())),
        localStates,
        sources);
  }

  void write(WireWriter writer) {
    writer.writeBytes(state).writeLong(randomState).writeVarLong(handleCount).writeBytes(fields);
    writer.writeVarLong(locals.size());
    locals.forEach((name, bytes) -> writer.writeString(name).writeBytes(bytes));
    writer.writeVarLong(sources.size());
    sources.forEach(
        source ->
            writer
                .writeVarLong(source.handle())
                .writeString(source.signature())
                .writeSignedVarLong(source.dueNanos()));
  }

  public static ActivationSnapshot read(WireReader reader) {
    return new ActivationSnapshot(
        reader.readBytes(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readBytes(),
        readLocals(reader),
        Stream.generate(
                () ->
                    new Source(
                        reader.readVarLong(), reader.readString(), reader.readSignedVarLong()))
            .limit(reader.readVarInt())
            .toList());
  }

  private static Map<String, byte[]> readLocals(WireReader reader) {
    Map<String, byte[]> map = new LinkedHashMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      map.put(reader.readString(), reader.readBytes());
    }
    return map;
  }
}
