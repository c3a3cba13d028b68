package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The components of a value that a later release appended and set to other than zero, null or
 * empty. Only those of the outermost record can be kept, because that record is the actor's
 * identity. No rewrite shows whether a nested record was updated or replaced; see
 * journal/typed-state.md.
 */
public final class UnknownComponents {
  private final SchemaComparison comparison;
  private final byte[] outermostBytes;
  private final @Nullable String outermostPath;
  private final @Nullable String nestedPath;

  /**
   * Scans the next value in {@code source}, without advancing it.
   *
   * @throws IncompatibleSchemaException if the reader of {@code comparison} would misread or reject
   *     that value
   */
  public UnknownComponents(WireReader source, SchemaComparison comparison) {
    ValueScanner scanner =
        new ValueScanner(
            comparison.writer,
            comparison.reader,
            new WireReader().wrap(source.getBuffer(), source.getPosition(), source.getRemaining()));
    this.comparison = comparison;
    outermostBytes = scanner.outermostBytes;
    outermostPath = scanner.outermostPath;
    nestedPath = scanner.nestedPath;
  }

  /** Returns the text of a refusal because of the component at {@code path}. */
  public static String describeLoss(String path) {
    return "this release would lose "
        + path
        + "; `kinetra cluster restart --discard-new-components` allows that";
  }

  /** Returns whether {@code bytes} are exactly one value of {@code schema}. */
  public static boolean isSingleValue(byte[] bytes, Schema schema) {
    return bytes.length > 0 && measureValue(new WireReader().wrap(bytes), schema) == bytes.length;
  }

  /** Returns the length of the next value in {@code source}, or 0 if that is malformed. */
  public static int measureValue(WireReader source, Schema schema) {
    try {
      WireReader reader =
          new WireReader().wrap(source.getBuffer(), source.getPosition(), source.getRemaining());
      ValueSkipper.skipValue(schema, schema.getRoot(), reader);
      return source.getRemaining() - reader.getRemaining();
    } catch (MalformedMessageException e) {
      return 0;
    }
  }

  /** Returns {@code value} without the components of its outermost record that it lacks. */
  public static byte[] removeOutermost(byte[] value, Schema schema) {
    if (schema.getRoot().kind() != Kind.RECORD) {
      return value;
    }
    int count =
        new ValueScanner(schema, schema, new WireReader().wrap(value)).outermostBytes.length;
    return setRecordLength(Arrays.copyOf(value, value.length - count));
  }

  /** Returns the path of a component that {@link #appendTo} keeps, or null if there is none. */
  public @Nullable String getOutermostPath() {
    return outermostPath;
  }

  /** Returns the path of a component that every rewrite loses, or null if there is none. */
  public @Nullable String getNestedPath() {
    return nestedPath;
  }

  /** Returns the encoded schema of the results of {@link #appendTo}. */
  public byte[] getMergedSchema() {
    return comparison.getEncodedMergedSchema();
  }

  /** Returns {@code record}, which the reader's type encoded, with the outermost components. */
  public byte[] appendTo(byte[] record) {
    byte[] merged = Arrays.copyOf(record, record.length + outermostBytes.length);
    System.arraycopy(outermostBytes, 0, merged, record.length, outermostBytes.length);
    return setRecordLength(merged);
  }

  private static byte[] setRecordLength(byte[] record) {
    WireWriter.INT.set(record, 0, record.length - Integer.BYTES);
    return record;
  }
}
