package io.kinetra.recording;

import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.recording.actor.ActivationRecorder;
import io.kinetra.recording.actor.Stripe;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records the activations of the chosen kinds. The data loop's thread flushes and rotates it. */
final class ActorLog implements ActivationObserver.Factory {
  private final Config config;
  private final Set<String> kindNames;
  private final long segmentDurationNanos;
  private final BlockQueue queue;
  private final HeaderFactory headers;
  private final List<Stripe> stripes =
      IntStream.range(0, Stripe.COUNT)
          .mapToObj(index -> new Stripe(index, this::offerBlock))
          .toList();
  private @Nullable SegmentHeader header;
  private volatile @Nullable SegmentHeader firstHeader;
  private long flushNanos;
  private long framesLength;

  ActorLog(Config config, BlockQueue queue, HeaderFactory headers) {
    this.config = config;
    this.queue = queue;
    segmentDurationNanos = config.get(RecordingConfig.SEGMENT_DURATION);
    this.headers = headers;
    kindNames = RecordingConfig.listActorKinds(config);
  }

  @Override
  public @Nullable ActivationObserver createObserver(Activation<?, ?> activation) {
    return kindNames.contains(RecordingConfig.ALL_KINDS)
            || kindNames.contains(activation.getKind().name())
        ? new ActivationRecorder(activation, stripes)
        : null;
  }

  void start(long nowNanos, NodeIdentity identity) {
    SegmentHeader first = headers.createFirst(identity, config, Channel.DATA, true, nowNanos);
    firstHeader = first;
    beginSegment(first);
  }

  /** Returns the header with which this process began, or null before its start. */
  @Nullable SegmentHeader findFirstHeader() {
    return firstHeader;
  }

  /** Runs after each poll of the data loop. */
  void maintain(long nowNanos, Loop loop) {
    if (kindNames.isEmpty()) {
      return;
    }
    SegmentHeader current = Objects.requireNonNull(header);
    if (isRotationDue(current, nowNanos)) {
      Stripe.rotateAll(stripes, () -> beginNextSegment(current, nowNanos));
    } else if (Math.max(nowNanos, loop.getNextDeadlineNanos())
        >= flushNanos + EntryLog.FLUSH_INTERVAL_NANOS) {
      flushNanos = nowNanos;
      flush();
    }
  }

  void flush() {
    Stripe.flushAll(stripes);
  }

  private synchronized boolean isRotationDue(SegmentHeader current, long nowNanos) {
    return queue.isRotationDue(current, nowNanos, segmentDurationNanos);
  }

  private synchronized void beginSegment(SegmentHeader next) {
    header = next;
  }

  /** Creates the file even if no actor runs, since only its header reveals a gap before it. */
  private synchronized void beginNextSegment(SegmentHeader current, long nowNanos) {
    beginSegment(headers.createNext(current, framesLength, nowNanos));
    offerBlock(Stripe.createEmptyBlock());
  }

  private synchronized void offerBlock(byte[] block) {
    framesLength += ActorSegmentWriter.computeFrameLength(block);
    queue.offer(Objects.requireNonNull(header), block);
  }
}
