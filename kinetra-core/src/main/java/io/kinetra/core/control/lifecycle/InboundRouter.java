package io.kinetra.core.control.lifecycle;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Reassembler;
import io.kinetra.core.control.membership.MessageHandler;
import io.kinetra.core.control.readiness.Readiness;
import io.kinetra.core.control.recovery.Bootstrap;
import io.kinetra.core.control.recovery.ClusterMemory;
import io.kinetra.core.control.recovery.Joiner;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ContractMessages;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.ControlMessageType;
import io.kinetra.core.wire.EpochMessage;
import io.kinetra.core.wire.Fragment;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.JoinMessages.SnapshotPage;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import io.kinetra.core.wire.JoinMessages.Welcome;
import io.kinetra.core.wire.MembershipMessages.Ping;
import io.kinetra.core.wire.RecoveryMessages.InEpoch;
import io.kinetra.core.wire.ViewMessage;
import org.jspecify.annotations.Nullable;

/**
 * Checks the version, cluster and sender of each control datagram, and passes it to its handler.
 */
final class InboundRouter {
  private static final byte[] NO_BYTES = new byte[0];

  private final ControlContext context;
  private final ClusterMemory memory;
  private final MessageHandler detector;
  private final Readiness readiness;
  private final Lifecycle lifecycle;
  private final Bootstrap bootstrap;
  private final WireReader reader = new WireReader();
  private final DatagramHeader header = new DatagramHeader();
  private final Reassembler reassembler = new Reassembler();
  private long rejectedCount;

  InboundRouter(
      ControlContext context,
      ClusterMemory memory,
      Readiness readiness,
      Lifecycle lifecycle,
      Bootstrap bootstrap) {
    this.readiness = readiness;
    this.context = context;
    this.memory = memory;
    this.lifecycle = lifecycle;
    this.bootstrap = bootstrap;
    detector = context.membership().getHandler();
  }

  long getRejectedCount() {
    return rejectedCount;
  }

  void handleDatagram(long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    RejectReason reason;
    try {
      reader.wrap(buffer, offset, length);
      boolean isSupported =
          header.tryRead(reader) && context.identity().profile().canRead(header.getVersion());
      reason = isSupported ? route(nowNanos, source) : RejectReason.INCOMPATIBLE_VERSION;
    } catch (MalformedMessageException e) {
      reason = RejectReason.MALFORMED;
    }
    // The reader must not keep the driver's buffer reachable.
    reader.wrap(NO_BYTES);
    if (reason != null) {
      rejectedCount++;
      context.events().onDatagramRejected(nowNanos, source, reason);
    }
    lifecycle.checkSession(nowNanos);
  }

  private @Nullable RejectReason route(long nowNanos, NodeAddress source) {
    ControlMessageType type = ControlMessageType.read(reader);
    if (!context.identity().profile().canRead(reader.getWireVersion())) {
      return RejectReason.INCOMPATIBLE_VERSION;
    }
    if (header.getGeneration() != 0 && lifecycle.getSession() == null) {
      bootstrap.recordMemberDatagram(nowNanos, source, header.getClusterId());
    }
    if (type.isMembership() && (header.getGeneration() == 0 || lifecycle.getSession() == null)) {
      return routeNonMemberProbe(nowNanos, source, type);
    }
    if (header.getGeneration() == 0) {
      ControlMessage message = readMessage(source, type);
      if (message instanceof InEpoch inEpoch) {
        return routeAnonymous(
            nowNanos,
            source,
            inEpoch.recoveryEpoch(),
            inEpoch.storeEpochNumber(),
            inEpoch.message());
      }
      return message == null ? null : routeAnonymous(nowNanos, source, 0, 0, message);
    }
    MemberSession session = lifecycle.getSession();
    if (memory.getClusterId() != 0 && header.getClusterId() != memory.getClusterId()) {
      return RejectReason.FOREIGN_CLUSTER;
    }
    if (session == null) {
      return RejectReason.WRONG_GENERATION;
    }
    View view = session.getView();
    int slot = view.findSlot(source);
    if (view.getGeneration(slot) != header.getGeneration()
        || source.equals(context.selfAddress())) {
      if (type.isMembership()) {
        // The sender's view may contain this node. Without an ack, it would mark a live node dead.
        RejectReason unused = routeNonMemberProbe(nowNanos, source, type);
      }
      session.handleNonMemberDatagram(nowNanos, source, header.getGeneration());
      return RejectReason.NOT_A_MEMBER;
    }

    if (type.isMembership()) {
      detector.handleMessage(nowNanos, slot, header.getRefutation(), type.readBody(reader));
    } else if (!detector.noteContact(nowNanos, slot, header.getRefutation())) {
      rejectedCount++;
    } else if (readMessage(source, type) instanceof ViewMessage message) {
      session.handleViewMessage(nowNanos, slot, message);
    }
    return null;
  }

