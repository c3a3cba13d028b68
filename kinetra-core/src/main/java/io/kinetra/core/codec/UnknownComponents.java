package io.kinetra.core.codec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record components of a stored value that a later release appended. {@link #extract} verifies
 * that this release can read the value, and {@link #insertInto} puts them back into a rewrite. The
 * unknown components of a record end when a rewrite no longer has it; see {@link RecordMatcher}.
 */
public final class UnknownComponents {
  private final Schema storedSchema;
  private final Schema ownSchema;
  private final boolean tracksElements;
  private final @Nullable String rewriteConflict;
  private List<EncodedRecord> records = List.of();

  private UnknownComponents(byte[] value, Schema storedSchema, Schema ownSchema) {
    this.storedSchema = storedSchema;
    this.ownSchema = ownSchema;
    tracksElements = !storedSchema.equals(ownSchema);
    ValueCopier copier = new ValueCopier(storedSchema, ownSchema, false);
    byte[] unused = copier.copy(new WireReader().wrap(value));
    rewriteConflict = copier.rewriteConflict;
    if (copier.hasRemovedTail) {
      retainRecords(listRecords(value, storedSchema));
    }
  }

  /**
   * Reads {@code value}, which {@code storedSchema} describes.
   *
   * @throws IncompatibleSchemaException if {@code ownSchema} would misread or reject it
   */
  public static UnknownComponents extract(byte[] value, Schema storedSchema, Schema ownSchema) {
    return new UnknownComponents(value, storedSchema, ownSchema);
  }

  /** Returns {@code value} without the components that {@code schema} lacks. */
  public static byte[] removeFrom(byte[] value, Schema schema) {
    return new ValueCopier(schema, schema, false).copy(new WireReader().wrap(value));
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  /** Returns why a rewrite may lose components, or null. */
  public @Nullable String getRewriteConflict() {
    return rewriteConflict;
  }

  /** Returns the schema of the results of {@link #insertInto}. */
  public Schema createMergedSchema() {
    return new SchemaComparison(storedSchema, ownSchema).getMergedSchema();
  }

  /**
   * Returns {@code value}, which this release encoded, with the unknown components.
   *
   * @param allowsAmbiguity whether to take the likeliest record where the bytes leave a choice,
   *     instead of throwing an {@link IncompatibleSchemaException}; a move cannot be refused
   */
  public byte[] insertInto(byte[] value, boolean allowsAmbiguity) {
    List<EncodedRecord> nextRecords = listRecords(value, ownSchema);
    String ambiguity = RecordMatcher.assignTails(records, nextRecords);
    if (ambiguity != null && !allowsAmbiguity) {
      throw new IncompatibleSchemaException("the stored state cannot be replaced: " + ambiguity);
    }
    ValueCopier copier = new ValueCopier(ownSchema, ownSchema, false);
    copier.pendingRecords = nextRecords.iterator();
    byte[] result = copier.copy(new WireReader().wrap(value));
    retainRecords(nextRecords);
    return result;
  }

  private List<EncodedRecord> listRecords(byte[] value, Schema valueSchema) {
    List<EncodedRecord> result = new ArrayList<>();
    ValueCopier copier = new ValueCopier(valueSchema, ownSchema, tracksElements);
    copier.records = result;
    byte[] unused = copier.copy(new WireReader().wrap(value));
    return result;
  }

  /** Keeps the records of each type of which one has a tail. */
  private void retainRecords(List<EncodedRecord> allRecords) {
    BitSet nodeIndexes = new BitSet();
    allRecords.stream()
        .filter(record -> record.tail != null)
        .forEach(record -> nodeIndexes.set(record.nodeIndex));
    records = allRecords.stream().filter(record -> nodeIndexes.get(record.nodeIndex)).toList();
  }
}
