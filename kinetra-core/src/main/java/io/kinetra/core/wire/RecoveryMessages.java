package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.ViewRef;
import java.util.ArrayList;
import java.util.List;

/** The messages that select, found and recover a cluster. They are valid between any processes. */
public final class RecoveryMessages {
  private RecoveryMessages() {}

  /**
   * What a process is configured with and has on its disk.
   *
   * @param clusterId the cluster that it has been a member of or was sealed for, or 0
   * @param viewNumber the last view that it installed, or 0
   * @param wireVersion the active version of that view
   * @param maxWireVersion the newest version that it supports
   */
  public record PeerInfo(
      String clusterName,
      long clusterId,
      long memberId,
      int viewNumber,
      int wireVersion,
      int maxWireVersion) {
    /** Returns whether the process knows a cluster and can be a member of it. */
    public boolean canCoordinate() {
      return clusterId != 0 && wireVersion <= maxWireVersion;
    }

    static PeerInfo read(WireReader reader) {
      return new PeerInfo(
          reader.readString(),
          reader.readLong(),
          reader.readLong(),
          ViewRef.readNumber(reader),
          reader.readUnsignedByte(),
          reader.readUnsignedByte());
    }

    WireWriter write(WireWriter writer) {
      return writer
          .writeString(clusterName)
          .writeLong(clusterId)
          .writeLong(memberId)
          .writeVarLong(viewNumber)
          .writeByte(wireVersion)
          .writeByte(maxWireVersion);
    }
  }

  /** Announces a process without a lease, and asks for a {@link DiscoveryReply}. */
  public record DiscoveryRequest(PeerInfo sender) implements ControlMessage {
    static DiscoveryRequest read(WireReader reader) {
      return new DiscoveryRequest(PeerInfo.read(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.DISCOVERY_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      sender.write(writer);
    }
  }

  /**
   * Describes a process.
   *
   * @param coordinator the process that it expects to recover the cluster, or {@code NONE}
   * @param missingCount the number of nodes that a recovery waits for
   * @param missingAddresses the last known addresses of the first of those
   */
  public record DiscoveryReply(
      PeerInfo sender,
      boolean isLeased,
      NodeAddress coordinator,
      int missingCount,
      List<NodeAddress> missingAddresses)
      implements ControlMessage {
    static DiscoveryReply read(WireReader reader) {
      DiscoveryReply reply =
          new DiscoveryReply(
              PeerInfo.read(reader),
              reader.readBoolean(),
              NodeAddress.read(reader),
              reader.readVarInt(),
              new ArrayList<>());
      for (int count = reader.readVarInt(); count > 0; count--) {
        reply.missingAddresses.add(NodeAddress.read(reader));
      }
      return reply;
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.DISCOVERY_REPLY;
    }

    @Override
    public void write(WireWriter writer) {
      coordinator.write(sender.write(writer).writeBoolean(isLeased));
      writer.writeVarLong(missingCount).writeVarLong(missingAddresses.size());
      missingAddresses.forEach(address -> address.write(writer));
    }
  }

  /** What a {@link StateRequest} prepares. */
  public enum Purpose {
    /** The sender founds a new cluster unless one is known. */
    INITIALIZE,
    /** The sender recovers the cluster if no quorum can exist. */
    INSPECT,
    /** The receiver must end its membership and sync the founders. */
    SEAL;

    /** The index is the code on the wire. */
    private static final List<Purpose> BY_CODE = List.of(INITIALIZE, INSPECT, SEAL);
  }

  /**
   * Asks for a {@link StateReport} that echoes {@code nonce}.
   *
   * @param wireVersion the active version of the view that the sender will found
   * @param sealNumber for a seal, the highest number of the views that the receiver must not join
   * @param founders for a seal, the members of the view {@code sealNumber} + 1
   */
  public record StateRequest(
      long nonce,
      Purpose purpose,
      String clusterName,
      long clusterId,
      int configFingerprint,
      int wireVersion,
      int sealNumber,
      List<MemberRecord> founders)
      implements ControlMessage {
    static StateRequest read(WireReader reader) {
      return new StateRequest(
          reader.readLong(),
          reader.readChoice(Purpose.BY_CODE),
          reader.readString(),
          reader.readLong(),
          reader.readInt(),
          reader.readUnsignedByte(),
          ViewRef.readNumber(reader),
          MemberRecord.readList(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.STATE_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeLong(nonce).writeByte(Purpose.BY_CODE.indexOf(purpose));
      writer.writeString(clusterName).writeLong(clusterId).writeInt(configFingerprint);
      MemberRecord.writeList(founders, writer.writeByte(wireVersion).writeVarLong(sealNumber));
    }
  }

  /**
   * The state of a process and its disk.
   *
   * @param candidates the nodes of the proposals and seals that it has synced since its last view
   * @param memberViewNumber the number of its view, or 0 if it is not a member
   * @param isContending whether it is bound to another founder, or is being admitted
   * @param isCompatible whether it can be a member of the view that the requester will found
   * @param joinId the id of its join attempt, or 0 if it is a member
   * @param profile empty unless it may be a founder
   */
  public record StateReport(
      long nonce,
      PeerInfo sender,
      int highestViewNumber,
      List<MemberRecord> candidates,
      int memberViewNumber,
      int memberCount,
      boolean isOldest,
      boolean isLeased,
      boolean isContending,
      boolean isCompatible,
      int machineId,
      int joinId,
      MemberProfile profile)
      implements ControlMessage {
    static StateReport read(WireReader reader) {
      return new StateReport(
          reader.readLong(),
          PeerInfo.read(reader),
          ViewRef.readNumber(reader),
          MemberRecord.readList(reader),
          ViewRef.readNumber(reader),
          ViewRef.readSlot(reader),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readInt(),
          reader.readInt(),
          MemberProfile.read(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.STATE_REPORT;
    }

    @Override
    public void write(WireWriter writer) {
      sender.write(writer.writeLong(nonce)).writeVarLong(highestViewNumber);
      MemberRecord.writeList(candidates, writer);
      writer.writeVarLong(memberViewNumber).writeVarLong(memberCount).writeBoolean(isOldest);
      writer.writeBoolean(isLeased).writeBoolean(isContending).writeBoolean(isCompatible);
      profile.write(writer.writeInt(machineId).writeInt(joinId));
    }
  }
}
