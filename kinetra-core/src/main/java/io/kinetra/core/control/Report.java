package io.kinetra.core.control;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ViewRef;
import java.util.List;

/**
 * What a member tells the proposer with every vote, so that a new proposer needs no hand-over.
 *
 * @param completedViewNumber the highest view that its data loop has completed
 * @param hasAccepted whether it has accepted a proposal, and so no longer vouches for its view
 */
public record Report(int completedViewNumber, Intent intent, boolean hasAccepted) {
  private static final List<Intent> INTENTS = List.of(Intent.values());

  /** The change of its own entry that a member asks for. */
  public enum Intent {
    STAY,
    DRAIN,
    LEAVE
  }

  static Report read(WireReader reader) {
    return new Report(ViewRef.readNumber(reader), reader.readChoice(INTENTS), reader.readBoolean());
  }

  void write(WireWriter writer) {
    writer.writeVarLong(completedViewNumber).writeByte(INTENTS.indexOf(intent));
    writer.writeBoolean(hasAccepted);
  }
}
