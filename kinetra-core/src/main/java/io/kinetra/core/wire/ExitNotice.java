package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.FIXED;
import static io.kinetra.core.wire.Encoded.Form.SLOT;
import static io.kinetra.core.wire.Encoded.Form.VIEW_NUMBER;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.View;
import java.util.List;

/**
 * States that the processes of {@code members} have ended. A process prepares it for its witness,
 * which sends it afterwards, and the recipients pass it on to their leader.
 */
@Since(WireVersions.V6)
public record ExitNotice(List<EndedMember> members) implements ControlMessage {
  /** One generation; {@code joinId} tells it from that of another side or recovery. */
  public record EndedMember(
      @Encoded(SLOT) int slot, @Encoded(VIEW_NUMBER) int generation, @Encoded(FIXED) int joinId) {
    /** Returns the occupant of {@code slot}. */
    public static EndedMember of(View view, int slot) {
      return new EndedMember(slot, view.getGeneration(slot), view.getJoinId(slot));
    }

    public boolean isIn(View view) {
      return view.isOccupied(slot) && equals(of(view, slot));
    }
  }
}
