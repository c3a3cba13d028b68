package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * What the event's node has learned about the state of a replicated workload actor.
 *
 * @param fencingToken that of the activation that starts or stops; otherwise 0
 * @param version the state that a start began with, or the least that an output implies
 */
public record ReplicaStep(Kind kind, long nameId, long fencingToken, Version version) {
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The ordinal is the stored code, so new kinds go last. */
  public enum Kind {
    /** An activation has started, and was told of no loss. */
    STARTED,
    /** An activation has started with the state that its {@code onStateLoss} accepted. */
    ACCEPTED,
    /** An {@code onStateLoss} has refused the name. */
    REFUSED,
    /** A caller or another actor has received an output. */
    RECEIVED,
    /** The holders have refused a state, so that the name needs the store. */
    UNCOPIED,
    /** An activation has called {@code stop()}, so that a successor runs no {@code onStart}. */
    STOPPING,
    /** A restore has produced a state. Its name is unknown there, so {@code nameId} is 0. */
    RESTORED,
    /** An {@code onStateLoss} has accepted the state; {@link #ACCEPTED} follows with a start. */
    DOUBTED
  }

  /**
   * Identifies a state.
   *
   * @param writerToken the fencing token of the activation that made its last change, or 0
   * @param tickCount one more than the highest tick that the actor has sent
   * @param replyCount the requests that the writer has answered
   */
  public record Version(long writerToken, long tickCount, long replyCount) {
    public static final Version INITIAL = new Version(0, 0, 0);

    /** Returns whether this state precedes {@code other}, or belongs to an earlier writer. */
    public boolean isBehind(Version other) {
      return writerToken == other.writerToken
          ? tickCount < other.tickCount || replyCount < other.replyCount
          : writerToken < other.writerToken;
    }
  }

  public static ReplicaStep read(TraceEvent event) {
    WireReader body = event.openBody();
    return new ReplicaStep(
        body.readChoice(KINDS),
        body.readVarLong(),
        body.readVarLong(),
        new Version(body.readVarLong(), body.readVarLong(), body.readVarLong()));
  }

  void write(WireWriter body) {
    body.writeByte(kind.ordinal()).writeVarLong(nameId).writeVarLong(fencingToken);
    body.writeVarLong(version.writerToken()).writeVarLong(version.tickCount());
    body.writeVarLong(version.replyCount());
  }
}
