package io.kinetra.replay.verify;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.recording.ControlValues;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EntryType;
import io.kinetra.recording.RecordedDatagram;
import io.kinetra.trace.datagram.DatagramDescriber;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Describes entries for a report of a divergence. */
final class EntryText {
  private static final int MAX_LENGTH = 300;

  private EntryText() {}

  static String describe(Channel channel, @Nullable Entry entry) {
    if (entry == null) {
      return "none";
    }
    String text = entry.getType().name().toLowerCase(Locale.ROOT) + describePayload(channel, entry);
    return text.length() > MAX_LENGTH ? text.substring(0, MAX_LENGTH) + "..." : text;
  }

  private static String describePayload(Channel channel, Entry entry) {
    WireReader reader = entry.openPayload();
    try {
      return switch (entry.getType()) {
        case DATAGRAM, SEND -> describeDatagram(channel, entry);
        case COMMAND -> " " + new ControlValues().readCommand(reader);
        case START, SNAPSHOT -> "";
        case DEADLINE -> " in " + reader.readSignedVarLong() + " ns";
        case MEMBER ->
            " "
                + NodeAddress.read(reader)
                + " ("
                + reader.readVarInt()
                + ", "
                + reader.readVarInt()
                + ") "
                + reader.readString();
        case DATAGRAM_REJECTED ->
            " from " + NodeAddress.read(reader) + " as " + reader.readString();
        default ->
            reader.getRemaining() == 0
                ? ""
                : " "
                    + HexFormat.of()
                        .formatHex(
                            reader.readRawBytes(Math.min(MAX_LENGTH, reader.getRemaining())));
      };
    } catch (MalformedMessageException e) {
      return " (undecodable: " + e.getMessage() + ")";
    }
  }

  private static String describeDatagram(Channel channel, Entry entry) {
    RecordedDatagram datagram = RecordedDatagram.read(entry);
    return (entry.getType() == EntryType.SEND ? " to " : " from ")
        + datagram.peer()
        + " "
        + DatagramDescriber.describeMessages(
            channel,
            new WireReader().wrap(datagram.buffer(), datagram.offset(), datagram.length()));
  }
}
