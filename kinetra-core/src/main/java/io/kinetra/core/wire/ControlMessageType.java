package io.kinetra.core.wire;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The types of {@link ControlMessage}. A code is never changed or used again; golden bytes pin
 * each.
 */
public enum ControlMessageType {
  PING(1),
  ACK(2),
  PROBE_REQUEST(3),
  INDIRECT_ACK(4),
  NOTICE(5),
  GOSSIP(6),
  SYNC_REQUEST(7),
  SYNC_REPLY(8),
  STALL_REPORT(9),
  PATH_PROBE(10),
  PATH_PROBE_ACK(11),
  FRAGMENT(64),
  RENEWAL(65),
  RENEWAL_ACK(66),
  POLL(67),
  POLL_REQUEST(68),
  RELAYED(69),
  VIEW_SETTLED(70),
  PREPARE(71),
  PROMISE(72),
  ACCEPT(73),
  ACCEPTED(74),
  CATCH_UP_REQUEST(75),
  DECISION(76),
  VIEW_NOTICE(77),
  JOIN_REQUEST(78),
  WELCOME(79),
  SNAPSHOT_REQUEST(80),
  SNAPSHOT_PAGE(81),
  DISCOVERY_REQUEST(82),
  DISCOVERY_REPLY(83),
  STATE_REQUEST(84),
  STATE_REPORT(85),
  VIEW_REQUEST(86),
  EVIDENCE(87),
  CONTRACT_REQUEST(100),
  CONTRACT_PAGE(101);

  /** Lower codes belong to the failure detector. */
  private static final int FIRST_VIEW_CODE = 64;

  private static final @Nullable ControlMessageType[] BY_CODE = new ControlMessageType[256];

  static {
    for (ControlMessageType type : values()) {
      BY_CODE[type.code] = type;
    }
  }

  private final int code;

  ControlMessageType(int code) {
    this.code = code;
  }

  /** Reads the first byte of a message. */
  public static ControlMessageType read(WireReader reader) {
    int code = reader.readUnsignedByte();
    ControlMessageType type = BY_CODE[code];
    if (type == null) {
      throw new MalformedMessageException("code=" + code + " is no type of control message");
    }
    return type;
  }

  public int getCode() {
    return code;
  }

  /** Returns whether the failure detector handles the message. */
  public boolean isMembership() {
    return code < FIRST_VIEW_CODE;
  }

  /** Reads what {@link ControlMessage#write} wrote. */
  public ControlMessage readBody(WireReader reader) {
    return switch (this) {
      case PING -> MembershipMessages.Ping.read(reader);
      case ACK -> MembershipMessages.Ack.read(reader);
      case PROBE_REQUEST -> MembershipMessages.ProbeRequest.read(reader);
      case INDIRECT_ACK -> MembershipMessages.IndirectAck.read(reader);
      case NOTICE -> MembershipMessages.DeathNotice.read(reader);
      case GOSSIP -> MembershipMessages.Gossip.read(reader);
      case SYNC_REQUEST -> MembershipMessages.SyncRequest.read(reader);
      case SYNC_REPLY -> MembershipMessages.SyncReply.read(reader);
      case STALL_REPORT -> new MembershipMessages.StallReport();
      case PATH_PROBE -> PathMessages.PathProbe.read(reader);
      case PATH_PROBE_ACK -> PathMessages.PathProbeAck.read(reader);
      case FRAGMENT -> Fragment.read(reader);
      case RENEWAL -> LeaseMessages.Renewal.read(reader);
      case RENEWAL_ACK -> LeaseMessages.RenewalAck.read(reader);
      case POLL -> LeaseMessages.Poll.read(reader);
      case POLL_REQUEST -> LeaseMessages.PollRequest.read(reader);
      case RELAYED -> LeaseMessages.Relayed.read(reader);
      case EVIDENCE -> LeaseMessages.Evidence.read(reader);
      case VIEW_SETTLED -> LeaseMessages.ViewSettled.read(reader);
      case PREPARE -> ConsensusMessages.Prepare.read(reader);
      case PROMISE -> ConsensusMessages.Promise.read(reader);
      case ACCEPT -> ConsensusMessages.Accept.read(reader);
      case ACCEPTED -> ConsensusMessages.Accepted.read(reader);
      case CATCH_UP_REQUEST -> ConsensusMessages.CatchUpRequest.read(reader);
      case DECISION -> ConsensusMessages.Decision.read(reader);
      case VIEW_NOTICE -> JoinMessages.ViewNotice.read(reader);
      case JOIN_REQUEST -> JoinMessages.JoinRequest.read(reader);
      case WELCOME -> JoinMessages.Welcome.read(reader);
      case SNAPSHOT_REQUEST -> JoinMessages.SnapshotRequest.read(reader);
      case SNAPSHOT_PAGE -> JoinMessages.SnapshotPage.read(reader);
      case DISCOVERY_REQUEST -> RecoveryMessages.DiscoveryRequest.read(reader);
      case DISCOVERY_REPLY -> RecoveryMessages.DiscoveryReply.read(reader);
      case STATE_REQUEST -> RecoveryMessages.StateRequest.read(reader);
      case STATE_REPORT -> RecoveryMessages.StateReport.read(reader);
      case VIEW_REQUEST -> ViewRequest.read(reader);
      case CONTRACT_REQUEST -> new ContractMessages.ContractRequest(reader.readVarInt());
      case CONTRACT_PAGE -> ContractMessages.ContractPage.read(reader);
    };
  }
}
