package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.link.Frames;
import io.kinetra.core.wire.link.StreamHeader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the links over which frames leave this node. The first members of each machine are its
 * routers, one for every {@code link.nodes_per_router}, and the other machines are dealt to them in
 * turn.
 *
 * <p>Any member forwards any frame, so a sender replaces a router without asking anyone. It does so
 * only after another member has answered several tests in a row while the router stayed silent or
 * overloaded: if the whole machine is slow, a change would only add work.
 */
final class RouterSelector {
  private static final int UNRESOLVED = -2;
  private static final int NO_ROUTER = -1;

  /**
   * A member of a process with several cores has the traffic of this many nodes of a crowded
   * machine; journal/fleet-time.md has the measurements.
   */
  private static final int NODES_PER_CORE = 3;

  private static final int REQUIRED_TEST_COUNT = 3;
  private static final long SLACK_NANOS = 1_000_000;
  private static final long TRIAL_INTERVAL_NANOS = 1_000_000_000;
  private static final long AVOIDANCE_NANOS = 30_000_000_000L;
  private static final long BEHIND_NANOS = 2_000_000_000;
  private static final long REVIEW_INTERVAL_NANOS = 100_000_000;

  /** The tests of one member as the replacement of a failing router. */
  static final class Trial {
    final Link candidate;
    final long startNanos;
    int testCount;
    long testEndPosition;

    Trial(Link candidate, long startNanos) {
      this.startNanos = startNanos;
      this.candidate = candidate;
    }
  }

  private final LinkTable table;
  private final OutgoingStreams outgoing;
  private final WireWriter testFrame = new WireWriter(1).writeByte(Frames.NODE_SHARES);
  private View view = View.EMPTY;
  private @Nullable MachineTable machines;
  private int ownMachine;
  private int[] localRouters = new int[0];
  private int[] remoteRouters = new int[0];
  private AdmitShare[] trunkShares = new AdmitShare[0];
  private long reviewedStallChangeCount;
  private long nextReviewNanos;
  private long ownMachineBehindEndNanos;

  RouterSelector(LinkTable table, OutgoingStreams outgoing) {
    this.table = table;
    this.outgoing = outgoing;
  }

  /**
   * Forgets the chosen routers, after the cluster state has changed, as it does with each lease.
   */
  void handleClusterState() {
    forgetRouters();
    if (view != table.getState().view()) {
      view = table.getState().view();
      machines = null;
    }
  }

  /** Returns the table of the current view, of which this node must be a member. */
  MachineTable getMachines() {
    MachineTable current = machines;
    if (current == null) {
      current = new MachineTable(view);
      machines = current;
      ownMachine = current.findMachine(table.getState().selfSlot());
      localRouters = new int[current.getMachineCount()];
      remoteRouters = new int[current.getMachineCount()];
      trunkShares = new AdmitShare[current.getMachineCount()];
      Arrays.setAll(trunkShares, machine -> new AdmitShare());
      forgetRouters();
    }
    return current;
  }

  int getFirstSlotOfMachine(int slot) {
    return getMachines().getSlots(getMachines().findMachine(slot)).getInt(0);
  }

  IntArrayList getLocalSlots() {
    return getMachines().getSlots(ownMachine);
  }

  /** Returns what this node's router admits on its trunk to the machine of {@code slot}. */
  AdmitShare getTrunkShare(int slot) {
    int machine = getMachines().findMachine(slot);
    return trunkShares[machine];
  }

  /** Returns the number of this machine's members that share memory with this one, itself too. */
  int countLocalMembers() {
    return (int) getLocalSlots().intStream().filter(this::isLocal).count();
  }

  /** Returns the link for this node's own frames to the member in {@code slot}, if there is one. */
  @Nullable Link findFirstHop(int slot) {
    int machine = getMachines().findMachine(slot);
    if (localRouters[machine] == UNRESOLVED) {
      localRouters[machine] = chooseRouter(ownMachine, machine, /* skipsFailing= */ false);
    }
    int router = localRouters[machine];
    return router == table.getState().selfSlot() || router == NO_ROUTER
        ? findTrunk(slot)
        : table.getOrCreateLink(router);
  }

