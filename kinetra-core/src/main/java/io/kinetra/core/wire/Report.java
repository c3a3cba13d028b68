package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.SlotLists;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.model.ViewRef;
import java.util.List;

/**
 * What a member tells the proposer with every renewal, so that a new proposer needs no hand-over.
 *
 * @param completion the highest view that its data loop has completed
 * @param shardStep the shard step that it asks for, or 0
 * @param hasAccepted whether it has accepted a proposal, and so no longer vouches for its view
 * @param impairment its own verdict on whether it can serve
 */
public record Report(
    ViewCompletion completion,
    int shardStep,
    Intent intent,
    boolean hasAccepted,
    Impairment impairment) {
  public static final Report INITIAL =
      new Report(new ViewCompletion(0), 0, Intent.STAY, false, Impairment.NONE);

  private static final List<Intent> INTENTS = List.of(Intent.values());
  private static final List<Impairment> IMPAIRMENTS = List.of(Impairment.values());

  /** The change of its own entry that a member asks for. */
  public enum Intent {
    STAY,
    DRAIN,
    LEAVE
  }

  public Report withAccepted(boolean isAccepted) {
    return new Report(completion, shardStep, intent, isAccepted, impairment);
  }

  static Report read(WireReader reader) {
    return new Report(
        new ViewCompletion(ViewRef.readNumber(reader), SlotLists.read(reader)),
        reader.readUnsignedByte(),
        reader.readChoice(INTENTS),
        reader.readBoolean(),
        reader.readChoice(IMPAIRMENTS));
  }

  void write(WireWriter writer) {
    SlotLists.write(completion.pendingSlots(), writer.writeVarLong(completion.viewNumber()));
    writer.writeByte(shardStep).writeByte(INTENTS.indexOf(intent));
    writer.writeBoolean(hasAccepted).writeByte(IMPAIRMENTS.indexOf(impairment));
  }
}
