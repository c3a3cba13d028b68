package io.kinetra.core;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Messenger;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.control.lifecycle.ControlPlane;
import io.kinetra.core.control.lifecycle.ControlStatus;
import io.kinetra.core.control.membership.Membership;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;

/** The loop that runs one node's membership, views and leases. */
public final class ControlLoop implements Loop {
  private static final long RANDOM_STREAM_LABEL = 0x56494557;

  private final ControlPlane plane;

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
      long nowNanos) {
    ControlConfig controlConfig = ControlConfig.from(config);
    Membership membership = new Membership(identity, config, transport, events);
    MemberProfile profile =
        identity
            .profile()
            .withContractDigest(Contract.computeDigest(identity.contracts()))
            .withWireVersions(
                DatagramHeader.WIRE_VERSION, config.get(ControlConfig.MAX_WIRE_VERSION));
    ControlContext context =
        new ControlContext(
            identity.withProfile(profile),
            controlConfig,
            new Messenger(transport, membership, controlConfig),
            membership,
            identity.createRandom(RANDOM_STREAM_LABEL),
            events);
    plane = new ControlPlane(nowNanos, context, config, hint, output);
  }

  /** Handles one command; the driver polls afterwards. */
  public void handleCommand(long nowNanos, ControlCommand command) {
    plane.handleCommand(nowNanos, command);
  }

  /** Returns a report whose cost is proportional to the number of members. */
  public ControlStatus getStatus(long nowNanos) {
    return plane.getStatus(nowNanos);
  }

  @Override
  public void handleDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    plane.handleDatagram(nowNanos, source, buffer, offset, length);
  }

  @Override
  public void poll(long nowNanos) {
    plane.poll(nowNanos);
  }

  @Override
  public long getNextDeadlineNanos() {
    return plane.getNextDeadlineNanos();
  }
}
