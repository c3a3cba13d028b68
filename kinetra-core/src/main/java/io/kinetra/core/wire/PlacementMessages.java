package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V7;
import static io.kinetra.core.wire.Encoded.Form.OPTIONAL;

import io.kinetra.core.codec.ActorKey;
import org.jspecify.annotations.Nullable;

/** The messages by which two nodes agree on the moves of actors. */
public final class PlacementMessages {
  private PlacementMessages() {}

  /**
   * The sender's {@code actor} talks to the receiver's {@code peer}, or without {@code rates} has
   * asked to be near it.
   */
  public record Proposal(
      ActorKey actor, ActorKey peer, boolean hasRoom, @Encoded(OPTIONAL) @Nullable PairRates rates)
      implements DataMessage {}

  /**
   * Answers a {@link Proposal}: {@code actor} should move to the sender, or without room to its
   * machine.
   */
  public record Invitation(ActorKey actor, boolean hasRoom, boolean isToAnchor)
      implements DataMessage {}

  /** The sender's load; {@code meanCost} is 0 unless it has load to give away. */
  public record LoadReport(Load load, long meanCost, boolean expectsReport)
      implements DataMessage {}

  /**
   * Asks for actors that cost up to {@code maxCost}; the receiver keeps {@code minDonorCost}.
   *
   * @param maxIdleCount the limit on idle actors among them, which relieve only a node with more
   *     actors
   */
  public record LoadRequest(long maxCost, long minDonorCost, int maxIdleCount)
      implements DataMessage {}

  /**
   * The sender's loop is saturated. A receiver with spare time answers with a {@link LoadRequest}
   * for {@code cost}.
   */
  @Since(V7)
  public record LoadOffer(long cost) implements DataMessage {}

  /** Answers a {@link LoadRequest} with the load that is about to move. */
  public record LoadTransfer(Load moved) implements DataMessage {}
}
