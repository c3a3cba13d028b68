package io.kinetra.core.codec;

/**
 * An operator's {@code --discard-new-components}, as one process sees it. The decision covers what
 * the members of its view, and earlier ones, have written or will write. A checkpoint records its
 * writer's instance, so no later release's state is ever covered.
 *
 * @param viewNumber the view that recorded the latest decision, or 0 if there is none
 * @param isWriterCovered whether this process was a member of that view
 */
public record DiscardDecision(int viewNumber, boolean isWriterCovered) {
  public static final DiscardDecision NONE = new DiscardDecision(0, false);

  /** Returns the decision of view {@code viewNumber} for a member with {@code generation}. */
  public static DiscardDecision of(int viewNumber, int generation) {
    return viewNumber == 0 ? NONE : new DiscardDecision(viewNumber, generation <= viewNumber);
  }

  public static DiscardDecision read(WireReader reader) {
    return new DiscardDecision(reader.readVarInt(), reader.readBoolean());
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeVarLong(viewNumber).writeBoolean(isWriterCovered);
  }

  public boolean isPresent() {
    return viewNumber != 0;
  }

  /** Returns whether a state whose writer recorded {@code written} may lose components. */
  public boolean coversState(DiscardDecision written) {
    return written.viewNumber < viewNumber
        || (written.viewNumber == viewNumber && written.isWriterCovered);
  }
}