  /** Returns the link to a router on the machine of {@code slot}, unless all are marked dead. */
  @Nullable Link findTrunk(int slot) {
    int machine = getMachines().findMachine(slot);
    if (remoteRouters[machine] == UNRESOLVED) {
      remoteRouters[machine] = chooseRouter(machine, ownMachine, /* skipsFailing= */ false);
    }
    int router = remoteRouters[machine];
    return router == NO_ROUTER ? null : table.getOrCreateLink(router);
  }

  /** Returns whether a queue on the routers' path to {@code slot} is known to be long. */
  boolean isPathSlow(int slot) {
    Link hop = findFirstHop(slot);
    return table.isEitherEndSlow(slot)
        || getTrunkShare(slot).isShedding(table.nowNanos)
        || table.isShedding(getCandidate(getMachines().findMachine(slot), ownMachine, 0))
        || table.nowNanos < ownMachineBehindEndNanos
        || (hop != null && (table.isShedding(hop.slot) || table.getPathLevel(hop) > 0));
  }

  /** Returns whether the routers of the machine of {@code slot} are known not to keep up. */
  boolean isMachineBehind(int slot) {
    if (machines == null || !view.isOccupied(slot)) {
      return false;
    }
    return table.isRemote(slot)
        ? getTrunkShare(slot).isShedding(table.nowNanos)
        : table.nowNanos < ownMachineBehindEndNanos;
  }

