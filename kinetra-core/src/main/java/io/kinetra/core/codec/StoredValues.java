package io.kinetra.core.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Checks a message or reply that has been stored. Members compare their types when they join, but
 * the release that encoded such a value may be gone.
 */
public final class StoredValues {
  private static final byte[] NO_SCHEMA = {};

  private StoredValues() {}

  /** Returns no bytes for a hand-written codec. */
  public static byte[] getSchema(Object codec) {
    return codec instanceof Schema.Provider provider ? provider.getEncodedSchema() : NO_SCHEMA;
  }

  /** Returns why {@code codec} would misread {@code value}, which has {@code schema}, or null. */
  public static @Nullable String findConflict(byte[] value, byte[] schema, Object codec) {
    try {
      var unusedScanner = scanValue(value, schema, codec);
      return null;
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      return "this release would misread it: " + e.getMessage();
    }
  }

  /** Returns whether the schema of {@code codec} describes all of {@code value} too. */
  public static boolean isFullyReadable(byte[] value, byte[] schema, Object codec) {
    try {
      ValueScanner scanner = scanValue(value, schema, codec);
      return scanner == null || (scanner.outermostPath == null && scanner.nestedPath == null);
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      return false;
    }
  }

  /** Returns null if there is nothing to compare. */
  private static @Nullable ValueScanner scanValue(byte[] value, byte[] schema, Object codec) {
    return schema.length > 0
            && codec instanceof Schema.Provider own
            && !Arrays.equals(schema, own.getEncodedSchema())
        ? new ValueScanner(Schema.fromBytes(schema), own.getSchema(), new WireReader().wrap(value))
        : null;
  }
}
