package io.kinetra.verify.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;

/**
 * The end of an index file, stored as compressed JSON.
 *
 * @param traceLength the uncompressed length of the indexed streams, which reveals a stale index
 * @param activity for each series of {@link Activity}, the events in each of its periods
 * @param nodesBySource for each stream, the words of the set of nodes that have events in it
 * @param blocks the key, offset, compressed length and length of each block in turn
 */
record IndexSummary(
    long traceLength,
    long endNanos,
    JsonNode report,
    Map<String, int[]> activity,
    List<long[]> nodesBySource,
    long[] blocks) {
  /** The bytes "KIDX", which follow the summary's offset, length and the format version. */
  static final int MAGIC = 0x5844494B;

  static final int FORMAT_VERSION = 2;
  static final int TRAILER_LENGTH = Long.BYTES + 3 * Integer.BYTES;
  static final ObjectMapper MAPPER = new ObjectMapper();
}
