package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V6;
import static io.kinetra.core.wire.Encoded.Form.BYTE;
import static io.kinetra.core.wire.Encoded.Form.FIXED;
import static io.kinetra.core.wire.Encoded.Form.PADDING;
import static io.kinetra.core.wire.Encoded.Form.SIGNED;
import static io.kinetra.core.wire.Encoded.Form.SLOT;
import static io.kinetra.core.wire.Encoded.Form.TIME;
import static io.kinetra.core.wire.Encoded.Form.VIEW_NUMBER;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewRef;
import java.util.List;

/** The messages between a member and a process outside its view. */
public final class JoinMessages {
  private JoinMessages() {}

  /**
   * Describes the sender's view, and what it records about the receiver's address.
   *
   * @param contactCount the number of members that answer the leader of {@code view}
   * @param hasQuorum whether a quorum has just vouched for {@code view}, and the sender can serve
   *     and reaches its leader
   * @param echoNanos the time of the {@link NoticeRequest} that this notice answers, or 0
   * @param subjectGeneration the present or last generation at the receiver's address, or 0
   * @param removalViewNumber the view that removed that generation, or 0 if it is a member
   * @param members in such an answer, the sender and a sample of the other members
   * @param isPadded true in such an answer
   */
  public record ViewNotice(
      ViewRef view,
      @Encoded(SLOT) int contactCount,
      @Encoded(VIEW_NUMBER) int oldestGeneration,
      NodeAddress oldestAddress,
      boolean hasQuorum,
      @Encoded(TIME) long echoNanos,
      @Encoded(FIXED) int configFingerprint,
      @Encoded(VIEW_NUMBER) int subjectGeneration,
      @Encoded(VIEW_NUMBER) int removalViewNumber,
      List<NodeAddress> members,
      @Encoded(PADDING) boolean isPadded)
      implements EpochMessage {

    /** Returns whether the sender's view has the receiver's {@code generation}. */
    public boolean containsReceiver(int generation) {
      return subjectGeneration == generation && removalViewNumber == 0;
    }

    /** Orders two sides: by size, and then by their oldest members. */
    public boolean outranks(ViewNotice other) {
      if (contactCount != other.contactCount) {
        return contactCount > other.contactCount;
      }
      return oldestGeneration == other.oldestGeneration
          ? oldestAddress.compareTo(other.oldestAddress) < 0
          : oldestGeneration < other.oldestGeneration;
    }
  }

  /** Asks a member for a {@link ViewNotice}. Both have full size, as a view's download does. */
  public record NoticeRequest(@Encoded(TIME) long sentNanos, @Encoded(PADDING) boolean isPadded)
      implements ControlMessage {}

  /**
   * Asks for admission. A member forwards it to the proposer.
   *
   * @param joinId a random number that the process changes after each membership
   * @param endedJoinId the join id of an earlier process whose lock this one holds, or 0
   * @param seenChangeNumber one more than the last view that admitted or removed a process at
   *     {@code address}, according to a notice; 0 in a request that only asks for a notice or a
   *     welcome
   * @param floorViewNumber a number that the admitting view must exceed
   * @param profile the joiner's profile; empty in a request that only asks for a notice
   * @param needsSlowStart whether the process runs kinds, and is new or was on probation
   * @param verifiedDigests the other members' contracts that do not conflict with the joiner's
   */
  public record JoinRequest(
      NodeAddress address,
      String clusterName,
      @Encoded(FIXED) int machineId,
      @Encoded(FIXED) long memberId,
      @Encoded(FIXED) int joinId,
      @Encoded(FIXED) int endedJoinId,
      @Encoded(FIXED) int configFingerprint,
      @Encoded(VIEW_NUMBER) int seenChangeNumber,
      @Encoded(VIEW_NUMBER) int floorViewNumber,
      MemberProfile profile,
      boolean needsSlowStart,
      @Encoded(FIXED) List<Long> verifiedDigests)
      implements ControlMessage {

    /** Returns whether the contracts of the joiner and of {@code member} are known to agree. */
    public boolean isCompatibleWith(MemberProfile member) {
      long digest = member.contractDigest();
      return digest == 0
          || profile.contractDigest() == 0
          || digest == profile.contractDigest()
          || verifiedDigests.contains(digest);
    }

    /** Returns whether the process of the member at this address in {@code view} has ended. */
    public boolean provesEndOfMember(View view) {
      int slot = view.findSlot(address);
      return slot >= 0 && endedJoinId != 0 && endedJoinId == view.getJoinId(slot);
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
      ViewRef view,
      @Encoded(FIXED) int joinId,
      @Encoded(VIEW_NUMBER) int previousGeneration,
      @Encoded(VIEW_NUMBER) int removalViewNumber,
      @Encoded(SLOT) int joinerCount)
      implements EpochMessage {}

  /** Asks for the page of {@code view} that begins at {@code firstSlot}. */
  public record SnapshotRequest(ViewRef view, @Encoded(SLOT) int firstSlot)
      implements ControlMessage {}

  /**
   * Consecutive slots of a view.
   *
   * @param hasFence whether any member was evicted up to {@code view}
   * @param fenceRemainingNanos the time until the fence of {@code view}; negative if it has passed
   * @param earlierSteps in the last page, the latest decisions up to {@code view}
   */
  public record SnapshotPage(
      ViewRef view,
      @Encoded(BYTE) int wireVersion,
      long storeId,
      @Since(V6) StoreEpoch storeEpoch,
      @Encoded(SLOT) int slotCount,
      @Encoded(SLOT) int firstSlot,
      boolean hasFence,
      @Encoded(SIGNED) long fenceRemainingNanos,
      byte[] slots,
      byte[] earlierSteps,
      @Since(WireVersions.V6) @Encoded(VIEW_NUMBER) int discardViewNumber,
      @Since(V6) PauseSetting pauseSetting)
      implements ControlMessage {}
}
