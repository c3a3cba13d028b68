package io.kinetra.independent;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import java.time.Duration;
import java.util.stream.IntStream;

/** Numbers the one-way messages of one sender to each {@link StreamSink}. */
final class StreamSender {
  /**
   * One message of a stream.
   *
   * @param senderId negative for an actor, whose parallel kind does not learn of a refusal
   * @param sequence counts the sender's accepted messages to the sink, from 1
   */
  public record Item(long senderId, int senderPort, long sequence, long sentNanos) {}

  static final Duration TICK_PERIOD = Duration.ofMillis(20);
  private static final int ITEMS_PER_SINK_AND_TICK = 2;

  private final ActorSystem system;
  private final ActorKind<Item, Long> sinkKind;
  private final long id;
  private final int port;
  private final long[] sequences = new long[StreamSink.COUNT];

  StreamSender(ActorSystem system, ActorKind<Item, Long> sinkKind) {
    this.system = system;
    this.sinkKind = sinkKind;
    long randomId = (system.getRandom().nextLong() ^ System.nanoTime()) >>> 1;
    id = system instanceof ActorContext<?, ?> ? ~randomId : randomId;
    port = parsePort(system.getNodeAddress());
  }

  static int parsePort(String address) {
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }

  /** Sends 9,000 messages a second, which puts five nodes above the default router threshold. */
  void startSendingToAll() {
    system.scheduleAtFixedRate(
        TICK_PERIOD,
        (skippedCount, latenessNanos) ->
            IntStream.range(0, StreamSink.COUNT)
                .forEach(sinkIndex -> sendItems(sinkIndex, ITEMS_PER_SINK_AND_TICK)));
  }

  void sendItems(int sinkIndex, int count) {
    for (int i = 0; i < count; i++) {
      Item item = new Item(id, port, sequences[sinkIndex] + 1, System.nanoTime());
      if (system.tell(sinkKind.getRef(Integer.toString(sinkIndex)), item)) {
        sequences[sinkIndex]++;
      }
    }
  }
}
