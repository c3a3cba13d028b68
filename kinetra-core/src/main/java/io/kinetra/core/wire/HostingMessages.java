package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.OPTIONAL;
import static io.kinetra.core.wire.Encoded.Form.REST;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that move an actor to another node, or keep it from starting. */
public final class HostingMessages {
  private HostingMessages() {}

  /** The target's answer to an offered state; the index of a constant is its code. */
  public enum Answer {
    /** The actor has not run here and never will, so the source may try elsewhere. */
    REJECTED,
    STARTED,
    /** The name was granted, but restoring or starting the actor threw an exception. */
    FAILED
  }

  /**
   * Offers the state of the stopped activation with {@code token}, its callers' watermarks, and the
   * messages that waited for it.
   *
   * @param isLastOffer whether the sender ends the actor unless the receiver keeps the state
   * @param returnReason why the actor has failed to start on the sender, or empty
   */
  public record Migrate(
      ActorKey key,
      long token,
      @Encoded(OPTIONAL) byte @Nullable [] state,
      List<Watermark> watermarks,
      @Since(WireVersions.V6) boolean isLastOffer,
      @Since(WireVersions.V6) String returnReason,
      @Encoded(REST) List<MovedMessage> messages)
      implements DataMessage {
    /** Every state has a header, so an empty one stands for the preceding {@link StatePart}s. */
    public boolean isStateSentAhead() {
      return state != null && state.length == 0;
    }
  }

  /** Asks for room for a state of {@code length} bytes, and frees the sender's earlier room. */
  public record ReserveState(ActorKey key, int length) implements DataMessage {}

  /** Grants a {@link ReserveState}. */
  public record StateReserved(ActorKey key) implements DataMessage {}

  /** The next bytes of the state for which the sender has reserved room. */
  public record StatePart(@Encoded(REST) byte[] bytes) implements DataMessage {}

  /** The actor refuses this caller's messages whose first id is lower. */
  public record Watermark(int slot, int generation, long firstId) {}

  /** The highest epochs of streams that have sent to {@code key}; the receiver keeps a copy. */
  @Since(WireVersions.V6)
  public record StreamEpochs(ActorKey key, @Encoded(REST) List<StreamStamp> stamps)
      implements DataMessage {}

  /** A message of the caller in {@code slot}, whose {@code generation} is 0 if it has left. */
  public record MovedMessage(int slot, int generation, Envelope envelope) {}

  /** Answers a {@link Migrate}. */
  public record Migrated(Answer answer, ActorKey key) implements DataMessage {}

  /**
   * No member may start {@code key} for this long; it is the name's quarantine number {@code
   * strikeCount}.
   */
  public record Quarantine(ActorKey key, int strikeCount, int remainingMillis)
      implements DataMessage {}
}
