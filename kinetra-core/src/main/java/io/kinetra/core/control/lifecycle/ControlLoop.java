package io.kinetra.core.control.lifecycle;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Messenger;
import io.kinetra.core.control.membership.Membership;
import io.kinetra.core.control.readiness.PauseMeter;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.control.recovery.Bootstrap;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.control.recovery.MissingMembers;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.NodePhase;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.Report.Intent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The loop that runs one node's membership, views and leases. */
public final class ControlLoop implements Loop {
  private static final long RANDOM_STREAM_LABEL = 0x56494557;

  private final Membership membership;
  private final MemberProfile profile;
  private final ClusterMemory memory;
  private final Lifecycle lifecycle;
  private final Bootstrap bootstrap;
  private final ViewRequester requester;
  private final InboundRouter router;
  private final Readiness readiness;
  private final PauseMeter pauses;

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
    membership = new Membership(identity, config, transport, events);
    profile =
        identity
            .profile()
            .withProtocol(
                Contract.computeDigest(identity.contracts()),
                config.get(ControlConfig.MAX_WIRE_VERSION));
    ControlContext context =
        new ControlContext(
            identity.withProfile(profile),
            controlConfig,
            new Messenger(transport, membership, controlConfig),
            membership,
            identity.createRandom(RANDOM_STREAM_LABEL),
            events);