  /** Returns whether a router on this machine limits what it forwards because its input queues. */
  boolean isLocalRouterQueued() {
    for (int router : localRouters) {
      Link link = table.findLink(router);
      if (link != null
          && link.peerNetworkShare != null
          && link.peerNetworkShare.getLevel(table.nowNanos) > 0
          && table.getPeerLevel(router) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Passes each trunk that has lately been chosen to {@code action}. */
  void forEachTrunk(Consumer<Link> action) {
    for (int router : remoteRouters) {
      if (router >= 0) {
        action.accept(table.getOrCreateLink(router));
      }
    }
  }

  /** Tests replacements for the routers that fail this node. */
  void poll() {
    if (table.nowNanos < nextReviewNanos
        && reviewedStallChangeCount == table.counters.stallChangeCount) {
      return;
    }
    reviewedStallChangeCount = table.counters.stallChangeCount;
    nextReviewNanos = table.nowNanos + REVIEW_INTERVAL_NANOS;
    for (int machine = 0; machine < localRouters.length; machine++) {
      reviewRouter(table.findLink(localRouters[machine]), ownMachine, machine);
      reviewRouter(table.findLink(remoteRouters[machine]), machine, ownMachine);
    }
  }

  private void reviewRouter(@Nullable Link router, int machine, int otherMachine) {
    if (router == null) {
      return;
    }
    if (machine == ownMachine && router.isLocalHopSlow(table.nowNanos)) {
      ownMachineBehindEndNanos = table.nowNanos + BEHIND_NANOS;
    }
    boolean needsReplacement =
        router.isStalled
            || (table.isShedding(router.slot) && table.nowNanos >= router.nextTrialNanos);
    int slot =
        needsReplacement
            ? chooseRouter(machine, otherMachine, /* skipsFailing= */ true)
            : NO_ROUTER;
    if (slot == NO_ROUTER) {
      router.trial = null;
    } else if (slot == table.getState().selfSlot()
        ? router.isStalled
        : advanceTrial(router, slot)) {
      router.trial = null;
      preferRouter(slot, machine, otherMachine);
    } else {
      nextReviewNanos = table.nowNanos;
    }
  }

  /** Returns whether the member in {@code slot} has answered all tests, or else sends the next. */
  private boolean advanceTrial(Link router, int slot) {
    Link candidate = table.getOrCreateLink(slot);
    Trial trial =
        router.trial != null && router.trial.candidate == candidate
            ? router.trial
            : new Trial(candidate, table.nowNanos);
    router.trial = trial;
    if (candidate.ackedBytes < trial.testEndPosition) {
      return false;
    }
    if (trial.testCount++ == REQUIRED_TEST_COUNT) {
      // An idle member of a slow machine answers too, but not as fast as the router once did.
      long promptNanos =
          StreamHeader.toNanos(router.path.getMinRttTicks()) * 3 / 2
              + SLACK_NANOS
              + (candidate.trunk == null ? 0 : table.config.routerFlushDelayNanos());
      router.trial = null;
      router.nextTrialNanos = table.nowNanos + TRIAL_INTERVAL_NANOS;
      return router.isStalled
          || table.nowNanos - trial.startNanos <= REQUIRED_TEST_COUNT * promptNanos;
    }
    candidate.isHop = true;
    outgoing.enqueueFrame(candidate, testFrame, Frames.NO_BYTES, 0, 0, /* canWait= */ false);
    outgoing.hurryAck(candidate);
    trial.testEndPosition = candidate.getEndPosition();
    return false;
  }

  /** Avoids the failing members of {@code machine}, so that {@code slot} becomes its router. */
  private void preferRouter(int slot, int machine, int otherMachine) {
    for (int attempt = 0; attempt <= getMachines().getSlots(machine).size(); attempt++) {
      Link link = table.findLink(getCandidate(machine, otherMachine, attempt));
      if (link != null && (link.slot == slot || isFailing(link.slot))) {
        link.avoidanceEndNanos = link.slot == slot ? 0 : table.nowNanos + AVOIDANCE_NANOS;
      }
    }
    forgetRouters();
  }

  private void forgetRouters() {
    Arrays.fill(localRouters, UNRESOLVED);
    Arrays.fill(remoteRouters, UNRESOLVED);
  }

  /** Returns the member of {@code machine} that exchanges its frames with {@code otherMachine}. */
  private int chooseRouter(int machine, int otherMachine, boolean skipsFailing) {
    int memberCount = getMachines().getSlots(machine).size();
    int bestSlot = NO_ROUTER;
    int bestPenalty = Integer.MAX_VALUE;
    for (int attempt = 0; attempt <= memberCount && bestPenalty > 0; attempt++) {
      int slot = getCandidate(machine, otherMachine, attempt);
      // A node cannot test itself.
      int penalty =
          getPenalty(slot) + (skipsFailing && slot == table.getState().selfSlot() ? 1 : 0);
      if (!table.getState().deadSlots().contains(slot)
          && (machine != ownMachine || isLocal(slot))
          && !(skipsFailing && isFailing(slot))
          && penalty < bestPenalty) {
        bestPenalty = penalty;
        bestSlot = slot;
      }
    }
    return bestSlot;
  }

  /** Returns the router that is dealt to {@code otherMachine}, and then the other members. */
  private int getCandidate(int machine, int otherMachine, int attempt) {
    IntArrayList slots = getMachines().getSlots(machine);
    int weight = view.getProfile(slots.getInt(0)).core().count() > 1 ? NODES_PER_CORE : 1;
    int routerCount =
        Math.min(slots.size(), (weight * slots.size() - 1) / table.config.nodesPerRouter() + 1);
    int firstIndex = (machine + otherMachine) % routerCount;
    return slots.getInt(
        attempt == 0 ? firstIndex : (routerCount + firstIndex + attempt - 1) % slots.size());
  }

  private int getPenalty(int slot) {
    Link link = table.findLink(slot);
    return (link != null && table.nowNanos < link.avoidanceEndNanos ? 2 : 0)
        + (view.isDraining(slot) ? 1 : 0);
  }

  private boolean isFailing(int slot) {
    Link link = table.findLink(slot);
    return (link != null && link.isStalled) || table.isShedding(slot);
  }

  private boolean isLocal(int slot) {
    return slot == table.getState().selfSlot()
        || table.transport.isSharingMemory(view.getAddress(slot));
  }
}
