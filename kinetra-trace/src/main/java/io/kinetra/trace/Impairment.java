package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * One injected condition, as the checkers see it. A link condition applies to datagrams from {@code
 * sources} to {@code destinations}; a node condition applies to {@code sources}. The sets must not
 * be modified afterwards.
 *
 * @param magnitude see {@link Kind}
 * @param burstLength the mean length of a loss burst; 1 for independent loss
 * @param minSize the smallest affected datagram in bytes
 */
public record Impairment(
    Kind kind,
    BitSet sources,
    BitSet destinations,
    double magnitude,
    double burstLength,
    int minSize) {

  /** The kinds of condition, each with the meaning of {@code magnitude}. */
  public enum Kind {
    /** The probability that a datagram is lost or corrupted. */
    LOSS,
    /** The largest added one-way delay in nanoseconds, jitter included. */
    DELAY,
    /** The probability that a datagram is duplicated. */
    DUPLICATE,
    /** Bits per second for each machine. */
    BANDWIDTH,
    /** The sets cannot reach each other in either direction; {@code magnitude} is unused. */
    CUT,
    /** The factor on CPU cost. */
    SLOW,
    /** The error of the monotonic clock in parts per million. */
    DRIFT,
    /** The node restarts with an empty disk. The condition ends at the same instant. */
    EMPTY_DISK,
    /** The node restarts with an old copy of its disk. The condition ends at the same instant. */
    STALE_DISK,
    /** The node begins a graceful stop. The condition ends at the same instant. */
    LEAVE,
    /** Nothing reaches one port; {@code magnitude} is 0 for control and 1 for data. */
    BLOCKED_PORT,
    /** No write to the data directory completes; {@code magnitude} is unused. */
    READ_ONLY_DISK,
    /** The nanoseconds that the handler of one actor takes, which may run on any of the nodes. */
    SLOW_HANDLER,
    /** Like {@link #SLOW_HANDLER}, for an actor that runs outside its node's loop. */
    SLOW_PARALLEL_HANDLER,
    /** The node's store calls begin to fail. The condition ends at the same instant. */
    STORE_FAILURE
  }

  /** Creates a condition without bursts that applies to datagrams of every size. */
  public static Impairment of(Kind kind, BitSet sources, BitSet destinations, double magnitude) {
    return new Impairment(kind, sources, destinations, magnitude, 1, 0);
  }

  void write(WireWriter writer) {
    writer.writeByte(kind.ordinal());
    writer.writeBytes(sources.toByteArray()).writeBytes(destinations.toByteArray());
    writer.writeDouble(magnitude).writeDouble(burstLength).writeVarLong(minSize);
  }

  static Impairment read(WireReader reader) {
    return new Impairment(
        reader.readChoice(List.of(Kind.values())),
        BitSet.valueOf(reader.readBytes()),
        BitSet.valueOf(reader.readBytes()),
        reader.readDouble(),
        reader.readDouble(),
        reader.readVarInt());
  }
}
