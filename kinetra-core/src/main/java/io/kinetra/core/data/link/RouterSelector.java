package io.kinetra.core.data.link;

import io.kinetra.core.model.View;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the links over which frames leave this node. The first members of each machine are its
 * routers, one for every {@code link.nodes_per_router}, and the other machines are dealt to them in
 * turn. A sender replaces a router that fails it by the next member, without asking anyone: any
 * member forwards any frame.
 */
final class RouterSelector {
  private static final int UNRESOLVED = -2;
  private static final int NO_ROUTER = -1;
  private static final int SLOW_RTT_TICKS = StreamHeader.toTicks(200_000_000);

  /** If this many candidates are slow, the cause is not one of them. */
  private static final int MAX_SLOW_COUNT = 3;

  private final LinkTable table;
  private final Transport transport;
  private final int nodesPerRouter;
  private View view = View.EMPTY;
  private @Nullable MachineTable machines;
  private int ownMachine;
  private int[] localRouters = new int[0];
  private int[] remoteRouters = new int[0];
  private long resolvedStallChangeCount = -1;

  RouterSelector(LinkTable table, Transport transport, LinkConfig config) {
    this.table = table;
    this.transport = transport;
    nodesPerRouter = config.nodesPerRouter();
  }

  /**
   * Forgets the chosen routers, after the cluster state has changed, as it does with each lease.
   */
  void handleClusterState() {
    resolvedStallChangeCount = -1;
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
    }
    return current;
  }

  boolean isOnOwnMachine(int slot) {
    return getMachines().findMachine(slot) == ownMachine;
  }

  /** Returns the number of this machine's members that share memory with this one, itself too. */
  int countLocalMembers() {
    IntArrayList slots = getMachines().getSlots(ownMachine);
    int count = 0;
    for (int index = 0; index < slots.size(); index++) {
      count += isLocal(slots.getInt(index)) ? 1 : 0;
    }
    return count;
  }

  /** Returns the link for this node's own frames to the member in {@code slot}, if any works. */
  @Nullable Link findFirstHop(int slot) {
    int machine = prepareLookup(slot);
    if (localRouters[machine] == UNRESOLVED) {
      localRouters[machine] = chooseRouter(ownMachine, machine);
    }
    int router = localRouters[machine];
    return router == table.getState().selfSlot() || router == NO_ROUTER
        ? findTrunk(slot)
        : table.getOrCreateLink(router);
  }

  /** Returns the link to a router on the machine of {@code slot}, if any works. */
  @Nullable Link findTrunk(int slot) {
    int machine = prepareLookup(slot);
    if (remoteRouters[machine] == UNRESOLVED) {
      remoteRouters[machine] = chooseRouter(machine, ownMachine);
    }
    int router = remoteRouters[machine];
    return router == NO_ROUTER ? null : table.getOrCreateLink(router);
  }

  private int prepareLookup(int slot) {
    int machine = getMachines().findMachine(slot);
    if (resolvedStallChangeCount != table.counters.stallChangeCount) {
      resolvedStallChangeCount = table.counters.stallChangeCount;
      Arrays.fill(localRouters, UNRESOLVED);
      Arrays.fill(remoteRouters, UNRESOLVED);
    }
    return machine;
  }

  /** Returns the member of {@code machine} that exchanges its frames with {@code otherMachine}. */
  private int chooseRouter(int machine, int otherMachine) {
    IntArrayList slots = getMachines().getSlots(machine);
    int routerCount = (slots.size() - 1) / nodesPerRouter + 1;
    int firstIndex = (machine + otherMachine) % routerCount;
    int bestSlot = NO_ROUTER;
    int bestPenalty = Integer.MAX_VALUE;
    int slowCount = 0;
    for (int attempt = 0;
        attempt <= slots.size() && bestPenalty > 0 && slowCount < MAX_SLOW_COUNT;
        attempt++) {
      int index =
          attempt == 0 ? firstIndex : (routerCount + firstIndex + attempt - 1) % slots.size();
      int slot = slots.getInt(index);
      if (isResponsive(slot) && (machine != ownMachine || isLocal(slot))) {
        int penalty = getPenalty(slot);
        slowCount += penalty > 0 && !view.isDraining(slot) ? 1 : 0;
        if (penalty < bestPenalty) {
          bestPenalty = penalty;
          bestSlot = slot;
        }
      }
    }
    return bestSlot;
  }

  /** Returns 0 for a good router, the round trip of a slow one, and more for one that drains. */
  private int getPenalty(int slot) {
    Link link = table.findLink(slot);
    int rttTicks = link == null ? 0 : link.path.getSmoothedRttTicks();
    return (rttTicks > SLOW_RTT_TICKS ? rttTicks : 0)
        + (view.isDraining(slot) ? Integer.MAX_VALUE / 2 : 0);
  }

  private boolean isResponsive(int slot) {
    Link link = table.findLink(slot);
    return (link == null || !link.isStalled) && !table.getState().deadSlots().contains(slot);
  }

  private boolean isLocal(int slot) {
    return slot == table.getState().selfSlot() || transport.isSharingMemory(view.getAddress(slot));
  }
}
