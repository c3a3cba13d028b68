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
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The recorder of one node process: a ring for each loop, and the thread that writes both. */
public final class Recorder implements Closeable {
  /** The admin command that returns recent segments; its argument is their age in nanoseconds. */
  public static final String ADMIN_COMMAND = "recordings";

  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private final Path directory;
  private final Config config;
  private final LongSupplier wallClockMillis;
  private final ExecutorService writerThread =
      Executors.newSingleThreadExecutor(DaemonThreads.createFactory("recorder"));

  /** Creates a recorder; {@code wallClockMillis} only labels the segments. */
  public Recorder(Path directory, Config config, LongSupplier wallClockMillis) {
    this.directory = directory;
    this.config = config;
    this.wallClockMillis = wallClockMillis;
  }

  /** Returns {@code hooks} with the recording of {@code channel} added; call it once for each. */
  public ChannelHooks attach(Channel channel, ChannelHooks hooks) {
    boolean hasInputs = channel == Channel.CONTROL || config.get(RecordingConfig.DATA_INPUTS);
    SegmentRing ring = new SegmentRing(directory, channel, config.get(RecordingConfig.MAX_SIZE));
    EntryLog log =
        new EntryLog(channel, hasInputs, new BlockQueue(ring, writerThread), wallClockMillis);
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
   * Sends the segments that cover the last {@code ageNanos}, those of earlier processes included.
   */
  public void sendSegments(long ageNanos, OutputStream response) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Channel channel : Channel.values()) {
      List<Path> segments = SegmentRing.listSegments(directory, channel);
      files.addAll(segments.subList(findFirstNeeded(segments, ageNanos), segments.size()));
    }
    FileTransfer.send(directory, files, response);
  }

  private static int findFirstNeeded(List<Path> segments, long ageNanos) {
    long sinceMillis = System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(ageNanos);
    int index = 0;
    while (index < segments.size() - 1
        && segments.get(index).toFile().lastModified() < sinceMillis) {
      index++;
    }

    return index;
  }

  /** Waits briefly for the queued blocks; the loops have ended before. */
  @Override
  public void close() {
    DaemonThreads.shutDown(writerThread, CLOSE_TIMEOUT_SECONDS);
  }
}
