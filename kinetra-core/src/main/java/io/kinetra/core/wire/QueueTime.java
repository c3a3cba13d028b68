package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.wire.link.StreamHeader;

/**
 * When a request entered its link, on the sender's clock: a uint16 in units of about 17 ms. From
 * version 6 it follows the type byte of an {@code ASK}. The timestamp of the datagram that delivers
 * the request is on the same clock, so their difference needs no agreement between clocks.
 */
public final class QueueTime {
  public static final int NONE = -1;

  private static final int UNIT_SHIFT = 14;

  private QueueTime() {}

  /** Writes the type byte of an {@code ASK} that is queued at {@code nowNanos}, and that time. */
  public static void writeWithType(WireWriter writer, long nowNanos) {
    if (writer.getWireVersion() < WireVersions.V6) {
      DataMessageType.ASK.write(writer);
    } else {
      int time = StreamHeader.toTicks(nowNanos) >>> UNIT_SHIFT;
      writer.writeByte(DataMessageType.ASK.getCode() | TypeCode.V6_FLAG);
      writer.writeByte(time & 0xFF).writeByte(time >>> Byte.SIZE & 0xFF);
    }
  }

  /** Reads the time that follows the type byte of an {@code ASK}, or returns {@link #NONE}. */
  public static int read(WireReader reader) {
    return reader.getWireVersion() < WireVersions.V6
        ? NONE
        : reader.readUnsignedByte() | reader.readUnsignedByte() << Byte.SIZE;
  }

  /** Returns a lower bound on the time from {@code queueTime} to the sender's {@code ticks}. */
  public static long computeAgeNanos(int queueTime, int ticks) {
    int unitCount = (short) ((ticks >>> UNIT_SHIFT) - queueTime) - 1;
    return queueTime == NONE || unitCount <= 0 ? 0 : StreamHeader.toNanos(unitCount << UNIT_SHIFT);
  }
}
