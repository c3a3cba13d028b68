package io.kinetra.core.data;

import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Tests that this member's data port has round trips, which a firewall can prevent while the
 * control port works. An ack shows that. Without one, it probes the peer that answered last, and
 * then others.
 *
 * <p>The nodes of one machine need no port to reach each other, so they count only if they are a
 * quorum.
 */
public final class DataPathProber extends DataComponent {
  /** A prime above any slot count, so that a round does not stay on one machine. */
  private static final long SLOT_STRIDE = 1_000_003;

  private static final long IDLE_INTERVAL_NANOS = 2_000_000_000;
  private static final int PROBES_PER_ROUND = 4;

  private long deadlineNanos = Long.MAX_VALUE;
  private boolean isMachineQuorum;
  private boolean isProbing;
  private boolean hasFailed;
  private int answeredSlot = -1;
  private long probeCount;

  public DataPathProber(DataContext context) {
    super(context);
  }

  /** Returns whether the last round has had no answer. */
  boolean hasFailed() {
    return hasFailed;
  }

  public void handleView() {
    ClusterState state = cluster.getState();
    View view = state.view();
    // A quorum of one needs no path, so a failed one counts against the other member.
    if (!state.isMember() || Quorums.isQuorum(view, slot -> slot == state.selfSlot())) {
      finishRound(!state.isMember() && hasFailed);
      deadlineNanos = Long.MAX_VALUE;
      return;
    }
    isMachineQuorum = Quorums.isQuorum(view, state::isOnOwnMachine);
    if (deadlineNanos == Long.MAX_VALUE) {
      // A starting member needs the result before it asks for shards.
      deadlineNanos =
          time.getNowNanos()
              + (view.isStarting(state.selfSlot()) || hasFailed ? 0 : IDLE_INTERVAL_NANOS);
    }
  }

  /** Records that {@code slot} has acknowledged data or confirmed a probe. */
  public void recordAnswer(int slot) {
    if (deadlineNanos != Long.MAX_VALUE && isTestedPeer(slot)) {
      finishRound(/* isFailure= */ false);
      answeredSlot = slot;
      deadlineNanos = time.getNowNanos() + IDLE_INTERVAL_NANOS;
    }
  }

  public void poll() {
    if (time.getNowNanos() < getNextDeadlineNanos()) {
      return;
    }
    ClusterState state = cluster.getState();
    // The answers to an overloaded node may still be in its queue, or have overflowed it.
    if (isProbing && !links.isOverloaded()) {
      finishRound(/* isFailure= */ true);
    }
    if (!isProbing
        && !hasFailed
        && state.view().isOccupied(answeredSlot)
        && isTestedPeer(answeredSlot)) {
      links.sendProbe(answeredSlot);
    } else {
      IntList slots =
          state.view().listSlots(slot -> state.view().isVoter(slot) && isTestedPeer(slot));
      for (int i = 0; i < Math.min(slots.size(), PROBES_PER_ROUND); i++) {
        long index = state.selfSlot() + probeCount++ * SLOT_STRIDE;
        links.sendProbe(slots.getInt((int) (index % slots.size())));
      }
    }
    isProbing = true;
    deadlineNanos = time.getNowNanos() + ControlCommand.ReportDataPaths.ROUND_NANOS;
  }

  public long getNextDeadlineNanos() {
    return cluster.isLeased() ? deadlineNanos : Long.MAX_VALUE;
  }

  private void finishRound(boolean isFailure) {
    if (isFailure || hasFailed) {
      output.sendCommand(new ControlCommand.ReportDataPaths(!isFailure));
    }
    hasFailed = isFailure;
    isProbing = false;
  }

  private boolean isTestedPeer(int slot) {
    ClusterState state = cluster.getState();
    return slot != state.selfSlot() && (isMachineQuorum || !state.isOnOwnMachine(slot));
  }
}
