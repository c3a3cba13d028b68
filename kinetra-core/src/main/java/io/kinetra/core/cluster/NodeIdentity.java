package io.kinetra.core.cluster;

import io.kinetra.core.view.MemberProfile;
import java.util.List;

/**
 * What a process knows at its start.
 *
 * @param address this node's advertised address
 * @param machineId a hash of the machine label
 * @param seeds the addresses to ask for admission, which may include {@code address}
 * @param isSeedListComplete whether {@code seeds} lists every address that may ever be a member
 * @param randomSeed the source of all randomness in one process; different for each start
 * @param profile what the process advertises in the view
 */
public record NodeIdentity(
    long address,
    int machineId,
    List<Long> seeds,
    boolean isSeedListComplete,
    long randomSeed,
    MemberProfile profile) {
  /** Creates the identity of a process whose application is not known yet. */
  public NodeIdentity(
      long address, int machineId, List<Long> seeds, boolean isSeedListComplete, long randomSeed) {
    this(address, machineId, seeds, isSeedListComplete, randomSeed, MemberProfile.EMPTY);
  }

  public NodeIdentity withProfile(MemberProfile newProfile) {
    return new NodeIdentity(address, machineId, seeds, isSeedListComplete, randomSeed, newProfile);
  }
}
