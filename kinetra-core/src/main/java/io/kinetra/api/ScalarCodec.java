package io.kinetra.api;

import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A ready-made codec, with the encoding and the schema that {@link Codecs#forType} gives its type.
 */
record ScalarCodec<T>(
    Class<T> type, BiConsumer<T, WireWriter> encoder, Function<WireReader, T> decoder)
    implements Codec<T>, Schema.Provider {
  @Override
  public void encode(T value, WireWriter writer) {
    encoder.accept(value, writer);
  }

  @Override
  public T decode(WireReader reader) {
    return decoder.apply(reader);
  }

  @Override
  public Schema getSchema() {
    return ((Schema.Provider) Codecs.forType(type)).getSchema();
  }

  @Override
  public byte[] getEncodedSchema() {
    return ((Schema.Provider) Codecs.forType(type)).getEncodedSchema();
  }
}
