package io.kinetra.core.event;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import java.util.BitSet;

/**
 * What the checkers need in order to derive the voters of a view, and the pauses that it tolerates.
 *
 * @param wireVersion that of the view, or 0 if it is below 6 and every member can vote
 * @param nonVotingSlots the members whose profile {@link MemberProfile#canVote cannot vote}
 * @param nonHostSlots those of them without the role {@code host}
 */
public record ViewRules(
    int wireVersion, BitSet nonVotingSlots, BitSet nonHostSlots, long maxPauseNanos) {
  public static final ViewRules DEFAULT =
      new ViewRules(0, new BitSet(), new BitSet(), Timeouts.DEFAULT_MAX_PAUSE_NANOS);

  public static ViewRules of(View view) {
    long maxPauseNanos = view.getPauseSetting().getEffectivePauseNanos();
    if (view.getProfiles().stream().allMatch(MemberProfile::canVote)) {
      int wireVersion = view.getWireVersion() < WireVersions.V6 ? 0 : view.getWireVersion();
      return new ViewRules(
          wireVersion, DEFAULT.nonVotingSlots, DEFAULT.nonHostSlots, maxPauseNanos);
    }
    BitSet nonVotingSlots = new BitSet();
    BitSet nonHostSlots = new BitSet();
    for (int slot : view.listSlots(slot -> !view.getProfile(slot).canVote())) {
      nonVotingSlots.set(slot);
      nonHostSlots.set(slot, !view.getProfile(slot).roles().contains(MemberProfile.HOST_ROLE));
    }
    return new ViewRules(view.getWireVersion(), nonVotingSlots, nonHostSlots, maxPauseNanos);
  }

  /** Reads the fields at the end of a record, which are absent for {@link #DEFAULT}. */
  public static ViewRules read(WireReader reader) {
    return reader.getRemaining() == 0
        ? DEFAULT
        : new ViewRules(
            reader.readUnsignedByte(),
            BitSet.valueOf(reader.readBytes()),
            BitSet.valueOf(reader.readBytes()),
            reader.readVarLong());
  }

  public WireWriter write(WireWriter writer) {
    return equals(DEFAULT)
        ? writer
        : writer
            .writeByte(wireVersion)
            .writeBytes(nonVotingSlots.toByteArray())
            .writeBytes(nonHostSlots.toByteArray())
            .writeVarLong(maxPauseNanos);
  }
}
