package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V6;

/**
 * The stopped activation whose name a claim takes over. Its host keeps the name until the claim is
 * decided, so the primary can grant it even while the shard is not ready.
 *
 * @param offerViewNumber if its state was offered in this view to a member that was evicted before
 *     it answered, the claim succeeds only on proof that that member was never granted the name;
 *     otherwise 0
 * @param isInherited whether the claimant holds a copy of a replicated actor whose host was
 *     removed. Then {@code token} is that of its reservation, and with an {@code offerViewNumber}
 *     the claim succeeds only on proof that no heirs could take the actor over since that view
 * @param rank that of the reservation. Unless it is 0, the claim waits until its view has settled,
 *     so that every member has made its reservations
 */
public record Predecessor(
    int slot,
    int generation,
    long token,
    int offerViewNumber,
    @Since(V6) boolean isInherited,
    @Since(V6) long rank) {
  public Predecessor(int slot, int generation, long token, int offerViewNumber) {
    this(slot, generation, token, offerViewNumber, false, 0);
  }
}
