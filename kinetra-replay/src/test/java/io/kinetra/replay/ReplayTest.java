package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Application;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.config.BadInputException;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.admin.FileTransfer;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.recording.BuildId;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EntryType;
import io.kinetra.recording.RecordedDatagram;
import io.kinetra.recording.Recorder;
import io.kinetra.recording.RecordingConfig;
import io.kinetra.recording.SegmentQuery;
import io.kinetra.recording.SegmentReader;
import io.kinetra.recording.SegmentWriter;
import io.kinetra.verify.report.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records three real nodes once, then replays that recording intact and damaged in several ways.
 */
@Timeout(120)
class ReplayTest {
  private static final int NODE_COUNT = 3;
  private static final int NAME_COUNT = 10;
  private static final List<Application> APPLICATIONS = List.of(new CounterApplication());

  @TempDir static Path recorded;
  @TempDir Path directory;

  @BeforeAll
  static void recordCluster() throws Exception {
    List<String> seeds =
        FreePorts.findNodePorts(NODE_COUNT).stream().map(port -> "127.0.0.1:" + port).toList();
    Config config =
        Config.DEFAULT
            .with(RecordingConfig.SEGMENT_DURATION, "1s")
            .with(RecordingConfig.DATA_INPUTS, "true");
    List<KinetraNode> nodes = new ArrayList<>();
    try {
      for (int i = 0; i < NODE_COUNT; i++) {
        long skewMillis = i * 3_600_000L;
        nodes.add(
            KinetraNode.builder()
                .bind(seeds.get(i))
                .seeds(seeds)
                .completeSeedList(true)
                .config(config)
                .dataDirectory(recorded.resolve("data-" + i))
                // Wall clocks that are hours apart must not disturb the merge.
                .wallClock(() -> System.currentTimeMillis() + skewMillis)
                .addApplication(APPLICATIONS.get(0))
                .start());
      }
      nodes.get(0).initialize();
      for (KinetraNode node : nodes) {
        node.awaitReady(Duration.ofSeconds(30));
      }
      generateLoad(nodes);
      for (int i = 0; i < NODE_COUNT; i++) {
        FileTransfer.fetch(
            new AdminClient(KeyRing.LOOPBACK),
            nodes.get(i).getAddress(),
            Recorder.ADMIN_COMMAND,
            new SegmentQuery(new SegmentQuery.Limit(0, false), new SegmentQuery.Limit(0, true))
                .format(),
            recorded.resolve("collected/node-" + i));
      }
    } finally {
      nodes.forEach(KinetraNode::close);
    }
  }

  private static void generateLoad(List<KinetraNode> nodes) throws InterruptedException {
    for (int i = 0; i < 200; i++) {
      ActorRef<Long, Long> counter = CounterApplication.COUNTER.getRef("counter-" + i % NAME_COUNT);
      KinetraNode node = nodes.get(i % NODE_COUNT);
      assertThat(node.ask(counter, (long) i).join()).isInstanceOf(Outcome.Ok.class);
      node.execute(
          system -> {
            Cancellable watch = system.watch(counter, () -> {});
            system.schedule(system.getRandom().nextLong(300_000_000), watch::cancel);
            system.lookup(counter, outcome -> system.tell(counter, System.nanoTime()));
          });
      Thread.sleep(20);
    }
  }

  private Path getSegment(int node, int number, String channel) {
    return directory.resolve(
        String.format(Locale.ROOT, "input/node-%d/%010d-%s.krec", node, number, channel));
  }

  @BeforeEach
  void copyRecordings() throws IOException {
    FileTrees.copy(recorded.resolve("collected"), directory.resolve("input"));
  }

  private ReplayReport replay(List<Application> applications) throws IOException {
    return new Replay(List.of(directory.resolve("input")), message -> {})
        .run(directory.resolve("output"), applications);
  }

