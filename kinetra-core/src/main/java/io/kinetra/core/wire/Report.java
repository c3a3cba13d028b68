package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ViewRef;
import java.util.List;

/**
 * What a member tells the proposer with every renewal, so that a new proposer needs no hand-over.
 *
 * @param completedViewNumber the highest view that its data loop has completed
 * @param hasAccepted whether it has accepted a proposal, and so no longer vouches for its view
 * @param isImpaired whether it cannot serve, because of its paths or its data loop
 */
public record Report(
    int completedViewNumber, Intent intent, boolean hasAccepted, boolean isImpaired) {
  public static final Report INITIAL = new Report(0, Intent.STAY, false, false);

  private static final List<Intent> INTENTS = List.of(Intent.values());

  /** The change of its own entry that a member asks for. */
  public enum Intent {
    STAY,
    DRAIN,
    LEAVE
  }

  public Report withAccepted(boolean isAccepted) {
    return new Report(completedViewNumber, intent, isAccepted, isImpaired);
  }

  static Report read(WireReader reader) {
    return new Report(
        ViewRef.readNumber(reader),
        reader.readChoice(INTENTS),
        reader.readBoolean(),
        reader.readBoolean());
  }

  void write(WireWriter writer) {
    writer.writeVarLong(completedViewNumber).writeByte(INTENTS.indexOf(intent));
    writer.writeBoolean(hasAccepted).writeBoolean(isImpaired);
  }
}
