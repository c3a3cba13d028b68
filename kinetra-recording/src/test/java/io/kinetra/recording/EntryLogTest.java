package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryLogTest {
  private static final long SECOND = 1_000_000_000;
  private static final long RING_BYTES = 256 << 10;
  private static final NodeIdentity IDENTITY =
      new NodeIdentity(NodeAddress.ofIpv4(0, 1), 2, List.of(NodeAddress.ofIpv4(0, 1)), true, 4);

  @TempDir Path root;

  private final SeededRandom random = new SeededRandom(1);
  private long nowNanos = SECOND;

  private Path getDirectory() {
    return root.resolve("recordings");
  }

  private EntryLog startLog(Executor writerThread) {
    SegmentRing ring = new SegmentRing(getDirectory(), Ring.CONTROL, RING_BYTES);
    EntryLog log =
        new EntryLog(
            Channel.CONTROL,
            true,
            new BlockQueue(ring, writerThread),
            new HeaderFactory(() -> 0, () -> 1_234, SystemClock.UNKNOWN));
    log.start(
        nowNanos,
        IDENTITY,
        Config.DEFAULT.with(RecordingConfig.SEGMENT_DURATION, "10s"),
        new WireWriter().writeByte(7));
    return log;
  }

  /** Appends one incompressible entry each second. */
  private void appendEntries(EntryLog log, int count, int length) {
    for (int i = 0; i < count; i++) {
      WireWriter payload = new WireWriter();
      while (payload.getLength() < length) {
        payload.writeLong(random.nextLong());
      }
      nowNanos += SECOND;
      log.advanceTo(nowNanos);
      log.append(EntryType.DATAGRAM, payload);
      if (log.isRotationDue()) {
        log.rotate();
      }
      log.flushIfDue(Long.MAX_VALUE);
    }
  }

  private record Content(
      SegmentHeader header, List<Entry> entries, SegmentReader.@Nullable Ending ending) {
    long getEndIndex() {
      return header.firstEntryIndex() + entries.size();
    }
  }

  private static Content readSegment(Path file) throws IOException {
    try (SegmentReader reader = SegmentReader.open(file)) {
      List<Entry> entries = new ArrayList<>();
      for (Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
        entries.add(entry);
      }
      return new Content(reader.getHeader(), entries, reader.getEnding());
    }
  }

  private List<Path> listSegments() throws IOException {
    return SegmentRing.listSegments(getDirectory(), Ring.CONTROL);
  }

  @Test
  void keepsFlushedEntriesOfAKilledProcessForItsOwnerOnly() throws IOException {
    appendEntries(startLog(Runnable::run), 3, 16);

    Path file = listSegments().get(0);
    Content content = readSegment(file);
    assertThat(content.header().process().seeds()).isEqualTo(IDENTITY.seeds());
    assertThat(content.header().process().settings())
        .containsEntry("recording.segment_duration", "10s");
    assertThat(content.entries())
        .extracting(Entry::getTimeNanos)
        .containsExactly(SECOND, 2 * SECOND, 3 * SECOND, 4 * SECOND);
    assertThat(content.ending()).isEqualTo(SegmentReader.Ending.OPEN);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getDirectory())))
        .isEqualTo("rwx------");
  }

  @Test
  void continuesTheRingAfterARestart() throws IOException {
    appendEntries(startLog(Runnable::run), 3, 16);
    startLog(Runnable::run).stop(nowNanos);

    assertThat(readSegment(listSegments().get(0)).entries()).hasSize(4);
    assertThat(readSegment(listSegments().get(1)).ending()).isEqualTo(SegmentReader.Ending.CLOSED);
  }

  @Test
  void deletesTheOldestSegmentsToStayWithinItsSize() throws IOException {
    EntryLog log = startLog(Runnable::run);
    appendEntries(log, 400, 4_096);
    log.stop(nowNanos);

    List<Path> segments = listSegments();
    assertThat(segments.stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(RING_BYTES / 2, RING_BYTES);
    assertThat(readSegment(segments.get(0)).header().firstEntryIndex()).isPositive();
    assertThat(readSegment(segments.get(segments.size() - 1)).getEndIndex()).isEqualTo(402);
  }

  @Test
  void readsOnlyIntactEntriesWhereverAFileIsCutOrDamaged() throws IOException {
    EntryLog log = startLog(Runnable::run);
    appendEntries(log, 5, 32);
    log.stop(nowNanos);
    byte[] bytes = Files.readAllBytes(listSegments().get(0));
    List<Entry> expected = readSegment(listSegments().get(0)).entries();
    Set<Integer> entryCounts = new TreeSet<>();

    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] damaged = bytes.clone();
      damaged[offset] ^= 0x10;
      for (byte[] variant : List.of(Arrays.copyOf(bytes, offset), damaged)) {
        try {
          List<Entry> entries =
              readSegment(Files.write(root.resolve("variant"), variant)).entries();
          assertThat(entries)
              .usingRecursiveComparison()
              .isEqualTo(expected.subList(0, entries.size()));
          entryCounts.add(entries.size());
        } catch (IOException e) {
          assertThat(e.getMessage()).isNotBlank();
        }
      }
    }

    assertThat(entryCounts).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void marksAGapWhileTheDiskRefusesWrites() throws IOException {
    Files.createFile(getDirectory());
    EntryLog log = startLog(Runnable::run);
    appendEntries(log, 5, 16);
    Files.delete(getDirectory());
    appendEntries(log, 5, 16);

    Content content = readSegment(listSegments().get(0));
    assertThat(content.header().firstEntryIndex()).isBetween(6L, 8L);
    assertThat(content.getEndIndex()).isEqualTo(11);
  }

  @Test
  void boundsItsMemoryAndMarksAGapWhileTheDiskIsStuck() throws IOException {
    Queue<Runnable> stuckWrites = new ArrayDeque<>();
    EntryLog log = startLog(stuckWrites::add);
    appendEntries(log, 40, 1 << 20);
    assertThat(stuckWrites).hasSizeLessThanOrEqualTo((int) (BlockQueue.MAX_QUEUED_BYTES >> 20) + 2);

    Stream.generate(stuckWrites::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
    long writtenCount = readSegment(listSegments().get(listSegments().size() - 1)).getEndIndex();
    appendEntries(log, 3, 16);
    stuckWrites.forEach(Runnable::run);

    Content resumed = readSegment(listSegments().get(listSegments().size() - 1));
    assertThat(resumed.header().firstEntryIndex()).isGreaterThan(writtenCount);
    assertThat(resumed.getEndIndex()).isEqualTo(44);
  }
}
