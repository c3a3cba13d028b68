package io.kinetra.viewer.server;

import io.kinetra.config.BadInputException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parameters of a request. An invalid one is reported by a {@link BadInputException}. */
final class Query {
  private final Map<String, String> values = new TreeMap<>();
  private final int nodeCount;

  Query(@Nullable String rawQuery, int nodeCount) {
    this.nodeCount = nodeCount;
    for (String pair : rawQuery == null ? new String[0] : rawQuery.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      values.put(
          parts[0], parts.length == 2 ? URLDecoder.decode(parts[1], StandardCharsets.UTF_8) : "");
    }
  }

  String getText(String key) {
    return values.getOrDefault(key, "");
  }

  /** Returns a number from 0 to {@code max}. */
  long getNumber(String key, long max) {
    return parseNumber(key, getText(key), max);
  }

  long getTime() {
    return getNumber("time", Long.MAX_VALUE / 4);
  }

  int getOrdinal() {
    return (int) getNumber("ordinal", Integer.MAX_VALUE);
  }

  int getNode() {
    return (int) getNumber("node", nodeCount - 1L);
  }

  /** Returns the comma-separated list {@code nodes}, which may be empty. */
  BitSet getNodes() {
    BitSet nodes = new BitSet();
    Stream.of(getText("nodes").split(",", -1))
        .filter(text -> !text.isEmpty())
        .forEach(text -> nodes.set((int) parseNumber("nodes", text, nodeCount - 1L)));
    return nodes;
  }

  private static long parseNumber(String key, String text, long max) {
    if (!text.matches("\\d{1,18}") || Long.parseLong(text) > max) {
      throw new BadInputException(key + "=" + text + " must be a number from 0 to " + max);
    }
    return Long.parseLong(text);
  }
}
