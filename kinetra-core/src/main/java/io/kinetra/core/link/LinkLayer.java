package io.kinetra.core.link;

import io.kinetra.core.cluster.ClusterState;
import io.kinetra.core.cluster.NodeIdentity;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;

/** One reliable FIFO stream of messages per pair of generations; peers are named by view slot. */
public final class LinkLayer implements Loop {
  /** The limit on the length of one message. */
  public static final int MAX_MESSAGE_LENGTH = (16 << 20) + 1_024;

  public LinkLayer(NodeIdentity identity, Config config, Transport transport, LinkListener listener, EventSink events) {}

  public void applyClusterState(long nowNanos, ClusterState state) { throw new UnsupportedOperationException(); }
  @Override public void handleDatagram(long nowNanos, long source, byte[] buffer, int offset, int length) { throw new UnsupportedOperationException(); }
  public void send(int slot, byte[] buffer, int offset, int length) { throw new UnsupportedOperationException(); }
  public boolean hasCapacity(int slot, int length) { throw new UnsupportedOperationException(); }
  public boolean isBacklogged(int slot) { throw new UnsupportedOperationException(); }
  public boolean isStalled(int slot) { throw new UnsupportedOperationException(); }
  public AckFence createFence() { throw new UnsupportedOperationException(); }
  @Override public void poll(long nowNanos) { throw new UnsupportedOperationException(); }
  @Override public long getNextDeadlineNanos() { throw new UnsupportedOperationException(); }
  public LinkStatus getStatus() { throw new UnsupportedOperationException(); }
}
