package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryReply;
import io.kinetra.core.wire.RecoveryMessages.DiscoveryRequest;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectList;
import java.util.List;

/** What a process knows about its cluster, across its generations. */
public final class ClusterMemory {
  private static final int MAX_SAMPLE_SIZE = 8;

  private final ControlContext context;
  private final StateStore store;
  private final ContractExchange contracts;
  private ObjectList<NodeAddress> seeds = new ObjectArrayList<>();
  private boolean hasResolvedSeeds;
  private boolean isSeed;
  private long clusterId;
  private int previousGeneration;
  private int evictionViewNumber;
  private int survivorSealNumber;
  private SurvivorList survivors = SurvivorList.EMPTY;

  /** Starts from {@code hint}, the last value passed to {@code writer} or an empty array. */
  public ClusterMemory(ControlContext context, byte[] hint, HintWriter writer) {
    this.context = context;
    store = new StateStore(context, hint, writer);
    contracts = new ContractExchange(context);
    setClusterId(store.getClusterId());
    setSeeds(context.identity().seeds());
  }

  public ContractExchange getContracts() {
    return contracts;
  }

  /** Returns the part that outlives the process. */
  public StateStore getStore() {
    return store;
  }

  public void setSeeds(List<NodeAddress> addresses) {
    hasResolvedSeeds = !addresses.isEmpty();
    seeds = new ObjectArrayList<>(new ObjectLinkedOpenHashSet<>(addresses));
    isSeed = seeds.remove(context.selfAddress());
  }

  /** Returns the seeds other than this node. */
  public ObjectList<NodeAddress> getSeeds() {
    return seeds;
  }

  /** The first seed is always included: it is usually the founder, and at a cold start a member. */
  List<NodeAddress> drawSeedSample() {
    List<NodeAddress> sample = new ObjectArrayList<>();
    for (int i = 0; i < Math.min(seeds.size(), MAX_SAMPLE_SIZE); i++) {
      boolean isRandom = i > 0 && seeds.size() > MAX_SAMPLE_SIZE;
      sample.add(seeds.get(isRandom ? context.random().nextInt(seeds.size()) : i));
    }
    return sample;
  }

  boolean isSeed() {
    return isSeed;
  }

  /** Tells {@code seed}, which this member's serving view lacks, that its cluster exists. */
  public void inviteSeed(NodeAddress seed) {
    sendInvitation(seed, List.of(seed));
  }

  /** Asks a member at {@code address} for its notice, if it has this cluster's id and name. */
  public void inviteOtherView(NodeAddress address) {
    sendInvitation(address, List.of());
  }

  private void sendInvitation(NodeAddress address, List<NodeAddress> missingSeeds) {
    context.send(
        address,
        new DiscoveryReply(
            store.createPeerInfo(),
            /* isLeased= */ true,
            NodeAddress.NONE,
            missingSeeds.size(),
            missingSeeds));
  }

  /** Describes this process to {@code address}, and asks for the same. */
  public void sendDiscoveryRequest(NodeAddress address) {
    context.send(address, new DiscoveryRequest(store.createPeerInfo()));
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
    if (newClusterId != clusterId && store.getClusterId() == 0) {
      store.forgetCluster();
    }
    clusterId = newClusterId;
    context.messenger().setClusterId(newClusterId);
  }

  /** Returns the survivors of the recovery that has founded {@code view}, as far as known. */
  public SurvivorList listSurvivors(View view) {
    return view.getStoreEpoch().getFoundingViewNumber() == survivorSealNumber + 1
        ? survivors
        : SurvivorList.EMPTY;
  }

  /** The first round of a seal lists none, and its request may arrive late. */
  void recordSurvivors(int sealNumber, SurvivorList listed) {
    if (!listed.entries().isEmpty()) {
      survivorSealNumber = sealNumber;
      survivors = listed;
    }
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
