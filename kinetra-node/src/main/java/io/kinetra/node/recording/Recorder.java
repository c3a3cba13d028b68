package io.kinetra.node.recording;

import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.DaemonThreads;
import io.kinetra.node.admin.FileTransfer;
import io.kinetra.node.loop.ChannelHooks;
import io.kinetra.node.loop.LoopObserver;
import io.kinetra.node.loop.ObserverPair;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The recorder of one node process: a ring for each loop, and the thread that writes both. */
public final class Recorder implements Closeable {
  /** The admin command that returns recent segments; its argument is a {@link SegmentQuery}. */
  public static final String ADMIN_COMMAND = "recordings";

  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private final Path directory;
  private final Config config;
  private final LongSupplier wallClockMillis;
  private final Executor writerThread;
  private final List<BlockQueue> queues = new ArrayList<>();

  /** Creates a recorder; {@code wallClockMillis} only labels the segments. */
  public Recorder(Path directory, Config config, LongSupplier wallClockMillis) {
    this(
        directory,
        config,
        wallClockMillis,
        Executors.newSingleThreadExecutor(DaemonThreads.createFactory("recorder")));
  }

  /**
   * Creates a recorder that compresses and writes on {@code writerThread}, which runs tasks in
   * order.
   */
  public Recorder(
      Path directory, Config config, LongSupplier wallClockMillis, Executor writerThread) {
    this.writerThread = writerThread;
    this.directory = directory;
    this.config = config;
    this.wallClockMillis = wallClockMillis;
  }

  /** Returns {@code hooks} with the recording of {@code channel} added; call it once for each. */
  public ChannelHooks attach(Channel channel, ChannelHooks hooks) {
    boolean hasInputs = channel == Channel.CONTROL || config.get(RecordingConfig.DATA_INPUTS);
    SegmentRing ring = new SegmentRing(directory, channel, config.get(RecordingConfig.MAX_SIZE));
    BlockQueue queue = new BlockQueue(ring, writerThread);
    queues.add(queue);
    EntryLog log = new EntryLog(channel, hasInputs, queue, wallClockMillis);
    if (channel == Channel.CONTROL) {
      LoopRecorder recorder = new LoopRecorder(log, writerThread);
      return extendHooks(hooks, recorder, recorder.getEventSink());
    }
    EventRecorder recorder = new EventRecorder(log, hasInputs);
    return extendHooks(hooks, recorder, recorder);
  }

  private static ChannelHooks extendHooks(
      ChannelHooks hooks, LoopObserver observer, EventSink events) {
    return new ChannelHooks(
        Stream.concat(hooks.eventSinks().stream(), Stream.of(events)).toList(),
        hooks.observer() == LoopObserver.NONE
            ? observer
            : new ObserverPair(hooks.observer(), observer),
        hooks.inboundDecorator(),
        hooks.outboundDecorator());
  }

  /**
   * Sends the segments that a {@link SegmentQuery} selects, those of earlier processes included.
   */
  public void sendSegments(String argument, OutputStream response) throws IOException {
    SegmentQuery query = SegmentQuery.parse(argument);
    List<Map<Path, Long>> rings = new ArrayList<>();
    for (Channel channel : Channel.values()) {
      rings.add(readStartTimes(channel));
    }
    long startMillis =
        rings.stream().flatMap(ring -> ring.values().stream()).min(Long::compare).orElse(0L);
    long nowMillis = wallClockMillis.getAsLong();
    FileTransfer.send(
        directory,
        rings.stream()
            .flatMap(ring -> query.selectFiles(ring, nowMillis, startMillis).stream())
            .toList(),
        response);
  }

  private Map<Path, Long> readStartTimes(Channel channel) throws IOException {
    Map<Path, Long> startsByFile = new LinkedHashMap<>();
    for (Path file : SegmentRing.listSegments(directory, channel)) {
      try (SegmentReader reader = SegmentReader.open(file)) {
        startsByFile.put(file, reader.getHeader().startEpochMillis());
      } catch (IOException e) {
        LoggerFactory.getLogger(Recorder.class)
            .debug("{} is deleted or has no header yet", file, e);
      }
    }
    return startsByFile;
  }

  /** Waits briefly for the queued blocks; the loops have ended before. */
  @Override
  public void close() {
    queues.forEach(BlockQueue::close);
    if (writerThread instanceof ExecutorService service) {
      DaemonThreads.shutDown(service, CLOSE_TIMEOUT_SECONDS);
    }
  }
}
