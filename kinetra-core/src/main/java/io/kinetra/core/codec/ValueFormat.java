package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/** The encoding of one Java type; {@code depth} counts the records that enclose the value. */
public interface ValueFormat {
  void write(Object value, WireWriter writer, int depth);

  Object read(WireReader reader, int depth);

  /** Returns the value of a record component that the sender's release does not have. */
  default @Nullable Object getDefault() {
    return null;
  }
}
