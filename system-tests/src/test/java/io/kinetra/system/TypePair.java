package io.kinetra.system;

import io.kinetra.api.Codec;
import java.util.Map;
import java.util.function.Function;

/**
 * The types of two releases, and a value of the writer's.
 *
 * @param isCompatible whether docs/upgrades.md promises that the reader accepts the value
 * @param leafGetter gives what a handler sees in a value of either type, by path
 */
record TypePair(
    String description,
    Codec<Object> writerCodec,
    Codec<Object> readerCodec,
    Object value,
    boolean isCompatible,
    Function<Object, Map<String, Leaf>> leafGetter) {
  /** The result of one getter, which is a default value unless {@code isSet}. */
  record Leaf(String text, boolean isSet) {}

  @Override
  public String toString() {
    return description;
  }
}
