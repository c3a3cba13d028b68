package io.kinetra.node;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.node.loop.ChannelHooks;
import io.kinetra.node.loop.ObserverPair;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The extensions of one core's two loops, which {@link NodeBuilder} describes. */
public final class CoreHooks {
  private final Map<Channel, List<EventSink>> eventSinks = new EnumMap<>(Channel.class);
  private final Map<Channel, LoopObserver> observers = new EnumMap<>(Channel.class);
  private BiFunction<Channel, Loop, Loop> inboundDecorator = (channel, next) -> next;
  private BiFunction<Channel, Transport, Transport> outboundDecorator = (channel, next) -> next;

  CoreHooks() {}

  public void addEventSink(Channel channel, EventSink sink) {
    eventSinks.computeIfAbsent(channel, unused -> new ArrayList<>()).add(sink);
  }

  public void addObserver(Channel channel, LoopObserver observer) {
    observers.merge(channel, observer, ObserverPair::new);
  }

  public void setInboundDecorator(BiFunction<Channel, Loop, Loop> decorator) {
    inboundDecorator = decorator;
  }

  public void setOutboundDecorator(BiFunction<Channel, Transport, Transport> decorator) {
    outboundDecorator = decorator;
  }

  ChannelHooks createHooks(Channel channel, EventSink log) {
    return new ChannelHooks(
        Stream.concat(Stream.of(log), eventSinks.getOrDefault(channel, List.of()).stream())
            .toList(),
        observers.getOrDefault(channel, LoopObserver.NONE),
        next -> inboundDecorator.apply(channel, next),
        next -> outboundDecorator.apply(channel, next));
  }
}
