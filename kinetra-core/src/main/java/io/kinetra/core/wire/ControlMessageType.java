package io.kinetra.core.wire;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The types of {@link ControlMessage}. A code is never changed or used again; golden bytes pin
 * each.
 */
public enum ControlMessageType {
  PING(1, MembershipMessages.Ping.class),
  ACK(2, MembershipMessages.Ack.class),
  PROBE_REQUEST(3, MembershipMessages.ProbeRequest.class),
  INDIRECT_ACK(4, MembershipMessages.IndirectAck.class),
  NOTICE(5, MembershipMessages.DeathNotice.class),
  GOSSIP(6, MembershipMessages.Gossip.class),
  SYNC_REQUEST(7, MembershipMessages.SyncRequest.class),
  SYNC_REPLY(8, MembershipMessages.SyncReply.class),
  STALL_REPORT(9, MembershipMessages.StallReport.class),
  PATH_PROBE(10, PathMessages.PathProbe.class),
  PATH_PROBE_ACK(11, PathMessages.PathProbeAck.class),
  FRAGMENT(64, Fragment.class),
  RENEWAL(65, LeaseMessages.Renewal.class),
  RENEWAL_ACK(66, LeaseMessages.RenewalAck.class),
  POLL(67, LeaseMessages.Poll.class),
  POLL_REQUEST(68, LeaseMessages.PollRequest.class),
  RELAYED(69, LeaseMessages.Relayed.class),
  VIEW_SETTLED(70, LeaseMessages.ViewSettled.class),
  PREPARE(71, ConsensusMessages.Prepare.class),
  PROMISE(72, ConsensusMessages.Promise.class),
  ACCEPT(73, ConsensusMessages.Accept.class),
  ACCEPTED(74, ConsensusMessages.Accepted.class),
  CATCH_UP_REQUEST(75, ConsensusMessages.CatchUpRequest.class),
  DECISION(76, ConsensusMessages.Decision.class),
  VIEW_NOTICE(77, JoinMessages.ViewNotice.class),
  JOIN_REQUEST(78, JoinMessages.JoinRequest.class),
  WELCOME(79, JoinMessages.Welcome.class),
  SNAPSHOT_REQUEST(80, JoinMessages.SnapshotRequest.class),
  SNAPSHOT_PAGE(81, JoinMessages.SnapshotPage.class),
  DISCOVERY_REQUEST(82, RecoveryMessages.DiscoveryRequest.class),
  DISCOVERY_REPLY(83, RecoveryMessages.DiscoveryReply.class),
  STATE_REQUEST(84, RecoveryMessages.StateRequest.class),
  STATE_REPORT(85, RecoveryMessages.StateReport.class),
  VIEW_REQUEST(86, ViewRequest.class),
  EVIDENCE(87, LeaseMessages.Evidence.class),
  NOTICE_REQUEST(88, JoinMessages.NoticeRequest.class),
  EXIT_NOTICE(89, ExitNotice.class),
  LOOPS_STALLED(96, LeaseMessages.LoopsStalled.class),
  CONTRACT_REQUEST(100, ContractMessages.ContractRequest.class),
  CONTRACT_PAGE(101, ContractMessages.ContractPage.class),
  IN_EPOCH(108, RecoveryMessages.InEpoch.class),
  RECOVERY_REQUEST(109, RecoveryMessages.RecoveryRequest.class),
  SURVIVOR_SEAL(118, RecoveryMessages.SurvivorSeal.class);

  /** Lower codes belong to the failure detector. */
  private static final int FIRST_VIEW_CODE = 64;

  private static final @Nullable ControlMessageType[] BY_CODE =
      new ControlMessageType[TypeCode.V6_FLAG];
  private static final Map<Class<?>, ControlMessageType> BY_CLASS = new LinkedHashMap<>();

  static {
    for (ControlMessageType type : values()) {
      BY_CODE[type.getCode()] = type;
      BY_CLASS.put(type.messageClass, type);
    }
  }

  private final TypeCode typeCode;
  private final Class<? extends ControlMessage> messageClass;

  ControlMessageType(int code, Class<? extends ControlMessage> messageClass) {
    typeCode = TypeCode.of(code, messageClass);
    this.messageClass = messageClass;
  }

  /** Reads the first byte of a message. */
  public static ControlMessageType read(WireReader reader) {
    int code = TypeCode.read(reader);
    ControlMessageType type = BY_CODE[code];
    if (type == null) {
      throw new MalformedMessageException("code=" + code + " is no type of control message");
    }
    return type;
  }

  static ControlMessageType of(ControlMessage message) {
    return Objects.requireNonNull(BY_CLASS.get(message.getClass()));
  }

  public int getCode() {
    return typeCode.code();
  }

  /** Writes the first byte of a message, in the version of {@code writer}. */
  public WireWriter write(WireWriter writer) {
    return typeCode.write(writer);
  }

  /** Returns whether the failure detector handles the message. */
  public boolean isMembership() {
    return getCode() < FIRST_VIEW_CODE;
  }

  /** Reads what {@link ControlMessage#write} wrote. */
  public ControlMessage readBody(WireReader reader) {
    return switch (this) {
      case PING -> MembershipMessages.Ping.read(reader);
      case ACK -> MembershipMessages.Ack.read(reader);
      case EVIDENCE -> LeaseMessages.Evidence.read(reader);
      default -> Layouts.read(messageClass, reader);
    };
  }
}
