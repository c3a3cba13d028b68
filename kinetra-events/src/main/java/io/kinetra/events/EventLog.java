package io.kinetra.events;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.events.EventPage.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The retained entries of one topic, which are its actor's whole state. */
final class EventLog {
  static final Codec<EventLog> CODEC = Codecs.of(EventLog::write, EventLog::read);

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_PAGE_SIZE = 32 << 10;

  /**
   * Old entries go in steps of this part of the retention, so most copies differ only at the end.
   */
  private static final int TRIM_DIVISOR = 4;

  private static final int PADDING_DIVISOR = 8;

  private static final Cursor UNOPENED = new Cursor(0, 0);

  /**
   * An encoded schema, with the latest event that it has written. Each occurs once, however two
   * releases alternate, and the list is ordered by {@code lastOffset}.
   */
  private record WriterSchema(byte[] schema, long lastOffset) {}

  private final List<Entry> entries = new ArrayList<>();
  private final List<WriterSchema> schemas = new ArrayList<>(1);
  private Cursor start = UNOPENED;
  private int size;

  /** Whether entries may be lost, and no entry says so yet. */
  private boolean hasLoss;

  boolean isOpen() {
    return !start.equals(UNOPENED);
  }

  /** Begins the log above every cursor of the activations before {@code fencingToken}. */
  void open(long fencingToken) {
    start = new Cursor(fencingToken, 0);
  }

  void markLoss() {
    hasLoss = isOpen();
  }

  /** Records a marked loss, and returns whether the log has changed. */
  boolean recordLoss(long fencingToken) {
    boolean isChanged = hasLoss;
    if (hasLoss) {
      hasLoss = false;
      addEntry(fencingToken, null);
    }
    return isChanged;
  }

  /** Returns the schemas of the events after {@code offset}. */
  List<byte[]> listSchemasAfter(long offset) {
    List<byte[]> result = new ArrayList<>(1);
    for (WriterSchema writer : schemas) {
      if (writer.lastOffset() > offset) {
        result.add(writer.schema());
      }
    }
    return result;
  }

  /** Returns the page of the new entry. At least the latest {@code retentionSize} bytes remain. */
  EventPage appendEvent(long fencingToken, byte[] event, byte[] schema, int retentionSize) {
    Cursor previous = getCursorBefore(entries.size());
    Entry entry = addEntry(fencingToken, event);
    schemas.removeIf(writer -> Arrays.equals(writer.schema(), schema));
    schemas.add(new WriterSchema(schema, entry.cursor().offset()));
    if (size > retentionSize + retentionSize / TRIM_DIVISOR) {
      int count = 0;
      for (int rest = size; rest - entries.get(count).getSize() >= retentionSize; count++) {
        rest -= entries.get(count).getSize();
      }
      removeOldest(count);
    }
    return new EventPage(
        previous, List.of(entry), /* isGap= */ false, /* isFirst= */ false, /* isLast= */ true);
  }

  private Entry addEntry(long fencingToken, byte @Nullable [] event) {
    Entry entry = new Entry(new Cursor(fencingToken, start.offset() + entries.size() + 1), event);
    entries.add(entry);
    size += entry.getSize();
    return entry;
  }

  private void removeOldest(int count) {
    start = getCursorBefore(count);
    List<Entry> oldest = entries.subList(0, count);
    size -= oldest.stream().mapToInt(Entry::getSize).sum();
    oldest.clear();
    schemas.removeIf(writer -> writer.lastOffset() <= start.offset());
  }

  private Cursor getCursorBefore(int index) {
    return index == 0 ? start : entries.get(index - 1).cursor();
  }

  EventPage readPage(TopicMessage.Read read) {
    int index = read.isFromOldest() ? 0 : entries.size();
    boolean isGap = false;
    if (read.cursor() != null) {
      int match =
          Collections.binarySearch(
              entries, new Entry(read.cursor(), null), Comparator.comparing(Entry::cursor));
      index = match >= 0 ? match + 1 : -match - 1;
      isGap = !getCursorBefore(index).equals(read.cursor());
    }
    // A cursor among lost entries continues after the record of that loss, and so does not fall.
    while (isGap && index < entries.size() && entries.get(index).event() == null) {
      index++;
    }
    int endIndex = index;
    for (int pageSize = 0; endIndex < entries.size() && pageSize < MAX_PAGE_SIZE; endIndex++) {
      pageSize += entries.get(endIndex).getSize();
    }
    return new EventPage(
        getCursorBefore(index),
        List.copyOf(entries.subList(index, endIndex)),
        isGap,
        /* isFirst= */ index == 0,
        /* isLast= */ endIndex == entries.size());
  }

  /**
   * Zeros follow the entries, so that an append seldom changes the length. A backup's delta then
   * needs no search, which took a millisecond for each event of a full log.
   */
  private void write(WireWriter writer) {
    int startLength = writer.getLength();
    writer.writeByte(FORMAT_VERSION).writeBoolean(hasLoss).writeBytes(start.toBytes());
    writer.writeList(
        schemas,
        (value, output) -> output.writeBytes(value.schema()).writeLong(value.lastOffset()));
    writer.writeInt(entries.size());
    long previousToken = start.fencingToken();
    for (Entry entry : entries) {
      writer.writeSignedVarLong(entry.cursor().fencingToken() - previousToken);
      previousToken = entry.cursor().fencingToken();
      writer.writeBoolean(entry.event() != null);
      if (entry.event() != null) {
        writer.writeBytes(entry.event());
      }
    }
    int length = writer.getLength() - startLength;
    int paddingSize = Math.floorMod(-length, Integer.highestOneBit(length) / PADDING_DIVISOR + 1);
    writer.writeInt(paddingSize).writeRawBytes(new byte[paddingSize], 0, paddingSize);
  }

  private static EventLog read(WireReader reader) {
    int version = reader.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new IncompatibleSchemaException(
          "the topic has format version=" + version + ", but this release reads " + FORMAT_VERSION);
    }
    EventLog log = new EventLog();
    log.hasLoss = reader.readBoolean();
    log.start = Cursor.fromBytes(reader.readBytes());
    log.schemas.addAll(
        reader.readList(input -> new WriterSchema(input.readBytes(), input.readLong())));
    long fencingToken = log.start.fencingToken();
    for (int count = reader.readInt(); count > 0; count--) {
      fencingToken += reader.readSignedVarLong();
      log.addEntry(fencingToken, reader.readBoolean() ? reader.readBytes() : null);
    }
    reader.skip(reader.readInt());
    return log;
  }
}
