package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Both directions of the encoding of one value. */
record Layout<T extends @Nullable Object>(
    Function<WireReader, T> decoder, BiConsumer<T, WireWriter> encoder) {
  /** Never written, and longer than the zero value of any component. */
  private static final byte[] ZEROS = new byte[256];

  T read(WireReader reader) {
    return decoder.apply(reader);
  }

  @SuppressWarnings("unchecked") // A layout is chosen by the declared type of its values.
  void write(Object value, WireWriter writer) {
    encoder.accept((T) value, writer);
  }

  Layout<@Nullable T> toOptional() {
    return new Layout<@Nullable T>(
        reader -> reader.readBoolean() ? read(reader) : null,
        (value, writer) -> {
          writer.writeBoolean(value != null);
          if (value != null) {
            write(value, writer);
          }
        });
  }

  /** Returns the {@link Encoded.Form#TRAILING} form of this layout of one byte. */
  Layout<T> toTrailingByte() {
    T omitted = read(new WireReader().wrap(new byte[1]));
    return new Layout<>(
        reader -> reader.getRemaining() == 0 ? omitted : read(reader),
        (value, writer) -> {
          if (!Objects.equals(value, omitted)) {
            encoder.accept(value, writer);
          }
        });
  }

  /**
   * Returns the layout of a component that versions before {@code version} omit. They read what
   * zero bytes decode to, so it must not be one that ends with the message.
   */
  Layout<T> toAddedIn(int version) {
    return new Layout<>(
        reader -> read(reader.getWireVersion() < version ? new WireReader().wrap(ZEROS) : reader),
        (value, writer) -> {
          if (writer.getWireVersion() >= version) {
            encoder.accept(value, writer);
          }
        });
  }

  Layout<List<T>> toList() {
    return new Layout<>(
        reader -> reader.readList(decoder),
        (elements, writer) -> writer.writeList(elements, encoder));
  }

  /** Returns the layout of a list that ends with the message, so that no count can overflow. */
  Layout<List<T>> toTrailingList() {
    return new Layout<>(
        reader -> {
          List<T> elements = new ArrayList<>();
          while (reader.getRemaining() > 0) {
            elements.add(read(reader));
          }
          return elements;
        },
        (elements, writer) -> elements.forEach(element -> encoder.accept(element, writer)));
  }
}
