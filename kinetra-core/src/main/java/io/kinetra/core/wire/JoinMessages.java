package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewRef;
import java.util.List;
import java.util.stream.Stream;

/** The messages between a member and a process outside its view. */
public final class JoinMessages {
  private JoinMessages() {}

  /**
   * Describes the sender's view, and what it records about the receiver's address.
   *
   * @param hasQuorum whether a quorum has just vouched for {@code view}
   * @param challengeNanos the sender's clock if it asks for a notice that echoes it, or 0
   * @param subjectGeneration the present or last generation at the receiver's address, or 0
   * @param removalViewNumber the view that removed that generation, or 0 if it is a member
   */
  public record ViewNotice(
      ViewRef view,
      int memberCount,
      int oldestGeneration,
      NodeAddress oldestAddress,
      boolean hasQuorum,
      long challengeNanos,
      long echoNanos,
      int configFingerprint,
      int subjectGeneration,
      int removalViewNumber)
      implements ControlMessage {
    static ViewNotice read(WireReader reader) {
      return new ViewNotice(
          ViewRef.read(reader),
          ViewRef.readSlot(reader),
          ViewRef.readNumber(reader),
          NodeAddress.read(reader),
          reader.readBoolean(),
          Timestamps.read(reader),
          Timestamps.read(reader),
          reader.readInt(),
          ViewRef.readNumber(reader),
          ViewRef.readNumber(reader));
    }

    /** Returns whether the sender's view has the receiver's {@code generation}. */
    public boolean containsReceiver(int generation) {
      return subjectGeneration == generation && removalViewNumber == 0;
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.VIEW_NOTICE;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeVarLong(memberCount);
      writer.writeVarLong(oldestGeneration);
      oldestAddress.write(writer).writeBoolean(hasQuorum);
      Timestamps.write(challengeNanos, writer);
      Timestamps.write(echoNanos, writer);
      writer.writeInt(configFingerprint);
      writer.writeVarLong(subjectGeneration);
      writer.writeVarLong(removalViewNumber);
    }
  }

  /**
   * Asks for admission. A member forwards it to the proposer.
   *
   * @param joinId a random number that the process changes after each membership
   * @param endedJoinId the join id of an earlier process whose lock this one holds, or 0
   * @param seenViewNumber the highest view of which this process has had a notice, which proves
   *     that it was alive after that view; 0 in the first request, which only asks for a notice
   * @param floorViewNumber a number that the admitting view must exceed
   * @param profile the joiner's profile; empty in a request that only asks for a notice
   * @param needsSlowStart whether the process runs kinds, and is new or was on probation
   * @param verifiedDigests the other members' contracts that do not conflict with the joiner's
   */
  public record JoinRequest(
      NodeAddress address,
      String clusterName,
      int machineId,
      long memberId,
      int joinId,
      int endedJoinId,
      int configFingerprint,
      int seenViewNumber,
      int floorViewNumber,
      MemberProfile profile,
      boolean needsSlowStart,
      List<Long> verifiedDigests)
      implements ControlMessage {
    static JoinRequest read(WireReader reader) {
      return new JoinRequest(
          NodeAddress.read(reader),
          reader.readString(),
          reader.readInt(),
          reader.readLong(),
          reader.readInt(),
          reader.readInt(),
          reader.readInt(),
          ViewRef.readNumber(reader),
          ViewRef.readNumber(reader),
          MemberProfile.read(reader),
          reader.readBoolean(),
          Stream.generate(reader::readLong).limit(reader.readVarInt()).toList());
    }

    /** Returns whether the contracts of the joiner and of {@code member} are known to agree. */
    public boolean isCompatibleWith(MemberProfile member) {
      long digest = member.getContractDigest();
      return digest == 0
          || profile.getContractDigest() == 0
          || digest == profile.getContractDigest()
          || verifiedDigests.contains(digest);
    }

    /** Returns whether the process of the member at this address in {@code view} has ended. */
    public boolean provesEndOfMember(View view) {
      int slot = view.findSlot(address);
      return slot >= 0 && endedJoinId != 0 && endedJoinId == view.getJoinId(slot);
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.JOIN_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      address.write(writer).writeString(clusterName);
      writer.writeInt(machineId).writeLong(memberId);
      writer.writeInt(joinId).writeInt(endedJoinId);
      writer.writeInt(configFingerprint);
      writer.writeVarLong(seenViewNumber);
      profile.write(writer.writeVarLong(floorViewNumber));
      writer.writeBoolean(needsSlowStart).writeVarLong(verifiedDigests.size());
      verifiedDigests.forEach(writer::writeLong);
    }
  }

  /**
   * States that {@code view} admitted the request {@code joinId}, and that the sender has that
   * view.
   *
   * @param previousGeneration the generation that preceded the joiner at its address, or 0
   * @param removalViewNumber the view that removed that generation
   * @param joinerCount the number of nodes that are welcomed at the same moment
   */
  public record Welcome(
      ViewRef view, int joinId, int previousGeneration, int removalViewNumber, int joinerCount)
      implements ControlMessage {
    static Welcome read(WireReader reader) {
      return new Welcome(
          ViewRef.read(reader),
          reader.readInt(),
          ViewRef.readNumber(reader),
          ViewRef.readNumber(reader),
          ViewRef.readSlot(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.WELCOME;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeInt(joinId).writeVarLong(previousGeneration).writeVarLong(removalViewNumber);
      writer.writeVarLong(joinerCount);
    }
  }

  /** Asks for the page of {@code view} that begins at {@code firstSlot}. */
  public record SnapshotRequest(ViewRef view, int firstSlot) implements ControlMessage {
    static SnapshotRequest read(WireReader reader) {
      return new SnapshotRequest(ViewRef.read(reader), ViewRef.readSlot(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.SNAPSHOT_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeVarLong(firstSlot);
    }
  }

  /**
   * Consecutive slots of a view.
   *
   * @param hasFence whether any member was evicted up to {@code view}
   * @param fenceRemainingNanos the time until the fence of {@code view}; negative if it has passed
   * @param earlierSteps in the last page, the latest decisions up to {@code view}
   */
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  public record SnapshotPage(
      ViewRef view,
      int wireVersion,
      long storeId,
      int slotCount,
      int firstSlot,
      boolean hasFence,
      long fenceRemainingNanos,
      byte[] slots,
      byte[] earlierSteps)
      implements ControlMessage {
    static SnapshotPage read(WireReader reader) {
      return new SnapshotPage(
          ViewRef.read(reader),
          reader.readUnsignedByte(),
          reader.readVarLong(),
          ViewRef.readSlot(reader),
          ViewRef.readSlot(reader),
          reader.readBoolean(),
          reader.readSignedVarLong(),
          reader.readBytes(),
          reader.readBytes());
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.SNAPSHOT_PAGE;
    }

    @Override
    public void write(WireWriter writer) {
      view.write(writer);
      writer.writeByte(wireVersion).writeVarLong(storeId).writeVarLong(slotCount);
      writer.writeVarLong(firstSlot);
      writer.writeBoolean(hasFence);
      writer.writeSignedVarLong(fenceRemainingNanos);
      writer.writeBytes(slots).writeBytes(earlierSteps);
    }
  }
}
