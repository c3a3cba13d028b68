package io.kinetra.recording;

import io.kinetra.api.ActorRef;
import io.kinetra.core.LoopObserver;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Channel;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * The recorder of one node process: a ring for each loop and one for actors, and the thread that
 * writes them.
 */
public final class Recorder implements Closeable {
  /** The admin command that returns recent segments; its argument is a {@link SegmentQuery}. */
  public static final String ADMIN_COMMAND = "recordings";

  /**
   * The control loop's clock is rounded down to this, since the lower bits are noise that would be
   * a third of the leader's recording. No lease depends on them: every datagram takes longer to
   * arrive.
   */
  public static final long CLOCK_RESOLUTION_NANOS = 1_024;

  /** What one loop must call so that it is recorded. */
  public record Listeners(LoopObserver observer, EventSink events) {}

  private final Path directory;
  private final Config config;
  private final LongSupplier wallClockMillis;
  private final HeaderFactory headers;
  private final Executor writerThread;
  private final List<BlockQueue> queues = new ArrayList<>();
  private final ActorLog actors;
  private final CallerLog callers = new CallerLog();

  /**
   * Creates a recorder that compresses and writes on {@code writerThread}, which runs tasks in
   * order. The clocks only label the segments.
   */
  public Recorder(
      Path directory,
      Config config,
      LongSupplier clock,
      LongSupplier wallClockMillis,
      SystemClock systemClock,
      Executor writerThread) {
    this.writerThread = writerThread;
    this.directory = directory;
    this.config = config;
    this.wallClockMillis = wallClockMillis;
    headers = new HeaderFactory(clock, wallClockMillis, systemClock);
    actors = new ActorLog(config, createQueue(Ring.ACTORS), headers);
  }

  /** Returns what records the activations of the kinds in {@code recording.actor_kinds}. */
  public ActivationObserver.Factory getActivationObservers() {
    return actors;
  }

  /**
   * Notes, from any thread, that the activation with {@code fencingToken} has answered a player.
   */
  public void noteCaller(ActorRef<?, ?> actor, long fencingToken, String player) {
    callers.noteCaller(actor, fencingToken, player);
  }

  /** Starts the recording of {@code channel}; call it once for each. */
  public Listeners attach(Channel channel) {
    boolean hasInputs = channel == Channel.CONTROL || config.get(RecordingConfig.DATA_INPUTS);
    BlockQueue queue = createQueue(Ring.of(channel));
    EntryLog log = new EntryLog(channel, hasInputs, queue, headers);
    if (channel == Channel.CONTROL) {
      LoopRecorder recorder = new LoopRecorder(log, writerThread);
      return new Listeners(recorder, recorder.getEventSink());
    }
    EventRecorder recorder = new EventRecorder(log, hasInputs, actors, callers);
    return new Listeners(recorder, recorder);
  }

  private BlockQueue createQueue(Ring ring) {
    BlockQueue queue =
        new BlockQueue(
            new SegmentRing(directory, ring, config.get(RecordingConfig.MAX_SIZE)), writerThread);
    queues.add(queue);
    return queue;
  }

  /**
   * Lists the segments that a {@link SegmentQuery} selects, those of earlier processes included.
   */
  public List<Path> selectSegments(String argument) throws IOException {
    return selectSegments(directory, argument);
  }

  /** Like {@link #selectSegments(String)}, for the rings in {@code ringDirectory}. */
  public List<Path> selectSegments(Path ringDirectory, String argument) throws IOException {
    SegmentQuery query = SegmentQuery.parse(argument);
    Map<Ring, Map<Path, SegmentHeader>> rings = new EnumMap<>(Ring.class);
    for (Ring ring : Ring.values()) {
      rings.put(ring, readHeaders(ringDirectory, ring));
    }
    long nowMillis = wallClockMillis.getAsLong();
    long wallOffsetNanos = TimeUnit.MILLISECONDS.toNanos(nowMillis) - headers.clock().getAsLong();
    Set<Path> files =
        new TreeSet<>(query.selectFiles(rings, SegmentTimes::getRecordedStarts, nowMillis));
    // A step of the wall clock looks like a suspension of the monotonic one, so both datings count.
    SegmentHeader first = actors.findFirstHeader();
    if (first != null) {
      files.addAll(
          query.selectFiles(
              rings,
              ring -> SegmentTimes.computeCorrectedStarts(ring, first, wallOffsetNanos),
              nowMillis));
    }
    return List.copyOf(files);
  }

  public Path getDirectory() {
    return directory;
  }

  private static Map<Path, SegmentHeader> readHeaders(Path directory, Ring ring)
      throws IOException {
    Map<Path, SegmentHeader> headersByFile = new LinkedHashMap<>();
    for (Path file : SegmentRing.listSegments(directory, ring)) {
      try {
        headersByFile.put(file, ring.readHeader(file));
      } catch (IOException e) {
        LoggerFactory.getLogger(Recorder.class)
            .debug("{} is deleted or has no header yet", file, e);
      }
    }
    return headersByFile;
  }

  /** Queues the last writes; the loops have ended before. */
  @Override
  public void close() {
    queues.forEach(BlockQueue::close);
  }
}
