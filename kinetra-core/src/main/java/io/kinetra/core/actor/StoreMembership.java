package io.kinetra.core.actor;

import io.kinetra.core.model.StoreEpoch;

/**
 * What a node's latest view says about its use of the checkpoint store.
 *
 * @param clusterId 0 until the node has joined
 * @param memberId the id of the node's data directory
 * @param address the node's advertised {@code host:port}
 * @param hasViewEpochs whether views record epochs, as they do from wire version 6
 * @param isExclusive whether the policy lets only one founding of a cluster serve
 */
public record StoreMembership(
    long clusterId,
    long memberId,
    int generation,
    String address,
    StoreEpoch epoch,
    boolean hasViewEpochs,
    boolean isExclusive) {
  static final StoreMembership NONE =
      new StoreMembership(0, 0, 0, "", StoreEpoch.NONE, false, true);
}
