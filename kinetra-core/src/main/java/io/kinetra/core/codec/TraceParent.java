package io.kinetra.core.codec;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A span of a sampled W3C trace, as the parent of further spans.
 *
 * @param depth the number of messages and outcomes since the trace entered the cluster
 */
public record TraceParent(long traceIdHigh, long traceIdLow, long spanId, int depth) {
  private static final Pattern HEADER =
      Pattern.compile(
          "(?!ff)[0-9a-f]{2}-([0-9a-f]{16})([0-9a-f]{16})-([0-9a-f]{16})-[0-9a-f][13579bdf](-.*)?");

  /**
   * Returns null unless {@code header} is a valid {@code traceparent} with the flag {@code
   * sampled}.
   */
  public static @Nullable TraceParent parse(@Nullable String header) {
    Matcher matcher = header == null ? null : HEADER.matcher(header);
    if (matcher == null
        || !matcher.matches()
        || (matcher.group().startsWith("00") && matcher.group(4) != null)) {
      return null;
    }
    TraceParent parent =
        new TraceParent(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)),
            HexFormat.fromHexDigitsToLong(matcher.group(3)),
            0);
    return (parent.traceIdHigh | parent.traceIdLow) == 0 || parent.spanId == 0 ? null : parent;
  }

  /** Returns the parent of the next step, which is the span {@code nextSpanId}. */
  public TraceParent advanceTo(long nextSpanId) {
    return new TraceParent(traceIdHigh, traceIdLow, nextSpanId, depth + 1);
  }

  static TraceParent read(WireReader reader) {
    return new TraceParent(
        reader.readLong(), reader.readLong(), reader.readLong(), reader.readVarInt());
  }

  void write(WireWriter writer) {
    writer.writeLong(traceIdHigh).writeLong(traceIdLow).writeLong(spanId).writeVarLong(depth);
  }
}
