package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.trace.DurableStream;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans three streams of several batches of blocks, with many simultaneous events. */
class BlockScanTest {
  private static final int STREAM_EVENT_COUNT = 2_000;

  @TempDir static Path directory;
  private static Trace trace;

  @BeforeAll
  static void writeTrace() throws IOException {
    RunDirectory run =
        RunDirectory.create(directory, RunManifest.of("scan", RunManifest.SOCKETS, 1, 3, 1, true));
    SplittableRandom random = new SplittableRandom(1);
    for (int node = 0; node < 3; node++) {
      try (DurableStream stream =
          new DurableStream(run, node + (node == 1 ? "-control" : "-data"))) {
        long timeNanos = 0;
        for (int index = 0; index < STREAM_EVENT_COUNT; index++) {
          timeNanos += random.nextInt(20) == 0 ? 1 + node : 0;
          stream.getWriter().recordNote(timeNanos, node, index + " ".repeat(30_000));
        }
      }
    }
    trace = Trace.open(List.of(directory));
  }

  private static String describe(TraceEvent event) {
    return event.getNode() + ":" + Records.readNote(event).split(" ", 2)[0];
  }

  @Test
  void passesTheEventsInTheOrderOfAReader() {
    List<String> expected = new ArrayList<>();
    TraceReader reader = trace.readFrom(0);
    for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
      expected.add(describe(event));
    }
    List<String> actual = new ArrayList<>();

    trace
        .scan(0, Long.MAX_VALUE, source -> true)
        .forEachInOrder(event -> true, event -> actual.add(describe(event)));

    assertThat(actual).hasSize(3 * STREAM_EVENT_COUNT).isEqualTo(expected);
  }

  @Test
  void readsNeitherControlStreamsNorBlocksAfterTheConsumerStops() {
    AtomicInteger readCount = new AtomicInteger();

    trace
        .scan(0, Long.MAX_VALUE, source -> true)
        .forEachInOrder(event -> readCount.incrementAndGet() > 0, event -> false);

    assertThat(readCount).hasValueLessThan(2 * STREAM_EVENT_COUNT);
    assertThat(trace.scanActorStreams(0, Long.MAX_VALUE).listEvents(event -> event.getNode() == 1))
        .isEmpty();
  }
}
