package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * The record components of a stored value that a later release appended. {@link #extract} verifies
 * that this release can read the value, and {@link #insertInto} puts them back into a rewrite. The
 * unknown components of a record end when a rewrite has no record at its location.
 */
public final class UnknownComponents {
  private final ValueCopier extraction;

  private UnknownComponents(ValueCopier extraction) {
    this.extraction = extraction;
  }

  /**
   * Reads {@code value}, which {@code storedSchema} describes.
   *
   * @throws IncompatibleSchemaException if {@code ownSchema} would misread or reject it
   */
  public static UnknownComponents extract(byte[] value, Schema storedSchema, Schema ownSchema) {
    ValueCopier copier = new ValueCopier(storedSchema, ownSchema, !storedSchema.equals(ownSchema));
    byte[] unused = copier.copy(new WireReader().wrap(value));
    return new UnknownComponents(copier);
  }

  /** Returns {@code value} without the components that {@code schema} lacks. */
  public static byte[] removeFrom(byte[] value, Schema schema) {
    return new ValueCopier(schema, schema, false).copy(new WireReader().wrap(value));
  }

  public boolean isEmpty() {
    return extraction.removedTails.isEmpty();
  }

  /** Returns why a rewrite may lose components, or null. */
  public @Nullable String getRewriteConflict() {
    return extraction.rewriteConflict;
  }

  /** Returns the schema of the results of {@link #insertInto}. */
  public Schema createMergedSchema() {
    return new SchemaComparison(extraction.storedSchema, extraction.ownSchema).getMergedSchema();
  }

  /** Returns {@code value}, which this release encoded, with the unknown components. */
  public byte[] insertInto(byte[] value) {
    Schema schema = extraction.ownSchema;
    ValueCopier copier = new ValueCopier(schema, schema, extraction.tracksElements);
    copier.pendingTails.putAll(extraction.removedTails);
    byte[] result = copier.copy(new WireReader().wrap(value));
    extraction.removedTails.keySet().removeAll(copier.pendingTails.keySet());
    return result;
  }
}
