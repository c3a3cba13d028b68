package io.kinetra.core.control.consensus;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.Messenger;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.Voters;
import io.kinetra.core.wire.ConsensusMessages.Accept;
import io.kinetra.core.wire.ConsensusMessages.Accepted;
import io.kinetra.core.wire.ConsensusMessages.Prepare;
import io.kinetra.core.wire.ConsensusMessages.Promise;
import io.kinetra.core.wire.ConsensusMessages.SyncMode;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One Paxos ballot for the successor of a view. Transitions: PREPARING to PREPARED on a quorum of
 * promises; to ACCEPTING on {@link #propose}; to DECIDED on a quorum of accepts; and any state but
 * DECIDED to PREEMPTED on a higher ballot.
 *
 * <p>A value that makes another disk a voter is SYNCING before it is ACCEPTING, until a quorum has
 * stored it. An accepted value must be completed, so a failed disk would block every later view if
 * it were found only then.
 */
public final class Proposer {
  /** The progress of a ballot. */
  public enum State {
    PREPARING,
    PREPARED,
    SYNCING,
    ACCEPTING,
    DECIDED,
    PREEMPTED
  }

  private final View view;
  private final int selfSlot;
  private final Acceptor acceptor;
  private final IntList absentSlots;
  private final BitSet answeredSlots = new BitSet();

  /** The members that have synced a value which passes the last host's vote on to them. */
  private final IntSet syncedSlots = new IntOpenHashSet(0);

  private final Broadcast broadcast;
  private final long ballot;
  private State state = State.PREPARING;
  private long valueBallot;
  private boolean isValueSynced;
  private @Nullable Accept ownAccept;
  private @Nullable ViewDelta value;
  private @Nullable Voters successors;

  /**
   * Starts a ballot above any that the local {@code acceptor} has promised.
   *
   * @param absentSlots members that do not count towards the quorum; empty under {@code exclusive}
   */
  public Proposer(
      long nowNanos,
      Messenger messenger,
      View view,
      int selfSlot,
      Acceptor acceptor,
      IntList absentSlots) {
    this.view = view;
    this.selfSlot = selfSlot;
    this.acceptor = acceptor;
    this.absentSlots = absentSlots;
    broadcast = new Broadcast(messenger);
    long round = acceptor.getPromisedBallot() / View.MAX_SLOT_COUNT + 1;
    ballot = round * View.MAX_SLOT_COUNT + selfSlot;
    Prepare prepare = new Prepare(view.getRef(), ballot, 0);
    broadcast.start(
        prepare, view, slot -> slot != selfSlot && view.isVoter(slot), Broadcast.UNLIMITED);
    handlePromise(nowNanos, selfSlot, acceptor.handlePrepare(nowNanos, prepare));
  }

  /** Returns the slot of the member that owns {@code ballot}. */
  public static int getProposerSlot(long ballot) {
    return (int) (ballot % View.MAX_SLOT_COUNT);
  }

  public long getBallot() {
    return ballot;
  }

  public State getState() {
    return state;
  }

  /** Returns the value that this ballot must propose, has proposed or has decided, if any. */
  public @Nullable ViewDelta getValue() {
    return value;
  }

  /** Forgets the value that phase 1 found, which gives up agreement with its proposer. */
  public void discardValue() {
    value = null;
  }

  public void handlePromise(long nowNanos, int slot, Promise promise) {
    if (!isCurrentBallot(nowNanos, promise.promisedBallot()) || state != State.PREPARING) {
      return;
    }
    if (promise.acceptedBallot() > valueBallot) {
      if (promise.value() == null) {
        return;
      }
      // A value that does not fit the view throws here, not when it is proposed.
      View unused = promise.value().applyTo(view);
      valueBallot = promise.acceptedBallot();
      value = promise.value();
      isValueSynced = promise.isValueSynced();
      broadcast.replaceMessage(new Prepare(view.getRef(), ballot, valueBallot));
    }
    countAnswer(slot, State.PREPARED);
  }

  /** Begins phase 2 with the value that phase 1 found, or else with {@code preferredValue}. */
  public void propose(long nowNanos, ViewDelta preferredValue) {
    SyncMode syncMode = value != null && isValueSynced ? SyncMode.NO_WAIT : SyncMode.BEFORE_ACCEPT;
    if (value == null && preferredValue.needsSync(view)) {
      syncMode = SyncMode.SYNC_ONLY;
    }
    sendValue(nowNanos, value == null ? preferredValue : value, syncMode);
  }

  /** Lets the acceptors skip a sync that would store only the value's number. */
  public void skipNumberSync() {
    if (state == State.ACCEPTING && value != null && !value.needsSync(view)) {
      Accept accept = new Accept(view.getRef(), ballot, value, SyncMode.NO_WAIT);
      broadcast.replaceMessage(accept);
      ownAccept = ownAccept == null ? null : accept;
    }
  }

  /** Lets the acceptors accept a SYNCING value although no quorum has stored it. */
  public void skipAdmissionSync(long nowNanos) {
    if (state == State.SYNCING && value != null) {
      sendValue(nowNanos, value, SyncMode.NO_WAIT);
    }
  }

  private void sendValue(long nowNanos, ViewDelta proposal, SyncMode syncMode) {
    value = proposal;
    state = syncMode == SyncMode.SYNC_ONLY ? State.SYNCING : State.ACCEPTING;
    answeredSlots.clear();
    Accept accept = new Accept(view.getRef(), ballot, proposal, syncMode);
    broadcast.start(accept, FanOutTree.listAcceptors(view, accept), Broadcast.UNLIMITED);
    if (FanOutTree.isUsed(view, accept)) {
      broadcast.limitFirstRound(FanOutTree.FAN_OUT);
    }
    ownAccept = accept;
    acceptLocally(nowNanos);
  }

  public void handleAccepted(long nowNanos, int slot, Accepted accepted) {
    if (!isCurrentBallot(nowNanos, accepted.promisedBallot())) {
      return;
    }
    if (state == State.ACCEPTING && accepted.acceptedBallot() == ballot) {
      countAnswer(slot, State.DECIDED);
    } else if (state == State.SYNCING && value != null) {
      countAnswer(slot, countSuccessorSync(slot, value) ? State.ACCEPTING : State.SYNCING);
      if (state == State.ACCEPTING) {
        sendValue(nowNanos, value, SyncMode.NO_WAIT);
      }
    }
  }

  public void poll(long nowNanos) {
    // A prepared ballot that waits for its value would otherwise hear of a rival only then.
    boolean unused = isCurrentBallot(nowNanos, acceptor.getPromisedBallot());
    acceptLocally(nowNanos);
    broadcast.poll(nowNanos);
  }

  public long getNextDeadlineNanos() {
    return broadcast.getNextDeadlineNanos();
  }

  private void acceptLocally(long nowNanos) {
    Accept accept = ownAccept;
    if (accept != null
        && (state == State.SYNCING || state == State.ACCEPTING)
        && !acceptor.mustWait(accept)) {
      ownAccept = null;
      handleAccepted(nowNanos, selfSlot, acceptor.handleAccept(nowNanos, accept));
    }
  }

  /** Returns whether this ballot waits for the disks that would take over its proposer's vote. */
  public boolean isSyncingOwnRemoval() {
    return state == State.SYNCING && value != null && value.leftSlots().contains(selfSlot);
  }

  /**
   * Returns false while the members that would vote in place of the last host lack a quorum of
   * synced disks. Without one, they could admit no host.
   */
  private boolean countSuccessorSync(int slot, ViewDelta proposal) {
    if (!isSyncingOwnRemoval()) {
      return true;
    }
    syncedSlots.add(slot);
    successors = successors == null ? proposal.applyTo(view).getVoters() : successors;
    return Quorums.isQuorum(
        successors.countAmong(syncedSlots),
        syncedSlots.contains(successors.getOldestSlot()),
        successors.getCount());
  }

  private void countAnswer(int slot, State stateAtQuorum) {
    broadcast.acknowledge(view.getAddress(slot));
    answeredSlots.set(slot, view.isVoter(slot));
    if (isQuorumWithout(IntList.of()) || isQuorumWithout(absentSlots)) {
      state = stateAtQuorum;
      // A decided value is still sent, because further accepts can bring its fence forward.
      if (state == State.PREPARED) {
        broadcast.stop();
      }
    }
  }

  private boolean isQuorumWithout(IntList slots) {
    BitSet voters = (BitSet) answeredSlots.clone();
    slots.forEach(voters::clear);
    return Quorums.isQuorum(
        voters.cardinality(),
        voters.get(view.getVoters().getOldestSlot()),
        view.getVoters().getCount() - view.getVoters().countAmong(slots));
  }

  /** Returns whether {@code promisedBallot} is this ballot, and yields to a higher one. */
  private boolean isCurrentBallot(long nowNanos, long promisedBallot) {
    if (promisedBallot > ballot && state != State.DECIDED) {
      state = State.PREEMPTED;
      broadcast.stop();
      // The local acceptor remembers the rival, so that the next ballot is above it.
      Promise unused =
          acceptor.handlePrepare(nowNanos, new Prepare(view.getRef(), promisedBallot, 0));
    }
    return promisedBallot == ballot;
  }
}
