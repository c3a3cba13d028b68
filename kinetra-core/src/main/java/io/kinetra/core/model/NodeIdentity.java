package io.kinetra.core.model;

import io.kinetra.core.random.SeededRandom;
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
 * @param clusterName processes with different names never join each other; empty by default
 * @param lockId names an exclusive lock that the process holds until it ends, so that every earlier
 *     process with the same value has ended; 0 if there is none
 * @param storeId the id of the cluster's store in the data directory, or 0
 */
public record NodeIdentity(
    NodeAddress address,
    int machineId,
    List<NodeAddress> seeds,
    boolean isSeedListComplete,
    long randomSeed,
    MemberProfile profile,
    String clusterName,
    long lockId,
    List<Contract> contracts,
    long storeId) {
  /** Creates the identity of a process that knows no store's id. */
  public NodeIdentity(
      NodeAddress address,
      int machineId,
      List<NodeAddress> seeds,
      boolean isSeedListComplete,
      long randomSeed,
      MemberProfile profile,
      String clusterName,
      long lockId,
      List<Contract> contracts) {
    this(
        address,
        machineId,
        seeds,
        isSeedListComplete,
        randomSeed,
        profile,
        clusterName,
        lockId,
        contracts,
        0);
  }

  /** Creates the identity of a process without an application, a cluster name or a lock. */
  public NodeIdentity(
      NodeAddress address,
      int machineId,
      List<NodeAddress> seeds,
      boolean isSeedListComplete,
      long randomSeed) {
    this(
        address,
        machineId,
        seeds,
        isSeedListComplete,
        randomSeed,
        MemberProfile.EMPTY,
        "",
        0,
        List.of());
  }

  /** Returns a generator whose stream is independent of those with another {@code label}. */
  public SeededRandom createRandom(long label) {
    return new SeededRandom(SeededRandom.deriveSeed(randomSeed, label));
  }

  public NodeIdentity withProfile(MemberProfile newProfile) {
    return withDeployment(newProfile, clusterName, lockId, contracts);
  }

  /** Returns this identity with what is known once its applications and its disk are ready. */
  public NodeIdentity withDeployment(
      MemberProfile newProfile,
      String newClusterName,
      long newLockId,
      List<Contract> newContracts) {
    return new NodeIdentity(
        address,
        machineId,
        seeds,
        isSeedListComplete,
        randomSeed,
        newProfile,
        newClusterName,
        newLockId,
        newContracts,
        storeId);
  }

  public NodeIdentity withStoreId(long newStoreId) {
    return new NodeIdentity(
        address,
        machineId,
        seeds,
        isSeedListComplete,
        randomSeed,
        profile,
        clusterName,
        lockId,
        contracts,
        newStoreId);
  }
}
