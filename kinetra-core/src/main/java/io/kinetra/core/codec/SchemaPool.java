package io.kinetra.core.codec;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One copy of each schema that has come with the moved states of a kind. It is not thread-safe. */
public final class SchemaPool {
  /** Far more than the releases of a deploy have, so only outdated schemas fill the pool. */
  private static final int MAX_SCHEMA_COUNT = 256;

  /** {@code schema} is null if this release cannot decode {@code bytes}. */
  static final class Entry {
    final byte[] bytes;
    private final @Nullable Schema schema;

    /** Most actors of a kind compare the same two schemas, on any thread. */
    private volatile @Nullable SchemaComparison lastComparison;

    private Entry(byte[] bytes) {
      this.bytes = bytes;
      schema = tryDecode(bytes);
    }

    Schema getSchema() {
      return schema == null ? Schema.fromBytes(bytes) : schema;
    }

    @SuppressWarnings("ReferenceEquality") // A deep comparison would cost what this saves.
    SchemaComparison compareWith(Schema reader) {
      SchemaComparison comparison = lastComparison;
      if (comparison == null || comparison.reader != reader) {
        comparison = new SchemaComparison(getSchema(), reader);
        lastComparison = comparison;
      }
      return comparison;
    }
  }

  private final Map<byte[], Entry> entries = new TreeMap<>(Arrays::compare);

  Entry intern(byte[] bytes) {
    if (entries.size() == MAX_SCHEMA_COUNT && !entries.containsKey(bytes)) {
      entries.clear();
    }
    return entries.computeIfAbsent(bytes, Entry::new);
  }

  private static @Nullable Schema tryDecode(byte[] bytes) {
    try {
      return bytes.length == 0 ? null : Schema.fromBytes(bytes);
    } catch (MalformedMessageException e) {
      return null; // The restore that needs it gets this exception again.
    }
  }
}
