package io.kinetra.core.control.recovery;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectList;
import java.util.List;

/** What a process knows about its cluster, across its generations. */
public final class ClusterMemory {
  private final NodeAddress selfAddress;
  private final StateStore store;
  private final ContractExchange contracts;
  private ObjectList<NodeAddress> seeds = new ObjectArrayList<>();
  private boolean hasResolvedSeeds;
  private long clusterId;
  private int previousGeneration;
  private int evictionViewNumber;

  public ClusterMemory(NodeIdentity identity, StateStore store, ContractExchange contracts) {
    this.contracts = contracts;
    selfAddress = identity.address();
    this.store = store;
    clusterId = store.getClusterId();
    setSeeds(identity.seeds());
  }

  /** Returns the part that outlives the process. */
  public ContractExchange getContracts() {
    return contracts;
  }

  public StateStore getStore() {
    return store;
  }

  public void setSeeds(List<NodeAddress> addresses) {
    hasResolvedSeeds = !addresses.isEmpty();
    seeds = new ObjectArrayList<>(new ObjectLinkedOpenHashSet<>(addresses));
    seeds.remove(selfAddress);
  }

  /** Returns the seeds other than this node. */
  public ObjectList<NodeAddress> getSeeds() {
    return seeds;
  }

  /** Returns false while the seeds are DNS names without an address. */
  boolean hasResolvedSeeds() {
    return hasResolvedSeeds;
  }

  /** Returns the cluster that this process belongs to, is joining or has on its disk, or 0. */
  public long getClusterId() {
    return clusterId;
  }

  void setClusterId(long newClusterId) {
    clusterId = newClusterId;
  }

  public int getEvictionViewNumber() {
    return evictionViewNumber;
  }

  /**
   * Records the end of {@code generation} in a view whose number is at least {@code lowerBound}.
   */
  public void recordDeparture(int generation, int lowerBound) {
    previousGeneration = generation;
    evictionViewNumber = lowerBound;
  }

  /** Records that the view {@code viewNumber} removed {@code generation}. */
  public void recordRemoval(int generation, int viewNumber) {
    if (generation == previousGeneration && generation != 0) {
      evictionViewNumber = Math.max(evictionViewNumber, viewNumber);
    }
  }
}
