package io.kinetra.core.wire;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The types of {@link DataMessage}. A code is never changed or used again; golden bytes pin each.
 */
public enum DataMessageType {
  TELL(0, false, Envelope.class),
  ASK(1, false, Envelope.class),
  CREATE(2, false, Envelope.class),
  LOOKUP(3, false, Envelope.class),
  WATCH(4, false, Envelope.class),
  REPLY(5, false, RoutingMessages.Reply.class),
  REFUSED(6, false, RoutingMessages.Refused.class),
  FAILED(7, false, RoutingMessages.Failed.class),
  BOUNCE(8, false, RoutingMessages.Bounce.class),
  FLUSH(9, false, RoutingMessages.Flush.class),
  FLUSHED(10, false, RoutingMessages.Flushed.class),
  SYNC(11, false, RoutingMessages.Sync.class),
  SYNCED(12, false, RoutingMessages.Synced.class),
  UPDATE(13, false, WatchMessages.Update.class),
  TERMINATED(14, false, WatchMessages.Terminated.class),
  UNWATCH(15, false, WatchMessages.Unwatch.class),
  MIGRATED(16, true, HostingMessages.Migrated.class),
  CLAIM(17, true, RegistryMessages.Claim.class),
  GRANT(18, true, RegistryMessages.Grant.class),
  DENY(19, true, RegistryMessages.Deny.class),
  PUBLISH(20, true, RegistryMessages.Publish.class),
  RELEASE(21, true, RegistryMessages.Release.class),
  HINT(22, true, RegistryMessages.Hint.class),
  UNHINT(23, true, RegistryMessages.Unhint.class),
  HAND_OFF(24, true, RegistryMessages.HandOff.class),
  MIGRATE(25, true, HostingMessages.Migrate.class),
  TAKEN_NAMES(26, true, RegistryMessages.TakenHashes.class),
  QUARANTINE(27, false, HostingMessages.Quarantine.class),
  PROPOSAL(28, false, PlacementMessages.Proposal.class),
  INVITATION(29, false, PlacementMessages.Invitation.class),
  LOAD_REPORT(30, false, PlacementMessages.LoadReport.class),
  LOAD_REQUEST(31, false, PlacementMessages.LoadRequest.class),
  LOAD_TRANSFER(32, false, PlacementMessages.LoadTransfer.class),
  RESERVE_STATE(33, false, HostingMessages.ReserveState.class),
  STATE_RESERVED(34, false, HostingMessages.StateReserved.class),
  STATE_PART(35, false, HostingMessages.StatePart.class),
  LOAD_OFFER(110, false, PlacementMessages.LoadOffer.class),
  STREAM_EPOCHS(60, false, HostingMessages.StreamEpochs.class),
  OPEN_COPIES(70, true, CopyMessages.OpenCopies.class),
  COPIES_OPENED(71, false, CopyMessages.CopiesOpened.class),
  CLOSE_COPIES(72, true, CopyMessages.CloseCopies.class),
  COPY(73, false, CopyMessages.Copy.class),
  COPY_PART(74, false, CopyMessages.CopyPart.class),
  COPY_ACK(75, false, CopyMessages.CopyAck.class),
  DROP_COPY(59, false, CopyMessages.DropCopy.class),
  RESERVE(76, true, RegistryMessages.Reserve.class),
  UNRESERVE(77, true, RegistryMessages.Unreserve.class),
  INDEX_PAGE(78, true, InheritanceMessages.IndexPage.class),
  NEWER_COPY(79, true, InheritanceMessages.NewerCopy.class),
  COPIES_SENT(80, true, InheritanceMessages.CopiesSent.class),
  TAKEOVER(81, true, InheritanceMessages.Takeover.class),
  RELEASE_MOVED(82, false, InheritanceMessages.ReleaseMoved.class),
  MOVED_RELEASED(83, false, InheritanceMessages.MovedReleased.class),
  STORE_CALL(86, false, StoreMessages.StoreCall.class),
  STORE_RESULT(87, false, StoreMessages.StoreResult.class),
  DEMOTE_COPIES(88, false, CopyMessages.DemoteCopies.class),
  COPIES_DEMOTED(89, false, CopyMessages.CopiesDemoted.class),
  SUCCESSOR_QUERY(90, false, InheritanceMessages.SuccessorQuery.class),
  COPY_SUPERSEDED(91, false, InheritanceMessages.CopySuperseded.class),
  LOWER_RESERVATION(92, true, RegistryMessages.LowerReservation.class);

  private static final @Nullable DataMessageType[] BY_CODE = new DataMessageType[TypeCode.V6_FLAG];
  private static final Map<Class<?>, DataMessageType> BY_CLASS = new LinkedHashMap<>();

  static {
    for (DataMessageType type : values()) {
      BY_CODE[type.getCode()] = type;
      BY_CLASS.put(type.messageClass, type);
    }
  }

  private final TypeCode typeCode;
  private final Class<? extends DataMessage> messageClass;
  private final boolean isViewStamped;

  DataMessageType(int code, boolean isViewStamped, Class<? extends DataMessage> messageClass) {
    typeCode = TypeCode.of(code, messageClass);
    this.messageClass = messageClass;
    this.isViewStamped = isViewStamped;
  }

  /** Reads the first byte of a message. */
  public static DataMessageType read(WireReader reader) {
    int code = TypeCode.read(reader);
    DataMessageType type = BY_CODE[code];
    if (type == null) {
      throw new MalformedMessageException("code=" + code + " is no type of data message");
    }
    return type;
  }

  static DataMessageType of(DataMessage message) {
    return Objects.requireNonNull(BY_CLASS.get(message.getClass()));
  }

  public int getCode() {
    return typeCode.code();
  }

  /** Writes the first byte of a message, in the version of {@code writer}. */
  public WireWriter write(WireWriter writer) {
    return typeCode.write(writer);
  }

  /**
   * Returns whether the sender's view number follows the code; the receiver must install that view
   * first.
   */
  public boolean isViewStamped() {
    return isViewStamped;
  }

  /**
   * Returns the version to encode with. A request proves that its version is active, although the
   * answering member's view may still have the older {@code viewVersion}.
   */
  public int selectWireVersion(int viewVersion) {
    return this == COPIES_DEMOTED || this == COPY_SUPERSEDED
        ? Math.max(viewVersion, WireVersions.V7)
        : viewVersion;
  }

  /** Returns whether a message that begins with {@code firstByte} has this type. */
  public boolean isTypeOf(byte firstByte) {
    return (firstByte & (TypeCode.V6_FLAG - 1)) == getCode();
  }

  /** Returns whether the message is an {@link Envelope}. */
  public boolean isEnvelope() {
    return this == TELL || this == ASK || this == CREATE || this == LOOKUP || this == WATCH;
  }

  /** Reads what {@link DataMessage#write} wrote. */
  public DataMessage readBody(WireReader reader) {
    return switch (this) {
      case TELL, CREATE, LOOKUP, WATCH -> Envelope.read(this, reader);
      case ASK -> {
        int unusedTime = QueueTime.read(reader);
        yield Envelope.read(this, reader);
      }
      case REPLY -> RoutingMessages.Reply.read(reader);
      case BOUNCE -> RoutingMessages.Bounce.read(reader);
      case UPDATE -> WatchMessages.Update.read(reader);
      case COPY -> CopyMessages.Copy.read(reader);
      case COPY_ACK -> CopyMessages.CopyAck.read(reader);
      default -> Layouts.read(messageClass, reader);
    };
  }
}
