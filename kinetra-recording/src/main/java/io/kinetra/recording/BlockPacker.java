package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * Rewrites a block of entries, without loss, into a form that deflates several times better if it
 * holds periodic datagrams, as a lease issuer's does. A packed block is three byte strings: a
 * layout, which repeats, small values, and times, which are noise. In format version 2 the times
 * are among the values. An instance either packs or unpacks the blocks of one segment, in order.
 * journal/recorder.md has the measurements.
 */
final class BlockPacker {
  /** How a payload is stored. The file stores the index. */
  private enum Form {
    VERBATIM,
    MODELLED_DATAGRAM,
    UNCHANGED_DEADLINE;

    static final List<Form> ALL = List.of(values());
  }

  /**
   * The unit of the time since the previous entry, by the index that the layout stores; 0 is no
   * time.
   */
  private static final List<Long> TIME_UNITS = List.of(0L, 1L, Recorder.CLOCK_RESOLUTION_NANOS);

  private final boolean isLegacy;
  private final DatagramModel datagrams;
  private final WireWriter deadlinePayload = new WireWriter();
  private long deadlineNanos;

  BlockPacker(int formatVersion) {
    isLegacy = formatVersion < 3;
    datagrams = new DatagramModel(formatVersion);
  }

  /**
   * Appends the packed form of {@code block}, which follows an entry at {@code startNanos}.
   *
   * @return the offsets in {@code output} at which the values and the times begin
   */
  int[] packBlock(byte[] block, long startNanos, WireWriter output) {
    WireWriter layout = new WireWriter(block.length);
    WireWriter values = new WireWriter();
    WireWriter times = new WireWriter();
    WireReader reader = new WireReader().wrap(block);
    long timeNanos = startNanos;
    while (reader.getRemaining() > 0) {
      Entry entry = Entry.read(reader, timeNanos);
      long elapsedNanos = entry.getTimeNanos() - timeNanos;
      timeNanos = entry.getTimeNanos();
      byte[] payload = entry.getPayload();
      Form form = chooseForm(entry);
      layout.writeByte(EntryType.ALL.indexOf(entry.getType()));
      layout.writeByte(Form.ALL.indexOf(form));
      int unitIndex =
          elapsedNanos == 0 ? 0 : elapsedNanos % Recorder.CLOCK_RESOLUTION_NANOS == 0 ? 2 : 1;
      layout.writeByte(unitIndex);
      if (unitIndex > 0) {
        times.writeVarLong(elapsedNanos / TIME_UNITS.get(unitIndex));
      }
      if (form == Form.MODELLED_DATAGRAM) {
        datagrams.encodePayload(entry.getType(), timeNanos, payload, layout, values);
      } else if (form == Form.VERBATIM) {
        layout.writeBytes(payload);
        noteDeadline(entry);
      }
    }
    int[] offsets = {
      output.writeBytes(layout.toByteArray()).getLength(),
      output.writeBytes(values.toByteArray()).getLength()
    };
    output.writeBytes(times.toByteArray());
    return offsets;
  }

  /** Reverses {@link #packBlock}. */
  byte[] unpackBlock(WireReader input, long startNanos) {
    WireReader layout = new WireReader().wrap(input.readBytes());
    WireReader values = new WireReader().wrap(input.readBytes());
    WireReader times = isLegacy ? values : new WireReader().wrap(input.readBytes());
    WireWriter block = new WireWriter();
    long timeNanos = startNanos;
    while (layout.getRemaining() > 0) {
      EntryType type = layout.readChoice(EntryType.ALL);
      Form form = layout.readChoice(Form.ALL);
      long unitNanos = layout.readChoice(TIME_UNITS);
      long elapsedNanos = unitNanos == 0 ? 0 : unitNanos * times.readVarLong();
      timeNanos += elapsedNanos;
      byte[] payload =
          switch (form) {
            case VERBATIM -> layout.readBytes();
            case MODELLED_DATAGRAM -> datagrams.decodePayload(type, timeNanos, layout, values);
            case UNCHANGED_DEADLINE -> predictDeadline(timeNanos).toByteArray();
          };
      if (form == Form.VERBATIM) {
        noteDeadline(new Entry(type, timeNanos, payload));
      }
      Entry.write(block, type, elapsedNanos, payload, payload.length);
    }
    return block.toByteArray();
  }

  private Form chooseForm(Entry entry) {
    if (entry.getType() == EntryType.DATAGRAM || entry.getType() == EntryType.SEND) {
      int length = entry.getPayload().length;
      return length > 0 && length <= DatagramModel.MAX_PAYLOAD_LENGTH
          ? Form.MODELLED_DATAGRAM
          : Form.VERBATIM;
    }
    return entry.matches(EntryType.DEADLINE, predictDeadline(entry.getTimeNanos()))
        ? Form.UNCHANGED_DEADLINE
        : Form.VERBATIM;
  }

  private WireWriter predictDeadline(long timeNanos) {
    return deadlinePayload.clear().writeSignedVarLong(deadlineNanos - timeNanos);
  }

  private void noteDeadline(Entry entry) {
    if (entry.getType() == EntryType.DEADLINE) {
      deadlineNanos = entry.getTimeNanos() + entry.openPayload().readSignedVarLong();
    }
  }
}
