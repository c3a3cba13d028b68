package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.MissingValueException;
import io.kinetra.core.codec.Schema;
import java.lang.reflect.Field;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The type of a kind's moved state, which is learned from a throwaway actor.
 *
 * @param prefix the bytes that the actor writes before the encoded value, such as a version
 * @param isExtensible whether the value may grow without a change of the prefix
 */
public record StateLayout(Schema schema, byte[] prefix, boolean isExtensible) {
  private static final int MAX_PREFIX_LENGTH = 8;
  private static final int MAX_VERSION = 32;

  /** An actor may take an invented prefix for a length, and allocate that much. */
  private static final int MAX_INVENTED_LENGTH = 2;

  /** Returns null if the actor shows no derived codec. */
  static @Nullable StateLayout probeKind(ActorKind<?, ?> kind) {
    try {
      Actor<?, ?> actor = kind.factory().get();
      Throwable failure = tryRestore(actor, new byte[0]);
      if (failure instanceof MissingValueException missing) {
        return new StateLayout(missing.getSchema(), new byte[0], true);
      }
      byte[] saved = trySave(actor);
      if (failure == null) {
        return probeFields(actor, saved);
      }
      StateLayout layout = probePrefixes(actor, saved);
      if (layout != null) {
        return layout;
      }
      layout = probePrefixes(actor, new byte[MAX_INVENTED_LENGTH]);
      return layout == null || layout.dependsOnPrefix(actor) ? null : layout;
    } catch (Throwable failure) {
      return null;
    }
  }

  /**
   * A derived codec that gets no bytes names its schema, so the shortest such input is the prefix.
   */
  private static @Nullable StateLayout probePrefixes(Actor<?, ?> actor, byte[] sample) {
    for (int length = 1; length <= Math.min(sample.length, MAX_PREFIX_LENGTH); length++) {
      byte[] prefix = Arrays.copyOf(sample, length);
      Throwable failure = tryRestore(actor, prefix);
      if (failure instanceof MissingValueException missing) {
        // Behind a length or a checksum, the codec would not see a further byte.
        Throwable next = tryRestore(actor, Arrays.copyOf(prefix, length + 1));
        return new StateLayout(
            missing.getSchema(),
            prefix,
            next instanceof MalformedMessageException && !(next instanceof MissingValueException));
      } else if (failure == null) {
        break;
      }
    }
    return null;
  }

  /**
   * Returns whether another version selects another decoder, so that an invented one says nothing.
   */
  private boolean dependsOnPrefix(Actor<?, ?> actor) {
    for (int index = 0; index < prefix.length; index++) {
      for (byte version = 1; version <= MAX_VERSION; version++) {
        byte[] other = prefix.clone();
        other[index] = version;
        Throwable failure = tryRestore(actor, other);
        if (failure instanceof MissingValueException missing
            ? !missing.getSchema().equals(schema)
            : failure == null || failure instanceof MalformedMessageException) {
          return true;
        }
      }
    }
    return false;
  }

  /** Finds the field that was encoded by an actor that decodes only in a later callback. */
  private static @Nullable StateLayout probeFields(Actor<?, ?> actor, byte[] saved) {
    Field[] fields = actor.getClass().getDeclaredFields();
    if (Arrays.stream(fields).noneMatch(field -> field.getType() == byte[].class)) {
      return null; // It cannot have kept the bytes, so its decoder is hand-written.
    }
    for (Field field : fields) {
      Schema schema = findSchema(actor, field, saved);
      if (schema != null) {
        return new StateLayout(schema, new byte[0], true);
      }
    }
    return null;
  }

  @SuppressWarnings("unchecked") // The codec is derived from a class of the value.
  private static @Nullable Schema findSchema(Object actor, Field field, byte[] saved) {
    try {
      Object value = field.trySetAccessible() ? field.get(actor) : null;
      if (!(value instanceof Record)) {
        return null;
      }
      Class<?> type = field.getType().isSealed() ? field.getType() : value.getClass();
      Codec<Object> codec = (Codec<Object>) Codecs.forType(type);
      return Arrays.equals(Codecs.toBytes(codec, value), saved)
          ? ((Schema.Provider) codec).getSchema()
          : null;
    } catch (IllegalAccessException | RuntimeException e) {
      return null; // The field has no encodable value.
    }
  }

  /**
   * Returns the failure of the restore, or of a save that decodes what the restore has only kept.
   */
  private static @Nullable Throwable tryRestore(Actor<?, ?> actor, byte[] state) {
    try {
      actor.restoreState(state);
    } catch (Throwable failure) {
      return failure;
    }
    try {
      byte[] unused = actor.saveState();
      return null;
    } catch (Throwable failure) {
      return failure instanceof MalformedMessageException ? failure : null;
    }
  }

  private static byte[] trySave(Actor<?, ?> actor) {
    try {
      byte[] state = actor.saveState();
      return state == null ? new byte[0] : state;
    } catch (Throwable failure) {
      return new byte[0];
    }
  }
}
