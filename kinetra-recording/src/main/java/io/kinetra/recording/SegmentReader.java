package io.kinetra.recording;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Reads the entries of one segment file up to its end or its first damaged block. */
public final class SegmentReader implements Closeable {
  /** How a file ends. */
  public enum Ending {
    /** The writer closed it. */
    CLOSED,
    /** It ends after a complete block: the writer was killed, or is still running. */
    OPEN,
    /** It ends inside a block, or a block fails its checksum. */
    TORN
  }

  private static final List<String> LEGACY_COMMAND_NAMES =
      List.of(
          "Initialize",
          "Recover",
          "Drain",
          "Leave",
          "ReportProgress",
          "CompleteView",
          "ProbePeer",
          "UpdateSeeds");

  private final DataInputStream input;
  private final WireReader block = new WireReader();
  private final BlockPacker packer;
  private final int version;
  private final String buildId;
  private final SegmentHeader header;
  private long timeNanos;
  private @Nullable Ending ending;

  private SegmentReader(InputStream file) throws IOException {
    input = new DataInputStream(new GZIPInputStream(file, 4 << 10));
    if (input.readInt() != SegmentWriter.MAGIC) {
      throw new IOException("not a recording");
    }
    version = input.readInt();
    packer = new BlockPacker(version);
    if (version < 1 || version > SegmentWriter.FORMAT_VERSION) {
      throw new IOException(
          "format version="
              + version
              + " is not supported; expected 1 to "
              + SegmentWriter.FORMAT_VERSION);
    }
    if (!readBlock()) {
      throw new IOException("the header is incomplete");
    }
    buildId = block.readString();
    header = SegmentHeader.read(block);
    timeNanos = header.startNanos();
  }

  /** Opens {@code file}; the exception's message says why it has no readable header. */
  public static SegmentReader open(Path file) throws IOException {
    InputStream stream = Files.newInputStream(file);
    try {
      return new SegmentReader(stream);
    } catch (IOException | MalformedMessageException e) {
      stream.close();
      throw new IOException(
          e instanceof EOFException ? "the header is incomplete" : e.getMessage(), e);
    }
  }

  public int getFormatVersion() {
    return version;
  }

  public String getBuildId() {
    return buildId;
  }

  public SegmentHeader getHeader() {
    return header;
  }

  /** Returns how the file ends, or null until {@link #readEntry} has returned null. */
  public @Nullable Ending getEnding() {
    return ending;
  }

  /** Returns the next entry, or null at the end of the readable part. */
  public @Nullable Entry readEntry() throws IOException {
    try {
      while (ending == null) {
        if (block.getRemaining() > 0) {
          Entry entry = Entry.read(block, timeNanos);
          timeNanos = entry.getTimeNanos();
          return version < 3 ? upgradeEntry(entry) : entry;
        }
        if (readBlock() && version > 1 && block.readBoolean()) {
          block.wrap(packer.unpackBlock(block, timeNanos));
        }
      }
    } catch (MalformedMessageException e) {
      ending = Ending.TORN;
    }
    return null;
  }

  /**
   * Format versions 1 and 2 identify a command by an index, and version 3 by its name. They also
   * use three types for inputs of the data loop, which no reader decodes.
   */
  private static Entry upgradeEntry(Entry entry) {
    if (entry.getType() == EntryType.GENERATION
        || entry.getType() == EntryType.REGISTRATION
        || entry.getType() == EntryType.MOVE) {
      return new Entry(EntryType.TASK, entry.getTimeNanos(), entry.getPayload());
    }
    if (entry.getType() != EntryType.COMMAND) {
      return entry;
    }
    String name = entry.openPayload().readChoice(LEGACY_COMMAND_NAMES);
    return new Entry(
        EntryType.COMMAND, entry.getTimeNanos(), new WireWriter().writeString(name).toByteArray());
  }

  private boolean readBlock() throws IOException {
    Ending endingOnEof = Ending.OPEN;
    try {
      int firstByte = input.read();
      if (firstByte < 0) {
        ending = Ending.CLOSED;
        return false;
      }
      endingOnEof = Ending.TORN;
      int length = firstByte << 24 | input.readUnsignedByte() << 16 | input.readUnsignedShort();
      int checksum = input.readInt();
      if (length >= 0 && length <= SegmentWriter.MAX_BLOCK_LENGTH) {
        byte[] bytes = input.readNBytes(length);
        if (bytes.length == length && SegmentWriter.computeChecksum(bytes) == checksum) {
          block.wrap(bytes);
          return true;
        }
      }
      ending = Ending.TORN;
    } catch (EOFException e) {
      ending = endingOnEof;
    } catch (ZipException e) {
      ending = Ending.TORN;
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