  /** Rewrites a segment with valid checksums. */
  private static void rewriteSegment(Path file, String buildId, UnaryOperator<Entry> alter)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (SegmentReader reader = SegmentReader.open(file);
        SegmentWriter writer = new SegmentWriter(bytes, buildId, reader.getHeader())) {
      WireWriter block = new WireWriter();
      long previousNanos = reader.getHeader().startNanos();
      for (Entry original = reader.readEntry(); original != null; original = reader.readEntry()) {
        Entry entry = alter.apply(original);
        byte[] payload = entry.openPayload().getBuffer();
        Entry.write(
            block,
            entry.getType(),
            entry.getTimeNanos() - previousNanos,
            new WireWriter().writeRawBytes(payload, 0, payload.length));
        previousNanos = entry.getTimeNanos();
      }
      writer.writeBlock(block.toByteArray());
    }
    Files.write(file, bytes.toByteArray());
  }

  @Test
  void reproducesTheControlLoopsAndTheActorsExactly() throws IOException {
    ReplayReport report = replay(APPLICATIONS);

    assertThat(report.divergences()).isEmpty();
    assertThat(report.warnings())
        .hasSize(2)
        .allMatch(warning -> warning.startsWith("the wall clock of node"));
    assertThat(report.check().violations()).isEmpty();
    assertThat(report.skippedEventCount()).isZero();
    assertThat(report.actors().getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.actors().activations()).hasSize(NAME_COUNT);
    assertThat(report.actors().countReplayedInputs()).isGreaterThan(500);
    assertThat(report.replayedEventCount()).isGreaterThan(500);
    assertThat(report.check().actors().startedCount()).isEqualTo(NAME_COUNT);
    assertThat(report.check().durationSeconds()).isLessThan(120);
  }

  @Test
  void resumesFromSnapshotsWhenTheRingHasWrapped() throws IOException {
    for (int node = 0; node < NODE_COUNT; node++) {
      for (int number = 0; number <= 1 + node % 2; number++) {
        Files.delete(getSegment(node, number, "control"));
        Files.delete(getSegment(node, number, "data"));
      }
    }

    ReplayReport report = replay(APPLICATIONS);

    assertThat(report.divergences()).isEmpty();
    assertThat(report.skippedEventCount()).isZero();
    assertThat(report.replayedEventCount()).isGreaterThan(100);
    assertThat(report.check().violations()).isEmpty();
    assertThat(report.check().actors().startedCount())
        .as("activations from before the window")
        .isEqualTo(NAME_COUNT);
  }

  @Test
  void locatesAnAlteredInput() throws IOException {
    AtomicBoolean isAltered = new AtomicBoolean();
    rewriteSegment(
        getSegment(1, 2, "control"),
        BuildId.CURRENT,
        entry -> {
          if (entry.getType() != EntryType.DATAGRAM || isAltered.getAndSet(true)) {
            return entry;
          }
          byte[] payload = entry.openPayload().getBuffer().clone();
          // The second byte of a datagram begins its cluster id.
          payload[RecordedDatagram.read(entry).offset() + 1] ^= 1;
          return new Entry(entry.getType(), entry.getTimeNanos(), payload);
        });

    ReplayReport report = replay(APPLICATIONS);

    assertThat(report.getVerdict()).isEqualTo(Verdict.FAIL);
    assertThat(report.divergences())
        .singleElement()
        .satisfies(
            divergence -> {
              assertThat(divergence.node()).isEqualTo(1);
              assertThat(divergence.input()).startsWith("datagram from");
              assertThat(divergence.actual()).contains("FOREIGN_CLUSTER");
            });
    assertThat(report.toJson()).contains("\"divergence_count\":1");
  }

  @Test
  void noticesDifferentActorCode() throws IOException {
    ActorKind<Long, Long> changed =
        ActorKind.of(
            "counter",
            Codecs.LONG,
            Codecs.LONG,
            () -> (context, amount, reply) -> reply.send(amount));

    ReplayReport report = replay(List.of(builder -> builder.addKind(changed)));

    assertThat(report.divergences()).isEmpty();
    assertThat(report.actors().countDifferences()).isEqualTo(NAME_COUNT);
    assertThat(report.getVerdict()).isEqualTo(Verdict.FAIL);
  }

  @Test
  void opensTheRestOfDamagedRecordings() throws IOException {
    FileTrees.delete(directory.resolve("input/node-2"));
    byte[] bytes = Files.readAllBytes(getSegment(0, 1, "control"));
    bytes[bytes.length * 3 / 4] ^= 0x55;
    Files.write(getSegment(0, 1, "control"), bytes);
    Files.writeString(directory.resolve("input/junk.krec"), "junk");
    rewriteSegment(getSegment(1, 0, "control"), "other", entry -> entry);

    ReplayReport report = replay(APPLICATIONS);

    assertThat(String.join("\n", report.warnings()))
        .contains(
            "no recording of node 2",
            "torn file",
            "gap in the recording of node 0",
            "unreadable file",
            "different build");
    assertThat(report.divergences()).isEmpty();
    assertThat(report.replayedEventCount()).isPositive();
    assertThat(report.check().violations()).isEmpty();
  }

  @Test
  void refusesADirectoryWithoutRecordings() {
    assertThatThrownBy(
            () ->
                new Replay(
                    List.of(Files.createDirectory(directory.resolve("empty"))), message -> {}))
        .isInstanceOf(BadInputException.class);
  }
}
