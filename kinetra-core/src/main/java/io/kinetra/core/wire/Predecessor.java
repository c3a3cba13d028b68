package io.kinetra.core.wire;

/**
 * The stopped activation whose name a claim takes over. Its host keeps the name until the claim is
 * decided, so the primary can grant it even while the shard is not ready.
 *
 * @param offerViewNumber if its state was offered in this view to a member that was evicted before
 *     it answered, the claim succeeds only on proof that that member was never granted the name;
 *     otherwise 0
 */
public record Predecessor(int slot, int generation, long token, int offerViewNumber) {}
