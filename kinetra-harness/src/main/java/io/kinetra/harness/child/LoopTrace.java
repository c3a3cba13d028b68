package io.kinetra.harness.child;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.DropReason;
import io.kinetra.trace.DurableStream;
import io.kinetra.trace.NameSample;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.RunDirectory;
import io.kinetra.trace.TraceWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Locale;

/** The trace stream of one loop: its events, and its datagrams in the chosen detail. */
final class LoopTrace implements LoopObserver, FaultInjector.DropListener, Closeable {
  private final int node;
  private final Channel channel;
  private final NodeAddresses addresses;
  private final NodeClock clock;
  private final DurableStream stream;
  private final TraceWriter writer;
  private final NodeTrace events;
  private final boolean hasDeliveries;
  private final boolean hasAllDatagrams;
  private long inputNanos;

  LoopTrace(
      NodePlan plan,
      int node,
      Channel channel,
      NodeAddresses addresses,
      NodeClock clock,
      NameSample sample)
      throws IOException {
    this.node = node;
    this.channel = channel;
    this.addresses = addresses;
    this.clock = clock;
    String streamName =
        RunFiles.formatNodeName(node)
            + "-"
            + plan.processIndex()
            + "-"
            + channel.name().toLowerCase(Locale.ROOT);
    stream = new DurableStream(new RunDirectory(plan.files().outputDirectory()), streamName);
    writer = stream.getWriter();
    events = new NodeTrace(writer, node, channel, addresses, clock::toRunTime);
    hasDeliveries =
        switch (plan.datagramDetail()) {
          case NONE -> false;
          case CONTROL -> channel == Channel.CONTROL || sample.isComplete();
          case ALL -> true;
        };
    hasAllDatagrams =
        hasDeliveries
            && (channel == Channel.CONTROL || plan.datagramDetail() == DatagramDetail.ALL);
    if (!hasAllDatagrams) {
      writer.omitPayloads(channel);
    }
  }

  NodeTrace getEvents() {
    return events;
  }

  @Override
  public void onDatagram(long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    inputNanos = nowNanos;
    if (hasDeliveries) {
      writer.recordDelivered(
          clock.toRunTime(nowNanos),
          channel,
          addresses.findIndex(source),
          node,
          buffer,
          offset,
          length);
    }
  }

  @Override
  public void onPoll(long nowNanos) {
    inputNanos = nowNanos;
  }

  @Override
  public void onCommand(long nowNanos, ControlCommand command) {
    inputNanos = nowNanos;
  }

  @Override
  public void onSend(NodeAddress destination, byte[] buffer, int offset, int length) {
    if (hasAllDatagrams) {
      writer.recordSent(
          clock.toRunTime(inputNanos),
          channel,
          node,
          addresses.findIndex(destination),
          buffer,
          offset,
          length);
    }
  }

  @Override
  public void onDropped(long nowNanos, int source, DropReason reason) {
    if (hasAllDatagrams) {
      // The datagram is still encrypted, so its content would mean nothing.
      writer.recordDropped(
          clock.toRunTime(nowNanos), node, reason, channel, source, node, new byte[0], 0, 0);
    }
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}
