package io.kinetra.core.data;

import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand.ReportDataPaths;
import io.kinetra.core.model.DataReach;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Tests that this member's data port has round trips with a quorum, which a firewall can prevent
 * while the control port works. It probes two voters a second, and starts a {@link DataCensus} if
 * one does not answer. The leader compares the results of the members.
 */
public final class DataPathProber extends DataComponent {
  /** A prime above any slot count, so that consecutive probes do not stay on one machine. */
  public static final long SLOT_STRIDE = 1_000_003;

  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;
  private static final long SAMPLE_TIMEOUT_NANOS = 2 * ReportDataPaths.ROUND_NANOS;
  private static final int SAMPLE_SIZE = 2;

  // The probes of a census's first round, of its later ones, and of those without a lease.
  private static final int FIRST_ROUND_SIZE = 16;
  private static final int ROUND_SIZE = 64;
  private static final int UNLEASED_ROUND_SIZE = 4;

  private final IntList unansweredSlots = new IntArrayList(SAMPLE_SIZE);
  private IntList peerSlots = IntList.of();
  private @Nullable DataCensus census;
  private long deadlineNanos = Long.MAX_VALUE;
  private long nextSampleNanos;
  private boolean isMachineQuorum;
  private boolean hasFailed;

  /** Whether the present round has done so. */
  private boolean hasProbedLocalVoters;

  private long drawCount;

  public DataPathProber(DataContext context) {
    super(context);
  }

  /** Returns whether a round has failed, and no quorum has answered since. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** The nodes of one machine say nothing about a firewall around it, unless they are a quorum. */
  private boolean isTestedPeer(int slot) {
    ClusterState state = cluster.getState();
    return slot != state.selfSlot()
        && state.view().isVoter(slot)
        && (isMachineQuorum || !state.isOnOwnMachine(slot));
  }

  public void handleView() {
    ClusterState state = cluster.getState();
    View view = state.view();
    unansweredSlots.removeIf((int slot) -> !view.isOccupied(slot));
    // A quorum of one needs no path, so a failed one counts against the other member.
    if (!state.isMember() || Quorums.isQuorum(view, slot -> slot == state.selfSlot())) {
      if (state.isMember()) {
        finishCensus();
      }
      census = null;
      unansweredSlots.clear();
      deadlineNanos = Long.MAX_VALUE;
      return;
    }
    isMachineQuorum = Quorums.isQuorum(view, state::isOnOwnMachine);
    peerSlots = view.listSlots(this::isTestedPeer);
    if (census != null && census.hasPassed()) {
      finishCensus();
    } else if (deadlineNanos == Long.MAX_VALUE) {
      // A starting member needs the result before it asks for shards.
      census =
          view.isStarting(state.selfSlot()) || hasFailed
              ? new DataCensus(cluster, this::isTestedPeer)
              : null;
      deadlineNanos = time.getNowNanos() + (census == null ? SAMPLE_INTERVAL_NANOS : 0);
    }
  }

  /** Records that {@code slot} has acknowledged data or confirmed a probe. */
  public void recordAnswer(int slot) {
    if (census != null) {
      boolean isNew =
          isTestedPeer(slot) ? census.recordAnswer(slot) : census.recordLocalAnswer(slot);
      if (isNew && census.hasPassed()) {
        finishCensus();
      } else if (isNew && !hasProbedLocalVoters) {
        probeLocalVoters(census);
      }
    } else if (!unansweredSlots.isEmpty()
        && unansweredSlots.rem(slot)
        && unansweredSlots.isEmpty()) {
      deadlineNanos = nextSampleNanos;
    }
  }

  public void poll() {
    if (time.getNowNanos() < getNextDeadlineNanos()) {
      return;
    }
    if (census == null && unansweredSlots.isEmpty()) {
      sendSample();
      return;
    }
    unansweredSlots.clear();
    census = census == null ? new DataCensus(cluster, this::isTestedPeer) : census;
    // The answers to an overloaded node may still be in its queue, or have overflowed it.
    if (census.hasProbed() && !links.isOverloaded()) {
      hasFailed = true;
      output.sendCommand(census.finishRound(peerSlots.size()));
    }
    sendRound(census);
  }

  /** A census goes on without a lease, which its failure may be the reason for. */
  public long getNextDeadlineNanos() {
    return cluster.isLeased() || census != null ? deadlineNanos : Long.MAX_VALUE;
  }

  private void sendSample() {
    while (unansweredSlots.size() < Math.min(SAMPLE_SIZE, peerSlots.size())) {
      int slot = drawPeer();
      unansweredSlots.add(slot);
      links.sendProbe(slot);
    }
    nextSampleNanos = time.getNowNanos() + SAMPLE_INTERVAL_NANOS;
    deadlineNanos = time.getNowNanos() + SAMPLE_TIMEOUT_NANOS;
  }

  private void sendRound(DataCensus current) {
    int size = current.getRoundCount() == 0 ? FIRST_ROUND_SIZE : ROUND_SIZE;
    size = Math.min(cluster.isLeased() ? size : UNLEASED_ROUND_SIZE, peerSlots.size());
    for (int index = 0; index < size; index++) {
      int slot = drawPeer();
      if (current.tryAddProbe(slot)) {
        links.sendProbe(slot);
      }
    }
    if (cluster.getView().isOccupied(current.getReachedSlot())) {
      links.sendProbe(current.getReachedSlot());
    }
    probeLocalVoters(current);
    deadlineNanos = time.getNowNanos() + ReportDataPaths.ROUND_NANOS;
  }

  /** Without shared memory, a firewall's rule for a port blocks them too. */
  private void probeLocalVoters(DataCensus current) {
    IntList slots = current.listAwaitedLocalSlots();
    hasProbedLocalVoters = !slots.isEmpty();
    slots.forEach((int slot) -> links.sendProbe(slot));
  }

  private int drawPeer() {
    long index = cluster.getSelfSlot() + drawCount++ * SLOT_STRIDE;
    return peerSlots.getInt((int) (index % peerSlots.size()));
  }

  private void finishCensus() {
    if (hasFailed) {
      output.sendCommand(new ReportDataPaths(DataReach.QUORUM, -1));
    }
    hasFailed = false;
    census = null;
    deadlineNanos = time.getNowNanos() + SAMPLE_INTERVAL_NANOS;
  }
}
