package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V6;
import static io.kinetra.core.codec.WireVersions.V7;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.MemberRef;
import java.util.List;

/** The messages between the two heirs of a removed host, and the two ends of a replicated move. */
public final class InheritanceMessages {
  private InheritanceMessages() {}

  /** A message about the copies of one host. */
  public interface HeirMessage extends DataMessage {
    MemberRef host();
  }

  /** The position of one frozen copy. */
  public record Position(ActorKey key, long token, long sequence) {}

  /** A part of the list of the sender's frozen copies. */
  @Since(V6)
  public record IndexPage(MemberRef host, boolean isLast, List<Position> positions)
      implements HeirMessage {}

  /** A copy that is newer than the receiver's. */
  @Since(V6)
  public record NewerCopy(MemberRef host, Position position, byte[] metadata, byte[] state)
      implements HeirMessage {}

  /** Follows the last {@link NewerCopy}. */
  @Since(V6)
  public record CopiesSent(MemberRef host) implements HeirMessage {}

  /** The successor of the moved activation with {@code token} has copies of its own. */
  @Since(V6)
  public record ReleaseMoved(ActorKey key, long token) implements DataMessage {}

  /** Neither the sender nor its heirs can start the activation with {@code token} any more. */
  @Since(V6)
  public record MovedReleased(ActorKey key, long token) implements DataMessage {}

  /**
   * Asks the owner of a name whether the sender may drop its copy.
   *
   * @param isProven whether the copy may still continue its actor without a loss
   * @param isOverdue whether the name has had other owners for longer than a failed start takes
   */
  @Since(V7)
  public record SuccessorQuery(Position position, boolean isProven, boolean isOverdue)
      implements DataMessage {}

  /** The only answer to {@code query}: a disk or a backup has that state or a newer one. */
  @Since(V7)
  public record CopySuperseded(SuccessorQuery query) implements DataMessage {}

  /** The steps of one name's takeover. */
  public enum Step {
    /** The taker cannot start the actor, so the heirs swap their roles. */
    PASS,
    /** The keeper's copy is no longer needed. */
    RELEASE,
    /** The keeper has dropped its copy. */
    RELEASED
  }

  /** One step of the takeover of {@code key}. */
  @Since(V6)
  public record Takeover(MemberRef host, ActorKey key, Step step) implements HeirMessage {}
}
