package io.kinetra.core.data.registry;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when the entries of a host that has left the view expire, all at once: at the fence of
 * the view that removed it. A host that has ended or restarted may have no fence, so its entries
 * also wait until every member rejects its queued output. Those of a host with backups wait in the
 * same way, until its heirs have reserved their names.
 */
final class DepartedHosts extends DataComponent {
  private record Host(int slot, int generation) {}

  private record RemovedHost(Host host, int removalViewNumber) {}

  private final Runnable expiryListener;

  /** The slots whose present members have had an entry here. */
  private final BitSet hostSlots = new BitSet(0);

  private final Set<Host> unexpiredHosts = new ObjectOpenHashSet<>(0);

  /** Those of {@link #unexpiredHosts} whose successors' admissions have not settled. */
  private final List<Host> restartedHosts = new ArrayList<>(0);

  /**
   * Those of {@link #unexpiredHosts} that had ended or had backups, and whose removals have not
   * settled.
   */
  private final List<RemovedHost> unsettledHosts = new ArrayList<>(0);

  DepartedHosts(DataContext context, Runnable expiryListener) {
    super(context);
    this.expiryListener = expiryListener;
  }

  /** Must precede the use of {@code entry}, whose host is a member. */
  void addEntry(Entry entry) {
    hostSlots.set(entry.slot());
  }

  boolean hasExpired(Entry entry) {
    return !entry.hasHostIn(cluster.getView())
        && !unexpiredHosts.contains(new Host(entry.slot(), entry.generation()));
  }

  void handleView(ShardTable previous) {
    List<Host> removed = new ArrayList<>(0);
    for (int slot = hostSlots.nextSetBit(0); slot >= 0; slot = hostSlots.nextSetBit(slot + 1)) {
      if (!cluster.getShards().hasSameMember(slot, previous)) {
        hostSlots.clear(slot);
        Host host = new Host(slot, previous.getView().getGeneration(slot));
        unexpiredHosts.add(host);
        if (previous.getView().getPair(slot).isEmpty() && !cluster.getView().hasEnded(slot)) {
          (cluster.getView().isOccupied(slot) ? restartedHosts : removed).add(host);
        } else {
          unsettledHosts.add(new RemovedHost(host, cluster.getView().getNumber()));
        }
      }
    }
    expireAtFence(removed);
  }

  void handleSettledView() {
    List<Host> settled = new ArrayList<>(0);
    restartedHosts.removeIf(
        host ->
            cluster.getView().getLastGeneration(host.slot())
                    <= cluster.getState().settledViewNumber()
                && settled.add(host));
    unsettledHosts.removeIf(
        removal ->
            removal.removalViewNumber() <= cluster.getState().settledViewNumber()
                && settled.add(removal.host()));
    expireAtFence(settled);
  }

  void clear() {
    hostSlots.clear();
    unexpiredHosts.clear();
    restartedHosts.clear();
    unsettledHosts.clear();
  }

  private void expireAtFence(List<Host> hosts) {
    if (!hosts.isEmpty()) {
      int generation = cluster.getState().generation();
      time.scheduleAt(
          cluster.getState().fenceNanos(),
          () -> {
            if (cluster.getState().generation() == generation) {
              hosts.forEach(unexpiredHosts::remove);
              expiryListener.run();
            }
          });
    }
  }
}
