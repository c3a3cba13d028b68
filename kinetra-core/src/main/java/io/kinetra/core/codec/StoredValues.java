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
    if (schema.length == 0
        || !(codec instanceof Schema.Provider own)
        || Arrays.equals(schema, own.getEncodedSchema())) {
      return null;
    }
    try {
      var unusedScanner =
          new ValueScanner(Schema.fromBytes(schema), own.getSchema(), new WireReader().wrap(value));
      return null;
    } catch (IncompatibleSchemaException | MalformedMessageException e) {
      return "this release would misread it: " + e.getMessage();
    }
  }
}
