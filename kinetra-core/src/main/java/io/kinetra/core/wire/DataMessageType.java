package io.kinetra.core.wire;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The types of {@link DataMessage}. A code is never changed or used again; golden bytes pin each.
 */
public enum DataMessageType {
  TELL(0, false),
  ASK(1, false),
  CREATE(2, false),
  LOOKUP(3, false),
  WATCH(4, false),
  REPLY(5, false),
  REFUSED(6, false),
  FAILED(7, false),
  BOUNCE(8, false),
  FLUSH(9, false),
  FLUSHED(10, false),
  SYNC(11, false),
  SYNCED(12, false),
  UPDATE(13, false),
  TERMINATED(14, false),
  UNWATCH(15, false),
  MIGRATED(16, true),
  CLAIM(17, true),
  GRANT(18, true),
  DENY(19, true),
  PUBLISH(20, true),
  RELEASE(21, true),
  HINT(22, true),
  UNHINT(23, true),
  HAND_OFF(24, true),
  MIGRATE(25, true),
  TAKEN_NAMES(26, true),
  QUARANTINE(27, false),
  PROPOSAL(28, false),
  INVITATION(29, false),
  LOAD_REPORT(30, false),
  LOAD_REQUEST(31, false),
  LOAD_TRANSFER(32, false);

  private static final @Nullable DataMessageType[] BY_CODE = new DataMessageType[256];

  static {
    for (DataMessageType type : values()) {
      BY_CODE[type.code] = type;
    }
  }

  private final int code;
  private final boolean isViewStamped;

  DataMessageType(int code, boolean isViewStamped) {
    this.code = code;
    this.isViewStamped = isViewStamped;
  }

  /** Reads the first byte of a message. */
  public static DataMessageType read(WireReader reader) {
    int code = reader.readUnsignedByte();
    DataMessageType type = BY_CODE[code];
    if (type == null) {
      throw new MalformedMessageException("code=" + code + " is no type of data message");
    }
    return type;
  }

  /** Adds the fields of the message in {@code reader} to {@code fields}. */
  public static void describeMessage(WireReader reader, Map<String, Object> fields) {
    DataMessageType type = read(reader);
    fields.put("type", type.name().toLowerCase(Locale.ROOT));
    if (type.isViewStamped) {
      fields.put("view", reader.readVarInt());
    }
    type.readBody(reader).describe(fields);
    fields.putIfAbsent("payload_size", 0);
  }

  public int getCode() {
    return code;
  }

  /**
   * Returns whether the sender's view number follows the code; the receiver must install that view
   * first.
   */
  public boolean isViewStamped() {
    return isViewStamped;
  }

  /** Returns whether the message is an {@link Envelope}. */
  public boolean isEnvelope() {
    return this == TELL || this == ASK || this == CREATE || this == LOOKUP || this == WATCH;
  }

  /** Reads what {@link DataMessage#write} wrote. */
  public DataMessage readBody(WireReader reader) {
    return switch (this) {
      case TELL, ASK, CREATE, LOOKUP, WATCH -> Envelope.read(this, reader);
      case REPLY -> RoutingMessages.Reply.read(reader);
      case REFUSED -> RoutingMessages.Refused.read(reader);
      case FAILED -> RoutingMessages.Failed.read(reader);
      case BOUNCE -> RoutingMessages.Bounce.read(reader);

      case FLUSH -> RoutingMessages.Flush.read(reader);
      case FLUSHED -> RoutingMessages.Flushed.read(reader);
      case SYNC -> RoutingMessages.Sync.read(reader);
      case SYNCED -> RoutingMessages.Synced.read(reader);
      case UPDATE -> WatchMessages.Update.read(reader);
      case TERMINATED -> WatchMessages.Terminated.read(reader);
      case UNWATCH -> WatchMessages.Unwatch.read(reader);
      case MIGRATED -> HostingMessages.Migrated.read(reader);
      case CLAIM -> RegistryMessages.Claim.read(reader);
      case GRANT -> RegistryMessages.Grant.read(reader);
      case DENY -> RegistryMessages.Deny.read(reader);
      case PUBLISH -> RegistryMessages.Publish.read(reader);
      case RELEASE -> RegistryMessages.Release.read(reader);
      case HINT -> RegistryMessages.Hint.read(reader);
      case UNHINT -> RegistryMessages.Unhint.read(reader);
      case HAND_OFF -> RegistryMessages.HandOff.read(reader);
      case MIGRATE -> HostingMessages.Migrate.read(reader);
      case TAKEN_NAMES -> RegistryMessages.TakenHashes.read(reader);
      case QUARANTINE -> HostingMessages.Quarantine.read(reader);
      case PROPOSAL -> PlacementMessages.Proposal.read(reader);
      case INVITATION -> PlacementMessages.Invitation.read(reader);
      case LOAD_REPORT -> PlacementMessages.LoadReport.read(reader);
      case LOAD_REQUEST -> PlacementMessages.LoadRequest.read(reader);
      case LOAD_TRANSFER -> PlacementMessages.LoadTransfer.read(reader);
    };
  }
}
