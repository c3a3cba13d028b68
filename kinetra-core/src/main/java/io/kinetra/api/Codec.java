package io.kinetra.api;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** Converts values to and from bytes. Implementations are stateless and deterministic. */
public interface Codec<T> {
  /** Appends {@code value} to {@code writer}. */
  void encode(T value, WireWriter writer);

  /** Reads one value, which must not keep a reference to the reader's buffer. */
  T decode(WireReader reader);
}
