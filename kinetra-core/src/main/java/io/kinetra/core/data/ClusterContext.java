package io.kinetra.core.data;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;

/**
 * The cluster as the data loop knows it now: the control loop's last snapshot and its shard table.
 */
public final class ClusterContext {
  private static final long EXIT_FAILOVER_NANOS = 1_000_000_000;

  private final LoopTime time;
  private final LinkLayer links;
  private final ShardTransitions transitions;
  private final SlowRoundTrips roundTrips;
  private ClusterState state = ClusterState.INITIAL;
  private ShardTable shards = ShardTable.EMPTY;
  private boolean isDraining;
  private boolean isLeaving;
  private long exitFailoverEndNanos = Long.MIN_VALUE;
  private boolean lacksStore;

  public ClusterContext(LoopTime time, LinkLayer links) {
    this.time = time;
    this.links = links;
    transitions = new ShardTransitions(this, time);
    roundTrips = new SlowRoundTrips(time, links);
  }

  /** Installs {@code next}, with a new shard table if its view differs. */
  public void installState(ClusterState next) {
    ShardTable previous = shards;
    state = next;
    isDraining = next.isMember() && (isLeaving || next.view().isDraining(next.selfSlot()));
    if (!next.isMember()) {
      shards = ShardTable.EMPTY;
    } else if (next.view().getNumber() != shards.getView().getNumber()) {
      shards = shards.advanceTo(next.view());
    }
    if (!shards.equals(previous)) {
      transitions.handleView(previous);
      if (!previous.getView().listSlots(next.view()::hasEnded).isEmpty()) {
        exitFailoverEndNanos = time.getNowNanos() + EXIT_FAILOVER_NANOS;
      }
    }
  }

  /** Returns whether a view has just removed an ended process, whose names wait for no fence. */
  public boolean isFailingOverAtOnce() {
    return time.getNowNanos() < exitFailoverEndNanos && state.fenceNanos() <= time.getNowNanos();
  }

  public ClusterState getState() {
    return state;
  }

  /** Returns the current view, which is empty while this node is not a member. */
  public View getView() {
    return shards.getView();
  }

  public ShardTable getShards() {
    return shards;
  }

  public ShardTransitions getTransitions() {
    return transitions;
  }

  public SlowRoundTrips getRoundTrips() {
    return roundTrips;
  }

  /** Returns the slot of the primary of the shard of {@code key}. */
  public int getPrimary(ActorKey key) {
    return shards.getPrimary(ShardTable.getShard(key));
  }

  public int getSelfSlot() {
    return state.selfSlot();
  }

  public boolean isLeased() {
    return state.isLeased(time.getNowNanos());
  }

  /** Keeps this node draining, even if a view grants an earlier request to cancel a drain. */
  public void markLeaving() {
    isLeaving = true;
  }

  public boolean isDraining() {
    return isDraining;
  }

  /** Returns whether this process has tried its store, and has never had an answer. */
  public boolean lacksStore() {
    return lacksStore;
  }

  public void setLacksStore(boolean newLacksStore) {
    lacksStore = newLacksStore;
  }

  /** Returns whether the leader lists the member in {@code slot} as unable to start an actor. */
  public boolean isFull(int slot) {
    return state.fullSlots().contains(slot);
  }

  public boolean isMarkedDead(int slot) {
    return !state.deadSlots().isEmpty() && state.deadSlots().contains(slot);
  }

  /** Returns whether the member in {@code slot} is marked dead or does not acknowledge. */
  public boolean isUnresponsive(int slot) {
    return links.isStalled(slot) || isMarkedDead(slot);
  }

  /** Returns whether the member in {@code slot}, which may be this node, admits only some calls. */
  public boolean isShedding(int slot) {
    return links.isShedding(slot);
  }

  /** Returns the {@code host:port} of the member in {@code slot}. */
  public String getHostName(int slot) {
    return getView().getHostName(slot);
  }

  public Owner createOwner(int slot, int refutation, long token) {
    return new Owner(getHostName(slot), getView().getGeneration(slot), refutation, token);
  }

  /** Returns whether the incarnation of {@code owner} is a member that is not marked dead. */
  public boolean isLive(Owner owner) {
    int slot = getView().findSlot(NodeAddress.parse(owner.host()));
    return getView().getGeneration(slot) == owner.generation()
        && !state.isDead(slot, owner.refutation());
  }
}
