package io.kinetra.core.control.recovery;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryRequest;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import io.kinetra.core.wire.RecoveryMessages.Purpose;
import io.kinetra.core.wire.RecoveryMessages.RecoveryRequest;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import io.kinetra.core.wire.RecoveryMessages.StateRequest;
import io.kinetra.core.wire.RecoveryMessages.SurvivorSeal;
import java.util.List;
import java.util.stream.Stream;

/** The roles that give a process a cluster to join: selecting, founding or recovering one. */
public final class Bootstrap {
  /** Leaves time for the fence of a new side, so that its names answer within 15 s. */
  private static final long SIDE_TIMEOUT_NANOS = 6 * Durations.SECOND;

  private static final long REFUSAL_TIMEOUT_NANOS = 5 * Durations.SECOND;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final RecoveryHost host;
  private final RecoveryEpochs epochs;
  private final ContractExchange contracts;
  private final ClusterEvidence evidence;
  private final ClusterSelector selector;
  private final StateResponder responder;
  private final ViewNumberExchange numbers;
  private final CoordinatorElection election;
  private final Initializer initializer;
  private final RecoveryCoordinator coordinator;
  private Blocker refusal = Blocker.NONE;
  private long refusalNanos = Durations.DISTANT_PAST;
  private List<NodeAddress> declaredAddresses = List.of();

  /** Whether members have refused this process since it was last a member. */
  private boolean wasRefused;

  public Bootstrap(long nowNanos, ControlContext context, ClusterMemory memory, RecoveryHost host) {
    this.context = context;
    this.memory = memory;
    this.host = host;
    epochs = new RecoveryEpochs(context, memory, host);
    contracts = memory.getContracts();
    evidence = new ClusterEvidence(context, memory);
    selector = new ClusterSelector(nowNanos, context, memory, host, evidence);
    responder = new StateResponder(context, memory, host, evidence);
    numbers = new ViewNumberExchange(nowNanos, context, memory, host, responder);
    election = new CoordinatorElection(context, memory);
    initializer = new Initializer(nowNanos, context, memory, host, responder, evidence);
    coordinator = new RecoveryCoordinator(context, memory, host, responder, election);
  }

  public void initialize(long nowNanos, ControlCommand.Initialize command) {
    initializer.initialize(nowNanos, command);
  }

  /** Lets the next {@link #recover}, and no later one, continue without {@code addresses}. */
  public void declareDead(List<NodeAddress> addresses) {
    declaredAddresses = addresses;
  }

  public void recover(long nowNanos, int floorViewNumber) {
    coordinator.recover(nowNanos, floorViewNumber, declaredAddresses);
    declaredAddresses = List.of();
  }

  public MissingMembers findMissingMembers() {
    return coordinator.findMissingMembers();
  }

  public boolean isSealed(long nowNanos) {
    return responder.isSealed(nowNanos);
  }

  /**
   * Records that {@code source}, a member of {@code clusterId}, counts this address as a member.
   */
  public void recordMemberDatagram(long nowNanos, NodeAddress source, long clusterId) {
    evidence.recordMemberDatagram(nowNanos, source, clusterId);
  }

  /** Records that {@code member} has other settings than this process. */
  public void recordRefusal(long nowNanos, NodeAddress member) {
    refusal = Blocker.of(Blocker.Reason.OTHER_SETTINGS, List.of(member));
    refusalNanos = nowNanos;
    wasRefused = true;
  }

  public Blocker getBlocker(long nowNanos) {
    // The command that this blocker would advise is already pending.
    Blocker.Reason pendingReason =
        initializer.isListening(nowNanos) ? Blocker.Reason.NO_CLUSTER : Blocker.Reason.NONE;
    return Stream.of(
            nowNanos - refusalNanos < REFUSAL_TIMEOUT_NANOS ? refusal : Blocker.NONE,
            contracts.getBlocker(nowNanos),
            initializer.getBlocker(),
            selector.getBlocker(nowNanos),
            election.getBlocker(nowNanos))
        .filter(
            blocker -> blocker.reason() != Blocker.Reason.NONE && blocker.reason() != pendingReason)
        .findFirst()
        .orElse(Blocker.NONE);
  }

  /** Returns whether a notice or a welcome of this cluster, sent in {@code epoch}, counts. */
  public boolean checkEpoch(NodeAddress source, int epoch) {
    return epochs.checkEpoch(source, epoch);
  }

