package io.kinetra.node.loop;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The extensions of one loop.
 *
 * @param inboundDecorator wraps the path of received, still encrypted datagrams
 * @param outboundDecorator wraps the path of datagrams that are not yet encrypted; jumbo datagrams
 *     need its {@link Transport#canSendJumbo}
 */
public record ChannelHooks(
    List<EventSink> eventSinks,
    LoopObserver observer,
    UnaryOperator<Loop> inboundDecorator,
    UnaryOperator<Transport> outboundDecorator) {
  public ChannelHooks withListeners(LoopObserver addedObserver, EventSink addedSink) {
    return new ChannelHooks(
        Stream.concat(eventSinks.stream(), Stream.of(addedSink)).toList(),
        observer == LoopObserver.NONE ? addedObserver : new ObserverPair(observer, addedObserver),
        inboundDecorator,
        outboundDecorator);
  }
}
