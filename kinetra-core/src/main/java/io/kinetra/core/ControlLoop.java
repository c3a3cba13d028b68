package io.kinetra.core;

import io.kinetra.core.cluster.ClusterState;
import io.kinetra.core.cluster.ControlCommand;
import io.kinetra.core.cluster.ControlOutput;
import io.kinetra.core.cluster.ControlStatus;
import io.kinetra.core.cluster.NodeIdentity;
import io.kinetra.core.cluster.NodePhase;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.util.List;

/** The control plane of one node. Only its signatures exist so far: it never joins a cluster. */
public final class ControlLoop implements Loop {
  /**
   * Creates the loop of a process that has not joined.
   *
   * @param hint the last value passed to {@link ControlOutput#storeHint}, or an empty array
   */
  public ControlLoop(
      NodeIdentity identity,
      Config config,
      byte[] hint,
      Transport transport,
      ControlOutput output,
      EventSink events,
      long nowNanos) {}

  /** Handles one command; the driver polls afterwards. */
  public void handleCommand(long nowNanos, ControlCommand command) {}

  public ControlStatus getStatus(long nowNanos) {
    return new ControlStatus(
        NodePhase.JOINING, ClusterState.INITIAL, false, List.of(), 0, List.of(), 0);
  }

  @Override
  public void handleDatagram(long nowNanos, long source, byte[] buffer, int offset, int length) {}

  @Override
  public void poll(long nowNanos) {}

  @Override
  public long getNextDeadlineNanos() {
    return Long.MAX_VALUE;
  }
}
