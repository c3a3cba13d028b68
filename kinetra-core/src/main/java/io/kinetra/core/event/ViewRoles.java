package io.kinetra.core.event;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import java.util.BitSet;

/**
 * What the checkers need in order to derive the voters of a view.
 *
 * @param wireVersion that of the view, or 0 if every member can vote
 * @param nonVotingSlots the members whose profile {@link MemberProfile#canVote cannot vote}
 * @param nonHostSlots those of them without the role {@code host}
 */
public record ViewRoles(int wireVersion, BitSet nonVotingSlots, BitSet nonHostSlots) {
  public static final ViewRoles ALL_VOTING = new ViewRoles(0, new BitSet(), new BitSet());

  public static ViewRoles of(View view) {
    if (view.getProfiles().stream().allMatch(MemberProfile::canVote)) {
      return ALL_VOTING;
    }
    BitSet nonVotingSlots = new BitSet();
    BitSet nonHostSlots = new BitSet();
    for (int slot : view.listSlots(slot -> !view.getProfile(slot).canVote())) {
      nonVotingSlots.set(slot);
      nonHostSlots.set(slot, !view.getProfile(slot).roles().contains(MemberProfile.HOST_ROLE));
    }
    return new ViewRoles(view.getWireVersion(), nonVotingSlots, nonHostSlots);
  }

  /** Reads the fields at the end of a record, which are absent for {@link #ALL_VOTING}. */
  public static ViewRoles read(WireReader reader) {
    return reader.getRemaining() == 0
        ? ALL_VOTING
        : new ViewRoles(
            reader.readUnsignedByte(),
            BitSet.valueOf(reader.readBytes()),
            BitSet.valueOf(reader.readBytes()));
  }

  public WireWriter write(WireWriter writer) {
    return equals(ALL_VOTING)
        ? writer
        : writer
            .writeByte(wireVersion)
            .writeBytes(nonVotingSlots.toByteArray())
            .writeBytes(nonHostSlots.toByteArray());
  }
}
