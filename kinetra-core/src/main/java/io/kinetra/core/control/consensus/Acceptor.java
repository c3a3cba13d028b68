package io.kinetra.core.control.consensus;

import io.kinetra.core.control.Durations;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.wire.ConsensusMessages.Accept;
import io.kinetra.core.wire.ConsensusMessages.Accepted;
import io.kinetra.core.wire.ConsensusMessages.Prepare;
import io.kinetra.core.wire.ConsensusMessages.Promise;
import io.kinetra.core.wire.ConsensusMessages.SyncMode;
import io.kinetra.core.wire.LeaseStatement;
import org.jspecify.annotations.Nullable;

/**
 * The Paxos acceptor for the successor of one view. Its state is in memory only: a restarted
 * process is a new member and never votes in a view of its predecessor.
 */
public final class Acceptor {
  private final View view;
  private final ProposalLog log;
  private @Nullable Accept deferredAccept;
  private long promisedBallot;
  private long syncedBallot;
  private long acceptedBallot;
  private @Nullable ViewDelta acceptedValue;
  private boolean isValueSynced;

  private long lastChangeNanos = Durations.DISTANT_PAST;

  public Acceptor(View view, ProposalLog log) {
    this.log = log;
    this.view = view;
  }

  public Promise handlePrepare(long nowNanos, Prepare prepare) {
    if (prepare.ballot() > promisedBallot) {
      promisedBallot = prepare.ballot();
      lastChangeNanos = nowNanos;
    }
    boolean needsValue =
        promisedBallot == prepare.ballot() && acceptedBallot > prepare.knownBallot();
    return new Promise(
        view.getRef(),
        promisedBallot,
        acceptedBallot,
        needsValue ? acceptedValue : null,
        isValueSynced);
  }

  /** Returns whether {@code accept} must wait for the disk before {@link #handleAccept}. */
  public boolean deferUntilSynced(Accept accept) {
    if (!mustWait(accept)) {
      return false;
    }
    // A value that does not fit the view throws here, not when it is taken.
    View unused = accept.value().applyTo(view);
    deferredAccept = accept;
    return true;
  }

  /** Returns the last deferred request once it is synced or obsolete, and otherwise null. */
  public @Nullable Accept takeSyncedAccept() {
    Accept accept = deferredAccept;
    if (accept == null || mustWait(accept)) {
      return null;
    }
    deferredAccept = null;
    return accept;
  }

  public Accepted handleAccept(long nowNanos, Accept accept) {
    if (isAcceptable(accept)) {
      // A value that does not fit the view throws here, before it can be decided.
      View unused = accept.value().applyTo(view);
      promisedBallot = accept.ballot();
      syncedBallot = accept.ballot();
      if (accept.syncMode() != SyncMode.SYNC_ONLY) {
        acceptedBallot = accept.ballot();
        acceptedValue = accept.value();
        isValueSynced = accept.syncMode() == SyncMode.NO_WAIT;
      }

      lastChangeNanos = nowNanos;
    }
    return new Accepted(view.getRef(), promisedBallot, acceptedBallot, LeaseStatement.NONE);
  }

  /** Returns whether {@link #handleAccept} would change this acceptor's state. */
  public boolean isAcceptable(Accept accept) {
    return accept.ballot() >= promisedBallot
        && accept.ballot()
            > (accept.syncMode() == SyncMode.SYNC_ONLY ? syncedBallot : acceptedBallot);
  }

  public @Nullable ViewDelta getAcceptedValue() {
    return acceptedValue;
  }

  /** Returns when a proposer last made progress here. */
  public long getLastChangeNanos() {
    return lastChangeNanos;
  }

  /** Returns the slot of the proposer whose ballot was promised last, or -1. */
  public int getPromisedSlot() {
    return promisedBallot == 0 ? -1 : Proposer.getProposerSlot(promisedBallot);
  }

  boolean mustWait(Accept accept) {
    return isAcceptable(accept)
        && !log.trySync(view, accept.value())
        && accept.syncMode() != SyncMode.NO_WAIT;
  }

  long getPromisedBallot() {
    return promisedBallot;
  }
}
