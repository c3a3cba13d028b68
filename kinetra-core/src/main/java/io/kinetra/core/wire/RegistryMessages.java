package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V6;
import static io.kinetra.core.codec.WireVersions.V7;
import static io.kinetra.core.wire.Encoded.Form.FIXED;
import static io.kinetra.core.wire.Encoded.Form.OPTIONAL;
import static io.kinetra.core.wire.Encoded.Form.OPTIONAL_SLOT;
import static io.kinetra.core.wire.Encoded.Form.REST;

import io.kinetra.core.codec.ActorKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the hosts, the primary and the backup of a name. */
public final class RegistryMessages {
  private RegistryMessages() {}

  /** A message with a name and the token of its activation on the sender. */
  public interface EntryMessage extends DataMessage {
    ActorKey key();

    long token();
  }

  /**
   * Asks the primary for a name; {@code token} is 0 unless the sender reclaims it after its
   * eviction.
   */
  public record Claim(
      ActorKey key,
      long token,
      int evictionView,
      @Encoded(OPTIONAL) @Nullable Predecessor predecessor)
      implements EntryMessage {}

  /** Grants the claim that was sent in {@code claimView}. */
  public record Grant(ActorKey key, long token, int claimView) implements DataMessage {}

  /**
   * The activation with {@code token} does not own the name; {@code claimView} is 0 unless this
   * answers a claim.
   */
  public record Deny(
      ActorKey key,
      long token,
      int claimView,
      @Encoded(OPTIONAL_SLOT) int ownerSlot,
      long ownerToken)
      implements DataMessage {}

  /** Tells a new primary of a registration. */
  public record Publish(ActorKey key, long token) implements EntryMessage {}

  /** Frees a name at its primary. */
  public record Release(ActorKey key, long token) implements EntryMessage {}

  /** Tells the backup where a name is. */
  public record Hint(ActorKey key, long token) implements EntryMessage {}

  /** Withdraws a {@link Hint}. */
  public record Unhint(ActorKey key, long token) implements EntryMessage {}

  /**
   * Keeps a name from starting without the sender's copy of its state.
   *
   * @param isTakeover whether that copy may continue without asking the store
   * @param rank orders the copies of one token that have survived a recovery; otherwise 0
   */
  @Since(V6)
  public record Reserve(ActorKey key, long token, boolean isTakeover, long rank)
      implements EntryMessage {
    public Reserve(ActorKey key, long token, boolean isTakeover) {
      this(key, token, isTakeover, 0);
    }
  }

  /** Withdraws a {@link Reserve}. */
  @Since(V6)
  public record Unreserve(ActorKey key, long token) implements EntryMessage {}

  /** Withdraws each {@link Reserve} of the sender with {@code token} above {@code maxRank}. */
  @Since(V7)
  public record LowerReservation(ActorKey key, long token, long maxRank) implements EntryMessage {}

  /** The last view in which the name with {@code keyHash} had an owner. */
  public record Ownership(@Encoded(FIXED) long keyHash, int viewNumber) {}

  /** The complete grant history of one shard in views {@code startView} to {@code endView} - 1. */
  public record HistorySegment(int shard, int startView, int endView, List<Ownership> ownerships) {}

  /** Passes grant history to the new primaries of its shards. */
  public record HandOff(@Encoded(REST) List<HistorySegment> segments) implements DataMessage {}

  /** The 32-bit hashes of the names of {@code shard} that were not free. */
  public record ShardHashes(int shard, @Encoded(FIXED) List<Integer> hashes) {}

  /** Passes on the hashes of shards that the view with {@code viewId} moved. */
  public record TakenHashes(@Encoded(FIXED) long viewId, @Encoded(REST) List<ShardHashes> shards)
      implements DataMessage {}
}