  /**
   * Handles {@code message} from a process of any cluster, which sent it in {@code epoch}; false if
   * it is of another protocol.
   */
  public boolean tryHandle(long nowNanos, NodeAddress source, int epoch, ControlMessage message) {
    if (message instanceof DiscoveryRequest request) {
      handleDiscoveryRequest(nowNanos, source, epoch, request.sender());
    } else if (message instanceof DiscoveryReply reply) {
      numbers.handleReply(nowNanos, source, reply.sender());
      if (epochs.checkPeer(nowNanos, source, epoch, reply.sender())) {
        evidence.handleReply(nowNanos, source, reply);
        selector.handlePeer(nowNanos, source, reply.sender());
        election.handleReply(nowNanos, source, reply);
        // A view that the store has fenced must yield although it is later, and has no quorum.
        notifyOtherView(
            nowNanos,
            source,
            reply.sender(),
            reply.isLeased() || (epoch > 0 && reply.sender().viewNumber() > 0));
      }
    } else if (message instanceof StateRequest request) {
      if (request.purpose() == Purpose.INITIALIZE) {
        selector.addFounder(source);
      }
      answerRequest(nowNanos, source, request, SurvivorList.ofCurrentHosts(request.survivors()));
    } else if (message instanceof SurvivorSeal seal) {
      answerRequest(nowNanos, source, seal.request(), seal.survivors());
    } else if (message instanceof StateReport report) {
      numbers.recordNumber(nowNanos, report.sender(), report.highestViewNumber());
      if (epochs.checkPeer(nowNanos, source, epoch, report.sender())) {
        initializer.handleReport(source, report);
        coordinator.handleReport(source, report);
      }
    } else if (message instanceof RecoveryRequest request) {
      if (request.clusterId() == memory.getClusterId()
          && request.clusterName().equals(context.identity().clusterName())) {
        coordinator.recover(nowNanos, request.floorViewNumber(), request.deadAddresses());
      }
    } else {
      return false;
    }
    return true;
  }

  private void answerRequest(
      long nowNanos, NodeAddress source, StateRequest request, SurvivorList survivors) {
    StateReport report = responder.answer(nowNanos, source, request, survivors);
    if (report != null) {
      context.send(source, report);
    }
  }

  private void handleDiscoveryRequest(long nowNanos, NodeAddress source, int epoch, PeerInfo peer) {
    if (epochs.checkPeer(nowNanos, source, epoch, peer)) {
      evidence.handleRequest(nowNanos, source, peer);
      selector.handlePeer(nowNanos, source, peer);
      election.handlePeer(nowNanos, source, peer);
      notifyOtherView(nowNanos, source, peer, /* mayBeRival= */ false);
    }
    numbers.handleRequest(nowNanos, source, peer);
    DiscoveryReply reply = election.createReply(host.getState().isLeased(nowNanos));
    if (peer.maxWireVersion() < WireVersions.V6) {
      // The reply tells an earlier release why it cannot join.
      context.messenger().sendWithoutEpoch(source, reply);
    } else {
      context.send(source, reply);
    }
  }

  /**
   * A process with an earlier view, or on another side, may know no member of this one. A copy of
   * this cluster under another name has its id, and a notice would end members of either.
   */
  private void notifyOtherView(
      long nowNanos, NodeAddress source, PeerInfo peer, boolean mayBeRival) {
    ClusterState state = host.getState();
    if (peer.clusterId() == state.clusterId()
        && peer.clusterName().equals(context.identity().clusterName())
        && (peer.viewNumber() < state.view().getNumber()
            || (mayBeRival && state.view().findSlot(source) < 0))) {
      host.sendNotice(nowNanos, source);
    }
  }

  /**
   * Under {@code available}, a process that finds no view to join founds a side of one. The
   * coordinator goes first, so that the others usually join its side and need no merge. A lone
   * process that members answer keeps waiting, because its own paths are the likely fault. A side
   * could never merge with members that refuse this process, or with another cluster. One without a
   * voting host would only draw members from the others.
   */
  private boolean mayFoundSide(long nowNanos, Joiner joiner) {
    long timeoutNanos =
        (selector.hasHeardOtherCluster()
                ? ClusterSelector.SWITCH_TIMEOUT_NANOS
                : SIDE_TIMEOUT_NANOS)
            + (election.isCoordinator() ? 0 : StateQuery.TIMEOUT_NANOS);
    return !context.config().policy().hasOneHistory()
        && context.identity().profile().canVote()
        && !wasRefused
        && evidence.findOtherServingCluster(nowNanos) == null
        && (election.hasPeers() || !joiner.hasContact())
        && joiner.getIsolationNanos(nowNanos) > timeoutNanos;
  }

  public void poll(long nowNanos) {
    initializer.poll(nowNanos);
    Joiner joiner = host.getJoiner();
    wasRefused = joiner != null && (wasRefused || contracts.getBlocker(nowNanos).isIncompatible());
    if (joiner != null && mayFoundSide(nowNanos, joiner)) {
      coordinator.foundSide(nowNanos, joiner);
    }
    coordinator.poll(nowNanos, selector.mayBeSuperseded(nowNanos));
    selector.poll(nowNanos);
    numbers.poll(nowNanos);
  }

  public long getNextDeadlineNanos() {
    return Math.min(
        Math.min(selector.getNextDeadlineNanos(), numbers.getNextDeadlineNanos()),
        Math.min(initializer.getNextDeadlineNanos(), coordinator.getNextDeadlineNanos()));
  }
}
