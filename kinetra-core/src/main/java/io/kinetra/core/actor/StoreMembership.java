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
 * @param mergedFoundingId the founding that this node has left, if all members of its last view
 *     there are now members of this one; or 0
 */
public record StoreMembership(
    long clusterId,
    long memberId,
    int generation,
    String address,
    StoreEpoch epoch,
    boolean hasViewEpochs,
    boolean isExclusive,
    long mergedFoundingId) {
  static final StoreMembership NONE =
      new StoreMembership(0, 0, 0, "", StoreEpoch.NONE, false, true);

  public StoreMembership(
      long clusterId,
      long memberId,
      int generation,
      String address,
      StoreEpoch epoch,
      boolean hasViewEpochs,
      boolean isExclusive) {
    this(clusterId, memberId, generation, address, epoch, hasViewEpochs, isExclusive, 0);
  }
}