  /** A node that has lost its membership still pings the members of its last view. */
  private @Nullable RejectReason routeNonMemberProbe(
      long nowNanos, NodeAddress source, ControlMessageType type) {
    if (memory.getClusterId() != 0 && header.getClusterId() != memory.getClusterId()) {
      // A founder answers pings before it has learned the id of its new cluster.
      return header.getClusterId() == 0
          ? RejectReason.WRONG_GENERATION
          : RejectReason.FOREIGN_CLUSTER;
    }
    Joiner joiner = lifecycle.getJoiner();
    ControlMessage message = type.readBody(reader);
    if (readiness.tryHandle(nowNanos, source, message)) {
      return null;
    }
    if (joiner != null && message instanceof Ping ping) {
      detector.answerPingAsJoiner(
          memory.getClusterId(), source, joiner.getAdmittedGeneration(nowNanos), ping);
      if (header.getGeneration() != 0) {
        joiner.handlePing(nowNanos, source, ping.target().generation());
      }
      return RejectReason.WRONG_GENERATION;
    }
    boolean isAccepted =
        detector.handleNonMemberMessage(
            nowNanos, source, header.getGeneration(), header.getRefutation(), message);
    return isAccepted ? null : RejectReason.WRONG_GENERATION;
  }

  /** Returns the message, or null if it is a fragment of one that is still incomplete. */
  private @Nullable ControlMessage readMessage(NodeAddress source, ControlMessageType type) {
    ControlMessage message = type.readBody(reader);
    if (message instanceof Fragment fragment) {
      message = reassembler.add(source, header.getGeneration(), fragment);
    }
    if (message != null && (message instanceof ViewMessage) == (header.getGeneration() == 0)) {
      throw new MalformedMessageException(
          "type=" + message.getType() + " does not fit generation=" + header.getGeneration());
    }
    return message;
  }

  private @Nullable RejectReason routeAnonymous(
      long nowNanos, NodeAddress source, int epoch, long storeEpochNumber, ControlMessage message) {
    if (!lifecycle.isActive()) {
      return RejectReason.WRONG_GENERATION;
    }
    if (bootstrap.tryHandle(nowNanos, source, epoch, message)) {
      return null;
    }
    if (!isOwnCluster(message)) {
      // A new node is invited by the leader before it has asked its seeds.
      return memory.getClusterId() == 0 ? null : RejectReason.FOREIGN_CLUSTER;
    }
    if (message instanceof EpochMessage && !bootstrap.checkEpoch(source, epoch)) {
      return null;
    }
    if (!isCompatible(message)) {
      handleOtherSettings(nowNanos, source, message);
      return RejectReason.INCOMPATIBLE_VERSION;
    }
    if (message instanceof ContractMessages.ContractRequest request) {
      memory.getContracts().handleRequest(source, request);
    } else if (message instanceof ContractMessages.ContractPage page) {
      memory.getContracts().handlePage(nowNanos, source, page);
    } else if (lifecycle.getSession() != null) {
      lifecycle.getSession().handleAnonymousMessage(nowNanos, source, storeEpochNumber, message);
    } else if (lifecycle.getJoiner() != null) {
      routeToJoiner(nowNanos, source, message, lifecycle.getJoiner());
    }
    return null;
  }

  private void handleOtherSettings(long nowNanos, NodeAddress source, ControlMessage message) {
    MemberSession session = lifecycle.getSession();
    if (!(message instanceof ViewNotice notice)) {
      // The notice lets the joiner report the mismatch too.
      lifecycle.sendNotice(nowNanos, source);
    } else if (session == null || session.yieldToOtherSettings(nowNanos, source, notice)) {
      bootstrap.recordRefusal(nowNanos, source);
    }
  }

  private boolean isCompatible(ControlMessage message) {
    int fingerprint = context.config().getFingerprint();
    return message instanceof JoinRequest request
        ? request.configFingerprint() == fingerprint
        : !(message instanceof ViewNotice notice) || notice.configFingerprint() == fingerprint;
  }

  private boolean isOwnCluster(ControlMessage message) {
    return header.getClusterId() != 0
        && header.getClusterId() == memory.getClusterId()
        && (!(message instanceof JoinRequest request)
            || request.clusterName().equals(context.identity().clusterName()));
  }

  private void routeToJoiner(
      long nowNanos, NodeAddress source, ControlMessage message, Joiner joiner) {
    if (message instanceof ViewNotice notice) {
      joiner.handleNotice(nowNanos, source, notice);
    } else if (message instanceof Welcome welcome) {
      joiner.handleWelcome(nowNanos, source, welcome);
    } else if (message instanceof SnapshotPage page) {
      ViewHistory history = joiner.handlePage(nowNanos, page);
      if (history != null) {
        lifecycle.becomeMember(nowNanos, history);
      }
    }
  }
}
