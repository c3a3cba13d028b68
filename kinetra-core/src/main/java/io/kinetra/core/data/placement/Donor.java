package io.kinetra.core.data.placement;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.Load;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Chooses the groups of actors that this node gives to a member with less load. */
final class Donor extends DataComponent {
  /** A donation looks at about this many actors, which takes under a millisecond. */
  private static final int SAMPLE_SIZE = 1_024;

  /** For this long, the smoothed load of a member understates the actors of its new shards. */
  private static final long ARRIVAL_NANOS = 12_000_000_000L;

  /** One answer to a request for load. */
  private final class Donation {
    final int slot;
    final long maxCost;
    final boolean isRelief;

    /** A group with a lower cost for each of its actors is idle. */
    final long minActiveCost;

    int idleAllowance;
    long cost;
    int actorCount;

    Donation(int slot, long maxCost, int maxIdleCount, boolean isRelief) {
      this.slot = slot;
      this.isRelief = isRelief;
      // A saturated loop runs even its busiest actors rarely.
      Load load = meter.getLoad();
      long meanCost = load.cost() / Math.max(1, load.actorCount());
      minActiveCost =
          LoadMeter.COST_PER_ACTOR
              + (isRelief
                  ? Math.min(LoadMeter.COST_PER_ACTOR, (meanCost - LoadMeter.COST_PER_ACTOR) / 4)
                  : LoadMeter.COST_PER_ACTOR);
      this.maxCost = maxCost;
      idleAllowance = maxIdleCount;
    }

    /** Adds those of {@code groups} whose hub has a primary that passes {@code primaryFilter}. */
    void addGroups(List<List<PlacedActor>> groups, IntPredicate primaryFilter) {
      for (List<PlacedActor> group : groups) {
        if (cost + LoadMeter.COST_PER_ACTOR > maxCost || !mover.canStartMoves()) {
          return;
        }
        if (primaryFilter.test(cluster.getPrimary(group.get(0).getKey()))) {
          tryAdd(group);
        }
      }
    }

    private void tryAdd(List<PlacedActor> group) {
      long groupCost = computeCost(group);
      int idleCount = groupCost < minActiveCost * group.size() ? group.size() : 0;
      if (cost + groupCost <= maxCost
          && group.size() < Groups.MAX_SIZE
          && idleCount <= idleAllowance
          && group.stream().allMatch(actor -> mover.canMove(actor, slot))
          && (cluster.getState().isOnOwnMachine(slot)
              || group.stream().noneMatch(isHeldByMachine))) {
        if (isRelief) {
          mover.startReliefMoves(group, slot);
        } else {
          mover.startMoves(group, slot, MoveCause.LOAD);
        }
        cost += groupCost;
        idleAllowance -= idleCount;
        actorCount += group.size();
      }
    }
  }

  private final SeededRandom random;
  private final Registrar<? extends PlacedActor> registrar;
  private final LoadMeter meter;
  private final Mover mover;
  private final Predicate<PlacedActor> isHeldByMachine;

  Donor(
      DataContext context,
      SeededRandom random,
      Registrar<? extends PlacedActor> registrar,
      LoadMeter meter,
      Mover mover,
      Predicate<PlacedActor> isHeldByMachine) {
    super(context);
    this.random = random;
    this.registrar = registrar;
    this.meter = meter;
    this.mover = mover;
    this.isHeldByMachine = isHeldByMachine;
  }

  /**
   * Starts to move groups that cost at most {@code maxCost} together; returns their load. Those
   * whose hub's primary is the target go first, because callers then reach them in one hop, and
   * those for which it is this node go last.
   *
   * @param isRelief whether this node's loop is saturated
   */
  Load donate(int slot, long maxCost, int maxIdleCount, boolean isRelief) {
    // A member that gains shards gets their actors anyway.
    if (maxCost <= 0
        || !mover.canStartMoves()
        || cluster.getView().isStarting(slot)
        || cluster.getTransitions().isGaining(slot, 0)) {
      return Load.NONE;
    }
    List<List<PlacedActor>> sample = sampleGroups();
    Donation donation = new Donation(slot, maxCost, maxIdleCount, isRelief);
    donation.addGroups(sample, primary -> primary == slot);
    if ((isRelief || donation.actorCount == 0)
        && !cluster.getTransitions().isGaining(slot, ARRIVAL_NANOS)) {
      int selfSlot = cluster.getSelfSlot();
      donation.addGroups(sample, primary -> primary != slot && primary != selfSlot);
      donation.addGroups(sample, primary -> primary == selfSlot);
    }
    return new Load(donation.cost, donation.actorCount);
  }

  private List<List<PlacedActor>> sampleGroups() {
    Groups groups = new Groups(registrar::find, time.getNowNanos());
    List<List<PlacedActor>> sample = new ArrayList<>();
    for (PlacedActor actor : registrar.listSample(random.nextInt(), SAMPLE_SIZE)) {
      if (groups.getTakenCount() >= SAMPLE_SIZE) {
        break;
      }
      List<PlacedActor> group = groups.takeGroup(actor);
      if (!group.isEmpty()) {
        sample.add(group);
      }
    }
    return sample;
  }

  /** Moves the busiest groups of each kind to a member that a deploy has just restarted. */
  void donateCanaries(int slot, int countPerKind) {
    long nowNanos = time.getNowNanos();
    List<PlacedActor> sample = new ArrayList<>(registrar.listSample(random.nextInt(), SAMPLE_SIZE));
    sample.sort(Comparator.comparingDouble(actor -> -actor.getMessageRate(nowNanos)));
    Groups groups = new Groups(registrar::find, nowNanos);
    Int2IntOpenHashMap countsByKind = new Int2IntOpenHashMap();
    for (PlacedActor actor : sample) {
      List<PlacedActor> group = groups.takeGroup(actor);
      if (!group.isEmpty()
          && group.stream().allMatch(member -> mover.canMoveToAnyVersion(member, slot))
          && countsByKind.addTo(actor.getKey().getKindId(), 1) < countPerKind) {
        group.forEach(member -> mover.startCanaryMove(member, slot));
      }
    }
  }

  private long computeCost(List<PlacedActor> group) {
    long nowNanos = time.getNowNanos();
    long cost = 0;
    for (PlacedActor actor : group) {
      cost +=
          meter.computeActorCost(
              actor.getMessageRate(nowNanos), actor.getCoreShare(nowNanos) * 1e9);
    }
    return cost;
  }
}
