package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.StoreEpoch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's data directory remembers of its writes to the store, so that its next process
 * recognizes a database that lacks them. The encoding is a stored format.
 */
final class WriterRecord {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcCheckpointStore.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * The content of the file.
   *
   * @param epoch the last in which the node has served
   * @param values those of its {@link SaveCounters}
   */
  record Entry(
      long clusterId, StoreEpoch epoch, String writerName, long acceptedNumber, long[] values) {
    boolean isOf(EpochTable.Reading reading, StoreMembership membership) {
      return clusterId == membership.clusterId() && epoch.storeId() == reading.storeId();
    }
  }

  private static final Codec<Entry> CODEC = Codecs.forType(Entry.class);

  private final Path file;
  private volatile boolean isSynced = true;
  private boolean isFailureLogged;

  WriterRecord(Path file) {
    this.file = file;
  }

  /** Returns null if the file is missing or damaged. The node then vouches for no database. */
  @Nullable Entry readEntry() {
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      int length = content.remaining() < HEADER_BYTES ? 0 : content.getInt();
      if (length > 0 && length <= content.capacity() - HEADER_BYTES) {
        byte[] bytes = Arrays.copyOfRange(content.array(), HEADER_BYTES, HEADER_BYTES + length);
        if (content.getInt() == computeChecksum(bytes)) {
          return Codecs.fromBytes(CODEC, bytes);
        }
      }
      LOGGER.warn("Ignoring {}, which is damaged", file);
    } catch (NoSuchFileException firstStart) {
      return null;
    } catch (IOException failure) {
      LOGGER.warn("Cannot read {}: {}", file, failure.toString());
    }
    return null;
  }

  /** Overwrites the file with one system call, which outlasts the process but waits for no disk. */
  synchronized void writeEntry(Entry entry) {
    byte[] bytes = Codecs.toBytes(CODEC, entry);
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + bytes.length);
    content.putInt(bytes.length).putInt(computeChecksum(bytes)).put(bytes);
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.write(content.array());
      isSynced = false;
    } catch (IOException failure) {
      reportFailure(failure);
    }
  }

  /** Makes the latest entry outlast a power loss. */
  void syncFile() {
    if (isSynced) {
      return;
    }
    isSynced = true;
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "r")) {
      output.getFD().sync();
    } catch (IOException failure) {
      reportFailure(failure);
    }
  }

  /** The saves are in the database, so a full disk does not stop them. */
  private synchronized void reportFailure(IOException failure) {
    if (!isFailureLogged) {
      isFailureLogged = true;
      LOGGER.warn("Cannot record the latest saves in {}: {}", file, failure.toString());
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
