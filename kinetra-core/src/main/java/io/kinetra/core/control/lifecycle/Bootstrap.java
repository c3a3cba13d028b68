package io.kinetra.core.control.lifecycle;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryRequest;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import io.kinetra.core.wire.RecoveryMessages.Purpose;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import io.kinetra.core.wire.RecoveryMessages.StateRequest;
import java.util.stream.Stream;

/** The roles that give a process a cluster to join: selecting, founding or recovering one. */
final class Bootstrap {
  /** Leaves time for the fence of a new side, so that its names answer within 15 s. */
  private static final long SIDE_TIMEOUT_NANOS = 6 * Durations.SECOND;

  private final ControlContext context;
  private final Lifecycle lifecycle;
  private final ClusterSelector selector;
  private final StateResponder responder;
  private final CoordinatorElection election;
  private final Initializer initializer;
  private final RecoveryCoordinator coordinator;

  Bootstrap(long nowNanos, ControlContext context, ClusterMemory memory, Lifecycle lifecycle) {
    this.context = context;
    this.lifecycle = lifecycle;
    selector = new ClusterSelector(nowNanos, context, memory, lifecycle);
    responder = new StateResponder(context, memory, lifecycle);
    election = new CoordinatorElection(context, memory);
    initializer = new Initializer(context, memory, lifecycle, responder);
    coordinator = new RecoveryCoordinator(context, memory, lifecycle, responder, election);
  }

  void initialize(long nowNanos, int floorViewNumber) {
    initializer.initialize(nowNanos, floorViewNumber);
  }

  void recover(long nowNanos, int floorViewNumber) {
    coordinator.recover(nowNanos, floorViewNumber);
  }

  /** Handles a notice of this process's cluster. */
  void handleNotice(long nowNanos, ViewNotice notice) {
    if (notice.hasQuorum()) {
      election.recordServingMember(nowNanos);
    }
  }

  boolean isSealed(long nowNanos) {
    return responder.isSealed(nowNanos);
  }

  Blocker getBlocker(long nowNanos) {
    return Stream.of(
            initializer.getBlocker(), selector.getBlocker(nowNanos), election.getBlocker(nowNanos))
        .filter(blocker -> blocker.reason() != Blocker.Reason.NONE)
        .findFirst()
        .orElse(Blocker.NONE);
  }

  /** Handles {@code message} from a process of any cluster; false if it is of another protocol. */
  boolean tryHandle(long nowNanos, NodeAddress source, ControlMessage message) {
    if (message instanceof DiscoveryRequest request) {
      selector.handlePeer(nowNanos, source, request.sender());
      election.handlePeer(nowNanos, source, request.sender());
      notifyIfLagging(nowNanos, source, request.sender());
      context.send(source, election.createReply(lifecycle.getState().isLeased(nowNanos)));
    } else if (message instanceof DiscoveryReply reply) {
      selector.handlePeer(nowNanos, source, reply.sender());
      election.handleReply(nowNanos, source, reply);
      notifyIfLagging(nowNanos, source, reply.sender());
    } else if (message instanceof StateRequest request) {
      if (request.purpose() == Purpose.INITIALIZE) {
        selector.addFounder(source);
      }
      StateReport report = responder.answer(nowNanos, source, request);
      if (report != null) {
        context.send(source, report);
      }
    } else if (message instanceof StateReport report) {
      initializer.handleReport(source, report);
      coordinator.handleReport(source, report);
    } else {
      return false;
    }
    return true;
  }

  /** A member of an earlier view may know no member of this one, and would block a recovery. */
  private void notifyIfLagging(long nowNanos, NodeAddress source, PeerInfo peer) {
    MemberSession session = lifecycle.getSession();
    ClusterState state = lifecycle.getState();
    if (session != null
        && !state.isLeased(nowNanos)
        && peer.clusterId() == state.clusterId()
        && peer.viewNumber() < state.view().getNumber()) {
      session.getNotices().send(nowNanos, source);
    }
  }

  /** Under {@code available}, the processes that reach no member continue without the others. */
  private boolean mayFoundSide(long nowNanos) {
    Joiner joiner = lifecycle.getJoiner();
    long timeoutNanos =
        selector.hasHeardOtherCluster() ? ClusterSelector.SWITCH_TIMEOUT_NANOS : SIDE_TIMEOUT_NANOS;
    return context.config().getSplitPolicy().mayLead(/* hasQuorum= */ false)
        && joiner != null
        && joiner.getSilenceNanos(nowNanos) > timeoutNanos;
  }

  void poll(long nowNanos) {
    initializer.poll(nowNanos);
    coordinator.poll(nowNanos, mayFoundSide(nowNanos));
    selector.poll(nowNanos);
  }

  long getNextDeadlineNanos() {
    return Math.min(
        selector.getNextDeadlineNanos(),
        Math.min(initializer.getNextDeadlineNanos(), coordinator.getNextDeadlineNanos()));
  }
}
