package io.kinetra.recording;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.recording.actor.Stripe;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One file of the records of activations: the magic number and the format version, then frames. A
 * frame is its length, its CRC-32C (big-endian int32 each) and its bytes. The first holds the
 * header, and each other a {@link Stripe}'s number and records. Nothing is compressed, which would
 * cost more than handling the message. The index file beside it lists the hash of each activation's
 * name.
 *
 * @param header its {@code firstEntryIndex} is the length of the frames that the process produced
 *     for earlier segments, written or not; 0 in release 0.2.0
 * @param framesLength the length of the file after the header, in bytes
 */
public record ActorSegment(Path file, SegmentHeader header, long framesLength) {
  public static final String EXTENSION = ".kact";

  /** The bytes "KACT". */
  static final int MAGIC = 0x4B414354;

  static final int FORMAT_VERSION = 1;

  static Path getIndexPath(Path segment) {
    String name = String.valueOf(segment.getFileName());
    return segment.resolveSibling(name.substring(0, name.length() - EXTENSION.length()) + ".kidx");
  }

  /**
   * Returns false if the index shows that the segment holds no name with one of {@code nameHashes}.
   */
  public static boolean mayContain(Path segment, IntSet nameHashes) throws IOException {
    if (!Files.exists(getIndexPath(segment))) {
      return true;
    }
    int[] expected = nameHashes.toIntArray();
    for (ByteBuffer index = ByteBuffer.wrap(Files.readAllBytes(getIndexPath(segment)));
        index.remaining() >= Integer.BYTES; ) {
      int hash = index.getInt();
      for (int expectedHash : expected) {
        if (hash == expectedHash) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether frames are missing between this segment and its process's later one, {@code
   * next}.
   */
  public boolean hasGapBefore(SegmentHeader next) {
    return header.firstEntryIndex() + framesLength < next.firstEntryIndex();
  }

  /** Reads the header; the exception's message says why there is none. */
  public static ActorSegment open(Path file) throws IOException {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
      if (input.readInt() != MAGIC) {
        throw new IOException("not a recording of actors");
      }
      int version = input.readInt();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            "format version=" + version + " is not supported; expected " + FORMAT_VERSION);
      }
      int headerLength = input.readInt();
      return new ActorSegment(
          file,
          SegmentHeader.read(readFrame(input, headerLength, input.readInt(), -1)),
          Files.size(file) - 2 * Long.BYTES - headerLength);
    } catch (EOFException | MalformedMessageException e) {
      throw new IOException("the header is incomplete", e);
    }
  }

  /**
   * Visits the records of one stripe up to the first damaged frame; returns false if there is one.
   */
  public boolean readStripe(int stripe, Stripe.RecordVisitor visitor) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 512))) {
      input.skipNBytes(Long.BYTES);
      readFrame(input, input.readInt(), input.readInt(), -1);
      for (byte[] prefix = input.readNBytes(Long.BYTES + 1);
          prefix.length > 0;
          prefix = input.readNBytes(Long.BYTES + 1)) {
        ByteBuffer fields = ByteBuffer.wrap(prefix);
        if (prefix.length <= Long.BYTES || fields.getInt(0) < 1) {
          return false;
        } else if (fields.get(Long.BYTES) != stripe) {
          input.skipNBytes(fields.getInt(0) - 1L);
        } else {
          WireReader block = readFrame(input, fields.getInt(), fields.getInt(), stripe);
          block.skip(1);
          Stripe.readRecords(block, visitor);
        }
      }
      return true;
    } catch (EOFException | MalformedMessageException e) {
      return false;
    }
  }

  /** Reads a frame's bytes; {@code firstByte} has been read already unless it is -1. */
  private static WireReader readFrame(
      DataInputStream input, int length, int checksum, int firstByte) throws IOException {
    if (length < 1 || length > SegmentWriter.MAX_BLOCK_LENGTH) {
      throw new MalformedMessageException("frame length=" + length + " is invalid");
    }
    byte[] bytes = new byte[length];
    bytes[0] = (byte) (firstByte < 0 ? input.readUnsignedByte() : firstByte);
    input.readFully(bytes, 1, length - 1);
    if (SegmentWriter.computeChecksum(bytes) != checksum) {
      throw new MalformedMessageException("a frame fails its checksum");
    }
    return new WireReader().wrap(bytes);
  }
}