    memory = new ClusterMemory(context, hint, output);
    context
        .messenger()
        .setWireVersion(Math.min(memory.getStore().getWireVersion(), profile.maxWireVersion()));
    requester = new ViewRequester(context.identity());
    readiness = new Readiness(nowNanos, context, config);
    pauses = new PauseMeter(nowNanos);
    lifecycle = new Lifecycle(nowNanos, context, memory, readiness, output);
    bootstrap = new Bootstrap(nowNanos, context, memory, lifecycle);
    router = new InboundRouter(context, memory, readiness, lifecycle, bootstrap);
  }

  /** Handles one command; the driver polls afterwards. */
  public void handleCommand(long nowNanos, ControlCommand command) {
    pauses.recordInput(nowNanos, this);
    if (command instanceof ControlCommand.ReportProgress) {
      long unused = pauses.takePausedNanos();
      readiness.recordProgress(nowNanos);
    } else if (command instanceof ControlCommand.ReportBlockedLoop) {
      long unused = pauses.takePausedNanos();
      readiness.recordProgress(nowNanos);
      readiness.observations.recordBlockedLoop();
    } else if (command instanceof ControlCommand.ReportLongTurns report) {
      if (pauses.takePausedNanos() > report.excessNanos()) {
        readiness.recordProgress(nowNanos);
      }
    } else if (command instanceof ControlCommand.ReportCapacity report) {
      readiness.observations.setFull(report.isFull());
    } else if (command instanceof ControlCommand.ReportFinalView report) {
      memory.getStore().recordFinalView(report.address(), report.view());
    } else {
      handleLifecycleCommand(nowNanos, command, lifecycle.getSession());
    }
  }

  private void handleLifecycleCommand(
      long nowNanos, ControlCommand command, @Nullable MemberSession session) {
    if (command instanceof ControlCommand.UpdateSeeds update) {
      memory.setSeeds(update.seeds());
    } else if (command instanceof ControlCommand.Drain) {
      lifecycle.requestStop(nowNanos, Intent.DRAIN);
    } else if (command instanceof ControlCommand.TryDrain) {
      lifecycle.requestStop(nowNanos, Intent.TRY_DRAIN);
    } else if (command instanceof ControlCommand.CancelDrain) {
      lifecycle.cancelStop();
    } else if (command instanceof ControlCommand.AllowExit) {
      lifecycle.allowExit();
    } else if (command instanceof ControlCommand.Leave) {
      lifecycle.requestStop(nowNanos, Intent.LEAVE);
    } else if (command instanceof ControlCommand.ReportNoActors report) {
      lifecycle.handleNoActors(report.generation());
    } else if (command instanceof ControlCommand.ConfirmHints confirmation) {
      memory.getStore().handleSynced(confirmation.count());
    } else if (command instanceof ControlCommand.Initialize initialize) {
      bootstrap.initialize(nowNanos, initialize);
      requester.raiseFloor(nowNanos, ViewNumbers.toViewFloor(initialize.tokenFloor()));
    } else if (command instanceof ControlCommand.DeclareDead declaration) {
      bootstrap.declareDead(declaration.addresses());
    } else if (command instanceof ControlCommand.Recover recover) {
      bootstrap.recover(nowNanos, ViewNumbers.toViewFloor(recover.tokenFloor()));
      requester.raiseFloor(nowNanos, ViewNumbers.toViewFloor(recover.tokenFloor()));
    } else if (command instanceof ControlCommand.RaiseTokenFloor raise) {
      requester.raiseFloor(nowNanos, ViewNumbers.toViewFloor(raise.tokenFloor()));
    } else if (command instanceof ControlCommand.RaiseWireVersion raise) {
      requester.raiseWireVersion(nowNanos, raise.version());
    } else if (command instanceof ControlCommand.DiscardNewComponents && session != null) {
      requester.requestDiscard(nowNanos, session.getView().getNumber());
    } else if (session != null) {
      handleMemberCommand(nowNanos, command, session);
    }
  }

  private void handleMemberCommand(long nowNanos, ControlCommand command, MemberSession session) {
    if (command instanceof ControlCommand.SetMaxPause request) {
      requester.setMaxPause(nowNanos, request.maxPauseNanos());
    } else if (command instanceof ControlCommand.ProbePeer probe) {
      int slot = session.getView().findSlot(probe.address());
      if (slot >= 0) {
        membership.probePeer(nowNanos, slot);
      }
    } else if (command instanceof ControlCommand.ReportDataPaths report) {
      readiness.observations.recordDataPaths(report, session.hasQuorum(nowNanos));
    } else if (command instanceof ControlCommand.CompleteView completion
        && completion.generation() == session.getGeneration()) {
      session.setCompletion(completion.completion());
    } else if (command instanceof ControlCommand.RequestShards request
        && request.generation() == session.getGeneration()) {
      session.requestShards(request.shardStep());
    } else if (command instanceof ControlCommand.RequestPair request) {
      requester.requestPair(nowNanos, request.change());
    } else if (command instanceof ControlCommand.SetStoreId request
        && request.generation() == session.getGeneration()) {
      requester.setStoreId(nowNanos, request);
    }
  }

  @Override
  public void handleDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    membership.getHealth().countDatagram(length);
    pauses.recordInput(nowNanos, this);
    router.handleDatagram(nowNanos, source, buffer, offset, length);
  }

  @Override
  public void poll(long nowNanos) {
    pauses.recordInput(nowNanos, this);
    bootstrap.poll(nowNanos);
    MemberSession session = lifecycle.getSession();
    membership.setQuorumLost(session != null && session.expectsNoView(nowNanos));
    membership.poll(nowNanos, lifecycle.getState().isLeased(nowNanos));
    requester.poll(nowNanos, lifecycle.getSession());
    lifecycle.checkBlocker(() -> bootstrap.getBlocker(nowNanos));
    lifecycle.poll(nowNanos);
    memory.getStore().flush();
  }

  @Override
  public long getNextDeadlineNanos() {
    return Math.min(
        Math.min(membership.getNextDeadlineNanos(), requester.getNextDeadlineNanos()),
        Math.min(
            readiness.getNextDeadlineNanos(),
            Math.min(lifecycle.getNextDeadlineNanos(), bootstrap.getNextDeadlineNanos())));
  }

  /** Returns whom an operator must declare dead; the cost is proportional to the members. */
  public MissingMembers findMissingMembers() {
    return bootstrap.findMissingMembers();
  }

  /** Returns a report whose cost is proportional to the number of members. */
  public ControlStatus getStatus(long nowNanos) {
    MemberSession session = lifecycle.getSession();
    List<ControlStatus.MemberEntry> members = new ArrayList<>();

    NodeAddress proposer = NodeAddress.NONE;
    if (session != null) {
      View view = session.getView();
      for (int slot = 0; slot < view.getSlotCount(); slot++) {
        if (view.isOccupied(slot)) {
          members.add(
              new ControlStatus.MemberEntry(
                  view.getMember(slot),
                  membership.getTable().getRefutation(slot),
                  membership.getTable().getStatus(slot)));
        }
      }
      proposer = session.getLeaderAddress();
    }
    boolean isRecovering = lifecycle.getJoiner() != null && bootstrap.isSealed(nowNanos);
    ClusterState state = lifecycle.getState();
    return new ControlStatus(
        isRecovering ? NodePhase.RECOVERING : lifecycle.getPhase(),
        state,
        state.isLeased(nowNanos),
        List.copyOf(members),
        proposer,
        router.getRejectedCount(),
        memory.getClusterId(),
        memory.getStore().getHighestViewNumber(),
        state.isLeased(nowNanos) ? Blocker.NONE : bootstrap.getBlocker(nowNanos),
        profile);
  }
}
