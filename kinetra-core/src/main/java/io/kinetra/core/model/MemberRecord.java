package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A node that is a member of the view {@code viewNumber}, or becomes one if that view is decided.
 *
 * @param memberId the random id in the node's data directory
 */
public record MemberRecord(long memberId, NodeAddress address, int viewNumber) {
  /** Returns the voters of {@code view} in slot order. */
  public static List<MemberRecord> listVoters(View view) {
    List<MemberRecord> members = new ArrayList<>(view.getVoters().getCount());
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isVoter(slot)) {
        members.add(
            new MemberRecord(view.getMemberId(slot), view.getAddress(slot), view.getNumber()));
      }
    }
    return members;
  }

  public static MemberRecord read(WireReader reader) {
    return new MemberRecord(
        reader.readLong(), NodeAddress.read(reader), ViewRef.readNumber(reader));
  }

  public void write(WireWriter writer) {
    address.write(writer.writeLong(memberId)).writeVarLong(viewNumber);
  }
}
