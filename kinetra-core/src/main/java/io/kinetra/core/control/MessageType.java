package io.kinetra.core.control;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.control.ConsensusMessages.Accept;
import io.kinetra.core.control.ConsensusMessages.Accepted;
import io.kinetra.core.control.ConsensusMessages.CatchUpRequest;
import io.kinetra.core.control.ConsensusMessages.Decision;
import io.kinetra.core.control.ConsensusMessages.Prepare;
import io.kinetra.core.control.ConsensusMessages.Promise;
import io.kinetra.core.control.JoinMessages.JoinRequest;
import io.kinetra.core.control.JoinMessages.SnapshotPage;
import io.kinetra.core.control.JoinMessages.SnapshotRequest;
import io.kinetra.core.control.JoinMessages.ViewNotice;
import io.kinetra.core.control.JoinMessages.Welcome;
import io.kinetra.core.control.LeaseMessages.Poll;
import io.kinetra.core.control.LeaseMessages.PollRequest;
import io.kinetra.core.control.LeaseMessages.Relayed;
import io.kinetra.core.control.LeaseMessages.Renewal;
import io.kinetra.core.control.LeaseMessages.RenewalAck;
import io.kinetra.core.control.LeaseMessages.ViewSettled;
import io.kinetra.core.control.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.control.RecoveryMessages.DiscoveryRequest;
import io.kinetra.core.control.RecoveryMessages.StateReport;
import io.kinetra.core.control.RecoveryMessages.StateRequest;
import java.util.List;

/** The kinds of control message. Their order defines the type bytes, so new kinds are appended. */
public enum MessageType {
  FRAGMENT,
  RENEWAL,
  RENEWAL_ACK,
  POLL,
  POLL_REQUEST,
  RELAYED,
  VIEW_SETTLED,
  PREPARE,
  PROMISE,
  ACCEPT,
  ACCEPTED,
  CATCH_UP_REQUEST,
  DECISION,
  VIEW_NOTICE,
  JOIN_REQUEST,
  WELCOME,
  SNAPSHOT_REQUEST,
  SNAPSHOT_PAGE,
  DISCOVERY_REQUEST,
  DISCOVERY_REPLY,
  STATE_REQUEST,
  STATE_REPORT,
  VIEW_REQUEST;

  /** Lower type bytes belong to the membership protocol. */
  private static final int FIRST_CODE = 64;

  private static final List<MessageType> VALUES = List.of(values());

  @SuppressWarnings("EnumOrdinal") // The order is part of the wire format.
  int getCode() {
    return FIRST_CODE + ordinal();
  }

  /** Decodes the message whose type byte, {@code code}, has been read. */
  public static ControlMessage readMessage(int code, WireReader reader) {
    if (code < FIRST_CODE || code >= FIRST_CODE + VALUES.size()) {
      throw new MalformedMessageException("type=" + code + " is not a control message");
    }
    return switch (VALUES.get(code - FIRST_CODE)) {
      case FRAGMENT -> Fragment.read(reader);
      case RENEWAL -> Renewal.read(reader);
      case RENEWAL_ACK -> RenewalAck.read(reader);
      case POLL -> Poll.read(reader);
      case POLL_REQUEST -> PollRequest.read(reader);
      case RELAYED -> Relayed.read(reader);
      case VIEW_SETTLED -> ViewSettled.read(reader);
      case PREPARE -> Prepare.read(reader);
      case PROMISE -> Promise.read(reader);
      case ACCEPT -> Accept.read(reader);
      case ACCEPTED -> Accepted.read(reader);
      case CATCH_UP_REQUEST -> CatchUpRequest.read(reader);
      case DECISION -> Decision.read(reader);
      case VIEW_NOTICE -> ViewNotice.read(reader);
      case JOIN_REQUEST -> JoinRequest.read(reader);
      case WELCOME -> Welcome.read(reader);
      case SNAPSHOT_REQUEST -> SnapshotRequest.read(reader);
      case SNAPSHOT_PAGE -> SnapshotPage.read(reader);
      case DISCOVERY_REQUEST -> DiscoveryRequest.read(reader);
      case DISCOVERY_REPLY -> DiscoveryReply.read(reader);
      case STATE_REQUEST -> StateRequest.read(reader);
      case STATE_REPORT -> StateReport.read(reader);
      case VIEW_REQUEST -> ViewRequest.read(reader);
    };
  }
}
