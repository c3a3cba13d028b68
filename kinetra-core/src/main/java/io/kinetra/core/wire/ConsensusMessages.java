package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.OPTIONAL;
import static io.kinetra.core.wire.Encoded.Form.TIME_ROUNDED_UP;
import static io.kinetra.core.wire.Encoded.Form.TRAILING;
import static io.kinetra.core.wire.Encoded.Form.VIEW_NUMBER;

import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewRef;
import org.jspecify.annotations.Nullable;

/** The messages that decide and spread the successor of {@code view}. */
public final class ConsensusMessages {
  private ConsensusMessages() {}

  /** Paxos phase 1a. The proposer already has the value of {@code knownBallot}. */
  public record Prepare(ViewRef view, long ballot, long knownBallot) implements ViewMessage {}

  /**
   * Paxos phase 1b; a refusal if {@code promisedBallot} exceeds the proposer's ballot.
   *
   * @param value the accepted value, unless there is none or the proposer has one as recent
   * @param isValueSynced whether that value was proposed with {@link SyncMode#NO_WAIT}
   */
  public record Promise(
      ViewRef view,
      long promisedBallot,
      long acceptedBallot,
      @Encoded(OPTIONAL) @Nullable ViewDelta value,
      @Encoded(TRAILING) boolean isValueSynced)
      implements ViewMessage {}

  /** How an acceptor treats a proposal that must reach the disks. */
  public enum SyncMode {
    /** It accepts once its own disk has the proposal. */
    BEFORE_ACCEPT,
    /** It answers once its own disk has the proposal, but does not accept. */
    SYNC_ONLY,
    /** It accepts at once. */
    NO_WAIT
  }

  /** Paxos phase 2a. */
  public record Accept(
      ViewRef view, long ballot, ViewDelta value, @Encoded(TRAILING) SyncMode syncMode)
      implements ViewMessage {}

  /**
   * Paxos phase 2b; a refusal if {@code promisedBallot} exceeds the proposer's ballot.
   *
   * @param leases meaningful only if {@code acceptedBallot} is the receiver's
   */
  public record Accepted(
      ViewRef view, long promisedBallot, long acceptedBallot, LeaseStatement leases)
      implements ViewMessage {

    public Accepted withLeases(LeaseStatement statement) {
      return new Accepted(view, promisedBallot, acceptedBallot, statement);
    }
  }

  /**
   * Asks for the decision that followed {@code view}, with its value. It carries no incarnation: a
   * member that is marked dead cannot refute that before it knows its accuser's view.
   */
  public record CatchUpRequest(ViewRef view) implements ControlMessage {}

  /**
   * States that {@code next} follows {@code parent}. It is valid from any sender.
   *
   * @param latestViewNumber the number of the sender's view
   * @param fenceRemainingNanos the time within which the leases of all members evicted up to {@code
   *     next} end
   * @param value omitted if it is large and the receiver may have accepted it
   */
  public record Decision(
      ViewRef parent,
      ViewRef next,
      @Encoded(VIEW_NUMBER) int latestViewNumber,
      @Encoded(TIME_ROUNDED_UP) long fenceRemainingNanos,
      @Encoded(OPTIONAL) @Nullable ViewDelta value)
      implements ControlMessage {}
}
