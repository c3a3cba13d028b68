package io.kinetra.core.codec;

import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The record components of a stored value that a later release appended. {@link #extract} verifies
 * that this release can read the value, and {@link #insertInto} puts them back into a rewrite. The
 * unknown components of a record end when a rewrite has no record at its location. A {@link
 * RecordTracker} moves them with their records.
 */
public final class UnknownComponents {
  final Schema storedSchema;
  final Schema ownSchema;
  final boolean tracksElements;
  final Map<String, byte[]> tails;

  /** See {@link ValueCopier#nodesWithTails}. */
  final BitSet nodesWithTails;

  private final @Nullable String rewriteConflict;

  private UnknownComponents(
      Schema storedSchema,
      Schema ownSchema,
      boolean tracksElements,
      Map<String, byte[]> tails,
      BitSet nodesWithTails,
      @Nullable String rewriteConflict) {
    this.storedSchema = storedSchema;
    this.ownSchema = ownSchema;
    this.tracksElements = tracksElements;
    this.tails = tails;
    this.nodesWithTails = nodesWithTails;
    this.rewriteConflict = rewriteConflict;
  }

  UnknownComponents withTails(Map<String, byte[]> newTails, @Nullable String conflict) {
    return new UnknownComponents(
        storedSchema, ownSchema, tracksElements, newTails, nodesWithTails, conflict);
  }

  /**
   * Reads {@code value}, which {@code storedSchema} describes.
   *
   * @throws IncompatibleSchemaException if {@code ownSchema} would misread or reject it
   */
  public static UnknownComponents extract(byte[] value, Schema storedSchema, Schema ownSchema) {
    return extract(
        value, new ValueCopier(storedSchema, ownSchema, !storedSchema.equals(ownSchema)));
  }

  /** Leaves out the components within keys, lists and sets, which have a cost for each element. */
  static UnknownComponents extractOutsideElements(
      byte[] value, Schema storedSchema, Schema ownSchema) {
    ValueCopier copier = new ValueCopier(storedSchema, ownSchema, false);
    copier.dropsElementTails = true;
    return extract(value, copier);
  }

  private static UnknownComponents extract(byte[] value, ValueCopier copier) {
    byte[] unused = copier.copy(new WireReader().wrap(value));
    return new UnknownComponents(
        copier.storedSchema,
        copier.ownSchema,
        copier.tracksElements,
        copier.removedTails,
        copier.nodesWithTails,
        copier.rewriteConflict);
  }

  /** Returns {@code value} without the components that {@code schema} lacks. */
  public static byte[] removeFrom(byte[] value, Schema schema) {
    return new ValueCopier(schema, schema, false).copy(new WireReader().wrap(value));
  }

  public boolean isEmpty() {
    return tails.isEmpty();
  }

  /** Removes the components at the locations where {@code later} has none. */
  public void retainLocations(UnknownComponents later) {
    tails.keySet().retainAll(later.tails.keySet());
  }

  /** Returns why a rewrite may lose components, or null. */
  public @Nullable String getRewriteConflict() {
    return rewriteConflict;
  }

  /** Returns the schema of the results of {@link #insertInto}. */
  public Schema createMergedSchema() {
    return new SchemaComparison(storedSchema, ownSchema).getMergedSchema();
  }

  /** Returns {@code value}, which this release encoded, with the unknown components. */
  public byte[] insertInto(byte[] value) {
    ValueCopier copier = new ValueCopier(ownSchema, ownSchema, tracksElements);
    copier.pendingTails.putAll(tails);
    byte[] result = copier.copy(new WireReader().wrap(value));
    tails.keySet().removeAll(copier.pendingTails.keySet());
    return result;
  }
}
