package io.kinetra.independent;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.independent.StreamSender.Item;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Logs the messages of {@link StreamSender}s. The first sinks have no state and stay where they
 * start. Of the others, half ask for moves, and half attract moves by their own traffic.
 */
final class StreamSink implements Actor<Item, Long> {
  static final int COUNT = 90;
  private static final int STATIONARY_COUNT = 66;
  private static final int ITEMS_PER_TICK = 10;
  private static final long PEER_PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

  private final SegmentLog log;
  private final Map<Long, Integer> segmentOffsetsBySender = new HashMap<>();
  private int index;

  /** The token of the activation from which planned moves alone lead to this one. */
  private long firstToken;

  StreamSink(SegmentLog log) {
    this.log = log;
  }

  @Override
  public void onStart(ActorContext<Item, Long> context, StartReason reason) {
    index = Integer.parseInt(context.getSelf().getName());
    if (reason != StartReason.MIGRATED) {
      firstToken = context.getFencingToken();
    }
    if (index >= STATIONARY_COUNT && index % 2 == 0) {
      Anchors.changePeriodically(context, STATIONARY_COUNT);
    } else if (index >= STATIONARY_COUNT) {
      StreamSender sender = new StreamSender(context, context.getSelf().kind());
      context.scheduleAtFixedRate(
          StreamSender.TICK_PERIOD,
          (skippedCount, latenessNanos) ->
              sender.sendItems(
                  Math.floorMod(index + System.nanoTime() / PEER_PERIOD_NANOS, STATIONARY_COUNT),
                  ITEMS_PER_TICK));
    }
  }

  @Override
  public void onMessage(ActorContext<Item, Long> context, Item item, Reply<Long> reply) {
    Integer offset = segmentOffsetsBySender.get(item.senderId());
    if (offset == null || log.getLastSequence(offset) + 1 != item.sequence()) {
      int hostPort = StreamSender.parsePort(context.getNodeAddress());
      offset = log.addSegment(item, index, firstToken, context.getFencingToken(), hostPort);
      segmentOffsetsBySender.put(item.senderId(), offset);
    }
    log.extendSegment(offset, item);
  }

  @Override
  public byte @Nullable [] saveState() {
    return index < STATIONARY_COUNT ? null : Codecs.toBytes(Codecs.LONG, firstToken);
  }

  @Override
  public void restoreState(byte[] state) {
    firstToken = Codecs.fromBytes(Codecs.LONG, state);
  }
}
